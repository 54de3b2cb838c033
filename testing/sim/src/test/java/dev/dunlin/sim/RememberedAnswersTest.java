package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes return wide rows, which the shards keep for as long as somebody may ask again. */
class RememberedAnswersTest {
  private static final long RESERVE_BYTES = 64 << 20;
  private static final int ROWS = 24;
  private static final int ROUNDS = 40;
  private static final int ROW_BYTES = 200 * 32;

  private final Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();

  @BeforeEach
  void fill() {
    console.define(database, "CREATE TABLE t (k INT PRIMARY KEY, n INT, body TEXT)");
    for (int key = 0; key < ROWS; key++) {
      int first = key * ROW_BYTES;
      String body =
          IntStream.range(first, first + ROW_BYTES / 32)
              .mapToObj("md5('%d')"::formatted)
              .collect(Collectors.joining(", "));
      console.write(database, key, "INSERT INTO t VALUES (%d, 0, concat(%s))".formatted(key, body));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theirDiskIsFreeOnceTheirTableIsDropped(boolean isNamed) {
    for (int round = 0; round < ROUNDS; round++) {
      for (int key = 0; key < ROWS; key++) {
        console.await(
            raise(key, Optional.of(new WriteId("till", round * ROWS + key)).filter(_ -> isNamed)));
      }
    }
    console.scheduler.runFor(10_000_000);
    // Only a short disk is worth a merge for so little.
    console
        .cluster
        .machines()
        .forEach(machine ->
            machine.setDiskBytes(machine.usedBytes() + RESERVE_BYTES * 3 / 4, RESERVE_BYTES));
    console.define(database, "DROP TABLE t");
    console.scheduler.runFor(30_000_000);
    assertThat(console.cluster.machines().stream().mapToLong(Machine::usedBytes).sum())
        .as("half of the three copies of the answers")
        .isLessThan(3L * ROUNDS * ROWS * ROW_BYTES / 2);
  }

  @Test
  void anUnnamedWriteGetsItsRowsThoughItsOwnerDiesAtAnyMoment() {
    List<CompletableFuture<Database.Saved>> answers = new ArrayList<>();
    for (int step = 0; step < ROUNDS * ROWS / 4; step++) {
      answers.add(raise(step % ROWS, Optional.empty()));
      console.scheduler.runFor(200);
    }
    console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.KILL);
    assertThat(answers).map(console::await).allMatch(saved -> saved.returned().size() == 1);
    assertThat(console.countRows(database, "SELECT k FROM t WHERE n = " + ROUNDS / 4))
        .isEqualTo(ROWS);
  }

  private CompletableFuture<Database.Saved> raise(int key, Optional<WriteId> name) {
    Statement.Write update =
        (Statement.Write) Console.bind(database, "UPDATE t SET n = n + 1 WHERE k = " + key);
    return database.write(new Database.Write(name, update.table(), update.mutation(), true));
  }
}
