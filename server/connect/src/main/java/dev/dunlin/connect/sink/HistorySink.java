package dev.dunlin.connect.sink;

import dev.dunlin.connect.subscription.ReaderHost;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Appends a view's changes to a table of this cluster. Each delivery is one {@link HistoryCommit},
 * which also compares and sets the position. So each version counts once, and of two writers one
 * fails.
 *
 * <p>Where changes are not to be had, it records a gap and then the difference to a snapshot. To
 * stall there, as other sinks do, would only lose the changes that follow too.
 */
public final class HistorySink {
  private static final String RECURSION = "42P17";

  /** A writer that is behind commits about so many changes at a time. */
  private static final int DELIVERY_ROWS_WANTED = 20_000;

  private final SinkHost host;
  private final ReaderHost store;
  private HistoryCommit.Position position;
  private int checkedQueryVersion;

  private HistorySink(SinkHost host, ReaderHost store) {
    this.host = host;
    this.store = store;
    try (HistoryCommit reading = new HistoryCommit(store)) {
      position = reading.takePosition();
    }
  }

  /** Ends by throwing. */
  public static <H extends SinkHost & ReaderHost> void run(H host) {
    new HistorySink(host, host).run();
  }

  private void run() {
    Catalog catalog = host.database().catalog().committed();
    Relation live = ConnectorTables.relationOf(host.connector(), catalog);
    // Versions with no changes are only reported. An earlier sink may have had another view.
    long after =
        position.sink() == host.connector().id()
            ? Math.max(position.version(), host.reportedVersion())
            : 0;
    OptionalLong switched =
        after == 0 ? OptionalLong.empty() : SinkStatements.switchRightAfter(after, live, host);
    Optional<SinkFeed> gapless =
        switched.isPresent()
            ? SinkFeed.snapshotAt(switched, after, live, host)
            : withColumnsAfter(after, live, catalog)
                .flatMap(view -> SinkFeed.resumed(after, view, host));
    try (SinkFeed feed =
        gapless.orElseGet(() -> SinkFeed.snapshot(position.version() + 1, live, host))) {
      while (true) {
        deliver(feed, gapless.isPresent(), Math.max(after, position.version()));
        feed.noteDelivered();
      }
    }
  }

  /** The view as it was at a version, if the next version has the same columns. */
  private static Optional<Relation> withColumnsAfter(long version, Relation live, Catalog catalog) {
    try {
      Relation next = catalog.asOf(live, version + 1);
      return Optional.of(catalog.asOf(live, version))
          .filter(view -> view.origin().equals(next.origin()));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private void deliver(SinkFeed feed, boolean beganGapless, long recordedThrough) {
    Changes first = feed.begin();
    if (first.rows().isEmpty() && first.complete() && !feed.isAtSnapshot()) {
      return;
    }
    boolean hasGap = feed.isAtSnapshot() && !beganGapless && recordedThrough > 0;
    Optional<ChangeCause> snapshotCause =
        Optional.of(beganGapless ? ChangeCause.QUERY : ChangeCause.SNAPSHOT)
            .filter(_ -> feed.isAtSnapshot());
    try (HistoryCommit commit = new HistoryCommit(store)) {
      commit.expect(position);
      HistoryChanges changes =
          new HistoryChanges(feed.relation, commit, new VersionTimes(host.database(), position));
      if (hasGap) {
        changes.addGap(first, recordedThrough);
      }
      long rowCount = 0;
      for (Optional<Changes> part = Optional.of(first);
          part.isPresent();
          part = feed.more(rowCount >= DELIVERY_ROWS_WANTED)) {
        checkIsNotCircular(part.get().queryVersion());
        changes.add(part.get(), snapshotCause);
        rowCount += part.get().rows().size();
      }
      long lastMicros = changes.finish(first, snapshotCause);
      HistoryCommit.Position next =
          new HistoryCommit.Position(host.connector().id(), feed.version(), lastMicros);
      commit.save(position, next);
      position = next;
    }
    if (hasGap) {
      host.reportLeftOut(
          "the history has only the net change from version %d to %d"
              .formatted(recordedThrough, feed.version()));
    }
  }

  /** Each change could make another, without end. Only a replace can bring that about. */
  private void checkIsNotCircular(int queryVersion) {
    if (queryVersion == checkedQueryVersion) {
      return;
    }
    Catalog catalog = host.database().catalog();
    Set<Connector> feeders = new HashSet<>();
    addFeedersUnder(host.connector(), catalog, feeders);
    if (feeders.stream().anyMatch(sink -> sink.id() == host.connector().id())) {
      throw new SqlException(RECURSION, "the view reads its own history")
          .withDetail("Replace it with a query that does not.");
    }
    checkedQueryVersion = queryVersion;
  }

  private static void addFeedersUnder(Connector sink, Catalog catalog, Set<Connector> found) {
    Set<RelationId> inputs = new HashSet<>();
    catalog.addWithInputs(ConnectorTables.relationOf(sink, catalog).id(), inputs);
    for (Connector other : catalog.connectors().all()) {
      List<String> tables =
          other.option(Option.INTO).isPresent() ? other.filledTables() : List.of();
      if (tables.stream()
              .flatMap(name -> catalog.find(name).stream())
              .anyMatch(table -> inputs.contains(table.id()))
          && found.add(other)) {
        addFeedersUnder(other, catalog, found);
      }
    }
  }
}
