package dev.dunlin.engine.shard;

import dev.dunlin.engine.rules.Rules;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns what enters one shard's state into checkpoints. Tables and early stages run ahead, so
 * several may be under way.
 */
final class Deltas {
  private final StateTree state;

  /** Oldest first. The last has no cut yet. */
  private final List<Delta> deltas = new ArrayList<>();

  private long finished;

  Deltas(StateTree state) {
    this.state = state;
    deltas.add(new Delta(0, state));
  }

  /** Begins again after the cut that the shard was opened at. */
  void startAfter(long cut) {
    deltas.set(0, new Delta(cut, state));
  }

  /** The delta of an epoch that has been closed. */
  Delta of(long epoch) {
    int place = 0;
    while (deltas.get(place).through < epoch) {
      place++;
    }
    return deltas.get(place);
  }

  void close(long epoch, Rules rules, boolean isCut) {
    deltas.getLast().rules = rules;
    if (isCut) {
      state.cutAt(epoch);
      deltas.getLast().through = epoch;
      deltas.add(new Delta(epoch, state));
    }
  }

  void finish(long epoch) {
    finished = epoch;
    if (of(epoch).through == epoch) {
      of(epoch).end();
    }
  }

  boolean hasWork() {
    return state.hasWork()
        || deltas.getFirst().through <= finished
        || deltas.stream().anyMatch(Delta::hasWork);
  }

  /** Does about a millisecond of work, and gives the checkpoints that have become complete. */
  List<StateTree.Checkpoint> advance() {
    if (state.hasWork()) {
      state.advance();
    } else {
      deltas.stream().filter(Delta::hasWork).findFirst().ifPresent(Delta::advance);
    }
    while (deltas.getFirst().through <= finished && !deltas.getFirst().hasWork()) {
      state.seal(deltas.removeFirst().through);
    }
    return state.takeCheckpoints();
  }

  long bytes() {
    return state.memtableBytes() + deltas.stream().mapToLong(Delta::bytes).sum();
  }
}
