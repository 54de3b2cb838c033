package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The planner throws after random calls, when it has already changed. */
class FailingDefinitionsTest implements CatalogStateMachine.Listener {
  private static final List<String> QUERIES =
      List.of(
          "SELECT a AS id, count(*) AS a FROM %s GROUP BY 1",
          "SELECT x.id, y.a FROM %s x JOIN t y ON y.id = x.a",
          "SELECT a AS id, count(*) AS a FROM %s WHERE id > 1 GROUP BY 1");

  private static final Set<String> FALLIBLE =
      Set.of(
          "add",
          "addTable",
          "remove",
          "retire",
          "pass",
          "putOnTrial",
          "moveCursor",
          "spread",
          "copyRows");

  private final Map<Long, String> outcomes = new HashMap<>();
  private BiPredicate<String, Object> fails = (_, _) -> false;
  private CatalogHistory history = start();
  private long lastTicket;
  private int failureCount;

  @Test
  void aDefinitionThatThrowsIsRefusedAndTheOthersOfItsEpochAreMade() {
    fails = (_, argument) -> argument instanceof Relation view && view.name().equals("bad");
    close(List.of(view("first", 0, "t"), view("bad", 1, "t"), view("last", 1, "t")));

    assertThat(outcomes).containsEntry(lastTicket - 1, SqlState.INTERNAL_ERROR);
    assertThat(rules().catalog().relations())
        .map(Relation::name)
        .containsExactly("t", "first", "last");
    assertThatARestartAgrees();
  }

  @Test
  void aViewWhoseRebuildThrowsIsSuspendedAndTheOthersAreBuilt() {
    close(List.of(view("bad", 0, "t"), view("good", 2, "t")));
    List<RelationId> both = List.of(idOf("bad"), idOf("good"));
    both.forEach(id -> order(new BuildOrder.SuspendView(id, BuildOrder.Cause.RECOVERY)));
    fails =
        (call, argument) ->
            call.equals("add")
                && argument instanceof Relation view
                && view.name().equals("bad")
                && !both.contains(view.id());
    order(new BuildOrder.Rebuild(both));
    order(new BuildOrder.Pass(rules().building().getFirst().id()));

    assertThat(rules().plan().suspension(idOf("bad")).map(Suspension::reason))
        .contains(BuildOrder.Cause.FAILED_PLANNING.reason);
    assertThat(rules().plan().suspension(idOf("good"))).isEmpty();
    assertThatARestartAgrees();
  }

  /** The first replace shares an operator until the second has taken over. */
  @Test
  void noViewSwitchesInAnEpochThatARestartSkips() {
    close(List.of(view("one", 0, "t"), view("two", 0, "t")));
    close(List.of(view("one", 2, "t"), view("two", 2, "t")));
    order(new BuildOrder.KeepRows(rules().building().getLast().id(), List.of()));
    assertThat(rules().building()).hasSize(1);
    close(List.of(new Command.Clock(1)));

    assertThatARestartAgrees();
  }

  /** The order is what a spent disk brings, if the author's node has not canceled the replace. */
  @Test
  void aReplaceWhoseCopyIsHaltedIsRefusedAndTheOldViewGoesOn() {
    close(List.of(view("v", 0, "t"), view("other", 0, "t")));
    RelationId old = idOf("v");
    close(List.of(view("v", 2, "t")));
    long ticket = lastTicket;
    order(new BuildOrder.KeepRows(rules().building().getFirst().id(), List.of(old)));
    order(new BuildOrder.SuspendView(Plan.copyOf(old), BuildOrder.Cause.REBUILD_FAILED));

    assertThat(outcomes).containsEntry(ticket, SqlState.LIMIT_EXCEEDED);
    assertThat(rules().building()).isEmpty();
    assertThat(rules().plan().has(Plan.copyOf(old))).isFalse();
    assertThat(idOf("v")).isEqualTo(old);
    assertThat(rules().plan().suspension(old)).isEmpty();
    assertThatARestartAgrees();
  }

  @Test
  void anExceptionForWhichNoRecordIsToBlameStopsTheNode() {
    Command definition = view("v", 0, "t");
    fails = (call, _) -> call.equals("endEpoch");

    assertThatIllegalStateException().isThrownBy(() -> close(List.of(definition)));
  }

