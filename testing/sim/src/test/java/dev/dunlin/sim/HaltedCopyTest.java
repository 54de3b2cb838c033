package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Machine;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A replace shares the aggregate of a subscribed view, and so needs no build but the copy of the
 * old rows. If that halts, its author is told, and the subscriber goes on.
 */
class HaltedCopyTest {
  private static final int ROWS = 6_000;
  private static final String OLD = "SELECT amount, count(*) AS n FROM pay GROUP BY 1";
  private static final String NEW = "SELECT amount, -count(*) AS n FROM pay GROUP BY 1";
  private static final long RESERVE_BYTES = 64 << 20;

  private final Payments shop =
      new Payments(Settings.DEFAULT.withBuilds(new BuildSettings(50, 1, 200, 100)), 1L << 30);
  private final Console console = shop.console;
  private Replica subscriber;

  @BeforeEach
  void subscribe() {
    shop.view("v", OLD);
    shop.load(0, ROWS, id -> "(%1$d, 0, %1$d, '')".formatted(id));
    Relation view = shop.find("v");
    subscriber = new Replica(view, shop.database().subscribe(view, OptionalLong.empty(), true, 0));
    assertSubscriberFollows(OLD, 1);
  }

  @Test
  void aFloodFailsTheReplace() {
    // The first shard's owner sizes the steps, and does not know that the others have less room.
    console.cluster.processes().stream()
        .filter(node ->
            !node.database()
                .status()
                .node()
                .equals(shop.database().status().roster().shards().getFirst().owner()))
        .forEach(node -> node.limitViewBytes(2_000));

    CompletableFuture<?> replace = startReplace();

    assertThat(console.outcome(replace)).isEqualTo(SqlState.LIMIT_EXCEEDED);
    SqlException error = (SqlException) replace.exceptionNow();
    assertThat(error).hasMessageContaining("the copy of its rows");
    assertThat(error.detail()).asString().contains(Suspension.FLOOD);

    shop.limitPasses(1L << 30);
    assertThatAllGoesOn();
  }

  /**
   * The author's node cancels any build as soon as a disk is at its reserve, long before the copy
   * is halted.
   */
  @Test
  void fullDisksFailTheReplace() {
    CompletableFuture<?> replace = startReplace();
    console.awaitUntil(() -> !shop.database().viewStates().isEmpty());
    console.cluster.machines().forEach(HaltedCopyTest::fill);

    assertThat(console.outcome(replace)).isEqualTo(SqlState.DISK_FULL);

    console.cluster.machines().forEach(machine -> machine.setDiskBytes(1L << 40, RESERVE_BYTES));
    console.scheduler.runFor(10 * SECOND);
    assertThatAllGoesOn();
  }

  private static void fill(Machine machine) {
    machine.setDiskBytes(machine.usedBytes() + RESERVE_BYTES / 4, RESERVE_BYTES);
  }

  private CompletableFuture<?> startReplace() {
    return console.startDefine(shop.database(), "CREATE OR REPLACE MATERIALIZED VIEW v AS " + NEW);
  }

  private void assertThatAllGoesOn() {
    assertThat(shop.database().viewStates()).isEmpty();
    shop.write("DELETE FROM pay WHERE id = 5");
    assertSubscriberFollows(OLD, 1);
    console.await(startReplace());
    assertSubscriberFollows(NEW, 2);
  }

  private void assertSubscriberFollows(String query, int queryVersion) {
    Database.Answer answer = console.read(shop.database(), query, false);
    console.awaitUntil(() -> subscriber.hasEnded || subscriber.version >= answer.version());
    assertThat(subscriber.hasEnded).isFalse();
    assertThat(subscriber.queryVersion).isEqualTo(queryVersion);
    assertThat(subscriber.counts()).isEqualTo(Replica.countsOf(answer.rows()));
  }
}
