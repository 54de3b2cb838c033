package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.plan.Mutation;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Says whether a piece may be logged now, given the large writes that are under way. */
record Trials(StagingTables stagingTables, PreparedPieces prepared) {
  /**
   * With no time to judge them at, the rows are only weighed. Throws if one must be rejected.
   *
   * @param own the stage that it is for, which then holds its keys
   */
  Outcome run(
      Command.Write write, Table table, OptionalLong judgedAtMicros, Optional<RelationId> own) {
    Trial trial = new Trial(table, write, judgedAtMicros);
    Outcome.Passed passed;
    try {
      passed = trial.run();
    } catch (SqlException error) {
      // The row at fault may be one that a large write is about to change.
      if (!stagingTables.isAnyOn(write.table())) {
        throw error;
      }
      Trial weighing = new Trial(table, write, OptionalLong.empty());
      Batch tried = write.mutation().rows().slice(0, weighing.run().rowCount());
      if (mustWait(write, table, tried, weighing.hasFoundRows, own)) {
        return new Outcome.Postponed();
      }
      throw error;
    }
    if (own.isEmpty() && !stagingTables.isAnyOn(write.table())) {
      return passed;
    }

    Batch rows = write.mutation().rows().slice(0, passed.rowCount());
    if (mustWait(write, table, rows, trial.hasFoundRows, own)) {
      return new Outcome.Postponed();
    }
    if (own.isPresent()) {
      long[] keys = Hashing.hash(rows.columns(table.definition().primaryKey()), rows.size());
      if (prepared.wantsAny(write.table(), keys)) {
        return new Outcome.Postponed();
      }
      stagingTables
          .find(own.get())
          .orElseThrow(() -> Conflicts.in(table.definition()))
          .hold(rows, trial.hasFoundRows);
    }
    return passed;
  }

  /** For a piece that moves staged rows to their table, and so reads the rows of both. */
  Outcome weighMove(Command.Write write, Table staged, Table target) {
    Mutation keys = write.mutation();
    Outcome.Passed moved = new Trial(staged, write, OptionalLong.empty()).run();
    Outcome.Passed replaced =
        new Trial(
                target,
                write.with(keys.withRows(keys.rows().slice(0, moved.rowCount()))),
                OptionalLong.empty())
            .run();
    return new Outcome.Passed(
        replaced.rowCount(),
        replaced.bytes() + moved.bytes() * replaced.rowCount() / Math.max(1, moved.rowCount()));
  }

  /** Throws a conflict if a stage is in the way of these rows, and it may not wait for that. */
  private boolean mustWait(
      Command.Write write, Table table, Batch rows, boolean haveRows, Optional<RelationId> own) {
    List<StagedRows> inTheWay =
        stagingTables.on(write.table()).stream()
            .filter(other -> !own.equals(Optional.of(other.stagingTable.id())))
            .filter(other -> other.claimsAny(rows, haveRows))
            .toList();
    if (!inTheWay.isEmpty() && !mayWait(write, own, inTheWay)) {
      throw Conflicts.in(table.definition());
    }
    return !inTheWay.isEmpty();
  }

  /**
   * A small commit that waited would only find its rows changed. Among large writes only the older
   * waits, or two could wait for each other.
   */
  private static boolean mayWait(
      Command.Write write, Optional<RelationId> own, List<StagedRows> inTheWay) {
    return own.map(stage ->
            inTheWay.stream()
                .allMatch(other ->
                    other.isCommitted || stage.number() < other.stagingTable.id().number()))
        .orElse(!(write.mutation() instanceof Mutation.CompareAndSet));
  }
}
