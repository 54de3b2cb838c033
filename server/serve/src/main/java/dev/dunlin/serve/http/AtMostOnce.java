package dev.dunlin.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Runs a request of the console at most once. A browser sends a POST again by itself if its
 * connection breaks, and an Idempotency-Key cannot stand for every text of several statements.
 */
final class AtMostOnce {
  private static final String HEADER = "dunlin-once";

  private AtMostOnce() {}

  /** Throws if any node has had a request with this one's mark. */
  static void check(Exchange exchange, Sessions sessions) {
    Optional<String> mark = exchange.header(HEADER);
    if (mark.isEmpty() || !maySave(sessions.principal().permissions())) {
      return;
    }
    if (!mark.get().matches("[\\w-]{1,64}:\\d{1,18}")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER, "Dunlin-Once must be a name, a colon and a number");
    }
    String[] parts = mark.get().split(":", 2);
    WriteId id =
        sessions.principal().scoped(new WriteId("once " + parts[0], Long.parseLong(parts[1])));
    Bytes own = new Bytes(UUID.randomUUID().toString().getBytes(UTF_8));
    Bytes first;
    try {
      first = sessions.database().register(id, own).join();
    } catch (CompletionException failure) {
      SqlException error =
          failure.getCause() instanceof SqlException cause ? cause : SqlException.of(failure);
      if (error.state().equals(SqlState.DISK_FULL)) {
        // Only deletes and drops can run now, and they are the way out.
        return;
      }
      throw error;
    }
    if (!first.equals(own)) {
      throw Violations.unknownOutcome("the answer was lost, and the request was not run again");
    }
  }

  /** Anybody else must not be able to make nodes log marks. */
  private static boolean maySave(Permissions user) {
    return user.user().has(Power.CREATE_VIEWS)
        || user.catalog().relations().stream()
            .anyMatch(relation ->
                Stream.of(Privilege.values())
                    .anyMatch(each -> each != Privilege.SELECT && user.holds(each, relation)));
  }
}
