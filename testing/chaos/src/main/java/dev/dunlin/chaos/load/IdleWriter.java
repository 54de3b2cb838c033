package dev.dunlin.chaos.load;

import java.util.List;
import java.util.Random;

/**
 * Inserts now and then. A busy client is nearly always waiting for an answer when a fault begins,
 * while this one sends on an old connection to a node that is already out.
 */
final class IdleWriter extends SqlWriter {
  private static final int IDLE_MILLIS_MAX = 1500;

  IdleWriter(Stage stage, String name, Random random) {
    super(stage, name, random);
  }

  /** It gives no key back, so each is new. */
  @Override
  void write(List<Long> before) throws InterruptedException {
    List<List<Long>> row = List.of(rows.put(before));
    send(insert(row), row, "");
    Thread.sleep(random.nextInt(IDLE_MILLIS_MAX));
  }
}
