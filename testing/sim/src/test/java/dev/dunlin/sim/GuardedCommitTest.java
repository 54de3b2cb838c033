package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.CommitScope;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.access.User;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A commit drops a column that it has read, while writes to that column are on their way. */
class GuardedCommitTest {
  private final Console console = Console.quick(4, Settings.DEFAULT, 1L << 30);
  private final Database.Commit commit;

  GuardedCommitTest() {
    console.define(database(1), "CREATE TABLE t (k INT PRIMARY KEY, n INT)");
    console.write(database(1), 0, "INSERT INTO t VALUES (0, 0)");
    long read = console.read(database(1), "TABLE t", false).version();
    Definition.Batch batch =
        new Definition.Batch(
            List.of(),
            List.of(
                ((Statement.Define) Console.bind(database(1), "ALTER TABLE t DROP n"))
                    .definition()),
            List.of(DraftCatalog.FIRST_NUMBER),
            Optional.empty(),
            List.of(),
            new CommitScope(
                List.of(),
                Map.of(database(1).catalog().find("t").orElseThrow().id(), read),
                List.of(),
                false));
    commit =
        new Database.Commit(
            List.of(),
            Optional.empty(),
            Optional.of(new Database.TableChanges(batch, User.ADMIN.id())),
            false,
            Optional.empty());
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("guard.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onlyOneOfTheTwoIsSaved(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Database.Write write =
        insert(seed % 2 == 0 ? "(1, 1)" : "(1, 1), (2, 2), (3, 3)", seed % 4 < 2);
    List<CompletableFuture<Database.Saved>> calls = new ArrayList<>();
    calls.add(database(1).commit(commit, database(1).caller()));
    console.scheduler.runFor(random.nextLong(1L << random.nextInt(8, 16)));
    calls.add(database(2).write(write));
    boolean crashes = seed % 5 == 0;
    if (crashes) {
      console.scheduler.runFor(random.nextLong(10_000));
      console.cluster.stop(console.cluster.machines().getFirst(), Cluster.Ending.KILL);
    }
    List<String> outcomes = console.outcomes(calls);

    assertThat(outcomes).contains("40001").isSubsetOf("40001", Console.DONE);
    assertThat(crashes || outcomes.contains(Console.DONE)).isTrue();
    restartAll();
    assertThat(database(3).catalog().find("t").orElseThrow().fields().get(1).isDropped())
        .isEqualTo(outcomes.getFirst().equals(Console.DONE));
    assertThat(console.countRows(database(3), "SELECT k FROM t WHERE k > 0"))
        .isEqualTo(outcomes.getLast().equals(Console.DONE) ? write.mutation().rows().size() : 0);
  }

  @Test
  void aWriteIsRememberedThroughACheckpointAndARestart() {
    console.await(database(2).write(insert("(1, 1)", false)));
    console.scheduler.runFor(70_000_000);
    restartAll();
    assertThat(console.outcome(database(1).commit(commit, database(1).caller())))
        .isEqualTo("40001");
  }

  private Database.Write insert(String rows, boolean isPut) {
    Statement.Write insert =
        (Statement.Write) Console.bind(database(2), "INSERT INTO t VALUES " + rows);
    Mutation mutation = isPut ? new Mutation.Put(insert.mutation().rows()) : insert.mutation();
    return new Database.Write(
        Optional.empty(), insert.table(), mutation, false, Optional.empty(), true);
  }

  private void restartAll() {
    console.cluster.machines().stream()
        .filter(machine -> machine.process().isPresent())
        .forEach(machine -> console.cluster.stop(machine, Cluster.Ending.KILL));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
  }

  private Database database(int node) {
    return console.cluster.machines().get(node).process().orElseThrow().database();
  }
}
