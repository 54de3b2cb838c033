package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.ShareWaits;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.expr.Ops;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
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
  private TableWrites writes = new TableWrites(shard, tables);
  private long sequence;

  WeighingTest() {
    script.createTable("t");
    script.closeEpoch();
    catalog = script.newLedger().epochCatalog().catalog();
  }

  @Test
  void aTrialStopsWhereTheStoredRowsGetTooHeavy() {
    writes.apply(piece(new Mutation.Put(rows(key -> "x".repeat(ROW_BYTES) + key))), 2, catalog);
    tables.close(2, catalog);
    assertThat(tables.widestRowBytes(TABLE)).isGreaterThan(ROW_BYTES);
    assertStopsInTime();

    LsmTree reopened = saved.reopenAt(2);
    tables = new Tables(shard, reopened);
    writes = new TableWrites(shard, tables);
    tables.opened(2, catalog);
    assertThat(tables.widestRowBytes(TABLE)).isGreaterThan(ROW_BYTES);
    assertStopsInTime();

    List<Integer> sizes = new ArrayList<>();
    tables.get(TABLE, rows(_ -> "").columns(List.of(0)), ROWS, 2, rows -> sizes.add(rows.size()));
    assertThat(sizes).allMatch(size -> size < ROWS / 4);
  }

  @Test
  void aFewWideRowsAreKnownAfterARestart() {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
    LongStream.range(0, 10_000)
        .forEach(key -> rows.add(1, key, 2L, 3L, key == 7 ? "x".repeat(ROW_BYTES) : ""));
    writes.apply(piece(new Mutation.Put(rows.build())), 2, catalog);
    tables.close(2, catalog);

    tables = new Tables(shard, saved.reopenAt(2));
    writes = new TableWrites(shard, tables);
    tables.opened(2, catalog);
    assertThat(tables.widestRowBytes(TABLE)).isGreaterThan(ROW_BYTES);
  }

  @Test
  void aTableOfAnEarlierReleaseTakesNoUntriedPieceBeforeItIsMeasured() {
    Executor idle = _ -> {};
    ShardWorker worker =
        new ShardWorker(
            shard,
            new WorkerThread(idle, idle, idle),
            new CacheBudget(() -> 0),
            SegmentSettings.TINY,
            idle,
            null);
    long created = catalog.firstVersion(TABLE);
    assertThat(worker.writes().takesUntried(TABLE, ROW_BYTES, upgradedAt(created))).isTrue();
    assertThat(worker.writes().takesUntried(TABLE, ROW_BYTES, upgradedAt(created + 1))).isFalse();
  }

  private EpochCatalog upgradedAt(long epoch) {
    EpochCatalog epochCatalog = script.newLedger().epochCatalog();
    return new EpochCatalog(
        catalog,
        epochCatalog.plan(),
        epochCatalog.watches(),
        List.of(),
        Map.of(),
        0,
        epoch,
        SavedCatalog.OldWrites.NONE,
        epochCatalog.partialVersions(),
        epochCatalog.clock(),
        epochCatalog.horizons(),
        ShareWaits.NONE);
  }

  @Test
  void aFewWideRowsOfAnEarlierReleaseAreFoundWhilePiecesAreWeighed() {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
    LongStream.range(0, 20_000)
        .forEach(key -> rows.add(1, key, 2L, 3L, key == 7 ? "x".repeat(ROW_BYTES) : ""));
    new TableRows((Relation.Table) catalog.require(TABLE), saved.tree().newHorizon())
        .add(2, rows.build());
    tables = new Tables(shard, saved.reopenAt(2));
    writes = new TableWrites(shard, tables);
    tables.opened(2, catalog);

    Command.Write narrow = piece(new Mutation.Put(rows(_ -> "").slice(0, 1)));
    int trials = 0;
    for (; trials < 100 && !tables.isMeasured(TABLE); trials++) {
      writes.tryOut(narrow, Message.Try.Aim.WEIGH, Optional.empty(), 0, catalog);
    }
    assertThat(trials).isBetween(2, 20);
    assertThat(tables.widestRowBytes(TABLE)).isGreaterThan(ROW_BYTES);
  }

  @Test
  void aTrialWeighsOnlyTheReturnedColumnsAndKnowsASettledPiece() {
    writes.apply(piece(new Mutation.Put(rows(key -> "x".repeat(1000) + key))), 2, catalog);
    Command.Write delete =
        new Command.Write(
            Script.GATEWAY,
            ++sequence,
            new WriteId("p", sequence),
            0,
            Command.Write.END,
            shard.id(),
            TABLE,
            Command.Report.COLUMNS,
            List.of(3),
            new Mutation.Delete(rows(_ -> ""), Ops.TRUE));
    Outcome.Passed passed = (Outcome.Passed) judge(delete);
    assertThat(passed.bytes()).isGreaterThan(1000L * ROWS);
    assertThat(passed.returnedBytes()).isBetween(1L, 100L * ROWS);

    writes.apply(delete, 2, catalog);
    assertThat(judge(delete)).isInstanceOf(Outcome.Settled.class);
  }

  @Test
  void aRecordPassesOnlyWhileItsGuardHolds() {
    writes.apply(piece(new Mutation.Put(rows(_ -> "set"))), 2, catalog);
    assertThat(judge(record(1, "set", "+++="))).isInstanceOf(Outcome.Passed.class);
    assertThat(judge(record(1, "default", "++++"))).isInstanceOf(Outcome.Passed.class);
    assertThat(judge(record(ROWS, "default", "+++-"))).isInstanceOf(Outcome.Passed.class);
    assertThat(judge(record(1, "default", "+++-"))).isInstanceOf(Outcome.Rejected.class);
    assertThat(judge(record(ROWS, "set", "+++="))).isInstanceOf(Outcome.Rejected.class);
  }

  private Command.Write record(long key, String text, String guard) {
    List<Type> types =
        Lists.concat(RandomPlans.TABLE_TYPES, List.of(Type.BIGINT, Type.BIGINT, Type.TEXT));
    Batch row = new BatchBuilder(types, 1).add(1, key, 8L, 9L, text, 0L, 0L, guard).build();
    return piece(new Mutation.Sourced(row, 1, true, false, true));
  }

  private Outcome judge(Command.Write piece) {
    Command.Write sent = (Command.Write) Command.decode(piece.encode());
    return writes.tryOut(sent, Message.Try.Aim.JUDGE, Optional.empty(), 0, catalog);
  }

  @Test
  void aTrialGoesByTheCatalogOfItsEpoch() {
    Batch absent = rows(_ -> "");
    long[] expectations = new long[ROWS];
    Arrays.fill(expectations, Mutation.CompareAndSet.THE_ROW_READ);
    Mutation change = Mutation.CompareAndSet.of(absent, new LongColumn(expectations), absent);
    assertThat(writes.tryOut(piece(change), Message.Try.Aim.JUDGE, Optional.empty(), 0, catalog))
        .isInstanceOf(Outcome.Rejected.class);
  }

  private void assertStopsInTime() {
    for (Message.Try.Aim aim : List.of(Message.Try.Aim.JUDGE, Message.Try.Aim.WEIGH)) {
      Outcome.Passed passed =
          (Outcome.Passed)
              writes.tryOut(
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
