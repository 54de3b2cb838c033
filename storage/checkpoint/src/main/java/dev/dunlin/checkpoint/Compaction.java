package dev.dunlin.checkpoint;

import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.RunStream;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Writes a delta that is to replace some neighbouring ones, in steps, and adds it to their chain.
 */
final class Compaction {
  /** How many pieces may wait for the disk. The sync of a new delta waits for them too. */
  private static final int UNSYNCED_PIECES_MAX = 4;

  private final Host host;
  private final CheckpointReplica replica;
  private final Span span;
  private final int history;
  private final RunStream runs;
  private final Executor thread;
  private final DeltaWriter output;
  private final Schedule schedule;
  private long syncedBytes;

  /** Whoever has started it. */
  interface Schedule {
    /** Whether it is to go on. */
    boolean isWanted();

    /** Its file has so many bytes by now. */
    default void wrote(long bytes) {}

    /** How long a step of this length is followed by rest. */
    long restMillis(long workMillis);

    /** The outcome is in the chain, or there will be none. */
    void ended();
  }

  /** {@code thread} runs the steps of {@code runs}. The rest is done on the host's loop. */
  Compaction(
      Host host,
      CheckpointReplica replica,
      List<Delta> inputs,
      long safeCut,
      RunStream runs,
      Executor thread,
      Schedule schedule) {
    this.host = host;
    this.replica = replica;
    this.runs = runs;
    this.thread = thread;
    this.schedule = schedule;
    span =
        new Span(
            inputs.getFirst().span().after(), inputs.getLast().span().through(), safeCut, false);
    history = host.histories.current();
    output = new DeltaWriter(host, replica.chain.files);
  }

  void start() {
    host.loop.execute(this::step);
  }

  private void step() {
    if (!schedule.isWanted()) {
      abandon();
      return;
    }
    if (runs.isDone()) {
      output.finish(output.end(history, span, runs.runs()), replica.chain::add);
      // Two syncs see the outcome into the chain, and until then the same work would seem due.
      host.disk.sync(() -> host.disk.sync(schedule::ended));
      return;
    }
    thread.execute(this::work);
  }

  private void work() {
    long startMillis = host.loop.nowMillis();
    try {
      List<byte[]> bytes = runs.advance();
      long workMillis = host.loop.nowMillis() - startMillis;
      host.loop.execute(() -> write(bytes, workMillis));
    } catch (DamagedSegmentError _) {
      host.loop.execute(this::abandon);
    }
  }

  private void write(List<byte[]> bytes, long workMillis) {
    if (!schedule.isWanted()) {
      abandon();
      return;
    }
    bytes.forEach(output::append);
    schedule.wrote(output.writtenBytes());
    long restMillis = schedule.restMillis(workMillis);
    if (output.length() - syncedBytes > (long) UNSYNCED_PIECES_MAX * host.settings.pieceBytes()) {
      syncedBytes = output.length();
      host.disk.sync(() -> host.loop.schedule(restMillis, this::step));
    } else {
      host.loop.schedule(restMillis, this::step);
    }
  }

  private void abandon() {
    output.abandon();
    host.loop.execute(schedule::ended);
  }
}
