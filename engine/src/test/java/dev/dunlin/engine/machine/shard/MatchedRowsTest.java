package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.legacy.OldChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Other writes are logged while a delete is staged by its condition. */
class MatchedRowsTest {
  private static final RelationId TABLE = RandomPlans.TABLES.getFirst();
  private static final long EPOCH = 5;
  private static final long ATTEMPT = 77;
  private static final Expr IS_OLD =
      new Expr.Call(
          Ops.EQUAL,
          List.of(new Expr.Input(3, Type.TEXT), new Expr.Literal(Type.TEXT, "old")),
          Type.BOOLEAN);

  private final Script script = new Script(3);
  private final Shard shard = script.ring.roster().shards().getFirst();
  private final SavedTree saved = new SavedTree();
  private final long[] keys =
      LongStream.range(0, 100)
          .filter(one -> script.byShard(row(one, ""), List.of(0)).size(0) > 0)
          .toArray();

  private final Relation.Table table;
  private final StagingTable stagingTable;
  private CatalogVersion catalog;
  private Tables tables = new Tables(shard, saved.tree());
  private TableWrites writes = new TableWrites(shard, tables);
  private long sequence;

  MatchedRowsTest() {
    script.createTable("t");
    script.closeEpoch();
    catalog = script.newLedger().epochCatalog().catalog();
    table = (Relation.Table) catalog.require(TABLE);
    put(0, "old");
    put(1, "kept");
    stagingTable = create(StagingTable.tableFor(new StagedName(1, 1), table, IS_OLD));
  }

  @Test
  void rowsThatComeToMatchAreLeftAloneEvenAfterARestart() {
    stageDeleteOf(0);
    put(1, "old");
    put(2, "old");
    tables.close(EPOCH, catalog);
    tables = new Tables(shard, saved.reopenAt(EPOCH));
    writes = new TableWrites(shard, tables);
    tables.opened(EPOCH, catalog);

    assertThat(seal(stagingTable, EPOCH + 1)).isInstanceOf(Outcome.Prepared.class);
    finish(stagingTable, EPOCH + 1);
    assertThat(storedKeys(EPOCH + 1)).containsExactlyInAnyOrder(keys[1], keys[2]);
  }

