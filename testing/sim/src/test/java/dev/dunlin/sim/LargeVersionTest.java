package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.JOINED;
import static dev.dunlin.sim.Payments.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What subscribers get of a version that is too large for their node, or for the view itself. */
class LargeVersionTest {
  private static final int ROWS = 60_000;

  private final Payments shop = new Payments(Settings.DEFAULT, 32 << 20);
  private final Console console = shop.console;

  @Test
  void aLiveSubscriberAndOneThatResumesBothGetItWholeAndPaired() {
    shop.view("v", "SELECT id, amount * rate AS usd, memo" + JOINED);
    for (int first = 0; first < ROWS; first += 5_000) {
      shop.load(first, first + 5_000, id -> "(%d, 0, 2, '%0100d')".formatted(id, id));
      console.scheduler.runFor(SECOND);
    }
    console
        .cluster
        .processes()
        .forEach(process ->
            process.setMeters(
                new MeterHost(MeterHost.current().statementMemory()) {
                  @Override
                  public long passBytesMax(long recentBytesMax) {
                    return 1L << 30;
                  }
                }));
    Subscription live = subscribe(shop.find("v"), OptionalLong.empty());
    long before = console.await(live.next()).version();
    // Had its node been sent both versions unasked, it would be cut off for holding too much.
    for (int rate = 2; rate <= 3; rate++) {
      shop.write("UPDATE fx SET rate = %d WHERE cur = 0".formatted(rate));
      console.scheduler.runFor(5 * SECOND);
    }

    assertThat(nextChanges(live)).hasSize(ROWS).containsOnly(ChangeOp.REPLACE);
    assertThat(nextChanges(live)).hasSize(ROWS).containsOnly(ChangeOp.REPLACE);
    assertThat(nextChanges(subscribe(shop.find("v"), OptionalLong.of(before))))
        .hasSize(ROWS)
        .containsOnly(ChangeOp.REPLACE);
    shop.write("DELETE FROM pay WHERE id = 7");
    assertThat(nextChanges(live)).containsExactly(ChangeOp.DELETE);
  }

  @Test
  void aLiveSubscriberGetsTheDifferenceAcrossARebuild() {
    Subscription live = subscribe(floodable(), OptionalLong.empty());
    console.await(live.next());
    console.scheduler.runFor(3 * SECOND);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    shop.write("DELETE FROM pay WHERE id = 7");

    assertThat(nextChanges(live))
        .hasSize(10_000)
        .containsOnly(ChangeOp.REPLACE, ChangeOp.DELETE)
        .containsOnlyOnce(ChangeOp.DELETE);
    assertThat(shop.find("v").queryVersion()).isEqualTo(2);
    shop.write("INSERT INTO pay VALUES (7, 0, 2, '')");
    assertThat(nextChanges(live)).containsExactly(ChangeOp.INSERT);
    assertThat(shop.count("SELECT id FROM v WHERE usd = 6")).isEqualTo(10_000);
  }

  @Test
  void oneThatWasAwayThroughTwoRebuildsAndARestartGetsEveryVersion() {
    Relation view = floodable();
    long before = startAndLeave(view);
    shop.write("DELETE FROM pay WHERE id = 1");
    correct(3);
    shop.write("UPDATE pay SET amount = 5 WHERE id = 2");
    console.scheduler.runFor(SECOND);
    shop.write("DELETE FROM pay WHERE id = 3");
    correct(4);
    shop.write("UPDATE pay SET amount = 2 WHERE id = 2");
    console.scheduler.runFor(SECOND);
    shop.write("INSERT INTO pay VALUES (1, 0, 2, '')");
    console.scheduler.runFor(10 * SECOND);
    shop.restartAll();
    console.awaitUntil(console.cluster::isHealthy);

    Subscription resumed = subscribe(view, OptionalLong.of(before));
    assertThat(nextChanges(resumed)).containsExactly(ChangeOp.DELETE);
    assertThat(nextChanges(resumed)).hasSize(9_999).containsOnly(ChangeOp.REPLACE);
    assertThat(nextChanges(resumed)).containsExactly(ChangeOp.REPLACE);
    assertThat(nextChanges(resumed)).containsExactly(ChangeOp.DELETE);
    assertThat(nextChanges(resumed)).hasSize(9_998).containsOnly(ChangeOp.REPLACE);
    assertThat(nextChanges(resumed)).containsExactly(ChangeOp.REPLACE);
    assertThat(nextChanges(resumed)).containsExactly(ChangeOp.INSERT);
  }

