package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * When a shard's past epochs ended, so that what it keeps can last for a set time through any
 * restart. The older they are, the further apart the dates are: a few hundred cover years, and each
 * epoch's is late by at most a sixteenth of its age.
 */
public final class EpochDates {
  /** An epoch, and a time by which it had closed. */
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);

  private static final int GAP_PART = 16;

  /** The cluster's time is in whole seconds, and comes with the word of an earlier epoch. */
  private static final long CLOCK_LAG_MICROS = 5 * Timestamps.SECOND;

  record Dated(long epoch, long micros) {}

  /** Immutable, and ascending in both epoch and time. */
  public record Dates(List<Dated> all) {
    static final Dates NONE = new Dates(List.of());

    /** The last epoch that is known to have closed by a time, or 0. */
    public long lastClosedBy(long micros) {
      if (all.isEmpty() || micros < all.getFirst().micros()) {
        return 0;
      }
      int place =
          Collections.binarySearch(
              all, new Dated(0, micros), Comparator.comparingLong(Dated::micros));
      int last = place < 0 ? -place - 2 : place;
      return last < 0 ? 0 : all.get(last).epoch();
    }

    long lastEpoch() {
      return all.isEmpty() ? 0 : all.getLast().epoch();
    }
  }

  private final RowSet stored;
  private Dates dates;

  EpochDates(LsmTree state) {
    stored = state.open(Store.DATES.number(0), Store.SMALL).withoutPastVersions();
    List<Dated> found = new ArrayList<>();
    stored
        .latest()
        .scan(
            Arc.WHOLE,
            rows -> {
              for (int row = 0; row < rows.size(); row++) {
                found.add(
                    new Dated(
                        ((LongColumn) rows.column(0)).values()[row],
                        ((LongColumn) rows.column(1)).values()[row]));
              }
            });
    found.sort(Comparator.comparingLong(Dated::epoch));
    dates = new Dates(List.copyOf(found));
  }

  Dates dates() {
    return dates;
  }

  /** Takes a logged time, which dates the epochs before its own. */
  void tick(long epoch, ClusterTime time) {
    if (time.isInDoubt() || epoch - 1 <= dates.lastEpoch()) {
      return;
    }
    Dated next = new Dated(epoch - 1, time.latestMicros() + CLOCK_LAG_MICROS);
    BatchBuilder changes = new BatchBuilder(TYPES, 2).add(1, next.epoch(), next.micros());
    List<Dated> kept = new ArrayList<>(List.of(next));
    List<Dated> all = dates.all();
    for (int place = all.size() - 1; place >= 0; place--) {
      Dated each = all.get(place);
      long laterMicros = kept.getLast().micros();
      boolean isNeeded =
          place == 0
              || laterMicros - all.get(place - 1).micros()
                  > (next.micros() - laterMicros) / GAP_PART;

      // Most clocks may have been ahead for a while.
      if (isNeeded && each.micros() < laterMicros) {
        kept.add(each);
      } else {
        changes.add(-1, each.epoch(), each.micros());
      }
    }
    stored.add(epoch, changes.build());
    dates = new Dates(List.copyOf(kept.reversed()));
  }
}
