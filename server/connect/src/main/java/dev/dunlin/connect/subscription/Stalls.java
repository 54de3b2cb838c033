package dev.dunlin.connect.subscription;

import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.sql.syntax.Names;
import java.sql.SQLException;

/** The errors with which a subscription is refused or stalls. Each names the way on. */
final class Stalls {
  private static final String NOT_IN_PREREQUISITE_STATE = "55000";

  private Stalls() {}

  static SqlException of(String problem, String remedy) {
    return new SqlException(NOT_IN_PREREQUISITE_STATE, problem).withDetail(remedy);
  }

  static SqlException of(Finding finding) {
    return of(finding.problem(), finding.remedy());
  }

  /** For when the changes that PostgreSQL still has would not make the tables right. */
  static SqlException needsRefresh(Connector subscription, String problem) {
    return of(problem, refreshAdvice(subscription));
  }

  static String refreshAdvice(Connector subscription) {
    return "To copy all its tables again, run ALTER SUBSCRIPTION %s REFRESH PUBLICATION."
        .formatted(Names.quoteIfNeeded(subscription.name()));
  }

  static SqlException of(SQLException failure) {
    if (failure.getCause() instanceof GuardedSocket.TooLong cause) {
      return new SqlException(SqlState.LIMIT_EXCEEDED, String.valueOf(cause.getMessage()))
          .withDetail("Shorten or delete the row there, and refresh the subscription.");
    }
    return new SqlException(SqlState.CONNECTION_FAILURE, "could not follow the database")
        .withDetail(String.valueOf(failure.getMessage()));
  }
}
