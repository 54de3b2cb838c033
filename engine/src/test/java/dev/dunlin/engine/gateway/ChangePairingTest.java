package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ChangePairingTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT);
  private static final Relation KEYLESS =
      new Relation.View(
          new RelationId(1),
          "v",
          List.of(new Field("k", Type.BIGINT, true)),
          Optional.empty(),
          Relation.View.Text.NONE,
          new Rel.Values(TYPES, List.of()));

  @Test
  void copiesSpanPartsAndDeletesComeFirst() {
    ChangePairing pairing = pairing(new BatchBuilder(TYPES, 2).add(40_000, 1L).add(-20_000, 2L));
    List<ChangeOp> ops = new ArrayList<>();
    Changes part;
    do {
      part = pairing.next();
      for (int row = 0; row < part.rows().size(); row++) {
        assertThat(part.rows().column(0).cell(row)).isEqualTo(ops.size() < 20_000 ? 2L : 1L);
        ops.add(part.ops().get(row));
      }
    } while (!part.complete());
    assertThat(ops).hasSize(60_000);
    assertThat(ops.subList(0, 20_000)).containsOnly(ChangeOp.DELETE);
    assertThat(ops.subList(20_000, 60_000)).containsOnly(ChangeOp.INSERT);
  }

  @Test
  void aRowWithMoreCopiesThanMemoryHoldsIsStreamed() {
    Changes first = pairing(new BatchBuilder(TYPES, 1).add(1L << 40, 7L)).next();
    assertThat(first.complete()).isFalse();
    assertThat(first.ops()).containsOnly(ChangeOp.INSERT);
  }

  private static ChangePairing pairing(BatchBuilder rows) {
    return new ChangePairing(KEYLESS, 1, 1, List.of(rows.build()), ChangeOp.DELETE, true);
  }
}
