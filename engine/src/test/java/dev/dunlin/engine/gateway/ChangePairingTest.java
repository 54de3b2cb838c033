package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Replaces;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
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

  /**
   * Keys 1 and 2 are replaced, 3 is unchanged, 4 and 5 come and go, and 6 moves to another shard.
   */
  @Test
  void replacesThatAShardHasShortenedAreToldAsTheOthersAre() {
    List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
    Relation keyed =
        new Relation.View(
            new RelationId(1),
            "v",
            List.of(new Field("k", Type.BIGINT, true), new Field("n", Type.BIGINT, true)),
            Optional.of(List.of(0)),
            Relation.View.Text.NONE,
            new Rel.Values(types, List.of()));
    BatchBuilder own = new BatchBuilder(types, 0);
    own.add(1, 1L, 11L).add(-1, 1L, 10L);
    own.add(-1, 2L, 20L).add(1, 2L, 21L).add(-1, 2L, 21L).add(1, 2L, 22L);
    own.add(-1, 3L, 30L).add(1, 3L, 30L).add(1, 4L, 40L).add(-1, 5L, 50L).add(-1, 6L, 60L);
    Batch marked = Replaces.mark(own.build(), List.of(0));
    Batch other = new BatchBuilder(types, 1).add(1, 6L, 61L).build();

    Changes told =
        new ChangePairing(keyed, 1, 1, List.of(marked, other), ChangeCause.WRITE, true, false)
            .next();

    assertThat(marked.size()).isEqualTo(own.size() - 3);
    assertThat(
            IntStream.range(0, told.ops().size())
                .mapToObj(row -> told.ops().get(row) + " " + told.rows().row(row)))
        .containsExactlyInAnyOrder(
            "DELETE [5, 50]",
            "REPLACE [1, 11]",
            "REPLACE [2, 22]",
            "INSERT [4, 40]",
            "REPLACE [6, 61]");
  }

  private static ChangePairing pairing(BatchBuilder rows) {
    return new ChangePairing(KEYLESS, 1, 1, List.of(rows.build()), ChangeCause.WRITE, true, false);
  }
}
