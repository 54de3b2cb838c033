package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.protocol.HotKey;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code dunlin.hot_keys} while the roster changes. Times are virtual. */
class HotKeyListingTest {
  private static final long SECOND = 1_000_000;
  private static final long ASK_EVERY_MICROS = 2_000;
  private static final int WRITES = 20;
  private static final int ROWS_PER_WRITE = 100;

  private final Console console = Console.quick(5, Settings.DEFAULT, 1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();
  private final Machine other = console.cluster.machines().getLast();
  private int written;

  @Test
  void everyRequestIsAnsweredWhileANodeFailsAndReturns() {
    console.define(database, "CREATE TABLE sales (id INT PRIMARY KEY, shop INT)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW shops AS SELECT shop, count(*) FROM sales GROUP BY shop");
    sellInOneShop();

    long roster = rosterNumber();
    console.cluster.stop(other, Cluster.Ending.POWER_OFF);
    askUntil(() -> rosterNumber() > roster && database.status().ready());
    sellInOneShop();

    console.cluster.start(other);
    askUntil(console.cluster::isHealthy);
    sellInOneShop();
  }

  @Test
  void onlyTheStartOfALongKeyIsKept() {
    console.define(database, "CREATE TABLE docs (id INT PRIMARY KEY, doc TEXT)");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW copies AS SELECT doc, string_to_array(doc, ',') AS parts,"
            + " length(doc)::numeric * 1e3000 AS size, count(*) FROM docs GROUP BY 1, 2, 3");
    for (int id = 0; id < WRITES; id++) {
      console.write(
          database,
          id,
          "INSERT INTO docs VALUES (%d, repeat('x', 3000) || '%d')".formatted(id, id % 2));
      console.countRows(database, "SELECT * FROM copies");
    }
    assertThat(console.await(database.hotKeys()))
        .extracting(HotKey::key)
        .allMatch(key -> key.length() < 1_000)
        .filteredOn(key -> key.startsWith("(xxx"))
        .hasSize(2);
  }

  @Test
  void aNodeThatIsCutOffSaysSo() {
    console.cluster.network().block(new Network.Split(Set.of(other)));
    Database alone = other.process().orElseThrow().database();
    CompletableFuture<List<HotKey>> early = alone.hotKeys();
    console.awaitUntil(() -> !alone.status().ready());
    assertThat(console.outcomes(List.of(early, alone.hotKeys())))
        .containsOnly(SqlState.UNAVAILABLE);
  }

  /** Some requests are under way when the roster changes, and some come while it does. */
  private void askUntil(BooleanSupplier isOver) {
    List<CompletableFuture<List<HotKey>>> requests = new ArrayList<>();
    int whileNotReady = 0;
    long deadline = console.scheduler.nowMicros() + 60 * SECOND;
    while (!isOver.getAsBoolean()) {
      assertThat(console.scheduler.nowMicros()).isLessThan(deadline);
      whileNotReady += database.status().ready() ? 0 : 1;
      requests.add(database.hotKeys());
      console.scheduler.runFor(ASK_EVERY_MICROS);
    }
    assertThat(whileNotReady).isPositive();
    assertThat(console.outcomes(requests)).containsOnly(Console.DONE);
  }

  private void sellInOneShop() {
    for (int i = 0; i < WRITES; i++, written++) {
      console.write(
          database,
          written,
          IntStream.range(written * ROWS_PER_WRITE, (written + 1) * ROWS_PER_WRITE)
              .mapToObj(id -> "(" + id + ", 7)")
              .collect(Collectors.joining(", ", "INSERT INTO sales VALUES ", "")));
      console.countRows(database, "SELECT * FROM shops");
    }
    assertThat(console.await(database.hotKeys())).extracting(HotKey::key).containsExactly("(7)");
  }

  private long rosterNumber() {
    return database.status().roster().number();
  }
}
