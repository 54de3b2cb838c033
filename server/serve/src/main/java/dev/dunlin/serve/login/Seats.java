package dev.dunlin.serve.login;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.access.Limit;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the clients of one protocol, so that a crowd of one kind does not shut out the other. The
 * last few seats are for administrators, who can then end a user's crowd.
 */
public final class Seats {
  private static final int RESERVED_MAX = 4;
  private static final Duration LOOK = Duration.ofMillis(500);

  /**
   * The seats of all three protocols. Each protocol has a sixteenth to itself, and the rest go to
   * whoever comes first.
   */
  public static final class Pool {
    private static final int PROTOCOLS = 3;

    private final int protocolMax;
    private final int ownCount;
    private int commonLeft;

    /** By id, the seats of each user, and of each role's members at their logins. */
    private final Map<Long, Integer> takenByRole = new HashMap<>();

    public Pool(int count, int protocolMax) {
      this.protocolMax = protocolMax;
      ownCount = Math.max(count / 16, Math.clamp(count / PROTOCOLS, 1, 2 * RESERVED_MAX));
      commonLeft = Math.max(0, count - PROTOCOLS * ownCount);
    }
  }

  /** Its lock guards {@code taken} too. */
  private final Pool pool;

  private int taken;

  /** Those of users who could be barred. One thread watches them all, while there are any. */
  private final Set<Seat> watched = ConcurrentHashMap.newKeySet();

  private boolean hasWatcher;

  /** A connection's place. Closing frees it. */
  public final class Seat implements AutoCloseable {
    private final Principal principal;
    private final ClientConnection connection;
    private final List<Long> roles;

    private Seat(Principal principal, ClientConnection connection) {
      roles = principal.knownIds();
      this.principal = principal;
      this.connection = connection;
    }

    private boolean endIfBarred() {
      boolean isBarred = principal.whyEnded().isPresent();
      if (isBarred) {
        connection.endInput();
      }
      return isBarred;
    }

    @Override
    public void close() {
      watched.remove(this);
      synchronized (pool) {
        pool.commonLeft += taken-- > pool.ownCount ? 1 : 0;
        roles.forEach(role -> pool.takenByRole.compute(role, (_, n) -> n == 1 ? null : n - 1));
      }
    }
  }

  public Seats(Pool pool) {
    this.pool = pool;
  }

  /** Throws an error for the client if none is left for it. */
  public Seat take(Principal principal, ClientConnection connection) {
    boolean administers = principal.administers();
    Map<Long, Long> limits = principal.limits(Limit.MAX_CONNECTIONS);
    Seat seat = new Seat(principal, connection);
    synchronized (pool) {
      limits.forEach((role, limit) -> {
        if (pool.takenByRole.getOrDefault(role, 0) >= limit) {
          throw new SqlException(
                  SqlState.TOO_MANY_CONNECTIONS,
                  "too many connections for role \"%s\"".formatted(principal.nameOfRole(role)))
              .withDetail("It may have %d on each node.".formatted(limit));
        }
      });
      int count = Math.min(pool.protocolMax, Math.max(taken, pool.ownCount) + pool.commonLeft);
      int reserved = Math.min(RESERVED_MAX, count / 2);
      if (taken >= (administers ? count : count - reserved)) {
        throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already")
            .withDetail(
                "This node takes %d, and keeps %d of those for administrators. Close one, or use another node."
                    .formatted(count, reserved));
      }
      pool.commonLeft -= ++taken > pool.ownCount ? 1 : 0;
      seat.roles.forEach(role -> pool.takenByRole.merge(role, 1, Integer::sum));
    }
    if (!principal.isBuiltIn()) {
      watch(seat);
    }
    return seat;
  }

  private synchronized void watch(Seat seat) {
    watched.add(seat);
    if (!hasWatcher) {
      hasWatcher = true;
      Thread.ofVirtual().name("seats").start(this::endBarred);
    }
  }

  /** An idle client sends nothing that would have its login checked. */
  private void endBarred() {
    while (goesOnWatching()) {
      LockSupport.parkNanos(LOOK.toNanos());
      watched.removeIf(Seat::endIfBarred);
    }
  }

  private synchronized boolean goesOnWatching() {
    hasWatcher = !watched.isEmpty();
    return hasWatcher;
  }
}
