package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.dataflow.Intake;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.segment.StateTree;
import org.jspecify.annotations.Nullable;

/**
 * What entered one shard's state between two cuts, and is not in its state tree yet. That is the
 * input of the stores that are kept whole in memory, and only written to the tree.
 */
final class Delta {
  private static final int TURN_ROWS = 4096;

  /** What a step costs before its first row, counted in rows. */
  private static final int STEP_COST_ROWS = 16;

  final long after;
  final Intake intake;

  /** The cut, once its epoch is closed. */
  long through = Long.MAX_VALUE;

  /** Those of its last epoch so far. */
  @Nullable Rules rules;

  private final StateTree state;

  Delta(long after, StateTree state) {
    this.after = after;
    this.state = state;
    intake =
        new Intake((store, sumCount, rows) -> add(Store.OPERATOR.number(store), sumCount, rows));
  }

  private void add(long store, int sumCount, Batch rows) {
    Rules latest = requireNonNull(rules);
    if (Store.isLive(store, latest)) {
      state
          .open(store, Store.layoutOf(store, latest).withSums(sumCount))
          .withoutPastVersions()
          .add(after + 1, rows);
    }
  }

  /** The cut's epoch has finished, so nothing more will be added. */
  void end() {
    intake.end();
  }

  long bytes() {
    return intake.bytes();
  }

  boolean hasWork() {
    return intake.hasWork();
  }

  /** Does about a millisecond of the work that is due. */
  void advance() {
    long workRows = 0;
    while (workRows < TURN_ROWS && hasWork()) {
      workRows += STEP_COST_ROWS + intake.advance();
    }
  }
}
