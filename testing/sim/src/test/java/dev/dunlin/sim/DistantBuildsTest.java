package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.sim.world.Speed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Builds where a step waits as long for messages as it does among 800 nodes. All times are
 * simulated.
 */
class DistantBuildsTest {
  private static final int ROWS = 240_000;

  /** At each end of a link. A step with no rows then takes 540 ms. */
  private static final long DISTANT_MICROS = 33_000;

  private final Payments shop =
      new Payments(
          Settings.DEFAULT
              .withEpochMillis(200)
              .withBuilds(new BuildSettings(1_024, 1, 16_384, 100_000)),
          1L << 30);

  @BeforeEach
  void load() {
    shop.view("live", "SELECT cur, count(*) FROM pay GROUP BY 1");
    shop.load(0, ROWS, id -> "(%d, 0, %d, '')".formatted(id, id));
  }

  /** Steps that grew only four to eight times would take 4.5 s. */
  @Test
  void aCheapBuildTakesFewSteps() {
    setSpeed(100, DISTANT_MICROS);

    assertThat(microsToBuild("cheap")).isLessThan(4 * Payments.SECOND);
  }

  /** With one step at a time, it takes twice as long. */
  @Test
  void aCostlyBuildWorksWhileItsNextStepIsOnItsWay() {
    setSpeed(200_000, 50);
    long nearMicros = microsToBuild("near");
    setSpeed(200_000, DISTANT_MICROS);

    assertThat(microsToBuild("distant")).isLessThan(nearMicros * 8 / 5);
  }

  private void setSpeed(long rowNanos, long linkMicros) {
    Speed speed = new Speed(Speed.USUAL.taskNanos(), rowNanos, 0, 0, linkMicros);
    shop.console.cluster.machines().forEach(machine -> machine.setSpeed(speed));
    shop.console.scheduler.runFor(10 * Payments.SECOND);
  }

  private long microsToBuild(String view) {
    long startMicros = shop.console.scheduler.nowMicros();
    shop.view(view, "SELECT id FROM pay WHERE amount > 0");
    long micros = shop.console.scheduler.nowMicros() - startMicros;
    assertThat(shop.count("SELECT * FROM " + view)).isEqualTo(ROWS - 1);
    shop.define("DROP MATERIALIZED VIEW " + view);
    return micros;
  }
}
