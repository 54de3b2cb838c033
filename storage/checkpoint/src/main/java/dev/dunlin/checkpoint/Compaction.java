package dev.dunlin.checkpoint;

import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.RunStream;
import java.util.List;

/**
 * Writes a delta that is to replace some neighbouring ones, in steps, and adds it to their chain.
 */
final class Compaction {
  /** How many pieces may wait for the disk. */
  private static final int UNSYNCED_PIECES_MAX = 16;

  private final Host host;
  private final Replica replica;
  private final Span span;
  private final int history;
  private final RunStream runs;
  private final DeltaWriter output;
  private final Schedule schedule;
  private long syncedBytes;

  /** Whoever has started it. */
  interface Schedule {
    /** Whether it is to go on. */
    boolean isWanted();

    /** How long to rest after a step that took this long. */
    long restMillis(long workMillis);

    /** The outcome is in the chain, or there will be none. */
    void ended();
  }

  Compaction(
      Host host,
      Replica replica,
      List<Delta> inputs,
      long safeCut,
      RunStream runs,
      Schedule schedule) {
    this.host = host;
    this.replica = replica;
    this.runs = runs;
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
    long startMillis = host.loop.nowMillis();
    try {
      runs.advance().forEach(output::append);
    } catch (DamagedSegmentError _) {
      abandon();
      return;
    }
    long restMillis = schedule.restMillis(host.loop.nowMillis() - startMillis);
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
