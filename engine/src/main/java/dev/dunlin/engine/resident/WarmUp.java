package dev.dunlin.engine.resident;

import dev.dunlin.core.Loop;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets a process ready for its first shard. Code that is yet to be compiled runs many times slower,
 * and every version would wait for it. So a successor holds {@link Rehearsal}s until they stop
 * getting quicker. It affects only speed, and a failover does not wait for it.
 */
public final class WarmUp {
  /** A move that takes no longer than this is not noticed. */
  private static final long QUICK_MILLIS = 150;

  private static final long MILLIS_MAX = 20_000;
  private static final double GAIN_MIN = 1.15;
  private static final int ROUNDS_WITHOUT_GAIN_MAX = 3;
  private static final int EPOCHS_MAX = 32;

  private final Residents residents;
  private final Ledger ledger;
  private final Archive archive;
  private final InputLog log;
  private final Loop hub;
  private Rehearsal.@Nullable Script next;
  private @Nullable Rehearsal running;
  private long lastCut = -1;
  private long endsAtMillis = Long.MAX_VALUE;
  private double bestMillisPerByte = Double.POSITIVE_INFINITY;
  private int roundsWithoutGain;
  private boolean isIdle;
  private boolean isOver;

  public WarmUp(Residents residents, Archive archive, InputLog log, Loop hub) {
    this.residents = residents;
    this.archive = archive;
    this.log = log;
    this.hub = hub;
    ledger = residents.ledger();
  }

  /** Whether waiting would gain nothing. */
  public boolean isDone() {
    return isOver || isIdle;
  }

  /** Call on each tick. */
  public void tick() {
    isOver |= !residents.owned().isEmpty() || hub.nowMillis() >= endsAtMillis;
    if (isOver) {
      next = null;
      if (running != null) {
        running.end();
      }
    }
  }

  /** Goes on with a shard of which this node is the successor, and has the files and the log. */
  public void advance(Ring ring, Shard shard) {
    long cut = ledger.safeCut();
    Rules rules = ledger.rulesAt(Math.min(cut, ledger.current())).orElse(null);
    if (isOver || cut == lastCut || rules == null) {
      return;
    }
    lastCut = cut;
    // Only a later cut shows which definitions governed the log's last epochs.
    Rehearsal.Script script = next;
    if (script != null && running == null && script.shard().id().equals(shard.id())) {
      rehearse(script, cut, rules);
    }
    List<Entry> entries = log.tail(shard.id(), cut, EPOCHS_MAX);
    isIdle = writtenBytes(entries) == 0 && running == null;
    next =
        writtenBytes(entries) == 0 ? null : new Rehearsal.Script(ring, shard, cut, rules, entries);
  }

  private void rehearse(Rehearsal.Script script, long laterCut, Rules laterRules) {
    long startMillis = hub.nowMillis();
    endsAtMillis = Math.min(endsAtMillis, startMillis + MILLIS_MAX);
    List<Entry> known =
        script.entries().stream().filter(entry -> entry.epoch() <= laterCut).toList();
    if (writtenBytes(known) == 0 || !script.rules().catalog().equals(laterRules.catalog())) {
      judge(Double.POSITIVE_INFINITY);
      return;
    }
    running =
        new Rehearsal(
            new Rehearsal.Script(
                script.ring(), script.shard(), script.cut(), script.rules(), known),
            hub,
            residents::newResident,
            () -> {
              running = null;
              long millis = hub.nowMillis() - startMillis;
              isOver |= millis <= QUICK_MILLIS;
              judge((double) millis / (double) writtenBytes(known));
            });
    running.start(archive);
  }

  private void judge(double millisPerByte) {
    roundsWithoutGain = millisPerByte * GAIN_MIN < bestMillisPerByte ? 0 : roundsWithoutGain + 1;
    bestMillisPerByte = Math.min(bestMillisPerByte, millisPerByte);
    isOver |= roundsWithoutGain >= ROUNDS_WITHOUT_GAIN_MAX;
  }

  private static long writtenBytes(List<Entry> entries) {
    return entries.stream()
        .mapToLong(entry ->
            entry instanceof Entry.Input input && Command.isOfPiece(input.payload())
                ? input.payload().length
                : 0)
        .sum();
  }
}
