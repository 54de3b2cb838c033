package dev.dunlin.sim;

import static dev.dunlin.sim.Payments.JOINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large write moves to its table in steps that are too small to flood its views. */
class MovePaceTest {
  private static final int ROWS = 2_000;
  private static final long HEAP_BYTES = 32 << 20;
  private static final String WIDE = "repeat('x', 1000)";
  private static final List<String> VIEWS =
      IntStream.range(0, 12).mapToObj(view -> "v" + view).toList();

  private final Payments shop = new Payments(Settings.DEFAULT, HEAP_BYTES);

  @Test
  void whenItsOwnRowsAreWide() {
    shop.console.await(startInsertUnderViews(shop.database(), WIDE));
    assertNoViewWasFlooded();
  }

  @Test
  void whenAJoinMakesThemWide() {
    shop.write("UPDATE fx SET name = %s WHERE cur = 0".formatted(WIDE));
    shop.console.await(startInsertUnderViews(shop.database(), "''"));
    assertNoViewWasFlooded();
  }

  /** That node first passes over a stretch whose rows have moved, and so cost nothing. */
  @Test
  void whenAnotherNodeTakesOverHalfway() {
    Machine author = shop.console.cluster.machines().getLast();
    var _ = startInsertUnderViews(author.process().orElseThrow().database(), WIDE);
    int moved;
    do {
      moved = Moves.countRows(shop.console, shop.database(), "SELECT id FROM pay");
    } while (moved < ROWS / 2);
    assertThat(moved).isLessThan(ROWS * 3 / 4);

    shop.console.cluster.stop(author, Cluster.Ending.KILL);
    shop.console.cluster.start(author);
    shop.console.awaitUntil(() -> StagingTable.allIn(shop.database().catalog()).isEmpty());
    assertNoViewWasFlooded();
  }

  /** Each other write causes more on a shard than a step may. */
  @Test
  void otherWritesDoNotKeepItsStepsSmall() {
    shop.define("CREATE TABLE notes (id INT PRIMARY KEY, note TEXT)");
    for (String view : VIEWS) {
      shop.view("of_" + view, "SELECT id, note, '%s' AS own FROM notes".formatted(view));
    }
    CompletableFuture<?> commit = startInsertUnderViews(shop.database(), "''");
    for (int writes = 0; !commit.isDone(); writes++) {
      assertThat(writes).as("the other writes that have passed it").isLessThan(100);
      int first = writes * 120;
      shop.write(
          IntStream.range(first, first + 120)
              .mapToObj("(%d, repeat('y', 3000))"::formatted)
              .collect(Collectors.joining(", ", "INSERT INTO notes VALUES ", "")));
    }
    assertNoViewWasFlooded();
  }

  private void assertNoViewWasFlooded() {
    for (String view : VIEWS) {
      assertThat(shop.count("SELECT id FROM " + view)).isEqualTo(ROWS);
      assertThat(shop.find(view).queryVersion()).as("the builds of " + view).isOne();
    }
  }

  private CompletableFuture<?> startInsertUnderViews(Database author, String memo) {
    VIEWS.forEach(view ->
        shop.view(view, "SELECT id, memo, name, rate, '%s' AS own".formatted(view) + JOINED));
    String select = "SELECT i, 0, 2, %s FROM generate_series(1, %d) i".formatted(memo, ROWS);
    Statement.Write insert = (Statement.Write) Console.bind(author, "INSERT INTO pay " + select);
    Batch rows = shop.console.await(author.read(insert.rows().orElseThrow(), 0, false)).rows();
    Database.Write write =
        new Database.Write(
            Optional.empty(),
            insert.table(),
            insert.mutation().withRows(rows),
            false,
            Optional.of(Database.Stretch.WHOLE),
            true);
    Database.Staging staging =
        shop.console.await(author.stage(List.of(insert.table()), write.id(), author.caller()));
    assertThat(shop.console.await(author.write(write.into(staging))).isStaged()).isTrue();
    return author.commit(
        Database.Commit.of(staging, Optional.empty(), Optional.empty()), author.caller());
  }
}
