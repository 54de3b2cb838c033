package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rels;
import dev.dunlin.serve.cause.CauseSearch;
import dev.dunlin.sql.syntax.Timeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Adds the key and the value to the error of a read that has met a view's failed row. */
final class ErrorDetails {
  private final Session session;
  private final long millisMax;
  private final long startNanos = System.nanoTime();
  private boolean isOutOfTime;

  private ErrorDetails(Session session) {
    this.session = session;
    millisMax = Timeouts.millis(session.settings().get(Setting.ERROR_SEARCH_TIMEOUT));
  }

  /** The row in error may be one that a view is there to hide, if its condition has failed. */
  static SqlException told(Session session, Query query, SqlException error) {
    return SplitQuery.isOfRow(error)
            && session.principal().readsTablesFrom(Rels.relations(query.rows())).isEmpty()
        ? error.withDetail(
            "A row is in error. Only a user who may read the tables behind it is told which.")
        : error;
  }

  static SqlException add(Session session, Query query, SqlException error) throws IOException {
    return SplitQuery.isOfRow(error) && query.overlays().isEmpty()
        ? new ErrorDetails(session).search(query, error)
        : error;
  }

  private SqlException search(Query query, SqlException error) throws IOException {
    CauseSearch search =
        new CauseSearch(
            session.database().catalog(), this::read, session.principal()::mayRead, error.state());
    try {
      search.run(query.rows());
    } catch (SqlException _) {
      // Whatever has ended the search, the client is owed the first error.
    }
    List<String> sentences = new ArrayList<>(List.of(error.detail()));
    sentences.addAll(search.findings());
    if (isOutOfTime) {
      sentences.add("To search longer for the value that fails, raise error_search_timeout.");
    }
    return error.withDetail(String.join(" ", sentences));
  }

  private Batch read(Query query) throws IOException {
    checkTime();
    CompletableFuture<Database.Answer> reading =
        session.database().read(query, session.versions().floor(), true);
    try {
      return session.waiter().await(reading, this::checkTime).rows();
    } finally {
      reading.cancel(false);
    }
  }

  private void checkTime() {
    isOutOfTime = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= millisMax;
    if (isOutOfTime) {
      throw new SqlException(SqlState.CANCELED, "the search is out of time");
    }
  }
}
