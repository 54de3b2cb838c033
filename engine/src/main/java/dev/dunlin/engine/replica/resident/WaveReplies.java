package dev.dunlin.engine.replica.resident;

import dev.dunlin.core.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the replies to a wave of pieces together. A large write has a piece for each of a node's
 * shards, and is acknowledged only when the last has answered. Sent one by one, each reply would
 * take a frame, and wake up to three threads.
 */
final class WaveReplies {
  /** A worker may be in a long step, and some pieces are answered only after their epoch. */
  private static final long HOLD_MILLIS_MAX = 3;

  private final Loop eventLoop;
  private List<Runnable> held = new ArrayList<>();
  private int awaitedCount;
  private long waveCount;

  WaveReplies(Loop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** A worker has been given a piece. */
  void expectOne() {
    awaitedCount++;
  }

  void add(Runnable reply) {
    held.add(reply);
    if (--awaitedCount <= 0) {
      sendAll();
    } else if (held.size() == 1) {
      long wave = waveCount;
      eventLoop.schedule(
          HOLD_MILLIS_MAX,
          () -> {
            if (wave == waveCount) {
              sendAll();
            }
          });
    }
  }

  private void sendAll() {
    List<Runnable> due = held;
    held = new ArrayList<>();
    awaitedCount = 0;
    waveCount++;
    due.forEach(Runnable::run);
  }
}
