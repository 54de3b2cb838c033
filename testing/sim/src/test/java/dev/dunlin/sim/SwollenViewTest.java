package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.plan.Relation;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A view over a join that multiplies has over half of what may come of such joins. */
class SwollenViewTest {
  private static final String PAIRS =
      "SELECT a.id AS x, b.id AS y, sum(a.amount) AS n FROM pay a JOIN pay b USING (cur) WHERE a.id <> %d GROUP BY 1, 2";

  private final Payments shop = new Payments(Settings.DEFAULT, 32 << 20);

  SwollenViewTest() {
    shop.load(0, 1_200, id -> "(%d, %d, 2, '')".formatted(id, id % 10));
    shop.view("pairs", PAIRS.formatted(-1));
  }

  @Test
  void theCopyForASubscriberDoesNotCount() {
    shop.view("v", "SELECT x, y, n FROM pairs WHERE n > 0");

    replaceUnderASubscriber("v", "SELECT x, y, n FROM pairs WHERE n > 1");
  }

  @Test
  void norDoesTheVersionThatABuildReplaces() {
    replaceUnderASubscriber("pairs", PAIRS.formatted(-2));
  }

  @Test
  void aNewViewThatDoesNotFitBesideItGivesWay() {
    String smaller = PAIRS.formatted(-2).replace("WHERE", "WHERE a.id < 900 AND");

    assertThat(shop.console.outcome(shop.startView("other", smaller)))
        .isEqualTo(SqlState.LIMIT_EXCEEDED);

    shop.define("DROP MATERIALIZED VIEW other");
    assertStaysLive();
  }

  private void replaceUnderASubscriber(String name, String query) {
    Relation view = shop.find(name);
    Replica replica =
        new Replica(view, shop.database().subscribe(view, OptionalLong.empty(), false, 0));
    shop.console.awaitUntil(() -> replica.version > 0);

    shop.define("CREATE OR REPLACE MATERIALIZED VIEW " + name + " AS " + query);

    shop.console.awaitUntil(() -> replica.queryVersion == 2 || replica.hasEnded);
    assertThat(replica.hasEnded).isFalse();
    assertStaysLive();
  }

  private void assertStaysLive() {
    shop.console.scheduler.runFor(5 * SECOND);
    assertThat(shop.database().viewStates()).isEmpty();
    assertThat(shop.count("SELECT x FROM pairs WHERE y = 0")).isEqualTo(120);
  }
}
