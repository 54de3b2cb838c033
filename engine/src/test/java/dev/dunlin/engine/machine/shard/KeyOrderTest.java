package dev.dunlin.engine.machine.shard;

import static dev.dunlin.engine.machine.shard.RecordPair.UNWATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyOrderTest {
  private static final Expr.Literal ZERO = new Expr.Literal(Type.BIGINT, 0L);
  private static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(1),
          "t",
          List.of(new Field("k", Type.BIGINT, false), new Field("v", Type.BIGINT, true)),
          List.of(0),
          List.of(ZERO, ZERO));

  private final SavedTree saved = new SavedTree();
  private Relation.Table table = TABLE;
  private Level level = Level.NEWEST;
  private long version;
  private long settledVersion;

  @Test
  void timestampsOrderOnlyRecordsOfDifferentPartitions() {
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(0, 400, 0)).isTrue();
    assertThat(isTaken(1, 399, 0)).isFalse();
    assertThat(isTaken(1, 401, 0)).isTrue();
    assertThat(isTaken(0, 400, 0)).isFalse();
    assertThat(isTaken(3L << 32 | 1, 1, 0)).as("under a new leader").isTrue();
  }

  @Test
  void aRecordThatReachedKafkaAfterTheOtherWasSavedWinsWhateverItsTimestamp() {
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(1, 400, version)).isTrue();
    assertThat(isTaken(0, 400, version)).isTrue();
    assertThat(order().anyTie()).isEmpty();
  }

  @Test
  void oneThatOnlySeemsToHaveComeLaterIsATieIfItsTimestampIsEarlier() {
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(1, 501, -version)).isTrue();
    assertThat(order().anyTie()).isEmpty();
    assertThat(isTaken(0, 400, -version)).isTrue();
    assertThat(order().anyTie()).hasSize(1);
  }

  @Test
  void theRecordsThatWereLeftOutAreKeptUntilTheyAreSettled() {
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(1, 400, 0)).isFalse();
    assertThat(isTaken(1, 401, 0)).isFalse();
    Batch losers = Batch.concat(order().losers(Map.of(1L, 3L)));
    assertThat(losers.size()).isOne();
    assertThat(losers.row(0)).containsExactly(1L, 3L);
    assertThat(order().losers(Map.of(0L, 0L))).isEmpty();
    settledVersion = version;
    assertThat(isTaken(0, 600, 0)).isTrue();
    assertThat(order().losers(Map.of(1L, 0L))).isEmpty();
  }

  @Test
  void atLevel8ATieLastsUntilTheKeyHasALaterTimestamp() {
    level = Level.V8;
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(1, 500, 0)).isTrue();
    assertThat(order().anyTie().getFirst().row(0)).containsExactly(7L, 1L, 500L);
    assertThat(isTaken(1, 501, 0)).isTrue();
    assertThat(order().anyTie()).isEmpty();
  }

  @Test
  void aKeyIsForgottenOnceItsVersionIsSettled() {
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(0, 600, 0)).isTrue();
    settledVersion = 1;
    assertThat(isTaken(1, 400, 0)).isFalse();
    // The tie has the version of the record that was left out.
    settledVersion = 3;
    assertThat(isTaken(1, 400, 0)).isTrue();
    assertThat(order().anyTie()).isEmpty();
    assertThat(isTaken(0, 300, 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 600})
  void atLevel8ARecordThatCameWithNoReaderIsATieUnlessTheOtherWasSavedBefore(long timestamp) {
    level = Level.V8;
    assertThat(isTaken(1, 100, 0)).isTrue();
    assertThat(isTaken(0, 500, -(UNWATCHED | version))).isTrue();
    assertThat(order().anyTie()).isEmpty();
    assertThat(isTaken(1, timestamp, -(UNWATCHED | 1))).isEqualTo(timestamp > 500);
    assertThat(order().anyTie()).hasSize(1);
    assertThat(isTaken(1, timestamp + 1, -(UNWATCHED | 1))).isEqualTo(timestamp > 500);
    assertThat(order().anyTie()).hasSize(1);
    assertThat(isTaken(1, 700, -version)).isTrue();
    assertThat(order().anyTie()).isEmpty();
  }

  @Test
  void atLevel8OnlyADatabasesLaterEventMayBeatTheTombstoneOfAnotherPartition() {
    level = Level.V8;
    assertThat(isEventTaken(-1, 5, 1, 500)).isTrue();
    assertThat(isEventTaken(1, 4, 0, 400)).isFalse();
    assertThat(isEventTaken(1, 1, 2, 600)).isTrue();
    assertThat(order().anyTie()).isEmpty();
    assertThat(isEventTaken(1, 5, 0, 450)).isTrue();
    assertThat(order().anyTie()).as("an older row with a higher revision").hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 500, 600})
  void noTimestampOrdersTwoPartitionsAndOnlyALaterRecordEndsTheTie(long timestamp) {
    assertThat(isTaken(0, 500, 0)).isTrue();
    assertThat(isTaken(1, timestamp, 0)).isEqualTo(timestamp >= 500);
    assertThat(order().anyTie()).hasSize(1);
    assertThat(isTaken(1, 700, 1)).isTrue();
    assertThat(order().anyTie()).hasSize(1);
    assertThat(isTaken(1, 100, version)).isTrue();
    assertThat(order().anyTie()).isEmpty();
  }

  @Test
  void aDatabasesRevisionsOrderItsRowsButNotAcrossADelete() {
    assertThat(isEventTaken(1, 4, 0, 500)).isTrue();
    assertThat(isEventTaken(1, 5, 1, 501)).isTrue();
    assertThat(isEventTaken(1, 6, 1, 502)).isTrue();
    assertThat(order().anyTie()).isEmpty();
    assertThat(isEventTaken(-1, 6, 1, 503)).isTrue();
    assertThat(order().anyTie()).as("the first row may be of the key's next use").hasSize(1);
  }

  /** Each key's records go to any partitions with any timestamps, and are read in any order. */
  @Test
  void everyKeyEndsWithItsLastValueOrIsTied() {
    int untied = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      KeyOrder order = new KeyOrder(seed, TABLE, saved.tree());
      List<List<long[]>> unread = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      long sent = -1;
      long stored = -1;
      for (int left = 4; left > 0 || unread.stream().anyMatch(some -> !some.isEmpty()); ) {
        long partition = random.nextInt(unread.size());
        List<long[]> records = unread.get((int) partition);
        if (left > 0 && random.nextInt(3) == 0) {
          left--;
          sent = random.nextInt(3);
          records.add(new long[] {sent, random.nextInt(3), version - random.nextInt(2)});
        } else if (!records.isEmpty()) {
          long[] record = records.removeFirst();
          version++;
          Batch rows =
              new BatchBuilder(Collections.nCopies(6, Type.BIGINT), 1)
                  .add(
                      record[0] == 0 ? -1 : 1,
                      7L,
                      record[0],
                      partition,
                      version,
                      record[1],
                      record[2])
                  .build();
          Mutation.Sourced piece =
              new Mutation.Sourced(rows, seed, true, false, false, OptionalLong.of(0));
          if (!order.sift(piece, _ -> true, version, version, level).rows().isEmpty()) {
            stored = record[0];
          }
        }
      }
      if (order.anyTie().isEmpty()) {
        untied++;
        assertThat(stored).as("seed " + seed).isEqualTo(sent);
      }
    }
    assertThat(untied).isPositive();
  }

  private boolean isEventTaken(long weight, long revision, long partition, long timestamp) {
    table = TABLE.with(new TableOptions(OptionalInt.of(1), Optional.empty(), List.of(), List.of()));
    version++;
    BatchBuilder rows = new BatchBuilder(Collections.nCopies(6, Type.BIGINT), 1);
    return isTaken(rows.add(weight, 7L, revision, partition, version, timestamp, 0L), true);
  }

  /** Each record has another value, and is followed by a checkpoint and a restart. */
  private boolean isTaken(long partition, long timestamp, long appendedAfter) {
    version++;
    BatchBuilder rows = new BatchBuilder(Collections.nCopies(6, Type.BIGINT), 1);
    return isTaken(rows.add(1, 7L, version, partition, version, timestamp, appendedAfter), false);
  }

  private boolean isTaken(BatchBuilder rows, boolean beatsTombstones) {
    Mutation.Sourced piece =
        new Mutation.Sourced(
            rows.build(), 1, true, false, false, OptionalLong.of(settledVersion), beatsTombstones);
    boolean isTaken = !order().sift(piece, _ -> true, version, version, level).rows().isEmpty();
    var _ = saved.reopenAt(version);
    return isTaken;
  }

  private KeyOrder order() {
    return new KeyOrder(1, table, saved.tree());
  }
}