  @Test
  void aWriteOfACountedRowSpoilsTheStage() {
    stageDeleteOf(0);
    put(0, "new");
    assertThat(seal(stagingTable, EPOCH)).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void aRowThatIsCountedAfterItsLastWriteIsDeleted() {
    put(0, "new");
    put(0, "old");
    assertThat(stageDeleteOf(0)).isTrue();
    assertThat(seal(stagingTable, EPOCH)).isInstanceOf(Outcome.Prepared.class);
    finish(stagingTable, EPOCH);
    assertThat(storedKeys(EPOCH)).containsExactly(keys[1]);
  }

  @Test
  void aPieceLeavesTheRowsThatHaveComeToMatchSinceTheStart() {
    put(0, "old");
    put(1, "old");
    put(2, "old");
    assertThat(IntStream.range(0, 3).filter(this::stageDeleteOf).toArray()).containsExactly(0);
    assertThat(seal(stagingTable, EPOCH)).isInstanceOf(Outcome.Prepared.class);
    finish(stagingTable, EPOCH);
    assertThat(storedKeys(EPOCH)).containsExactlyInAnyOrder(keys[1], keys[2]);
  }

  @Test
  void noneBeginsWhileTheRowsOfACommittedWriteMove() {
    StagingTable load = create(StagingTable.tableFor(new StagedName(1, 2), table));
    define(new Definition.ChangeTables(List.of(), List.of(load.committing(false))));
    Relation.Table next = StagingTable.tableFor(new StagedName(1, 3), table, IS_OLD);
    define(new Definition.Create(next, false));
    assertThat(catalog.find(next.name())).isEmpty();

    define(
        new Definition.Drop(
            List.of(catalog.require(load.id()).name()), Relation.Kind.TABLE, false, false));
    assertThat(create(next).condition()).isPresent();
  }

  @Test
  void aRowThatIsWrittenAfterTheSealStays() {
    stageDeleteOf(0);
    assertThat(seal(stagingTable, EPOCH)).isInstanceOf(Outcome.Prepared.class);
    writes.apply(piece(TABLE, new Mutation.Insert(row(keys[0], "old"), true)), EPOCH, catalog);
    finish(stagingTable, EPOCH);
    assertThat(storedKeys(EPOCH)).containsExactlyInAnyOrder(keys[0], keys[1]);
  }

  @Test
  void aRowThatAnotherLargeWriteBringsStays() {
    stageDeleteOf(0);
    assertThat(seal(stagingTable, EPOCH)).isInstanceOf(Outcome.Prepared.class);
    StagingTable load = create(StagingTable.tableFor(new StagedName(1, 2), table));
    Command.Write rows = piece(TABLE, new Mutation.Put(row(keys[2], "old")));
    writes.apply(new Command.StagedWrite(load.id(), rows), EPOCH, catalog);
    assertThat(seal(load, EPOCH)).isInstanceOf(Outcome.Prepared.class);
    finish(load, EPOCH);
    finish(stagingTable, EPOCH);
    assertThat(storedKeys(EPOCH)).containsExactlyInAnyOrder(keys[1], keys[2]);
  }

  @Test
  void aCommitAndTheWriteThatWaitsForItKeepTheMeaningOfTheirLog() {
    put(2, "É");
    put(3, "É");
    Command.Write first = piece(TABLE, new Mutation.Delete(row(keys[2], ""), isLower()));
    Command.Write second = piece(TABLE, new Mutation.Delete(row(keys[3], ""), isLower()));
    Meaning.FORMAT_6.run(() -> {
      Command.Prepare prepare = new Command.Prepare(9, ATTEMPT, EPOCH, OptionalLong.empty(), first);
      writes.take(prepare, EPOCH, catalog, Optional.empty());
      writes.take(second, EPOCH, catalog, Optional.empty());
    });
    writes.commit(List.of(ATTEMPT), EPOCH, catalog);
    assertThat(storedKeys(EPOCH)).containsExactlyInAnyOrder(keys[0], keys[1]);
  }

  @Test
  void aDeleteThatIsUnderWayAtAnUpgradeGoesOnWithItsOldFunctions() {
    put(2, "É");
    StagedName name = new StagedName(1, 2);
    StagingTable lower = create(StagingTable.tableFor(name, table, isLower()));
    put(3, "X");
    // The catalog as an upgrade leaves it.
    MatchedRowsTest upgraded = new MatchedRowsTest();
    upgraded.create(OldChecks.keptInC(StagingTable.tableFor(name, table, isLower())));
    catalog = upgraded.catalog;
    put(4, "X");
    assertThat(tables.stagingTables.find(lower.id()).orElseThrow().hasAny(row(keys[2], "")))
        .isTrue();
  }

  private static Expr isLower() {
    Expr text = new Expr.Input(3, Type.TEXT);
    return Functions.call(Ops.EQUAL, List.of(text, Functions.call("lower", List.of(text))));
  }

  private StagingTable create(Relation.Table hidden) {
    define(new Definition.Create(hidden, false));
    return StagingTable.of(catalog.find(hidden.name()).orElseThrow()).orElseThrow();
  }

  private void define(Definition definition) {
    script.notice(new Command.Define(1000 + ++sequence, definition));
    script.closeEpoch();
    catalog = script.newLedger().epochCatalog().catalog();
  }

  private void put(int key, String text) {
    writes.apply(piece(TABLE, new Mutation.Put(row(keys[key], text))), EPOCH, catalog);
  }

  /** Says whether the row is counted. */
  private boolean stageDeleteOf(int key) {
    Command.Write delete = piece(TABLE, new Mutation.Delete(row(keys[key], ""), IS_OLD));
    Outcome.Applied applied =
        (Outcome.Applied)
            writes.apply(new Command.StagedWrite(stagingTable.id(), delete), EPOCH, catalog);
    return applied.touched().map(hashes -> hashes.size() > 0).orElse(true);
  }

  /** Commits it too, if it passes. */
  private Outcome seal(StagingTable sealed, long epoch) {
    WriteId id = new WriteId("p", ++sequence);
    Command.Seal seal =
        new Command.Seal(Script.GATEWAY, 9, id, shard.id(), List.of(sealed.id()), List.of(TABLE));
    List<Outcome> answers = new ArrayList<>();
    writes.take(
        new Command.Prepare(9, ATTEMPT, epoch, OptionalLong.empty(), seal),
        epoch,
        catalog,
        Optional.of(answers::add));
    boolean passes = answers.getFirst() instanceof Outcome.Prepared;
    writes.commit(passes ? List.of(ATTEMPT) : List.of(), epoch, catalog);
    return answers.getFirst();
  }

  private void finish(StagingTable committed, long epoch) {
    for (StagingTable.Kind kind : List.of(StagingTable.Kind.NEW, StagingTable.Kind.REMOVED)) {
      Batch left =
          tables.stagingTables.find(committed.id()).orElseThrow().keysOn(Arc.WHOLE, List.of(kind));
      writes.apply(piece(committed.id(), new Mutation.Delete(left, Ops.TRUE)), epoch, catalog);
    }
  }

  private List<Object> storedKeys(long epoch) {
    tables.close(epoch, catalog);
    List<Object> stored = new ArrayList<>();
    tables.scan(
        TABLE,
        epoch,
        CatalogVersion.EMPTY,
        Arc.WHOLE,
        ScanDemand.all(RandomPlans.TABLE_TYPES.size()),
        rows ->
            IntStream.range(0, rows.size()).forEach(row -> stored.add(rows.column(0).cell(row))));
    return stored;
  }

  private static Batch row(long key, String text) {
    return new BatchBuilder(RandomPlans.TABLE_TYPES, 1).add(1, key, 2L, 3L, text).build();
  }

  private Command.Write piece(RelationId into, Mutation mutation) {
    return new Command.Write(
        Script.GATEWAY,
        ++sequence,
        new WriteId("p", sequence),
        0,
        Command.Write.END,
        shard.id(),
        into,
        Command.Report.COUNT,
        mutation);
  }
}
