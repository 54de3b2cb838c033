package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upserts and deletes that are saved whole, as those of a POST are. */
class WholePutsTest {
  private static final List<Type> TYPES = List.of(Type.INTEGER, Type.INTEGER, Type.TEXT, Type.TEXT);
  private static final int KEYS = 3_000;

  private final Console console = Console.quick(3, Settings.DEFAULT, 256L << 20);

  /** Over 32,768 rows are staged on this heap, and wide ones are cut into several pieces. */
  @ParameterizedTest
  @CsvSource({
    "false, false, 70000, 1",
    "true, false, 70000, 1",
    "false, true, 70000, 1",
    "true, true, 70000, 1",
    "false, false, 6000, 1200",
    "true, true, 6000, 1200"
  })
  void keysThatComeManyTimesEndAsTheyDoRowByRow(
      boolean hasRevisions, boolean merges, int rowCount, int width) {
    Random random = new Random(rowCount);
    Mutation stored = puts(random, KEYS / 2, 1, false);
    Mutation sent = puts(random, rowCount, width, merges);
    // What it loses to shows the tombstones.
    Mutation later = puts(random, KEYS, 1, false);
    for (String table : List.of("whole", "pieces")) {
      define(table, hasRevisions ? " WITH (revision = 'rev')" : "");
      console.await(put(0, table, stored, false));
    }

    console.await(put(1, "pieces", sent, false));
    Database.Saved saved = console.await(put(1, "whole", sent, true));

    assertThat(Arrays.stream(saved.positions().values()).distinct()).hasSize(1);
    assertThat(rowsOf("whole")).isNotEmpty().isEqualTo(rowsOf("pieces"));
    List.of("whole", "pieces").forEach(table -> console.await(put(2, table, later, false)));
    assertThat(rowsOf("whole")).isEqualTo(rowsOf("pieces"));
  }

  @Test
  void thoseOfTheSameKeysShareVersionsAndEveryShardTakesThemInOneOrder() {
    define("t", "");
    for (int round = 0; round < 10; round++) {
      List<CompletableFuture<Database.Saved>> writes =
          IntStream.range(0, 30).mapToObj(n -> put(n % 3, "t", sameForAllKeys(n), true)).toList();

      assertThat(writes.stream().map(write -> console.await(write).version()).distinct())
          .hasSizeLessThan(5);
      assertThat(console.countRows(node(0), "SELECT DISTINCT rev FROM t")).isOne();
    }
  }

  private static Mutation sameForAllKeys(long value) {
    BatchBuilder rows = new BatchBuilder(TYPES, 0);
    IntStream.range(0, 20).forEach(key -> rows.add(1, (long) key, value, "", ""));
    return new Mutation.Put(rows.build());
  }

  private static Mutation puts(Random random, int count, int width, boolean merges) {
    BatchBuilder rows = new BatchBuilder(Lists.concat(TYPES, List.of(Type.TEXT)), count);
    for (int row = 0; row < count; row++) {
      long key = random.nextInt(KEYS);
      long revision = random.nextInt(20);
      String text = "x".repeat(width) + row;
      switch (random.nextInt(merges ? 8 : 4)) {
        case 0 -> rows.add(-1, key, random.nextBoolean() ? revision : null, null, null, null);
        case 1, 2, 3 -> rows.add(1, key, revision, text, "b" + row, null);
        case 4, 5 -> rows.add(1, key, revision, text, null, "+++-");
        default -> rows.add(1, key, revision, null, text, "++-+");
      }
    }
    Batch all = rows.build();
    return merges
        ? new Mutation.Put(all, Mutation.Put.Omissions.MERGED)
        : new Mutation.Put(all.withColumns(0, TYPES.size()));
  }

  private void define(String table, String options) {
    console.define(
        node(0),
        "CREATE TABLE " + table + " (k INT PRIMARY KEY, rev INT, a TEXT, b TEXT)" + options);
  }

  private CompletableFuture<Database.Saved> put(
      int node, String name, Mutation rows, boolean isWhole) {
    Relation.Table table = (Relation.Table) node(node).catalog().find(name).orElseThrow();
    return node(node)
        .write(new Database.Write(Optional.empty(), table, rows, false, Optional.empty(), isWhole));
  }

  private Map<List<String>, Long> rowsOf(String table) {
    return Replica.countsOf(console.read(node(0), "TABLE " + table, false).rows());
  }

  private Database node(int number) {
    return console.cluster.processes().get(number).database();
  }
}
