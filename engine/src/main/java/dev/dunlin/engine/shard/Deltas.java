package dev.dunlin.engine.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The deltas that are under way. Tables and early stages run ahead, so there may be several. */
final class Deltas {
  /** Oldest first. The last has no cut yet. */
  private final List<Delta> deltas = new ArrayList<>(List.of(new Delta(0)));

  /** Begins again after a cut that was loaded. */
  void startAfter(long cut) {
    deltas.set(0, new Delta(cut));
  }

  /** The delta of an epoch that has been closed, or is about to be. */
  Delta of(long epoch) {
    int place = 0;
    while (deltas.get(place).through < epoch) {
      place++;
    }
    return deltas.get(place);
  }

  void cutAt(long epoch) {
    deltas.getLast().through = epoch;
    deltas.add(new Delta(epoch));
  }

  /** The oldest delta that has work to do, if any has. */
  @Nullable Delta busy() {
    for (Delta delta : deltas) {
      if (delta.hasWork()) {
        return delta;
      }
    }
    return null;
  }

  long bytes() {
    return deltas.stream().mapToLong(Delta::bytes).sum();
  }

  /** Takes, in order, those that have ended by a finished epoch and have no work left. */
  List<Delta> removeEncoded(long finished) {
    List<Delta> encoded = new ArrayList<>();
    while (deltas.getFirst().through <= finished && !deltas.getFirst().hasWork()) {
      encoded.add(deltas.removeFirst());
    }
    return encoded;
  }
}
