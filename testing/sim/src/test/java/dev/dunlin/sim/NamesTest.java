package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.gateway.CheckedWrites;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the cluster knows of a named write's first try outlives faults and splits. */
class NamesTest {
  private static final Bytes FIRST = new Bytes(new byte[] {1});
  private static final Bytes SECOND = new Bytes(new byte[] {2});

  private final Console console = Console.quick(4, Settings.DEFAULT, 512 << 20);

  @BeforeEach
  void createTable() {
    console.define(node(0), "CREATE TABLE t (k INT PRIMARY KEY)");
  }

  @Test
  void theFirstDescriptionAndAnswerOutliveSplitsAndAColdStart() {
    assertThat(describeAll(node(0), FIRST).stream().map(console::await)).containsOnly(FIRST);
    Database.Saved first = console.await(insert(1, 500, Database.Stretch.WHOLE));
    int shardCount = node(0).status().roster().shards().size();
    IntStream.range(0, 4).forEach(_ -> console.cluster.addMachine());
    console.awaitUntil(() -> console.cluster.rosters().newest().shards().size() > shardCount);
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.POWER_OFF));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);

    assertThat(describeAll(node(1), SECOND).stream().map(console::await)).containsOnly(FIRST);
    for (Database.Saved again :
        List.of(console.await(insert(1, 3, Database.Stretch.WHOLE)), console.await(recall(1)))) {
      assertThat(again.rowCount()).isEqualTo(500);
      assertThat(again.version()).isEqualTo(first.version());
    }
  }

  @Test
  void twoNodesThatRaceThroughAFailoverHearTheSameDescription() {
    console.cluster.stop(console.cluster.machines().getLast(), Cluster.Ending.POWER_OFF);
    List<CompletableFuture<Bytes>> one = describeAll(node(0), FIRST);
    List<CompletableFuture<Bytes>> other = describeAll(node(1), SECOND);
    assertThat(one.stream().map(console::await).toList())
        .isEqualTo(other.stream().map(console::await).toList());
  }

  @Test
  void aRecallSaysWhatWasNotSavedAndKeepsItSo() {
    assertThat(console.outcome(recall(1))).isEqualTo(SqlState.INVALID_PARAMETER);
    assertThat(console.outcome(insert(1, 50, Database.Stretch.WHOLE)))
        .isEqualTo(SqlState.INVALID_PARAMETER);
    assertThat(console.countRows(node(0), "TABLE t")).isZero();

    // It reaches only the shard of its one row, as if its gateway had died after that.
    console.await(insert(2, 1, new Database.Stretch(0, -1)));
    assertThat(console.outcome(recall(2))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void aRecallDoesNotCallAWriteUnsavedThatChangedNothing() {
    console.await(insert(1, 1, Optional.empty()));
    Statement.Write write =
        (Statement.Write) Console.bind(node(0), "INSERT INTO t VALUES (0) ON CONFLICT DO NOTHING");
    Database.Write idle =
        new Database.Write(
            Optional.of(name(2)), write.table(), write.mutation(), false, Optional.empty(), false);
    assertThat(console.await(node(0).write(idle)).rowCount()).isZero();
    assertThat(console.outcome(recall(2))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  /** It has reached every shard, but was not sent as a search, so its outcomes list no rows. */
  @Test
  void aRecallMakesUpNoCountForAWriteThatLeftNone() {
    assertThat(console.await(insert(1, 500, Optional.empty())).rowCount()).isEqualTo(500);
    assertThat(console.outcome(recall(1))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  @Test
  void aRecallByItsKeysCountsAWriteOnceAfterSplits() {
    Database.Saved first = console.await(insert(1, 3, Optional.empty()));
    int shardCount = node(0).status().roster().shards().size();
    IntStream.range(0, 4).forEach(_ -> console.cluster.addMachine());
    console.awaitUntil(() -> node(0).status().roster().shards().size() > shardCount);

    Statement.Write write =
        (Statement.Write) Console.bind(node(0), "INSERT INTO t VALUES (0), (1), (2)");
    LongColumn keys = CheckedWrites.keyHashes(write.table(), write.mutation(), name(1));
    Database.Saved again = console.await(node(0).recallListed(name(1), write.table(), keys));
    assertThat(again.rowCount()).isEqualTo(3);
    assertThat(again.version()).isEqualTo(first.version());
    assertThat(console.outcome(node(0).recallListed(name(2), write.table(), keys)))
        .isEqualTo(SqlState.INVALID_PARAMETER);
    assertThat(console.outcome(insert(2, 3, Optional.empty())))
        .isEqualTo(SqlState.INVALID_PARAMETER);
  }

  private Database node(int index) {
    return console.cluster.processes().get(index).database();
  }

  /** Enough names to have their homes on every shard. */
  private static List<CompletableFuture<Bytes>> describeAll(Database node, Bytes description) {
    return LongStream.range(0, 100).mapToObj(n -> node.register(name(n), description)).toList();
  }

  private CompletableFuture<Database.Saved> insert(
      long sequence, int rowCount, Database.Stretch searched) {
    return insert(sequence, rowCount, Optional.of(searched));
  }

  private CompletableFuture<Database.Saved> insert(
      long sequence, int rowCount, Optional<Database.Stretch> searched) {
    String values =
        IntStream.range(0, rowCount).mapToObj(k -> "(" + k + ")").collect(Collectors.joining(","));
    Statement.Write write =
        (Statement.Write) Console.bind(node(0), "INSERT INTO t VALUES " + values);
    return node(0)
        .write(
            new Database.Write(
                Optional.of(name(sequence)),
                write.table(),
                write.mutation(),
                false,
                searched,
                false));
  }

  private CompletableFuture<Database.Saved> recall(long sequence) {
    return node(0)
        .recall(name(sequence), (Relation.Table) node(0).catalog().find("t").orElseThrow());
  }

  private static WriteId name(long sequence) {
    return new WriteId("producer", sequence);
  }
}
