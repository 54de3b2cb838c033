package dev.dunlin.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a shard says of a piece before it is logged. */
class WeighingTest {
  private static final RelationId TABLE = RandomPlans.TABLES.getFirst();
  private static final int ROWS = 300;
  private static final int ROW_BYTES = 100_000;

  private final Script script = new Script(3);
  private final Shard shard = script.ring.roster().shards().getFirst();
  private final SavedTree saved = new SavedTree();
  private final CatalogVersion catalog;
  private Tables tables = new Tables(shard, saved.tree());
  private long sequence;

  WeighingTest() {
    script.createTable("t");
    script.closeEpoch();
    catalog = script.newLedger().rules().catalog();
  }

  @Test
  void aTrialStopsWhereTheStoredRowsGetTooHeavy() {
    tables.apply(piece(new Mutation.Put(rows(key -> "x".repeat(ROW_BYTES) + key))), 2, catalog);
    tables.close(2, catalog);
    assertThat(tables.widestRowBytes(TABLE)).isGreaterThan(ROW_BYTES);
    assertStopsInTime();

    StateTree reopened = saved.reopenAt(2);
    tables = new Tables(shard, reopened);
    tables.opened(2, catalog);
    assertThat(tables.widestRowBytes(TABLE)).isGreaterThan(ROW_BYTES);
    assertStopsInTime();

    List<Integer> sizes = new ArrayList<>();
    tables.get(TABLE, rows(_ -> "").columns(List.of(0)), ROWS, 2, rows -> sizes.add(rows.size()));
    assertThat(sizes).allMatch(size -> size < ROWS / 4);
  }

  @Test
  void aTrialGoesByTheCatalogOfItsEpoch() {
    Batch absent = rows(_ -> "");
    long[] expectations = new long[ROWS];
    Arrays.fill(expectations, Mutation.CompareAndSet.THE_ROW_READ);
    Mutation change = Mutation.CompareAndSet.of(absent, new LongColumn(expectations), absent);
    assertThat(tables.tryOut(piece(change), Message.Try.Aim.JUDGE, Optional.empty(), 0, catalog))
        .isInstanceOf(Outcome.Rejected.class);
  }

  private void assertStopsInTime() {
    for (Message.Try.Aim aim : List.of(Message.Try.Aim.JUDGE, Message.Try.Aim.WEIGH)) {
      Outcome.Passed passed =
          (Outcome.Passed)
              tables.tryOut(
                  piece(new Mutation.Put(rows(_ -> "").negate())),
                  aim,
                  Optional.empty(),
                  0,
                  catalog);
      assertThat(passed.bytes())
          .isBetween((long) passed.rowCount() * ROW_BYTES, Outcome.Passed.BYTES_MAX);
      assertThat(passed.rowCount()).isGreaterThan(5);
    }
  }

  private static Batch rows(LongFunction<String> text) {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, ROWS);
    LongStream.range(0, ROWS).forEach(key -> rows.add(1, key, 2L, 3L, text.apply(key)));
    return rows.build();
  }

  private Command.Write piece(Mutation mutation) {
    return new Command.Write(
        Script.GATEWAY,
        ++sequence,
        new WriteId("p", sequence),
        0,
        Command.Write.END,
        shard.id(),
        TABLE,
        Command.Report.COUNT,
        mutation);
  }
}
