package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.EarlierChanges;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.UpstreamDatabase;
import dev.dunlin.connect.upstream.UpstreamRows;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.JsonRow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * Runs a {@link RowComparison} beside a source's first reader: once whenever {@link
 * Option#COMPARISON_DUE} is set, and always if the database's table is partitioned.
 */
final class RowWatch {
  private static final long RETRY_MILLIS = 10_000;

  private final Shift shift;
  private final Connector source;
  private @Nullable Future<Optional<Finding>> running;
  private long startAtMillis = Shift.nowMillis();
  private volatile Optional<Finding> obstacle = Optional.empty();

  RowWatch(Shift shift, Connector source) {
    this.shift = shift;
    this.source = source;
  }

  /** Present while a comparison is due, and cannot be made. */
  Optional<Finding> obstacle() {
    return obstacle;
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
      Throwable failure = running.exceptionNow();
      noteObstacle(
          Outcomes.describe(failure, source),
          failure instanceof SqlException own && own.state().equals(SqlState.UNAVAILABLE)
              ? "It tries again by itself."
              : "Its user needs SELECT on that table, and BYPASSRLS if that has a policy.");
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
        || new Unchecked(source).has(Check.ROWS)) {
      return;
    }
    RowMaker maker = new RowMaker(source, local);
    JsonRow given = new JsonRow(local.fields());
    UpstreamRows rows =
        new UpstreamRows(
            new UpstreamDatabase(source),
            table,
            local,
            ConnectorTables.timestampColumn(source, local),
            (column, text) -> {
              given.set(column, JsonToken.VALUE_STRING, text);
              return maker.cell(given, column, (_, _, same) -> same);
            });
    Optional<String> uncompared = rows.findUncompared(!isFirst);
    if (uncompared.isPresent()) {
      noteObstacle(
          "the column \"%s\" has a form of Debezium's own".formatted(uncompared.get()),
          "Give it one type on both sides, or use a table that lacks it.");
      return;
    }
    RowComparison comparison = new RowComparison(shift, local, rows, slot);
    FutureTask<Optional<Finding>> task =
        new FutureTask<>(() -> {
          rows.checkMayRead();
          obstacle = Optional.empty();
          return isFirst ? comparison.compareAll() : Optional.of(comparison.watchPartitions());
        });
    running = task;
    Thread.startVirtualThread(task);
  }

  private void noteObstacle(String cause, String remedy) {
    obstacle =
        Optional.of(
            Check.ROWS.found(
                "the source cannot compare its rows with the database's: " + cause, remedy));
  }
}
