package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.sink.HistorySink;
import dev.dunlin.connect.sink.PostgresSink;
import dev.dunlin.connect.sink.RequestLimit;
import dev.dunlin.connect.sink.SinkHost;
import dev.dunlin.connect.sink.SinkLayout;
import dev.dunlin.connect.sink.SinkStart;
import dev.dunlin.connect.sink.UpgradeGap;
import dev.dunlin.connect.sink.WebhookSink;
import dev.dunlin.connect.subscription.ReaderHost;
import dev.dunlin.connect.subscription.SubscriptionDatabase;
import dev.dunlin.connect.subscription.SubscriptionReader;
import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Destination;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.room.ClientMemory;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One thread's work on some parts of a connector. After any failure it says why, waits, and starts
 * again from what is saved.
 */
final class Shift implements ReaderHost, SinkHost {
  private static final System.Logger LOG = System.getLogger(Shift.class.getName());

  private static final long PAUSE_MILLIS_MIN = 250;
  private static final long PAUSE_MILLIS_MAX = 5_000;

  /** A few seconds' worth under load. */
  private static final long LAG_VERSIONS_USUAL_MAX = 100;

  final Database database;
  final Connector connector;
  final List<Integer> parts;
  final SourceBudget budget;
  final Rendezvous.All rendezvous;
  final SinkBudget sinkBudget;
  final ConnectorHost.RejectCounter rejects;

  /** For {@link SinkWriter}, whose next try must know of it. */
  final OversizedRecord oversized = new OversizedRecord();

  /** For {@link SourceReader}, whose tries share its answers. */
  final UpstreamWatch upstream;

  final Standstill standstill = new Standstill();

  private final RequestLimit requestLimit = new RequestLimit();
  private final ClientMemory memory;
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final Map<Integer, Progress> progress = new ConcurrentSkipListMap<>();
  private final ProgressReports reports;

  /**
   * Since the host's last look. A sink or a subscription may rightly report nothing for minutes, so
   * it counts as blocked only while it does not come to {@link #checkRunning} either.
   */
  private final AtomicBoolean hasWorked = new AtomicBoolean();

  private long pauseMillis;
  private long nextPauseMillisMin;
  private String trouble = "";

  /** Where a source's partitions end, if this try has found out. */
  private Map<Integer, Long> ends = Map.of();

  private Shift(
      Database database,
      Connector connector,
      List<Integer> parts,
      SourceBudget budget,
      Rendezvous.All rendezvous,
      SinkBudget sinkBudget,
      ClientMemory memory,
      ConnectorHost.RejectCounter rejects) {
    this.rejects = rejects;
    this.database =
        !connector.filledTables().isEmpty()
            ? new SubscriptionDatabase(database, connector)
            : database;
    this.connector = connector;
    this.parts = parts;
    this.budget = budget;
    this.rendezvous = rendezvous;
    this.sinkBudget = sinkBudget;
    this.memory = memory;
    reports =
        new ProgressReports(
            progress.values(),
            () -> database.status().node().number(),
            rows -> Progress.write(this.database, rows, 1));
    upstream = new UpstreamWatch(this, connector);
  }

  static Shift start(
      Database database,
      Connector connector,
      List<Integer> parts,
      SourceBudget budget,
      Rendezvous.All rendezvous,
      SinkBudget sinkBudget,
      ClientMemory memory,
      ConnectorHost.RejectCounter rejects) {
    Shift shift =
        new Shift(database, connector, parts, budget, rendezvous, sinkBudget, memory, rejects);
    Thread.ofPlatform()
        .daemon()
        .name(connector.kind().word() + "-" + connector.id())
        .start(shift::run);
    return shift;
  }

  @Override
  public Database database() {
    return database;
  }

  @Override
  public Connector connector() {
    return connector;
  }

  @Override
  public ClientMemory memory() {
    return memory;
  }

  /** Its position is in its own table. */
  @Override
  public void reportRunning(long lagBytes) {
    reached(0, Position.of(0), lagBytes);
    report();
  }

  @Override
  public long reportedVersion() {
    return position(0);
  }

  @Override
  public void reportDelivered(long version) {
    boolean endsStall = hasStalled();
    reached(0, Position.of(version), versionsSince(version));
    if (endsStall) {
      var _ = reports.send();
    }
    report();
  }

  @Override
  public boolean wasKeepingUp() {
    Long lag = requireNonNull(progress.get(0)).lag();
    return !hasStalled() && (lag == null || lag <= LAG_VERSIONS_USUAL_MAX);
  }

  @Override
  public void awaitVersion(long version) {
    while (database.status().version() < version) {
      // An epoch with a write closes far sooner than an idle one.
      await(Progress.write(database, List.of(requireNonNull(progress.get(0)).unreported()), 1));
      pause(1);
    }
  }

  @Override
  public void reportWaiting(String cause) {
    progress.replaceAll((_, row) -> row.stalledBy(cause, lagAfterFailure(row)));
    var _ = reports.send();
  }

