package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Offload;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A shard's work that no version waits for: storing the input of views that nobody follows, and
 * encoding what is kept for recovery. It is done in the worker's pauses, and its long parts on
 * other threads. Call in a turn.
 */
final class Chores implements Offload {
  /** Work on less than this part of a memtable stays on the worker. */
  private static final int BRIEF_WORK_DIVISOR = 64;

  /** The shard's live work. */
  interface Epochs {
    /** Whether it is catching up. It then queues the chores again after its next slice. */
    boolean areUrgent();

    void queueSlice();
  }

  private final Turns turns;
  private final ShardFlow flow;
  private final Sent sent;
  private final LsmTree state;
  private final long briefBytesMax;
  private final Epochs epochs;
  private final Consumer<LsmTree.Checkpoint> onEventLoop;
  private boolean isSweepQueued;
  private boolean isEncodingQueued;

  Chores(
      Turns turns,
      ShardFlow flow,
      Sent sent,
      LsmTree state,
      SegmentSettings settings,
      Epochs epochs,
      Consumer<LsmTree.Checkpoint> onEventLoop) {
    this.turns = turns;
    this.flow = flow;
    this.sent = sent;
    this.state = state;
    this.epochs = epochs;
    this.onEventLoop = onEventLoop;
    briefBytesMax = settings.memtableBytes() / BRIEF_WORK_DIVISOR;
  }

  /** Queues whatever is to be done, unless it is queued. */
  void queue() {
    if (!isEncodingQueued && (sent.hasWork() || state.hasWork())) {
      isEncodingQueued = true;
      turns.addChore(this::encode);
    }
    if (!isSweepQueued && flow.needsSweeping()) {
      isSweepQueued = true;
      turns.addChore(this::sweep);
    }
  }

  /** Hands the checkpoints that are complete to the event loop. */
  void reportCheckpoints() {
    for (LsmTree.Checkpoint checkpoint : state.takeCheckpoints()) {
      turns.tellEventLoop(() -> onEventLoop.accept(checkpoint));
    }
  }

  /** Little work is done at once, since handing it over would cost as much. */
  @Override
  public void run(long bytes, Supplier<Runnable> work) {
    if (bytes < briefBytesMax) {
      work.get().run();
      return;
    }
    turns.putAside(() -> {
      Runnable done = work.get();
      return () -> {
        done.run();
        epochs.queueSlice();
      };
    });
  }

  private void sweep() {
    isSweepQueued = false;
    if (!epochs.areUrgent()) {
      flow.sweep();
      queue();
    }
  }

  private void encode() {
    isEncodingQueued = false;
    if (!epochs.areUrgent()) {
      sent.advance();
      state.advance(this);
      reportCheckpoints();
      queue();
    }
  }
}
