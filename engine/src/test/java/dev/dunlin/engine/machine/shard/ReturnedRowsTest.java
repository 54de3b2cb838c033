package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.ReceiptParts;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.plan.Numbering;
import dev.dunlin.segment.LsmTree;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Where a shard keeps the rows that writes have returned, and for how long. */
class ReturnedRowsTest {
  private static final RelationId TABLE = new RelationId(7);
  private static final WriteId NAME = new WriteId("till", 1);
  private static final String TEXT = "x".repeat(10_000);

  private final SavedTree saved = new SavedTree();
  private LsmTree tree = saved.tree();
  private DeduplicationStore deduplicationStore = new DeduplicationStore(tree);

  @Test
  void aNamedAnswerOutlastsARestartAndGoesWithItsOutcome() {
    WriteId pending = StagingTables.pendingName(new RelationId(8), NAME);
    deduplicationStore.rememberNamed(pending, 0, 1, answer(), TABLE);
    deduplicationStore.copy(pending, NAME, 1);
    restartAfter(1);
    assertThat(textOf(NAME)).isEqualTo(TEXT);

    deduplicationStore.forget(new Command.Forget(1, 100, Arc.WHOLE), 2, Numbering.PLAIN, 0);
    assertThat(stateOf(NAME)).isEqualTo(SqlState.VERSION_TOO_OLD);
    assertThat(rowsIn(Store.ANSWERS.number(TABLE.number()))).isZero();
  }

  @Test
  void aNamedAnswerGoesWithItsTable() {
    deduplicationStore.rememberNamed(NAME, 0, 1, answer(), TABLE);
    restartAfter(1);
    assertThat(rowsIn(Store.OUTCOMES.number(0))).isOne();
    deduplicationStore.removeAnswersOf(TABLE::equals);
    assertThat(stateOf(NAME)).isEqualTo(SqlState.UNDEFINED_TABLE);
  }

  @Test
  void theRowsOfAReceiptOutlastARestartAndGoWithTheirTable() {
    RelationId unborn = new RelationId(9);
    Bytes description = new Bytes(new byte[] {16});
    Bytes rows = new Bytes(new byte[10_000]);
    ReceiptParts parts = new ReceiptParts(description, Map.of(TABLE, rows, unborn, description));
    deduplicationStore.rememberReceipt(
        new Command.Register(new NodeId(0), 1, NAME, new ShardId(0), parts.encode()),
        1,
        TABLE::equals);
    restartAfter(1);
    assertThat(rowsIn(Store.OUTCOMES.number(0))).isOne();
    assertThat(receipt()).isEqualTo(parts);

    deduplicationStore.removeAnswersOf(TABLE::equals);
    assertThat(receipt()).isEqualTo(new ReceiptParts(description, Map.of(unborn, description)));
  }

  private ReceiptParts receipt() {
    Outcome receipt = deduplicationStore.earlier(NAME, Command.Register.PLACE);
    return ReceiptParts.decode(((Outcome.Committed) receipt).description());
  }

  @Test
  void anUnnamedAnswerIsKeptOnlyInBoundedMemoryAndItsPieceNeverCountsAgain() {
    int count = 1000;
    for (int sequence = 1; sequence <= count; sequence++) {
      deduplicationStore.rememberUnnamed(unnamed(sequence), 0, 1, answer(), true);
    }
    assertThat(textOf(unnamed(count))).isEqualTo(TEXT);
    assertThat(stateOf(unnamed(1))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(deduplicationStore.bytes()).isLessThan(3 << 20);

    restartAfter(1);
    assertThat(rowsIn(Store.OUTCOMES.number(0))).isEqualTo(count);
    assertThat(stateOf(unnamed(count))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
  }

  private static WriteId unnamed(int sequence) {
    return new WriteId(WriteId.GATEWAY_MARK + "a", sequence);
  }

  private static Outcome answer() {
    Batch rows = new BatchBuilder(List.of(Type.TEXT), 1).add(1, TEXT).build();
    return new Outcome.Applied(1, Command.Write.END, Optional.empty(), Optional.of(rows));
  }

  private void restartAfter(long epoch) {
    var _ = deduplicationStore.close(epoch);
    tree = saved.reopenAt(epoch);
    deduplicationStore = new DeduplicationStore(tree);
    deduplicationStore.openAnswersOf(TABLE);
  }

  private int rowsIn(long store) {
    int[] count = {0};
    tree.open(store, DeduplicationStore.LAYOUT)
        .latest()
        .scan(Arc.WHOLE, rows -> count[0] += rows.size());
    return count[0];
  }

  private Object textOf(WriteId id) {
    return ((Outcome.Applied) deduplicationStore.earlier(id, 0))
        .returned()
        .orElseThrow()
        .column(0)
        .cell(0);
  }

  private String stateOf(WriteId id) {
    return ((Outcome.Rejected) deduplicationStore.earlier(id, 0)).error().state();
  }
}
