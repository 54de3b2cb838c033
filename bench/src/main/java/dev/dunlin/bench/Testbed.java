package dev.dunlin.bench;

import dev.dunlin.bench.analyst.Analyst;
import dev.dunlin.bench.check.AnswerCheck;
import dev.dunlin.bench.check.ChangeRecord;
import dev.dunlin.bench.check.CheckResult;
import dev.dunlin.bench.check.CheckedViews;
import dev.dunlin.bench.check.InputRecord;
import dev.dunlin.bench.check.Kept;
import dev.dunlin.bench.check.QueryHistory;
import dev.dunlin.bench.check.Replacement;
import dev.dunlin.bench.churn.Changer;
import dev.dunlin.bench.churn.Churn;
import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.load.Audience;
import dev.dunlin.bench.load.Driver;
import dev.dunlin.bench.load.Figures;
import dev.dunlin.bench.load.Outages;
import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.load.Sender;
import dev.dunlin.bench.load.Trace;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Census;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Parallel;
import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Storms;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.TrueSize;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A cluster under a Tollgate workload: {@link #prepare} it, {@link #run} trials, and then {@link
 * #check} it.
 */
public final class Testbed implements AutoCloseable {

  /** Subscribers are checked at so many positions, evenly spaced up to the last. */
  private static final int POSITIONS = 3;

  private static final long SNAPSHOT_HISTORY_MAX = 20_000_000;

  private static final int SUBSCRIBING_THREADS = 32;
  private static final Duration LOAD_RETENTION = Duration.ofDays(1);

  private final Workload workload;
  private final Crew crew;
  private final Path scratch;
  private final Consumer<String> log;
  private final List<String> addresses;
  private final DunlinClient readers;
  private final InputRecord inputs;
  private final List<StandingQuery> checked;

  /** The views that this generator follows. */
  private final List<StandingQuery> subscribed;

  private final List<ChangeRecord> changes = new ArrayList<>();
  private final Audience audience = new Audience();
  private final Sender sender;
  private final Driver driver;
  private Optional<Changer> changer = Optional.empty();
  private Optional<Analyst> analyst = Optional.empty();
  private Optional<Kept> kept = Optional.empty();

  /** Creates the tables. {@code scratch} is an empty folder, which the caller removes. */
  public Testbed(
      List<String> contacts, Workload workload, Rig rig, Path scratch, Consumer<String> log)
      throws IOException {
    crew = rig.crew();
    this.workload = workload;
    this.scratch = scratch;
    this.log = log;
    // Load and subscribers are spread over every member, whichever were named.
    addresses = Census.addresses(contacts);
    checked = CheckedViews.choose(workload);
    List<String> own = crew.size() > addresses.size() ? addresses : crew.shareOf(addresses);
    // The checked ones first, so that each generator has as many of those.
    subscribed =
        crew.shareOf(
            workload.queries().subscribed().stream()
                .sorted(Comparator.comparing(query -> crew.size() > 1 && !checked.contains(query)))
                .toList());
    if (crew.size() > 1 && crew.size() > workload.queries().subscribed().size()) {
      throw new BenchException("there are more generators than subscribers");
    }
    if (crew.size() > 1 && workload.scale().retention().isPresent()) {
      throw new BenchException("a run with a retention has one generator");
    }
    try (DunlinClient client = DunlinClient.connect(addresses)) {
      if (crew.isFirst()) {
        Definitions.createTables(addresses.getFirst(), client);
        retentionForLoad().ifPresent(span -> Kept.begin(addresses.getFirst(), span));
      }
      crew.meet();
      inputs = new InputRecord(scratch);
      sender = new Sender(own, client::describe, inputs, workload.scale().reach());
    }
    for (int writer = crew.place(); writer < rig.writers(); writer += crew.size()) {
      sender.addWriter(writer, addresses);
    }
    // Subscribers have connections of their own, as they would in other programs.
    readers = DunlinClient.connect(own);
    driver = new Driver(workload, rig, sender, log);
  }

  /** Creates the views, loads the data, and waits until every subscriber has its snapshot. */
  public void prepare() throws IOException, InterruptedException {
    List<StandingQuery> queries = workload.queries().queries();
    long startNanos = System.nanoTime();
    if (crew.isFirst()) {
      Definitions.createViews(addresses, queries);
    }
    crew.meet();
    startNanos = report(startNanos, "created %,d views", queries.size());
    // The views of a very long history are too large for a snapshot.
    boolean followsLoad = workload.scale().history() > SNAPSHOT_HISTORY_MAX;
    if (followsLoad) {
      subscribeAll();
    }
    for (Table table : Table.values()) {
      driver.load(table);
      startNanos =
          report(startNanos, "loaded %,d " + table.sqlName(), workload.scale().initialRows(table));
    }

    if (!followsLoad) {
      subscribeAll();
    }
    Optional<String> failure = audience.await(sender.lastVersion());
    if (failure.isPresent()) {
      throw new BenchException(failure.get());
    }
    report(startNanos, "%,d subscribers got their snapshots", subscribed.size());
  }

  /**
   * Changes queries from now on, until {@link Changer#finish}, which must come before the check.
   */
  Changer startChanges(Churn churn, Duration warmUp) {
    // The hour-six scenario leaves the table alone while it fills.
    Duration idle = workload.scale().model().isPresent() ? warmUp : Duration.ZERO;
    changer = Optional.of(new Changer(churn, workload, checked, addresses, idle, warmUp, log));
    return changer.get();
  }

  /** Sets the retention by which the history's oldest payments fall due now. */
  Analyst hireAnalyst(Analyst.Plan plan, Duration steady, FaultSource faults) {
    Duration retention = TrueSize.RETENTION.plusSeconds(driver.historyAge().toSeconds());
    Kept.begin(addresses.getFirst(), retention);
    analyst =
        Optional.of(
            new Analyst(
                plan,
                steady,
                addresses.getLast(),
                checked.getFirst().name(),
                retention,
                faults,
                log));
    return analyst.get();
  }

  Probes startProbes(Duration warmUp) {
    List<RelationInfo> views =
        workload.queries().subscribed().stream()
            .map(query -> readers.describe(query.name()))
            .toList();
    return new Probes(addresses, views, workload.scale().history(), warmUp);
  }

  Outages watchForOutages() {
    return new Outages(addresses, () -> changer.map(Changer::replacesUnderWay).orElse(0));
  }

  List<Outages.Outage> finish(Outages outages, Duration limit) throws InterruptedException {
    return outages.finish(driver.trace(), audience, limit);
  }

  public Figures run(Trial trial) throws InterruptedException {
    return run(trial, _ -> false);
  }

  /** The load ends early once {@code isOver}, which is told how much of it has been offered. */
  Figures run(Trial trial, Predicate<Duration> isOver) throws InterruptedException {
    return driver.run(trial, audience, isOver);
  }

  List<Trace.Times> times() {
    return driver.trace().times(audience);
  }

  /** After the last write, keeps the payments that are left from expiring before the check. */
  void endExpiry() throws InterruptedException {
    Optional<Duration> retention = analyst.map(Analyst::retention).or(workload.scale()::retention);
    if (retention.isPresent() && kept.isEmpty() && findFailure().isEmpty()) {
      long startNanos = System.nanoTime();
      String node = Census.addresses(sender.addresses()).getFirst();
      kept = Optional.of(Kept.end(node, retention.get(), workload.scale().moveMax()));
      report(startNanos, "ended the retention at position %,d", kept.get().position());
    }
  }

  /** May be called once, after the last write. */
  public CheckResult check() throws InterruptedException {
    Optional<String> failure = findFailure();
    if (failure.isPresent()) {
      return CheckResult.impossible(failure.get());
    }
    // Nobody knows which rows had expired at an earlier position.
    endExpiry();
    long first = crew.max(kept.map(Kept::position).orElseGet(audience::firstCommonVersion));
    failure = audience.await(first);
    if (failure.isPresent()) {
      return CheckResult.impossible(failure.get());
    }
    long last = Math.max(first, crew.max(sender.lastVersion()));
    List<Long> positions =
        LongStream.rangeClosed(1, POSITIONS)
            .map(i -> first + (last - first) * i / POSITIONS)
            .distinct()
            .boxed()
            .toList();
    List<StandingQuery> added =
        crew.poolList(
            changer.map(Changer::added).or(() -> analyst.map(Analyst::views)).orElse(List.of()),
            StandingQuery::write,
            StandingQuery::read);
    List<StandingQuery> unfollowed =
        Lists.concat(checked, added).stream()
            .filter(query -> !workload.queries().subscribed().contains(query))
            .toList();
    List<RelationInfo> views =
        Lists.concat(
                subscribed.stream().filter(checked::contains).toList(), crew.shareOf(unfollowed))
            .stream()
            .map(query -> readers.describe(query.name()))
            .toList();
    long rowsSaved = crew.sum(sender.rowsSaved());
    long startNanos = System.nanoTime();
    List<String> live = Census.addresses(sender.addresses());
    CheckResult result =
        new AnswerCheck(
                position -> connectForReading(live, position),
                views,
                changes,
                readHistory(live),
                kept,
                analyst.map(Analyst::asked).orElse(List.of()))
            .run(
                inputs,
                crew,
                Lists.concat(workload.queries().queries(), added),
                positions,
                scratch,
                () -> log.accept("read the answers: the cluster is no longer needed"));
    if (result.views() > 0) {
      report(startNanos, "recomputed the answers from %,d inputs with DuckDB", rowsSaved);
    } else {
      // Only the first generator prints a report, and it does not hear why another gave up.
      result.problems().forEach(why -> log.accept("could not check the answers: " + why));
    }
    return result;
  }

  /** Waits until the subscribers have all that was sent. Gives the reason if they never will. */
  Optional<String> findFailure() throws InterruptedException {
    Optional<String> failure = sender.drain();
    long last = crew.max(sender.lastVersion());
    return crew
        .union((failure.isPresent() ? failure : audience.await(last)).stream().toList())
        .stream()
        .findFirst();
  }

  List<NodeInfo> nodes() {
    return List.copyOf(Census.take(addresses).values());
  }

  void writeTrace(Path file) throws IOException {
    driver.trace().writeTo(file, audience);
  }

  Generator newGenerator() {
    return driver.newGenerator();
  }

  /** Writes beside the generated load, so that the check knows of it. */
  void send(Table table, Batch rows, Consumer<Saved> whenSaved) {
    sender.send(table, rows, whenSaved);
  }

  Subscriber subscribe(String view) {
    return readers.subscribe(view);
  }

  @Override
  public void close() throws IOException {
    changer.ifPresent(Changer::close);
    sender.close();
    readers.close();
    inputs.close();
    for (ChangeRecord record : changes) {
      record.close();
    }
  }

  /** The oldest payments of the true-size scenario are past its retention, and would be refused. */
  private Optional<Duration> retentionForLoad() {
    Optional<TrueSize> size = workload.scale().trueSize();
    return size.isEmpty()
        ? workload.scale().retention()
        : size.filter(its -> !its.isRetentionLate()).map(_ -> LOAD_RETENTION);
  }

  private void subscribeAll() throws IOException, InterruptedException {
    // Each call waits for a round trip to all shards, which calls at the same time share.
    List<Subscriber> opened =
        Parallel.map(
            "could not subscribe",
            subscribed,
            SUBSCRIBING_THREADS,
            query -> readers.subscribe(query.name()));
    for (int place = 0; place < opened.size(); place++) {
      StandingQuery query = subscribed.get(place);
      Subscriber subscriber = opened.get(place);
      Optional<ChangeRecord> record =
          checked.contains(query)
              ? Optional.of(new ChangeRecord(subscriber.relation(), scratch))
              : Optional.empty();
      record.ifPresent(changes::add);
      audience.add(subscriber, record, Storms.touch(query));
    }
  }

  private QueryHistory readHistory(List<String> nodes) {
    try {
      return crew.sum(changer.isPresent() ? 1 : 0) == 0
          ? QueryHistory.NONE
          : QueryHistory.read(
              Lists.concat(nodes.subList(0, 1), crew.shareOf(nodes.subList(1, nodes.size()))),
              crew.poolList(
                  changer.map(Changer::replacements).orElse(List.of()),
                  Replacement::write,
                  Replacement::read));
    } catch (SQLException e) {
      throw new BenchException("could not list the query versions", e);
    }
  }

  private static Connection connectForReading(List<String> nodes, long position)
      throws SQLException {
    Connection connection =
        Jdbc.connect(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
    Jdbc.execute(connection, "SET min_version = " + position);
    return connection;
  }

  /** Logs a finished step, and gives the time at which the next starts. */
  private long report(long startNanos, String step, long count) {
    long nowNanos = System.nanoTime();
    log.accept(
        String.format(
            Locale.ROOT, step + " in %.1f s", count, (double) (nowNanos - startNanos) / 1e9));
    return nowNanos;
  }
}
