package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * How long each view that was over its share waits for its rebuild. The wait doubles each time that
 * it is suspended again. It follows from the log, so every coordinator knows it. Immutable.
 *
 * @param byOrigin an origin outlasts a view's rebuilds
 */
public record ShareWaits(Map<RelationId, Wait> byOrigin) {
  public static final ShareWaits NONE = new ShareWaits(Map.of());

  private static final long FIRST_MILLIS = 10_000;
  private static final long LONGEST_MILLIS = 3_600_000;

  /**
   * @param since the first version of the suspension
   * @param fromMillis the time of day on the node that ordered it
   */
  record Wait(long since, long fromMillis, long millis) {
    /** A wrong clock can end a wait early, and can at most double it. */
    boolean hasLasted(long lengthMillis, long nowMillis) {
      return Math.abs(nowMillis - fromMillis) >= lengthMillis;
    }
  }

  /** A view starts from the shortest wait again once it has had a calm hour. */
  ShareWaits suspending(RelationId origin, long since, long nowMillis) {
    Map<RelationId, Wait> next = new TreeMap<>(byOrigin);
    next.values().removeIf(old -> old.hasLasted(old.millis() + LONGEST_MILLIS, nowMillis));
    Wait last = next.get(origin);
    long millis = last == null ? FIRST_MILLIS : Math.min(LONGEST_MILLIS, 2 * last.millis());
    next.put(origin, new Wait(since, nowMillis, millis));
    return new ShareWaits(next);
  }

  /** A view that was only taken along waits for all that were suspended in that version. */
  public boolean isOver(RelationId origin, long since, long nowMillis) {
    Wait own = byOrigin.get(origin);
    if (own != null && own.since() == since) {
      return own.hasLasted(own.millis(), nowMillis);
    }
    return byOrigin.values().stream()
        .allMatch(wait -> wait.since() != since || wait.hasLasted(wait.millis(), nowMillis));
  }

  void write(WireWriter out) {
    out.writeMap(
        new TreeMap<>(byOrigin),
        RelationId::write,
        (wait, to) ->
            to.writeLong(wait.since()).writeLong(wait.fromMillis()).writeLong(wait.millis()));
  }

  static ShareWaits read(WireReader in) {
    return new ShareWaits(
        in.readMap(
            RelationId::read, from -> new Wait(from.readLong(), from.readLong(), from.readLong())));
  }
}
