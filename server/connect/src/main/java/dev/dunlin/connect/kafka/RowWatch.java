package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.EarlierChanges;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.UpstreamDatabase;
import dev.dunlin.connect.upstream.UpstreamRows;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link RowComparison} beside a source's first reader: once if the topic had records before
 * the source checked their connector, and always if the database's table is partitioned.
 */
final class RowWatch {
  private static final System.Logger LOG = System.getLogger(RowWatch.class.getName());
  private static final long RETRY_MILLIS = 60_000;
  private static final long DENIED_RETRY_MILLIS = 5_000;

  private final Shift shift;
  private final Connector source;
  private @Nullable Future<Optional<Finding>> running;
  private long startAtMillis = Shift.nowMillis();
  private String lastFailure = "";
  private volatile boolean isDenied;

  RowWatch(Shift shift, Connector source) {
    this.shift = shift;
    this.source = source;
  }

  /** Present while a comparison is due, and the database does not allow it. */
  Optional<Finding> denial() {
    return isDenied
        ? Optional.of(
            Check.ROWS.found(
                "only its rows can tell whether the table is right, and the source may not read all of the database's",
                "Grant its user SELECT on that table, and BYPASSRLS if that has a policy."))
        : Optional.empty();
  }

  /** Gives the options to log once a comparison has ended. It never waits. */
  Map<Option, String> review(UpstreamTable table, Relation.Table local, String slot) {
    if (running == null) {
      startIfDue(table, local, slot);
    } else if (running.state() == Future.State.SUCCESS) {
      return running
          .resultNow()
          .map(found ->
              Map.of(
                  Option.EARLIER_CHANGES,
                  EarlierChanges.text(List.of(found)),
                  Option.COMPARISON_DUE,
                  ""))
          .orElse(Map.of(Option.COMPARISON_DUE, ""));
    } else if (running.state() == Future.State.FAILED) {
      shift.checkRunning();
      String failure = Outcomes.describe(running.exceptionNow(), source);
      if (!failure.equals(lastFailure)) {
        LOG.log(
            Level.WARNING,
            "%s cannot compare its rows with the database's: %s".formatted(source, failure));
      }
      lastFailure = failure;
      running = null;
      startAtMillis = Shift.nowMillis() + RETRY_MILLIS;
    }
    return Map.of();
  }

  private void startIfDue(UpstreamTable table, Relation.Table local, String slot) {
    boolean isFirst = source.option(Option.COMPARISON_DUE).isPresent();
    if (!(isFirst || table.isPartitioned())
        || !shift.parts.contains(0)
        || Shift.nowMillis() < startAtMillis
        || !mustBeEqual(local)) {
      return;
    }
    UpstreamRows rows =
        new UpstreamRows(
            new UpstreamDatabase(source),
            table,
            local,
            ConnectorTables.timestampColumn(source, local));
    if (rows.hasKey()) {
      RowComparison comparison = new RowComparison(shift, local, rows, slot);
      FutureTask<Optional<Finding>> task =
          new FutureTask<>(() -> {
            awaitRight(rows);
            return isFirst ? comparison.compareAll() : Optional.of(comparison.watchPartitions());
          });
      running = task;
      Thread.startVirtualThread(task);
    }
  }

  private void awaitRight(UpstreamRows rows) throws SQLException {
    while (!rows.mayRead()) {
      isDenied = true;
      shift.pause(DENIED_RETRY_MILLIS);
    }
    isDenied = false;
  }

  private boolean mustBeEqual(Relation.Table local) {
    return !new Unchecked(source).has(Check.ROWS)
        && source.option(Option.START).filter(start -> !start.equals("earliest")).isEmpty()
        && local.options().retention().isEmpty();
  }
}
