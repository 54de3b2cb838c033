package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Speed;
import org.junit.jupiter.api.Test;

/** Reads that come while the owners replay their logs. */
class ReplayReadsTest {
  private final Payments shop =
      new Payments(Settings.DEFAULT.withCheckpointMillis(600_000), 1L << 30);
  private final Console console = shop.console;

  @Test
  void aReadWaitsForTheReplayAfterAColdStart() {
    shop.view("sums", "SELECT cur, sum(amount) FROM pay GROUP BY 1");
    for (int id = 0; id < 3_000; id += 100) {
      shop.load(id, id + 100);
      console.scheduler.runFor(Payments.SECOND / 5);
    }
    console
        .cluster
        .machines()
        .forEach(machine -> machine.setSpeed(Speed.USUAL.withRowNanos(20_000_000)));
    shop.restartAll();
    console.awaitUntil(console.cluster::isHealthy);
    long readyMicros = console.scheduler.nowMicros();

    Database.Answer answer = console.read(shop.database(), "SELECT * FROM pay", false);

    assertThat(answer.stale()).isFalse();
    assertThat(answer.rows().size()).isEqualTo(3_000);
    assertThat(console.scheduler.nowMicros() - readyMicros).isGreaterThan(3 * Payments.SECOND);
  }
}
