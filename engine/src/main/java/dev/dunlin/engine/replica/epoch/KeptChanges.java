package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.catalog.TableDates;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Shortage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which of the changes that are kept for subscribers may go before their time. All relations
 * share one store, which lets go only of its oldest epochs. So the changes of a dropped relation,
 * and the rows that a delete has turned into changes, take all earlier ones along. That is done if
 * nobody can resume that early, or if such a remedy leaves a full disk at or near its reserve.
 */
final class KeptChanges {
  /** Time for merges to give room back, and well under that after which deletes are refused. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** Within so many epochs, every shard has let go of what has become expendable. */
  private static final int EXPENDING_EPOCHS = 2 * TableDates.EXPIRY_PERIOD_EPOCHS;

  /** A time, the last epoch that had closed by then, and whether a disk was full. */
  private record Moment(long millis, long epoch, boolean wasFull) {}

  private final Deque<Moment> remedies = new ArrayDeque<>();
  private @Nullable Watches watches;
  private long unwantedThrough;
  private long expendableThrough;
  private long expendedBy;

  long expendableThrough() {
    return expendableThrough;
  }

  /** Whether a remedy is yet to be weighed, or the changes that it took along may come back. */
  boolean hasPendingRemedy(long safeCut) {
    return !remedies.isEmpty() || safeCut < expendedBy;
  }

  /** Takes the watches after the barrier of an epoch, and what that barrier says of the disks. */
  void review(
      Watches newest,
      long closed,
      long finished,
      long shortages,
      boolean isNearlyFull,
      long nowMillis) {
    boolean isDeleting = Shortage.DISK_AND_DELETING.isIn(shortages);
    boolean lacksRoom = Shortage.DISK.isIn(shortages);
    // Nobody remembers how full the disks were at a DROP before this term.
    boolean mayHaveBeenFull = lacksRoom || isDeleting || watches == null;
    if (hasLostRelation(newest) || isDeleting) {
      remedies.add(new Moment(nowMillis, closed, mayHaveBeenFull));
    }
    long remediedThrough = 0;
    while (!remedies.isEmpty() && nowMillis - remedies.getFirst().millis() >= PATIENCE_MILLIS) {
      Moment remedy = remedies.removeFirst();
      remediedThrough = remedy.epoch();
      // Just above the reserve, the next few writes would fill the disk again.
      lacksRoom |= remedy.wasFull() && isNearlyFull;
    }
    if (!isNearlyFull) {
      expendedBy = 0;
    } else if (lacksRoom && remediedThrough > 0) {
      expendedBy = closed + EXPENDING_EPOCHS;
    }
    // A node that has started since the DROP has seen no remedy.
    long through =
        lacksRoom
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
        watches == null
            ? !newest.justDropped().isEmpty()
            : watches.byRelation().keySet().stream()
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
