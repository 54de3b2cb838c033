package dev.dunlin.engine.gateway;

import static dev.dunlin.engine.gateway.Futures.request;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Activity;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Database.Defined;
import dev.dunlin.engine.api.DatabaseAdmin;
import dev.dunlin.engine.api.LocalSessions;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.api.Workings;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.engine.lookup.LiveIndexes;
import dev.dunlin.engine.lookup.ScanText;
import dev.dunlin.engine.machine.catalog.Authorship;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.VersionClock;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.HotKey;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Takes definitions, and operators' questions and orders, on their clients' threads. */
final class AdminGateway implements DatabaseAdmin {
  private final GatewayContext context;
  private final GatewayState state;
  private final MembershipThread membership;
  private final Definitions definitions;
  private final ErrorCensus errorCensus;
  private final StatisticsCollector statisticsCollector;
  private final NodeBackups backups;
  private final LocalSessions localSessions = new LocalSessions();
  private final VersionWaits versionWaits = new VersionWaits();
  private volatile LongColumn note = new LongColumn(new long[0]);

  AdminGateway(
      GatewayContext context,
      GatewayState state,
      MembershipThread membership,
      Definitions definitions,
      ErrorCensus errorCensus,
      StatisticsCollector statisticsCollector,
      NodeBackups backups) {
    this.context = context;
    this.state = state;
    this.membership = membership;
    this.definitions = definitions;
    this.errorCensus = errorCensus;
    this.statisticsCollector = statisticsCollector;
    this.backups = backups;
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author) {
    return define(definition, author, state.tenure());
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return send(definition, author, sentIn, context::newTicket);
  }

  @Override
  public CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket) {
    return send(definition, author, sentIn, ticket::number);
  }

  @Override
  public CompletableFuture<Optional<Defined>> settle(Ticket ticket) {
    return request(result -> context.eventLoop.execute(() -> definitions.settle(ticket, result)));
  }

  private CompletableFuture<Defined> send(
      Definition definition, long author, Tenure sentIn, LongSupplier tickets) {
    return request(result -> {
      Authorship.check(definition, author, state.epochCatalog().catalog());
      Definitions.vet(definition, author, state.epochCatalog());
      if (definition.viewsToBuild().stream().anyMatch(VersionClock::isReadBy)) {
        // Its first version needs the time. An error says more than a wait for that would.
        var _ = context.clock.nowMicros();
      }
      long ticket = tickets.getAsLong();
      long micros = definition.viewsToBuild().isEmpty() ? 0 : context.clock.ownMicros();
      Bytes command = new Bytes(new Command.Define(ticket, author, micros, definition).encode());
      state.startIn(sentIn, result, () -> definitions.start(ticket, definition, command, result));
    });
  }

  @Override
  public void cancel(CompletableFuture<Defined> definition) {
    context.eventLoop.execute(() -> definitions.cancel(definition));
  }

  @Override
  public CompletableFuture<List<HotKey>> hotKeys() {
    return request(result -> context.eventLoop.execute(() -> statisticsCollector.hotKeys(result)));
  }

  @Override
  public List<ViewState> viewStates() {
    return ViewStates.of(state.epochCatalog(), state.buildForecasts);
  }

  @Override
  public CompletableFuture<Map<RelationId, Long>> errorCounts() {
    return request(result -> errorCensus.ask(state.epochCatalog(), result));
  }

  @Override
  public Backups backups() {
    return backups;
  }

  @Override
  public Memory memory() {
    return context.memory;
  }

  @Override
  public List<String> explain(RelationId view) {
    EpochCatalog current = state.epochCatalog();
    return current
        .plan()
        .explain(
            current.catalog().require(view).id(), table -> current.catalog().require(table).name());
  }

  @Override
  public List<List<String>> accessPaths(Query query) {
    return ScanText.of(query, new LiveIndexes().paths(query, state.epochCatalog()));
  }

  @Override
  public VersionWaits versionWaits() {
    return versionWaits;
  }

  @Override
  public WriteWaits writeWaits() {
    return context.writeWaits;
  }

  @Override
  public void post(LongColumn newest) {
    note = newest;
  }

  @Override
  public CompletableFuture<Map<NodeId, LongColumn>> notes() {
    return request(result -> context.eventLoop.execute(() -> statisticsCollector.notes(result)));
  }

  @Override
  public CompletableFuture<Workings> workings() {
    return request(result -> {
      EpochCatalog current = state.epochCatalog();
      context.eventLoop.execute(() -> statisticsCollector.workings(current, result));
    });
  }

  @Override
  public LocalSessions localSessions() {
    return localSessions;
  }

  @Override
  public CompletableFuture<Map<NodeId, List<Activity>>> sessions(OptionalLong toCancel) {
    return request(
        result -> context.eventLoop.execute(() -> statisticsCollector.sessions(toCancel, result)));
  }

  @Override
  public void raiseLevel(int level) {
    membership.raise(level);
  }

  @Override
  public void drain(NodeId node) {
    membership.drain(node);
  }

  @Override
  public void remove(NodeId node, boolean force) {
    membership.remove(node, force);
  }

  @Override
  public NodeStatus status() {
    return state.status();
  }

  /** This node's sessions, if those are asked for, and otherwise what it has last posted. */
  Batch note(Question question) {
    if (question instanceof Question.Sessions sessions) {
      return Activity.toRows(localSessions.answer(sessions.toCancel()));
    }
    LongColumn numbers = note;
    return Batch.inserts(List.of(numbers), numbers.size());
  }
}
