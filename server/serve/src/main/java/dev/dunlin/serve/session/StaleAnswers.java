package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Query;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decides whether a client gets rows that may lack saved writes. Most drivers hide warnings, so the
 * rows themselves must say which version they are of.
 */
final class StaleAnswers {
  private StaleAnswers() {}

  /** Returns the warning that goes with the rows, or throws if they must be withheld. */
  static SqlException warningOrThrow(Query query, Database.Answer answer, boolean isSuspended) {
    long version = answer.version();
    String cause =
        isSuspended
            ? "The view is suspended, and that is its last version."
            : "The cluster did not reach a version with every saved write in time.";
    if (carriesVersion(query, answer.rows(), version)) {
      return new SqlException(Session.WARNING, "stale answer, from version " + version)
          .withDetail(cause);
    }
    String advice =
        answer.rows().isEmpty()
            ? "The query has no rows at that version."
            : "To read that version, add _version to the select list.";
    if (isSuspended) {
      throw new SqlException(
              SqlState.SUSPENDED, "the query reads a view that is suspended at version " + version)
          .withDetail(advice + " " + Suspension.REMEDY);
    }
    throw new SqlException(
            SqlState.UNAVAILABLE, "the cluster is behind: its newest version is " + version)
        .withDetail(
            "%s %s After SET read_mode = 'latest', any query reads the newest version."
                .formatted(cause, advice));
  }

  /**
   * It goes by the cells, so that {@code _version} counts through any alias, subquery, join or
   * aggregate. An empty answer has no row to carry it.
   */
  private static boolean carriesVersion(Query query, Batch rows, long version) {
    return !rows.isEmpty()
        && query.usesVersion()
        && IntStream.range(0, query.fields().size())
            .anyMatch(c ->
                rows.column(c) instanceof LongColumn cells
                    && Arrays.stream(cells.values(), 0, rows.size())
                        .allMatch(cell -> cell == version));
  }
}
