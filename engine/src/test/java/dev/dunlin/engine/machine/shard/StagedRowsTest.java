package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.expr.Ops;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A write of a staged key is logged, though its trial would have made it wait. */
class StagedRowsTest {
  private static final RelationId TABLE = RandomPlans.TABLES.getFirst();
  private static final long EPOCH = 3;
  private static final long ATTEMPT = 77;

  private final Script script = new Script(3);
  private final Shard shard = script.ring.roster().shards().getFirst();
  private final SavedTree saved = new SavedTree();
  private final CatalogVersion catalog;
  private final RelationId stage;
  private final long key =
      LongStream.range(0, 100)
          .filter(one -> script.byShard(insert(one, "").rows(), List.of(0)).size(0) > 0)
          .findFirst()
          .orElseThrow();
  private Tables tables = new Tables(shard, saved.tree());
  private TableWrites writes = new TableWrites(shard, tables);

  StagedRowsTest() {
    script.createTable("t");
    script.closeEpoch();
    Relation.Table table =
        (Relation.Table) script.newLedger().epochCatalog().catalog().require(TABLE);
    Definition create =
        new Definition.Create(StagingTable.tableFor(new StagedName(1, 1), table), false);
    script.notice(new Command.Define(1000, create));
    script.closeEpoch();
    catalog = script.newLedger().epochCatalog().catalog();
    stage = StagingTable.allIn(catalog).getFirst().id();
    assertThat(writes.apply(new Command.StagedWrite(stage, piece(1, "staged")), EPOCH, catalog))
        .isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void beforeTheSealItSpoilsTheStageEvenAfterARestart() {
    writes.apply(piece(2, "plain"), EPOCH, catalog);
    tables.close(EPOCH, catalog);
    tables = new Tables(shard, saved.reopenAt(EPOCH));
    writes = new TableWrites(shard, tables);
    tables.opened(EPOCH, catalog);
    assertThat(seal(EPOCH + 1)).isInstanceOf(Outcome.Rejected.class);
    assertThat(texts()).containsExactly("plain");
  }

  @Test
  void behindTheSealItFindsTheStagedRowInItsTable() {
    assertThat(seal(EPOCH)).isInstanceOf(Outcome.Prepared.class);
    writes.take(piece(2, "plain"), EPOCH, catalog, Optional.empty());
    writes.commit(List.of(ATTEMPT), EPOCH, catalog);
    tables.close(EPOCH, catalog);
    assertThat(texts()).containsExactly("staged");
  }

  @Test
  void aTrialIsNotRefusedForARowThatTheStageIsAboutToDelete() {
    Batch stored = insert(key + 1, "old").rows();
    writes.apply(piece(2, new Mutation.Put(stored)), EPOCH, catalog);
    Command.Write rival = piece(3, new Mutation.Insert(insert(key + 1, "new").rows(), false));
    assertThat(writes.tryOut(rival, Message.Try.Aim.JUDGE, Optional.empty(), 0, catalog))
        .isInstanceOf(Outcome.Rejected.class);

    Command.Write delete = piece(4, new Mutation.Delete(stored, Ops.TRUE));
    writes.apply(new Command.StagedWrite(stage, delete), EPOCH, catalog);
    assertThat(writes.tryOut(rival, Message.Try.Aim.JUDGE, Optional.empty(), 0, catalog))
        .isInstanceOf(Outcome.Postponed.class);
  }

  private Outcome seal(long epoch) {
    Command.Seal seal =
        new Command.Seal(
            Script.GATEWAY, 9, new WriteId("p", 1), shard.id(), List.of(stage), List.of(TABLE));
    List<Outcome> answers = new ArrayList<>();
    writes.take(
        new Command.Prepare(9, ATTEMPT, epoch, OptionalLong.empty(), seal),
        epoch,
        catalog,
        Optional.of(answers::add));
    return answers.getFirst();
  }

  private List<Object> texts() {
    List<Object> texts = new ArrayList<>();
    tables.scan(
        TABLE,
        EPOCH,
        CatalogVersion.EMPTY,
        Arc.WHOLE,
        ScanDemand.all(RandomPlans.TABLE_TYPES.size()),
        rows ->
            IntStream.range(0, rows.size()).forEach(row -> texts.add(rows.column(3).cell(row))));
    return texts;
  }

  private static Mutation insert(long key, String text) {
    return new Mutation.Insert(
        new BatchBuilder(RandomPlans.TABLE_TYPES, 1).add(1, key, 2L, 3L, text).build(), true);
  }

  private Command.Write piece(long sequence, String text) {
    return piece(sequence, insert(key, text));
  }

  private Command.Write piece(long sequence, Mutation mutation) {
    return new Command.Write(
        Script.GATEWAY,
        sequence,
        new WriteId("p", sequence),
        0,
        Command.Write.END,
        shard.id(),
        TABLE,
        Command.Report.COUNT,
        mutation);
  }
}