  @Override
  public void reportLeftOut(String cause) {
    if (!cause.equals(requireNonNull(progress.get(0)).error())) {
      LOG.log(Level.WARNING, "%s goes on: %s".formatted(connector, cause));
    }
    progress.replaceAll((_, row) -> row.withError(cause, row.lag(), row.stalled()));
    reportNow();
  }

  @Override
  public void delayNextTry(Duration pause) {
    nextPauseMillisMin = pause.toMillis();
  }

  static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Any thread may call. The work ends at its next {@link #checkRunning}. */
  void stop() {
    // A reader may take seconds to notice, and would then report over its successor.
    if (stopped.complete(true) && isSource()) {
      unlessShardless(this::sendLast);
    }
  }

  @Override
  public void checkRunning() {
    if (stopped.isDone()) {
      throw new CancellationException();
    }
    noteWork();
  }

  @Override
  public void noteWork() {
    hasWorked.lazySet(true);
  }

  void pause(long millis) {
    Outcomes.await(stopped, millis);
    checkRunning();
  }

  /** A node that is closed answers nothing, so no wait may outlast the shift. */
  @Override
  public <T> T await(Future<T> future) {
    noteWork();
    while (!Outcomes.await(future, ProgressReports.REPORT_MILLIS)) {
      checkRunning();
    }
    return Outcomes.of(future);
  }

  @Override
  public <T> T awaitDatabase(Future<T> future) {
    while (!Outcomes.await(future, ProgressReports.REPORT_MILLIS) && !stopped.isDone()) {}
    return await(future);
  }

  /** The rows of a query, with every write that has been saved. */
  @Override
  public Batch read(Query query) {
    return answer(query).rows();
  }

  Database.Answer answer(Query query) {
    while (true) {
      checkRunning();
      Database.Answer answer = await(database.read(query, 0, false));
      if (!answer.stale()) {
        return answer;
      }
    }
  }

  /** What is saved for each of the connector's parts, whoever runs it. */
  Map<Integer, Progress> saved() {
    return savedOf(connector);
  }

  Map<Integer, Progress> savedOf(Connector any) {
    return await(Progress.readAll(database)).stream()
        .filter(row -> row.connector() == any.id())
        .filter(row -> row.rewinds() >= Offsets.rewindsOf(any, row.part()))
        .collect(Collectors.toMap(Progress::part, row -> row));
  }

  /** Whether each of these parts is saved up to its offset, whoever runs it. */
  boolean hasSaved(Map<Integer, Long> offsets) {
    Map<Integer, Long> positions = new TreeMap<>();
    saved().forEach((part, row) -> positions.put(part, row.position()));
    return offsets.entrySet().stream()
        .allMatch(end -> positions.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  long position(int part) {
    return requireNonNull(progress.get(part)).position();
  }

  @Nullable LastRecord lastRecord(int part) {
    return requireNonNull(progress.get(part)).last();
  }

  Compaction.Exposure exposure(int part) {
    return requireNonNull(progress.get(part)).exposure();
  }

  /** Saves where the readers of some new parts begin. */
  void introduce(List<Integer> newParts, Compaction.Exposure since) {
    Position start =
        new Position(
            0, null, new Compaction.Exposure(since.caughtUpMillis(), since.retentionMillis(), 0));
    Map<Integer, Progress> saved = saved();
    List<Progress> rows =
        newParts.stream()
            .filter(part -> !saved.containsKey(part))
            .map(part -> Progress.none(connector.id(), part).at(start, 0, false))
            .toList();
    if (!rows.isEmpty()) {
      await(Progress.write(database, rows, 1));
    }
  }

  /** Logs what a reader has found out. The host then replaces the source's readers. */
  @Override
  public void alter(Map<Option, String> learned) {
    await(
        database.define(
            new Definition.ChangeConnector(
                new ConnectorChange.Alter(
                    connector.kind(), connector.name(), connector.id(), learned))));
  }

  /** A part is working, and has come this far. */
  void reached(int part, Position position, long lag) {
    progress.put(part, requireNonNull(progress.get(part)).at(position, lag, false));
    pauseMillis = 0;
    if (!trouble.isEmpty()) {
      LOG.log(Level.INFO, connector + " is running again");
      trouble = "";
    }
  }

  /** A source's part has come this far, and is yet to pass its obstacle, which may be a new one. */
  void stillStalled(int part, Position position, Optional<String> cause) {
    Progress row = requireNonNull(progress.get(part));
    if (cause.isPresent() && !(row.stalled() && cause.get().equals(row.error()))) {
      LOG.log(Level.WARNING, "%s has stalled: %s".formatted(connector, cause.get()));
      row = row.stalledBy(cause.get(), row.lag());
    }
    // A try begins a little before the saved position, which must not fall.
    Position reached =
        position.offset() > row.position()
            ? position
            : new Position(row.position(), row.last(), row.exposure());
    progress.put(part, row.at(reached, lagAt(part, reached.offset()), row.stalled()));
  }

  /** See {@link RecordArrivals#textFrom}. */
  @Nullable String pastEnds(int part) {
    return requireNonNull(progress.get(part)).pastEnds();
  }

  void keepPastEnds(int part, String text) {
    progress.put(part, requireNonNull(progress.get(part)).withPastEnds(text));
  }

  void sawEnds(Map<Integer, Long> newEnds) {
    ends = newEnds;
  }

  /** How many offsets a source's partition has after this one. */
  long lagAt(int part, long offset) {
    return Math.max(0, ends.getOrDefault(part, 0L) - offset);
  }

  /** Whether its last news is a failure, also if an earlier shift has met that. */
  boolean hasStalled() {
    return progress.values().stream().anyMatch(Progress::stalled);
  }

  /** The cluster refuses input for now. It may refuse this news too. */
  void heldUp(String cause) {
    progress.replaceAll((part, row) -> row.stalledBy(cause, lagAt(part, row.position())));
    report();
  }

  /**
   * Saves the progress now and then, and does not wait: all that an old one costs is reading again.
   */
  void report() {
    if (UpgradeGap.isPassed(this)) {
      // The next writer must find this position, since the gap is no longer accepted.
      reportNow();
      alter(UpgradeGap.SETTLED);
      throw new SinkLayout.Changed();
    }
    reports.sendIfDue();
  }

  /** No record is read for now. */
  void reportStarting() {
    reports.sendStarting();
  }

  void reportNow() {
    await(reports.send());
  }

  /** The host calls at each of its looks. */
  void watch() {
    if (hasWorked.getAndSet(false) && !isSource()) {
      reports.noteWork();
    }
    unlessShardless(reports::watch);
  }

  private boolean isSource() {
    return connector.kind() == Connector.Kind.SOURCE;
  }

  private void run() {
    while (!Outcomes.await(stopped, pauseMillis)) {
      try {
        work();
      } catch (SinkLayout.Changed _) {
        // Nothing has failed. The next try has the new layout.
      } catch (VirtualMachineError | AssertionError fatal) {
        throw fatal;
      } catch (RuntimeException | Error failure) {
        // A codec whose native library cannot be loaded throws an Error, and harms nothing else.
        if (!stopped.isDone()) {
          if (!(failure instanceof SqlException error)
              || error.state().equals(SqlState.CONNECTION_FAILURE)) {
            // The brokers may be down, so how far the topic has gone on is not known.
            ends = Map.of();
          }
          stall(Outcomes.describe(failure, connector));
        }
      }
    }
    if (!isSource()) {
      unlessShardless(this::sendLast);
    }
  }

  /** Whoever is next then has less to read again. */
  private void sendLast() {
    if (progress.isEmpty()) {
      reports.close();
    } else if (database.catalog().connectors().isDropped(connector.id())) {
      reports.close();
      var _ = Progress.write(database, List.copyOf(progress.values()), -1);
    } else if (BacklogScan.isDue(connector)) {
      // It has read nothing, and its report would show as running before the next reader has
      // looked.
      reports.close();
    } else {
      var _ = reports.sendLast();
    }
  }

  private static void unlessShardless(Runnable report) {
    try {
      report.run();
    } catch (SqlException _) {
      // The node has lost all its shards, and can save nothing.
    }
  }

  private void work() {
    ends = Map.of();
    Map<Integer, Progress> saved = saved();
    for (int part : parts) {
      long rewinds = Offsets.rewindsOf(connector, part);
      if (saved.containsKey(part) && saved.get(part).rewinds() > rewinds) {
        // The host is about to replace this shift.
        pause(PAUSE_MILLIS_MIN);
        return;
      }
      progress.merge(
          part,
          saved.getOrDefault(part, Progress.none(connector.id(), part, rewinds)),
          (own, read) -> own.position() >= read.position() ? own : read);
    }
    // That read has brought this node's roster and catalog up to date. The host may have to see
    // them yet.
    pause(ConnectorHost.LOOK_MILLIS);
    switch (connector.kind()) {
      case SOURCE -> SourceReader.run(this);
      case SINK -> {
        if (!SinkStart.prepare(this)) {
          return;
        }
        switch (Destination.of(connector.options())) {
          case KAFKA -> SinkWriter.run(this);
          case POSTGRESQL -> PostgresSink.run(this);
          case WEBHOOK -> WebhookSink.run(this, requestLimit);
          case HISTORY -> HistorySink.run(this);
        }
      }
      case SUBSCRIPTION -> SubscriptionReader.run(this);
    }
  }

  /** How many versions there have been since this one, without those that were skipped. */
  long versionsSince(long version) {
    Numbering numbering = database.knownNumbering();
    return Math.max(
        0,
        numbering.firstEpochFrom(database.status().version()) - numbering.firstEpochFrom(version));
  }

  private void stall(String cause) {
    if (!cause.equals(trouble)) {
      LOG.log(Level.WARNING, "%s has stalled, and will try again: %s".formatted(connector, cause));
    }
    trouble = cause;
    pauseMillis =
        Math.max(
            nextPauseMillisMin, Math.clamp(2 * pauseMillis, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX));
    nextPauseMillisMin = 0;
    reportWaiting(cause);
  }

  private @Nullable Long lagAfterFailure(Progress row) {
    if (connector.kind() == Connector.Kind.SINK) {
      return versionsSince(row.position());
    }
    return ends.isEmpty() ? null : lagAt(row.part(), row.position());
  }
}
