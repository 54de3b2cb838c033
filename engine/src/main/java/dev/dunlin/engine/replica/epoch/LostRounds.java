package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.protocol.Routes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * The rounds that an owner needs, and that their senders no longer keep. A new routing term would
 * do them again, but it stops all results. So an owner whose spare has got past them gives way to
 * that instead. See journal/an-owner-that-has-lost-a-round.md.
 */
final class LostRounds {
  /** The part may only be late, on a slower link, and so may a spare's word. */
  private static final long LATE_MILLIS = 1_000;

  /** Long enough for two rosters of a large cluster, and no write is refused yet. */
  private static final long HAND_OVER_MILLIS = 15_000;

  private record Round(int route, long epoch) {}

  private final Map<Round, Long> lostAtMillis = new LinkedHashMap<>();
  private final BiPredicate<Integer, Long> isNeeded;

  LostRounds(BiPredicate<Integer, Long> isNeeded) {
    this.isNeeded = isNeeded;
  }

  void add(int route, long epoch, long nowMillis) {
    lostAtMillis.putIfAbsent(new Round(route, epoch), nowMillis);
  }

  void delivered(int route, long epoch) {
    lostAtMillis.remove(new Round(route, epoch));
  }

  /** Whether the owner can get no further, while a spare that has finished this epoch can. */
  boolean callForHandOver(long spareFinished, long nowMillis) {
    return overdue(nowMillis - LATE_MILLIS).isPresent()
        && lostAtMillis.keySet().stream().allMatch(round -> isPassed(round, spareFinished));
  }

  /** Why only a new routing term can help, if that is so. */
  Optional<String> whyStranded(long spareFinished, long nowMillis) {
    return overdue(
            nowMillis
                - (callForHandOver(spareFinished, nowMillis) ? HAND_OVER_MILLIS : LATE_MILLIS))
        .map(round ->
            "nobody keeps what it lacks of epoch %d on the route \"%s\""
                .formatted(round.epoch(), Routes.label(round.route())));
  }

  private Optional<Round> overdue(long sinceMillis) {
    lostAtMillis.keySet().removeIf(round -> !isNeeded.test(round.route(), round.epoch()));
    return lostAtMillis.entrySet().stream()
        .filter(lost -> lost.getValue() <= sinceMillis)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static boolean isPassed(Round round, long spareFinished) {
    return round.route() != Routes.HANDSHAKE && round.epoch() <= spareFinished;
  }
}
