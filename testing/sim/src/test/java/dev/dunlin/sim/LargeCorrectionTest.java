package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One corrected rate changes more rows than the meters let a shard hold. */
class LargeCorrectionTest {
  private static final int ROWS = 40_000;
  private static final int WRITE_ROWS = 5_000;
  private static final String VIEW = "CREATE MATERIALIZED VIEW %s AS SELECT %s";
  private static final String JOINED = " FROM pay JOIN fx USING (cur)";

  /** No join is spread, so one shard has all the payments of a rate. Builds take steps. */
  private static final BuildSettings BY_KEY = new BuildSettings(1000, 8, Long.MAX_VALUE, 0);

  private final Console console = Console.quick(3, Settings.DEFAULT.withBuilds(BY_KEY), 1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();
  private long sequence;

  @BeforeEach
  void load() {
    console.cluster.processes().forEach(process -> process.limitViewBytes(200_000));
    console.define(database, "CREATE TABLE pay (id INT PRIMARY KEY, cur INT, amount BIGINT)");
    console.define(database, "CREATE TABLE fx (cur INT PRIMARY KEY, rate BIGINT)");
    console.write(database, ++sequence, "INSERT INTO fx VALUES (0, 1)");
    for (int first = 0; first < ROWS; first += WRITE_ROWS) {
      console.write(
          database,
          ++sequence,
          IntStream.range(first, first + WRITE_ROWS)
              .mapToObj("(%d, 0, 2)"::formatted)
              .collect(Collectors.joining(", ", "INSERT INTO pay VALUES ", "")));
    }
  }

  @Test
  void theViewsThatItFloodsAreBuiltAgainAndReadsWaitForThat() {
    console.define(
        database,
        VIEW.formatted(
            "flooded",
            "id / 2 AS pair, max(amount * rate + id % 2) AS usd" + JOINED + " GROUP BY 1"));
    console.define(database, VIEW.formatted("above", "usd, count(*) AS n FROM flooded GROUP BY 1"));
    console.define(database, VIEW.formatted("folded", "sum(amount * rate) AS usd" + JOINED));

    for (int rate = 3; rate <= 4; rate++) {
      letJoinsSettle();
      console.write(database, ++sequence, "UPDATE fx SET rate = %d WHERE cur = 0".formatted(rate));
      assertThat(
              countOnceBuilt(
                  "SELECT * FROM above WHERE usd = %d AND n = %d"
                      .formatted(2 * rate + 1, ROWS / 2)))
          .isOne();
      assertThat(console.countRows(database, "SELECT * FROM folded WHERE usd = " + 2 * rate * ROWS))
          .isOne();
    }
    assertThat(queryVersion("flooded")).isEqualTo(3);
    assertThat(queryVersion("folded")).isOne();
  }

  @Test
  void theBuildGoesOnThroughALossOfPower() {
    console.define(
        database,
        VIEW.formatted(
            "flooded",
            "id / 2 AS pair, max(amount * rate + id % 2) AS usd" + JOINED + " GROUP BY 1"));
    letJoinsSettle();
    console.write(database, ++sequence, "UPDATE fx SET rate = 3 WHERE cur = 0");
    console.awaitUntil(
        () -> database.viewStates().stream().anyMatch(ViewState.Building.class::isInstance));
    List<Machine> machines = console.cluster.machines();
    machines.forEach(machine -> console.cluster.stop(machine, Cluster.Ending.POWER_OFF));
    machines.forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);

    Database restarted = console.cluster.processes().getFirst().database();
    console.awaitUntil(() -> restarted.viewStates().isEmpty());
    assertThat(console.countRows(restarted, "SELECT pair FROM flooded WHERE usd = 7"))
        .isEqualTo(ROWS / 2);
  }

  @Test
  void aViewThatJoinsATableWithItselfIsBuiltAgainToo() {
    console.define(
        database,
        VIEW.formatted(
            "shares",
            "id, amount - total AS rest FROM pay JOIN (SELECT cur, sum(amount) AS total FROM pay GROUP BY 1) totals USING (cur)"));
    console.write(database, ++sequence, "INSERT INTO pay VALUES (-1, 0, 5)");

    assertThat(countOnceBuilt("SELECT * FROM shares WHERE rest = 2 - %d".formatted(2 * ROWS + 5)))
        .isEqualTo(ROWS);
  }

  /** A new join may start with a copy of the rates, and is then gathered by its key. */
  private void letJoinsSettle() {
    console.scheduler.runFor(60_000_000);
  }

  /** A session binds its query again if a view has been replaced meanwhile. */
  private int countOnceBuilt(String query) {
    assertThat(console.outcome(console.startRead(database, query, 0)))
        .isEqualTo(SqlState.OUTDATED_PLAN);
    return console.countRows(database, query);
  }

  private long queryVersion(String view) {
    return ((Relation.View) database.catalog().find(view).orElseThrow()).queryVersion();
  }
}
