package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;

/** Puts the pieces of large writes into one shard's staging tables, and seals those. */
final class StagedWrites {
  private final Shard shard;
  private final Tables tables;

  StagedWrites(Shard shard, Tables tables) {
    this.shard = shard;
    this.tables = tables;
  }

  /** Judges a piece as if it were applied, and keeps what it comes to in its stage. */
  Outcome stage(Command.StagedWrite staged, long epoch, CatalogVersion catalog) {
    WriteId pending = StagingTables.pendingName(staged.stage(), staged.id());
    Outcome outcome = tables.deduplicationStore().earlier(pending, staged.from());
    if (outcome == null) {
      outcome = stageNew(staged, epoch, catalog);
      RelationId table = staged.piece().table();
      if (outcome instanceof Outcome.Applied && staged.id().isOfGateway()) {
        Outcome conflict =
            new Outcome.Rejected(Conflicts.in(tables.table(table, catalog).definition()));
        tables
            .deduplicationStore()
            .rememberUnnamedOr(conflict, pending, staged.from(), epoch, outcome);
      } else {
        tables.deduplicationStore().rememberNamed(pending, staged.from(), epoch, outcome, table);
      }
    }
    return outcome;
  }

  private Outcome stageNew(Command.StagedWrite staged, long epoch, CatalogVersion catalog) {
    Command.Write write = staged.piece();
    Table table;
    try {
      table = tables.targetOf(write, epoch, catalog);
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
    Outcome conflict = new Outcome.Rejected(Conflicts.in(table.definition()));
    StagedRows into =
        tables.stagingTables.find(staged.stage()).filter(StagedRows::takesRows).orElse(null);
    if (into == null) {
      return conflict;
    }
    KeyByKey piece = new KeyByKey(table, write, tables.clockMicros());
    Batch rows = piece.rowsOn(shard);
    Batch all = into.takenOf(rows);
    into.isBlind =
        write.mutation() instanceof Mutation.Insert
            || (write.mutation() instanceof Mutation.Put put && !put.isPartial());
    // Only the pieces of a Put may share a key. Each lies over the ones before it.
    ListedRows under =
        write.mutation() instanceof Mutation.Put && into instanceof ListedRows own ? own : null;
    Batch free = all;
    for (StagedRows stage : tables.stagingTables.on(write.table())) {
      free = stage.equals(under) ? free : stage.freeFor(into, free);
    }
    Outcome outcome =
        under == null
            ? piece.apply(
                rows,
                free,
                epoch,
                table::judgeFor,
                (judge, effects) -> into.add(epoch, judge, effects))
            : piece.apply(
                rows,
                free,
                epoch,
                under::judgeFor,
                (judge, effects) -> under.replace(epoch, judge, effects));
    // Its rows have passed a trial, so only another write can have made one fail.
    return outcome instanceof Outcome.Applied applied && free.size() == all.size()
        ? applied.in(staged.stage())
        : conflict;
  }

  void checkSeal(Command.Seal seal, CatalogVersion catalog) {
    for (int place = 0; place < seal.stages().size(); place++) {
      Table target = tables.table(seal.targets().get(place), catalog);
      tables.subscribedTables.checkMayWrite(seal.id(), seal.targets().get(place));
      RelationId id = seal.stages().get(place);
      if (tables.stagingTables.find(id).map(StagedRows::isOvertaken).orElse(true)
          || !tables
              .deduplicationStore()
              .canCopy(StagingTables.pendingName(id, seal.id()), seal.id())) {
        throw Conflicts.in(target.definition());
      }
    }
  }

  void seal(Command.Seal seal, long epoch, CatalogVersion catalog) {
    tables.follow(catalog);
    for (RelationId id : seal.stages()) {
      tables.stagingTables.find(id).ifPresent(stage -> stage.isCommitted = true);
      tables.deduplicationStore().copy(StagingTables.pendingName(id, seal.id()), seal.id(), epoch);
    }
  }
}
