package dev.dunlin.serve.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeFilterTest {
  private static final long HEAP_BYTES = 24 << 20;
  private static final Expr ONE = new Expr.Literal(Type.BIGINT, 1L);
  private static final Relation.Table ORDERS =
      new Relation.Table(
          Relation.UNASSIGNED,
          "orders",
          List.of(new Field("id", Type.BIGINT, false), new Field("region", Type.BIGINT, false)),
          List.of(0),
          List.of(ONE, ONE));

  private final Memory heap = new Memory(HEAP_BYTES, () -> false);
  private final ClientMemory memory =
      new ClientMemory(heap, MemoryUse.SESSIONS, new MemoryScratch(() -> true));

  @Test
  void largeFiltersAreEndedOnceAllHoldTooMuchAndASmallOneGoesOn() {
    ChangeFilter small = newFilter();
    List<ChangeFilter> large = new ArrayList<>(Stream.generate(this::newFilter).limit(30).toList());
    for (long id = 0; id < 3_000; id++) {
      for (ChangeFilter filter : List.copyOf(large)) {
        try {
          insert(filter, id);
        } catch (SqlException refusal) {
          assertThat(refusal.state()).isEqualTo(SqlState.OUT_OF_MEMORY);
          filter.close();
          large.remove(filter);
        }
      }
      insert(small, id / 50);
      assertThat(heap.of(MemoryUse.ALL).heldBytes()).isBetween(1L, HEAP_BYTES / 8);
    }

    assertThat(large).hasSizeBetween(1, 3);
    large.forEach(ChangeFilter::close);
    small.close();
    assertThat(heap.of(MemoryUse.ALL).heldBytes()).isZero();
  }

  private ChangeFilter newFilter() {
    return new ChangeFilter(
        ORDERS,
        Functions.call(Ops.EQUAL, List.of(new Expr.Input(1, Type.BIGINT), ONE)),
        memory.filters());
  }

  private static void insert(ChangeFilter filter, long id) {
    Batch row = new BatchBuilder(ORDERS.types(), 1).add(1, id, 1L).build();
    Changes changes = new Changes(id, 1, List.of(ChangeOp.INSERT), ChangeCause.SNAPSHOT, row, true);
    assertThat(filter.apply(changes).rows().size()).isOne();
  }
}
