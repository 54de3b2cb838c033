package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.IntObjectCursor;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Charges a shard's CPU time to those who have caused it. An operator runs the conditions and
 * expressions of all its feeds and views, so the time of each {@linkplain TimedCalls timed call}
 * moves from its account to those of the call's users. Nothing that a shard stores depends on
 * these.
 */
final class CpuAccounts {
  private static final long SETTLING_NANOS = 2_000_000_000;

  /** The recent rate gives this much earlier work about a third of its weight. */
  private static final double RECENT_NANOS = 10e9;

  /** Less is not worth finding the users of an operator's calls, and stays with it. */
  private static final long CALLS_NANOS_MIN = 10_000_000;

  /** The users of an operator's calls in one plan. To find them hashes each call whole. */
  private record Found(Node node, Watchers watchers, CallUsers users) {}

  /** What an operator, or a view's last filter and projection, has been charged. */
  static final class Account {
    private long unsettledNanos;
    private long lastNanos;
    private long nanos;
    private double nanosPerSecond;
    private @Nullable Found found;

    long nanos() {
      return nanos;
    }

    long recentNanosPerSecond() {
      return Math.round(nanosPerSecond);
    }

    private void settle(long elapsedNanos) {
      double rate = 1e9 * (double) unsettledNanos / (double) elapsedNanos;
      nanosPerSecond -= (rate - nanosPerSecond) * Math.expm1((double) -elapsedNanos / RECENT_NANOS);
      nanos += unsettledNanos;
      lastNanos = unsettledNanos;
      unsettledNanos = 0;
    }
  }

  private final ShardOperators operators;

  /** By the view's number. */
  private final IntObjectHashMap<Account> tails = new IntObjectHashMap<>();

  private long settledAtNanos;

  /** The elapsed time inside operators since then. */
  long occupiedNanos;

  private @Nullable Watchers lastWatchers;

  CpuAccounts(ShardOperators operators) {
    this.operators = operators;
  }

  /** Call it between slices of work. */
  void settleIfDue(long nowNanos, Watchers watchers) {
    if (lastWatchers == null) {
      settledAtNanos = nowNanos;
    } else if (nowNanos - settledAtNanos >= SETTLING_NANOS) {
      settle(nowNanos, watchers);
    }
    lastWatchers = watchers;
  }

  /** Gives what has been charged since the last settling. Call it between slices of work. */
  CpuPeriod settleNow(long nowNanos) {
    long elapsedNanos = nowNanos - settledAtNanos;
    long occupied = occupiedNanos;
    Map<Integer, Long> nanos = new HashMap<>();
    if (lastWatchers != null && elapsedNanos > 0) {
      settle(nowNanos, lastWatchers);
      operators.all().forEach(operator -> nanos.put(operator.number, operator.account.lastNanos));
      for (IntObjectCursor<Account> tail : tails) {
        nanos.put(OperatorUse.tailOf(tail.key), tail.value.lastNanos);
      }
    }
    return new CpuPeriod(elapsedNanos, occupied, nanos);
  }

  private void settle(long nowNanos, Watchers watchers) {
    long elapsedNanos = nowNanos - settledAtNanos;
    settledAtNanos = nowNanos;
    occupiedNanos = 0;
    List<Running> all = operators.all();
    all.forEach(operator -> charge(operator, watchers));
    all.forEach(operator -> operator.account.settle(elapsedNanos));
    tails.removeAll((view, _) -> operators.plan().views().find(view) == null);
    for (ObjectCursor<Account> tail : tails.values()) {
      tail.value.settle(elapsedNanos);
    }
  }

  /** Those of the views' last steps that have been charged anything. */
  List<OperatorUse> tailUses() {
    List<OperatorUse> uses = new ArrayList<>();
    for (IntObjectCursor<Account> tail : tails) {
      uses.add(
          new OperatorUse(
              OperatorUse.tailOf(tail.key),
              0,
              0,
              0,
              tail.value.nanos(),
              tail.value.recentNanosPerSecond(),
              0));
    }
    return uses;
  }

  private void charge(Running source, Watchers watchers) {
    source.account.unsettledNanos += source.cpuNanos;
    source.cpuNanos = 0;
    TimedCalls calls = source.timedCalls;
    source.timedCalls = null;
    if (calls == null || calls.totalNanos() < CALLS_NANOS_MIN) {
      source.account.found = null;
      return;
    }
    CallUsers users = usersOf(source, watchers);
    calls.forEach((call, nanos) -> {
      // A call with no user was for a view that has gone, and the others must not pay for it.
      source.account.unsettledNanos -= nanos;
      List<CallUsers.User> sharers = users.of(call);
      sharers.forEach(user -> accountOf(user, source).unsettledNanos += nanos / sharers.size());
    });
  }

  @SuppressWarnings("ReferenceEquality") // Each is the same object until it changes.
  private static CallUsers usersOf(Running source, Watchers watchers) {
    Found found = source.account.found;
    if (found == null || found.node() != source.node || found.watchers() != watchers) {
      found = new Found(source.node, watchers, new CallUsers(source.node, watchers, List.of()));
      source.account.found = found;
    }
    return found.users();
  }

  private Account accountOf(CallUsers.User user, Running source) {
    return switch (user) {
      case CallUsers.Own _ -> source.account;
      case CallUsers.Target target ->
          operators.has(target.operator())
              ? operators.get(target.operator()).account
              : new Account();
      case CallUsers.Tail tail -> {
        int view = tail.view().id().number();
        if (!tails.containsKey(view)) {
          tails.put(view, new Account());
        }
        yield tails.get(view);
      }
    };
  }
}
