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

  /** The one reason that is not the query's fault. Such a view is built again with no statement. */
  public static final String LARGE_CORRECTION =
      "a correction changed more of its rows at once than fit in memory";

  private static final String REBUILD =
      "It is built again by itself. If dunlin.queries shows no such build, " + REMEDY;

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

  /** For a subscriber who is given the sign, which can come before the reason is logged. */
  public static SqlException halted(String view) {
    return new SqlException(
            SqlState.SUSPENDED,
            "materialized view \"%s\" is suspended: its query has run away".formatted(view))
        .withDetail("dunlin.queries has the reason. " + REMEDY);
  }

  /** What the view's readers are told. */
  public SqlException error(String view) {
    return new SqlException(
            SqlState.SUSPENDED,
            "materialized view \"%s\" is suspended%s: %s"
                .formatted(view, keepsRows ? " at version " + lastVersion : "", reason))
        .withDetail(isForCorrection() ? REBUILD : REMEDY);
  }

  public boolean isForCorrection() {
    return reason.equals(LARGE_CORRECTION);
  }

  Suspension withoutRows() {
    return new Suspension(reason, lastVersion, since, false);
  }
}