  @Test
  void afterFaultsAtRandomPlacesARestartHasTheSameCatalog() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long salt = random.nextLong();
      history = start();
      fails =
          (call, argument) ->
              FALLIBLE.contains(call)
                  && new SplittableRandom(
                              salt
                                  + Objects.hash(
                                      call,
                                      argument instanceof Relation view
                                          ? view.name() + view.id()
                                          : argument))
                          .nextInt(16)
                      == 0;
      for (int epoch = 0; epoch < 40; epoch++) {
        close(Stream.generate(() -> draw(random)).limit(1 + random.nextInt(3)).toList());
        for (Relation relation : rules().catalog().relations()) {
          assertThat(rules().plan().has(relation.id()))
              .isEqualTo(relation instanceof Relation.View);
        }
      }
      assertThatARestartAgrees();
    }
    assertThat(failureCount).isGreaterThan(50);
  }

  private Command draw(SplittableRandom random) {
    List<Relation> relations = rules().catalog().relations();
    Relation some = relations.get(random.nextInt(relations.size()));
    List<BuildOrder> orders =
        new ArrayList<>(
            List.of(
                new BuildOrder.Large(idOf("t")),
                new BuildOrder.Spread(random.nextInt(1 + rules().plan().nextOperator())),
                new BuildOrder.SuspendView(some.id(), BuildOrder.Cause.RECOVERY),
                new BuildOrder.Rebuild(relations.stream().map(Relation::id).toList())));
    rules()
        .plan()
        .scans()
        .forEach(scan -> orders.add(new BuildOrder.Move(scan.operator(), scan.end())));
    for (ViewChange change : rules().building()) {
      change.views().forEach(view -> orders.add(new BuildOrder.Pass(view.id())));
      orders.add(
          new BuildOrder.KeepRows(
              change.id(), change.replaced().stream().map(Relation::id).toList()));
    }
    String name = "v" + random.nextInt(5);
    return switch (random.nextInt(12)) {
      case 0, 1, 2, 3 ->
          view(
              name,
              random.nextInt(QUERIES.size()),
              some.name().compareTo(name) < 0 ? some.name() : "t");
      case 4 -> define("DROP MATERIALIZED VIEW IF EXISTS " + name + " CASCADE");
      case 5 -> new Command.Watch(new NodeId(0), 0, some.origin(), Command.Interest.PUSH);
      case 6 ->
          random.nextInt(4) == 0
              ? new Command.CatalogSnapshot()
              : new Command.Clock(history.current());
      default -> new Command.Build(orders.get(random.nextInt(orders.size())));
    };
  }

  private void assertThatARestartAgrees() {
    long cut = history.current();
    close(List.of());
    SortedMap<Long, List<Batch>> saved = new TreeMap<>();
    CatalogHistoryTest.keep(history.save(0, cut), saved);
    CatalogHistory restarted = new CatalogHistory(new HeldEvents(), 0, this::faulty);
    restarted.catchUp(saved, cut);

    assertThat(restarted.digestAt(cut + 1)).isEqualTo(history.digestAt(cut + 1));
  }

  private CatalogHistory start() {
    outcomes.clear();
    history = new CatalogHistory(this, 0, this::faulty);
    close(List.of(new Command.Upgrade(Level.NEWEST)));
    close(List.of(define("CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT)")));
    return history;
  }

  private Planner faulty(Planner planner) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(planner, arguments);
          if (fails.test(method.getName(), arguments == null ? "" : arguments[0])) {
            throw new IllegalStateException("injected");
          }
          return result;
        };
    return (Planner)
        Proxy.newProxyInstance(
            Planner.class.getClassLoader(), new Class<?>[] {Planner.class}, handler);
  }

  private Command view(String name, int query, String input) {
    return define(
        "CREATE OR REPLACE MATERIALIZED VIEW "
            + name
            + " AS "
            + QUERIES.get(query).formatted(input));
  }

  private Command define(String sql) {
    Statement bound = Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(rules().catalog()));
    return new Command.Define(++lastTicket, ((Statement.Define) bound).definition());
  }

  private void order(BuildOrder order) {
    close(List.of(new Command.Build(order)));
  }

  private void close(List<Command> records) {
    history.close(records.stream().map(each -> new Bytes(each.encode())).toList());
  }

  private RelationId idOf(String name) {
    return rules().catalog().find(name).orElseThrow().id();
  }

  private EpochCatalog rules() {
    return history.epochCatalog();
  }

  @Override
  public void defined(long ticket, long version, boolean changed) {
    assertThat(outcomes.putIfAbsent(ticket, "made")).isNull();
  }

  @Override
  public void rejected(long ticket, SqlException error) {
    assertThat(outcomes.putIfAbsent(ticket, error.state())).isNotEqualTo("made");
  }

  @Override
  public void failed(RuntimeException failure) {
    assertThat(failure).hasStackTraceContaining("injected");
    failureCount++;
  }

  @Override
  public void applied(List<Command.ControlRecord> controlRecords, long version) {}
}
