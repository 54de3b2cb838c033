package dev.dunlin.bench.load;

import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.bench.tollgate.Stretch;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Cuts a trial's inputs into writes, and says when each leaves and from which writer. It comes in
 * numbered parts, which can be made side by side.
 */
final class Schedule {
  /** A part also makes the rows of the batch before it, so longer parts waste less. */
  private static final int BATCHES_IN_PART = 8;

  /** {@code dueNanos} counts from the start of the trial. */
  record Write(long dueNanos, int writer, Inputs inputs) {}

  private final Rig rig;
  private final Stretch stretch;
  private final long endSlot;
  private final long batchSlots;
  private final long partSlots;

  /** Of the slots from the stretch's first up to {@code endSlot - 1}. */
  Schedule(Rig rig, Stretch stretch, long endSlot) {
    this.rig = rig;
    this.stretch = stretch;
    this.endSlot = endSlot;
    batchSlots = rig.batchInputs(stretch.rate());
    partSlots = rig.writers() == 0 ? batchSlots : BATCHES_IN_PART * batchSlots;
  }

  long parts() {
    return Math.ceilDiv(endSlot - stretch.firstSlot(), partSlots);
  }

  /** The first slot after a part. */
  long endOf(long part) {
    return Math.min(endSlot, stretch.firstSlot() + (part + 1) * partSlots);
  }

  /** This generator's writes in a part, in the order of their times. */
  List<Write> writes(long part, Generator generator) {
    long from = stretch.firstSlot() + part * partSlots;
    long to = endOf(part);
    if (rig.writers() == 0) {
      return generator.inputs(stretch, from, to).stream()
          .flatMap(all -> all.share(rig.crew().place(), rig.crew().size()).stream())
          .map(own -> new Write(stretch.plannedNanos(to - 1), Sender.SHARED, own))
          .toList();
    }
    List<Write> writes = new ArrayList<>();
    for (Inputs all :
        generator.inputs(stretch, Math.max(stretch.firstSlot(), from - batchSlots), to)) {
      deal(all, from, to, writes);
    }
    writes.sort(Comparator.comparingLong(Write::dueNanos));
    return writes;
  }

  /** Adds those writes of these rows whose last slot is from {@code from} up to {@code to - 1}. */
  private void deal(Inputs all, long from, long to, List<Write> writes) {
    long[] keys = ((LongColumn) all.rows().column(0)).values();
    long[] planned = all.plannedNanos().values();
    int[] starts = new int[rig.writers() + 1];
    for (long key : keys) {
      starts[writerOf(key) + 1]++;
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    int[] rows = new int[keys.length];
    int[] next = starts.clone();
    for (int row = 0; row < keys.length; row++) {
      rows[next[writerOf(keys[row])]++] = row;
    }
    for (int writer = rig.crew().place(); writer < rig.writers(); writer += rig.crew().size()) {
      // Writers are not in step. Their batches end in turns, a millisecond apart, since waking for
      // each write by itself would cost the generator more.
      long turns = rig.batch().toMillis();
      long edge = from + 1 + batchSlots * (turns * writer / rig.writers()) / turns - batchSlots;
      for (int first = starts[writer]; first < starts[writer + 1]; edge += batchSlots) {
        long end = Math.min(edge, endSlot);
        if (end > to) {
          break;
        }
        long dueNanos = stretch.plannedNanos(end - 1);
        int last = first;
        while (last < starts[writer + 1] && planned[rows[last]] <= dueNanos) {
          last++;
        }
        if (end > from && last > first) {
          writes.add(new Write(dueNanos, writer, all.gather(rows, first, last)));
        }
        first = last;
      }
    }
  }

  /** A key always has the same writer, so that its inputs keep their order. */
  private int writerOf(long key) {
    return Math.floorMod(key, rig.writers());
  }
}
