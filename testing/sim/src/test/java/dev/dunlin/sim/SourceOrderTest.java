package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.world.Cluster;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What shards decide of a source's records outlasts a power cut, before a checkpoint and after. */
class SourceOrderTest {
  private static final int SOURCE = 1;
  private static final int KEYS = 100;

  private final Console console = Console.quick(4, Settings.DEFAULT, 256 << 20);

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void recordsThatLoseToAnotherPartitionAreListedOnce(int secondsToCut) {
    console.define(database(), "CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)");
    write(stamped(0, 500, KEYS / 2));
    write(stamped(1, 400, KEYS));
    cutPowerAfter(secondsToCut);
    write(stamped(1, 400, KEYS));

    int losers =
        console.await(database().sourceLosers(SOURCE, table().id(), Map.of(1L, 0L))).stream()
            .mapToInt(Batch::size)
            .sum();
    assertThat(losers).isEqualTo(KEYS / 2);
    assertThat(console.countRows(database(), "SELECT k FROM t WHERE n = 500")).isEqualTo(losers);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aRecordInItsKeysOrderBeatsATombstoneButItsRepeatDoesNot(int secondsToCut) {
    console.define(
        database(), "CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT) WITH (revision = 'n')");
    console.write(database(), 1, "INSERT INTO t VALUES (1, 9), (2, 9)");
    console.write(database(), 2, "DELETE FROM t WHERE k IN (1, 2)");
    Batch rows =
        new BatchBuilder(Collections.nCopies(4, Type.BIGINT), 2)
            .add(1, 1L, 1L, 0L, 0L)
            .add(1, 2L, 1L, 0L, 1L)
            .build();
    Mutation again =
        new Mutation.Sourced(rows, SOURCE, true, true, false, OptionalLong.empty(), true);
    write(again);
    console.write(database(), 3, "DELETE FROM t WHERE k = 2");
    cutPowerAfter(secondsToCut);
    write(again);

    assertThat(console.countRows(database(), "SELECT k FROM t WHERE k = 1 AND n = 1")).isOne();
    assertThat(console.countRows(database(), "SELECT k FROM t")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aRowThatLeftAtOnceCanComeBackWithItsRevision(int secondsToCut) {
    console.define(
        database(), "CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT) WITH (revision = 'n')");
    Batch rows =
        new BatchBuilder(Collections.nCopies(4, Type.BIGINT), 3)
            .add(-1, 1L, 5L, 0L, 1L)
            .add(-1, 2L, 5L, 0L, 2L)
            .add(-1, 3L, 5L, 0L, 5L)
            .build();
    write(new Mutation.Sourced(rows, SOURCE, true, false));
    cutPowerAfter(secondsToCut);
    console.write(database(), 1, "INSERT INTO t VALUES (1, 5), (2, 5), (3, 4)");

    assertThat(console.countRows(database(), "SELECT k FROM t WHERE k = 1")).isOne();
    assertThat(console.countRows(database(), "SELECT k FROM t")).isOne();
  }

  /** Each row's value is its timestamp. */
  static Mutation stamped(long partition, long timestamp, int keyCount) {
    BatchBuilder rows = new BatchBuilder(Collections.nCopies(6, Type.BIGINT), keyCount);
    LongStream.range(0, keyCount)
        .forEach(key -> rows.add(1, key, timestamp, partition, key, timestamp, 0L));
    return new Mutation.Sourced(rows.build(), SOURCE, true, false, false, OptionalLong.of(0));
  }

  private void cutPowerAfter(int seconds) {
    console.scheduler.runFor(seconds * 1_000_000L);
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.POWER_OFF));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);
  }

  private void write(Mutation records) {
    console.await(database().write(new Database.Write(Optional.empty(), table(), records, false)));
  }

  private Relation.Table table() {
    return (Relation.Table) database().catalog().find("t").orElseThrow();
  }

  private Database database() {
    return console.cluster.processes().getFirst().database();
  }
}
