package dev.dunlin.engine.epoch;

import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.rules.Watches;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which of the changes that are kept for subscribers may go before their time. All relations
 * share one store, which lets go only of its oldest epochs. So the changes of a dropped relation,
 * and the rows that a delete has turned into changes, take all earlier ones along. That is done if
 * nobody can resume that early, or if a disk stays at its reserve after such a remedy.
 */
final class KeptChanges {
  /** Time for merges to give room back, and well under that after which deletes are refused. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** Time for the next cut to save that changes have gone. */
  private static final long SAVING_MILLIS = 5_000;

  /** A time, and the last epoch that had closed by then. */
  private record Moment(long millis, long epoch) {}

  private final Deque<Moment> remedies = new ArrayDeque<>();
  private @Nullable Watches watches;
  private long unwantedThrough;
  private long expendableThrough;
  private long pendingUntilMillis = Long.MIN_VALUE;

  long expendableThrough() {
    return expendableThrough;
  }

  /** Whether a remedy is yet to be weighed, or the changes that it took along may come back. */
  boolean hasPendingRemedy(long nowMillis) {
    return !remedies.isEmpty() || nowMillis < pendingUntilMillis;
  }

  /** Takes the watches after the barrier of an epoch, and what that barrier says of the disks. */
  void review(Watches newest, long closed, long finished, long shortages, long nowMillis) {
    if (hasLostRelation(newest) || (shortages & Shortage.DISK_AND_DELETING.bit()) != 0) {
      remedies.add(new Moment(nowMillis, closed));
    }
    long remediedThrough = 0;
    while (!remedies.isEmpty() && nowMillis - remedies.getFirst().millis() >= PATIENCE_MILLIS) {
      remediedThrough = remedies.removeFirst().epoch();
    }
    if (remediedThrough > 0 && (shortages & Shortage.DISK.bit()) != 0) {
      pendingUntilMillis = nowMillis + SAVING_MILLIS;
    }
    // A node that has started since the DROP has seen no remedy.
    long through =
        (shortages & Shortage.DISK.bit()) != 0
            ? Math.max(remediedThrough, unwantedThrough)
            : Math.min(remediedThrough, unwantedThrough);
    expendableThrough = Math.max(expendableThrough, Math.min(through, finished));
  }

  @SuppressWarnings("ReferenceEquality") // They are the same object until they change.
  private boolean hasLostRelation(Watches newest) {
    if (newest == watches) {
      return false;
    }
    boolean hasLost =
        watches != null
            && watches.byRelation().keySet().stream()
                .anyMatch(relation -> newest.keptFrom(relation) == Long.MAX_VALUE);
    watches = newest;
    unwantedThrough =
        LongStream.concat(
                    newest.byRelation().values().stream().mapToLong(Watches.Watched::firstEpoch),
                    newest.endedFrom().values().stream().mapToLong(Long::longValue))
                .min()
                .orElse(Long.MAX_VALUE)
            - 1;
    return hasLost;
  }
}