  @Test
  void oneThatResumesDuringARebuildGetsTheVersionsBeforeItAndThenTheDifference() {
    Relation view = floodable();
    long before = startAndLeave(view);
    shop.write("DELETE FROM pay WHERE id = 1");
    console.scheduler.runFor(SECOND);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    console.awaitUntil(() -> !shop.database().viewStates().isEmpty());

    Subscription resumed = subscribe(view, OptionalLong.of(before));
    assertThat(shop.count("SELECT id FROM v WHERE usd = 6")).as("a read waits").isEqualTo(9_999);
    assertThat(nextChanges(resumed)).containsExactly(ChangeOp.DELETE);
    assertThat(nextChanges(resumed)).hasSize(9_999).containsOnly(ChangeOp.REPLACE);
  }

  @Test
  void aVersionFromWithinARebuildIsNoPlaceToResume() {
    Relation view = floodable();
    startAndLeave(view);
    shop.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    console.awaitUntil(() -> !shop.database().viewStates().isEmpty());
    long within = console.read(shop.database(), "SELECT * FROM fx", false).version();
    console.awaitUntil(() -> shop.database().viewStates().isEmpty());

    assertThat(endOf(subscribe(view, OptionalLong.of(within)))).isEqualTo(SqlState.VERSION_TOO_OLD);
  }

  @Test
  void theSubscriberOfAViewWhoseWorkIsGivenUpHearsThatItWasDropped() {
    Payments large = new Payments(Settings.DEFAULT, 1L << 30);
    large.view("v", "SELECT id / 2 AS k, max(amount * rate + id) AS usd" + JOINED + " GROUP BY 1");
    large.load(0, 200_000);
    Subscription live = large.database().subscribe(large.find("v"), OptionalLong.empty(), false, 0);
    large.console.await(live.next());
    large.console.cluster.processes().forEach(process -> process.setWorkerLag(50_000));
    large.write("UPDATE fx SET rate = 3 WHERE cur = 0");
    large.define("DROP MATERIALIZED VIEW v");

    CompletableFuture<Changes> next;
    do {
      next = live.next();
    } while (large.console.outcome(next).equals(Console.DONE) && next.join().ops().isEmpty());
    assertThat(large.console.outcome(next)).isEqualTo(SqlState.UNDEFINED_TABLE);
  }

  private Relation floodable() {
    shop.view("v", "SELECT id, amount * rate AS usd" + JOINED);
    shop.load(0, 10_000);
    shop.limitPasses(50_000);
    return shop.find("v");
  }

  private long startAndLeave(Relation view) {
    try (Subscription first = subscribe(view, OptionalLong.empty())) {
      return console.await(first.next()).version();
    }
  }

  private void correct(int rate) {
    int before = shop.find("v").queryVersion();
    console.scheduler.runFor(SECOND);
    shop.write("UPDATE fx SET rate = %d WHERE cur = 0".formatted(rate));
    console.awaitUntil(() -> shop.find("v").queryVersion() > before);
    console.scheduler.runFor(SECOND);
  }

  private Subscription subscribe(Relation view, OptionalLong after) {
    return shop.database().subscribe(view, after, false, 0);
  }

  /** Those of the next version that has any. */
  private List<ChangeOp> nextChanges(Subscription subscription) {
    List<ChangeOp> ops = new ArrayList<>();
    Changes part;
    do {
      part = console.await(subscription.next());
      ops.addAll(part.ops());
    } while (ops.isEmpty() || !part.complete());
    return ops;
  }

  private String endOf(Subscription subscription) {
    CompletableFuture<Changes> next;
    do {
      next = subscription.next();
    } while (console.outcome(next).equals(Console.DONE) && next.join().ops().isEmpty());
    return console.outcome(next);
  }
}
