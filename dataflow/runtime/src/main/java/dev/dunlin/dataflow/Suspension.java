package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Why a view takes no more input.
 *
 * @param lastVersion the last version that it has
 * @param since the first epoch whose plan says so
 * @param keepsRows whether the rows of its last version can still be read
 */
public record Suspension(String reason, long lastVersion, long since, boolean keepsRows) {
  public static final String REMEDY =
      "CREATE OR REPLACE MATERIALIZED VIEW builds it again, and DROP removes it.";

  // Checkpoints hold a reason as its text, so these must keep their wording.

  public static final String FLOOD = "more of its rows changed at once than fit in memory";
  public static final String ABANDONED = "work that it needed was given up with a dropped view";
  public static final String RECOVERY =
      "a node stopped again and again in its replay, and then replayed only its tables";
  public static final String UPGRADE = "an earlier release has built it, and it may be wrong";
  public static final String RESTORE = "its tables have been restored from a backup";
  public static final String REVOKE = "an owner has lost the right to read a table behind it";
  public static final String RETENTION =
      "a retention has changed, and windows that had left must come back";
  public static final String REBUILD_FAILED =
      "it had to be built again, and that has failed so far";

  public static final String NO_DISK = "a disk had no room for what a large write changed in it";
  public static final String TIME_AHEAD =
      "the time that it has for now() is ahead of most nodes' clocks";
  public static final String OVER_SHARE =
      "the cluster was overloaded, and it took more than its owner's share of the CPU";
  public static final String REPLACED = "a later query version has taken over";

  /** What format 5 has for {@link #FLOOD}. */
  public static final String LARGE_CORRECTION =
      "a correction changed more of its rows at once than fit in memory";

  /** What format 8 has for {@link #TIME_AHEAD}. */
  public static final String FUTURE_TIME =
      "the time that it has for now() is over a day ahead of most nodes' clocks";

  private static final List<String> PASSING =
      List.of(FLOOD, ABANDONED, RECOVERY, UPGRADE, RESTORE, REVOKE, RETENTION);
  private static final List<String> DEFERRED =
      List.of(REBUILD_FAILED, NO_DISK, LARGE_CORRECTION, FUTURE_TIME, TIME_AHEAD, OVER_SHARE);

  private static final String REBUILD =
      "It is built again by itself. Once dunlin.queries shows it as live, read it or subscribe anew.";
  private static final String NEW_TIME =
      "If the clocks are wrong, set them right. Otherwise create or replace any materialized view that reads now(), which starts that time anew. All such views are then built again.";

  /** The row that a halted view with these columns gives in place of its changes. */
  public static Batch sign(List<Type> types) {
    List<Column> columns = new ArrayList<>();
    for (Type type : types) {
      ColumnBuilder column = new ColumnBuilder(type, 1);
      column.addMark(Marks.halted());
      columns.add(column.build());
    }
    return Batch.inserts(columns, 1);
  }

  /** Whether some of a view's changes say that it has halted. */
  public static boolean isSignIn(Batch changes) {
    byte[] marks = changes.width() == 0 ? null : changes.column(0).marks();
    byte halted = Marks.halted();
    return marks != null && IntStream.range(0, marks.length).anyMatch(row -> marks[row] == halted);
  }

  /** What the view's readers are told. */
  public SqlException error(String view) {
    return new SqlException(
            SqlState.SUSPENDED,
            "materialized view \"%s\" is suspended%s: %s"
                .formatted(view, keepsRows ? " at version " + lastVersion : "", reason))
        .withDetail(isForTime() ? NEW_TIME : isPassing() || isDeferred() ? REBUILD : REMEDY);
  }

  /** Whether the query is not at fault. The view is built again at once, and reads wait for it. */
  public boolean isPassing() {
    return PASSING.contains(reason);
  }

  /** Whether the view is built again after a pause, and on its own. */
  public boolean isDeferred() {
    return DEFERRED.contains(reason);
  }

  /**
   * Whether its last version is one that a view had whose query version is live from this epoch.
   * One that came after the suspension has that from the query version before.
   */
  public boolean hasLastVersionFor(long firstVersion) {
    return firstVersion <= lastVersion || (keepsRows && !isPassing() && firstVersion > since);
  }

  /** Whether its rebuild waits until the time of views and the clocks agree again. */
  public boolean isForTime() {
    return reason.equals(TIME_AHEAD) || reason.equals(FUTURE_TIME);
  }

  public boolean isForShare() {
    return reason.equals(OVER_SHARE);
  }

  public boolean isForCorrection() {
    return reason.equals(LARGE_CORRECTION);
  }

  Suspension withoutRows() {
    return new Suspension(reason, lastVersion, since, false);
  }
}
