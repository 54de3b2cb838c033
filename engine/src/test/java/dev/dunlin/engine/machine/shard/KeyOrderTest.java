package dev.dunlin.engine.machine.shard;

import static dev.dunlin.plan.Mutation.Sourced.UNWATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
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
  void aTieLastsUntilTheKeyHasALaterRecord() {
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
    settledVersion = 2;
    assertThat(isTaken(1, 400, 0)).isTrue();
    assertThat(isTaken(0, 300, 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 600})
  void aRecordThatCameWithNoReaderIsATieUnlessTheOtherWasSavedBefore(long timestamp) {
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
  void onlyADatabasesLaterEventMayBeatTheTombstoneOfAnotherPartition() {
    assertThat(isEventTaken(-1, 5, 1, 500)).isTrue();
    assertThat(isEventTaken(1, 4, 0, 400)).isFalse();
    assertThat(isEventTaken(1, 1, 2, 600)).isTrue();
    assertThat(order().anyTie()).isEmpty();
    assertThat(isEventTaken(1, 5, 0, 450)).isTrue();
    assertThat(order().anyTie()).as("an older row with a higher revision").hasSize(1);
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
    boolean isTaken = !order().sift(piece, _ -> true, version, version).rows().isEmpty();
    var _ = saved.reopenAt(version);
    return isTaken;
  }

  private KeyOrder order() {
    return new KeyOrder(1, table, saved.tree());
  }
}
