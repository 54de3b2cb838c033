package dev.dunlin.serve.login;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Paces the starts of sessions and subscriptions. Each takes about a millisecond on threads that
 * outrank the shards' workers, so a crowd that came all at once would hold up every result. Each
 * role has a queue of its own, so that its crowd delays no other's clients.
 */
public final class Turnstile {
  private static final int STARTS_A_SECOND_FOR_A_CORE = 150;

  /** As many may start at once as would in this time. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long gapNanos;

  /** By a role's id, when its next client would start if there were no bursts. */
  private final Map<Long, Long> dueNanos = new ConcurrentHashMap<>();

  public Turnstile(int cores) {
    gapNanos = TimeUnit.SECONDS.toNanos(1) / STARTS_A_SECOND_FOR_A_CORE / cores;
  }

  /** Blocks until it is this client's turn. */
  public void pass(Principal principal) {
    List<Long> ids = principal.knownIds();
    long waitNanos =
        reserve(ids.isEmpty() ? principal.knownId() : ids.getLast(), System.nanoTime());
    if (waitNanos > 0) {
      new CompletableFuture<>().completeOnTimeout(null, waitNanos, TimeUnit.NANOSECONDS).join();
    }
  }

  /** Takes a turn, and gives the wait for it. */
  long reserve(long role, long nowNanos) {
    long due = dueNanos.merge(role, nowNanos, (last, now) -> Math.max(last + gapNanos, now));
    return Math.max(0, due - BURST_NANOS - nowNanos);
  }
}
