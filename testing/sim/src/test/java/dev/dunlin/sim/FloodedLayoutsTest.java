package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Relation;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber crosses a rebuild however its view's rows were routed when they flooded. */
class FloodedLayoutsTest {
  private static final int ROWS = 10_000;
  private static final String JOINED = " FROM sales JOIN fx USING (cur)";
  private static final String DISTINCT =
      "SELECT rate, count(DISTINCT id) AS n, max(id) AS last" + JOINED + " GROUP BY 1";

  private final Payments shop =
      new Payments(Settings.DEFAULT.withBuilds(new BuildSettings(100, 40, 500, 100)), 1L << 30);
  private final Console console = shop.console;
  private int loaded;

  FloodedLayoutsTest() {
    shop.define(
        "CREATE TABLE sales (id INT PRIMARY KEY, cur INT, card INT, amount BIGINT, at TIMESTAMP)");
  }

  @ParameterizedTest(name = "{0} s after its rows began to move")
  @ValueSource(ints = {0, 60})
  void anAggregateThatIsSplit(int seconds) {
    shop.view("v", DISTINCT);
    Replica replica = subscribe();
    loadUntilPlanHas("split by value");
    console.scheduler.runFor(seconds * SECOND);

    floodAndCompare(replica, DISTINCT);
  }

  @ParameterizedTest(name = "{0} s after its rows began to move")
  @ValueSource(ints = {0, 60})
  void anAggregateBehindAThreshold(int seconds) {
    IntStream.range(3, 7).forEach(id -> shop.view("other" + id, rule(id)));
    shop.view("v", rule(7));
    Replica replica = subscribe();
    loadUntilPlanHas("behind threshold");
    console.scheduler.runFor(seconds * SECOND);

    floodAndCompare(replica, rule(7));
  }

  @Test
  void anAggregateThatAnotherViewIsBeingBuiltOver() {
    String query = "SELECT id / 2 AS k, sum(amount * rate) AS usd" + JOINED + " GROUP BY 1";
    shop.view("v", query);
    Replica replica = subscribe();
    loadUntilPlanHas("Aggregate");
    var _ = shop.startView("above", "SELECT usd, count(*) AS n FROM v GROUP BY 1");
    console.awaitUntil(() -> !shop.database().viewStates().isEmpty());

    floodAndCompare(replica, query);
  }

  /** Few cards have a second sale. */
  private static String rule(int leftOut) {
    return "SELECT card, date_trunc('minute', at) AS minute, count(*) AS n%s WHERE amount > rate AND id <> %d GROUP BY 1, 2 HAVING count(*) >= 2"
        .formatted(JOINED, leftOut);
  }

  private Replica subscribe() {
    Relation view = shop.find("v");
    return new Replica(view, shop.database().subscribe(view, OptionalLong.empty(), true, 0));
  }

  private void loadUntilPlanHas(String text) {
    for (; loaded < ROWS; loaded += ROWS / 4) {
      shop.write(
          IntStream.range(loaded, loaded + ROWS / 4)
              .mapToObj(id ->
                  "(%d, 0, %d, %d, '2027-01-01')"
                      .formatted(id, id % 21 == 1 ? id - 1 : id, id % 200))
              .collect(Collectors.joining(", ", "INSERT INTO sales VALUES ", "")));
    }
    console.awaitUntil(
        () -> shop.database().explain(shop.find("v").id()).toString().contains(text));
  }

  private void floodAndCompare(Replica replica, String query) {
    shop.limitPasses(20_000);
    shop.write("UPDATE fx SET rate = 150 WHERE cur = 0");
    console.awaitUntil(() ->
        shop.database().viewStates().stream().anyMatch(ViewState.Suspended.class::isInstance));
    shop.limitPasses(1L << 30);
    console.awaitUntil(() -> shop.find("v").queryVersion() > 1);
    Database.Answer answer = console.read(shop.database(), query, false);
    console.awaitUntil(() -> replica.hasEnded || replica.version >= answer.version());

    assertThat(replica.hasEnded).isFalse();
    assertThat(replica.counts()).isEqualTo(Replica.countsOf(answer.rows()));
  }
}
