package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rows arrive that were made before their table's last column was added, and then set. */
class JudgeTest {
  private static final Type LONG = Type.BIGINT;
  private static final Expr.Literal ZERO = new Expr.Literal(LONG, 0L);
  private static final Relation.Table TABLE =
      new Alteration.AddColumn(new Field("added", LONG, true), ZERO, ZERO, false)
          .applyTo(
              new Relation.Table(
                  Relation.UNASSIGNED,
                  "t",
                  List.of(new Field("k", LONG, false), new Field("v", LONG, true)),
                  List.of(0),
                  List.of(ZERO, ZERO)));

  private static final Batch STORED =
      new BatchBuilder(TABLE.types(), 1).add(1, 1L, 10L, 7L).build();
  private static final Batch PUTS =
      new BatchBuilder(List.of(LONG, LONG), 2).add(1, 2L, 20L).add(1, 1L, 11L).build();
  private static final Batch KEPT =
      new BatchBuilder(TABLE.types(), 2).add(1, 2L, 20L, 0L).add(1, 1L, 11L, 7L).build();

  @Test
  void aPutKeepsThatValue() {
    assertThat(puts(new Mutation.Put(PUTS), Level.V6)).hasToString(KEPT.toString());
  }

  @Test
  void aRecordKeepsThatValue() {
    Batch records =
        new BatchBuilder(List.of(LONG, LONG, LONG, LONG), 2)
            .add(1, 2L, 20L, 0L, 1L)
            .add(1, 1L, 11L, 0L, 3L)
            .build();
    assertThat(puts(new Mutation.Sourced(records, 1, true, false), Level.V6))
        .hasToString(KEPT.toString());
  }

  @Test
  void theLogOfAnEarlierReleaseKeepsItsMeaning() {
    assertThat(puts(new Mutation.Put(PUTS), Level.V5).row(1)).containsExactly(1L, 11L, 0L);
  }

  @Test
  void onlyTheLogOfAnEarlierReleaseMayInsertAStoredRowAgain() {
    Mutation again = new Mutation.Insert(STORED, false);
    assertThat(puts(again, Level.V6)).hasToString(STORED.toString());
    assertThatThrownBy(() -> puts(again, Level.NEWEST)).hasMessageContaining("duplicate key");
  }

  private static Batch puts(Mutation mutation, Level level) {
    return new Judge(TABLE, new KnownRows(List.of(0), STORED), Tombstones.none(TABLE), level)
        .effectsOf(mutation, 0)
        .puts();
  }
}
