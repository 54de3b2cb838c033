package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.transaction.NewUuids;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Optional;

/** Settles what in a write's new rows depends on the moment, so that a named retry counts once. */
final class NewRows {
  private NewRows() {}

  /** Blocks if it has to take numbers for a serial or identity column. */
  static Mutation prepare(
      Mutation mutation, Relation.Table table, Optional<WriteId> id, Session session) {
    if (!areIn(mutation)) {
      return mutation;
    }
    if (id.isPresent() && session.transaction().hasReadTime()) {
      refuseKeyOfTheMoment(
          mutation.rows(),
          table,
          ChronoUnit.MICROS.between(Instant.EPOCH, session.transaction().start()));
    }
    return NewIdentities.take(mutation, table, session)
        .fill(mutation.withRows(NewUuids.fill(mutation.rows(), table, id)), table);
  }

  static boolean areIn(Mutation mutation) {
    return mutation instanceof Mutation.Put
        || mutation instanceof Mutation.Insert
        || mutation instanceof Mutation.Upsert;
  }

  /** A retry would have another key, and so go to a shard that has not heard of the write. */
  private static void refuseKeyOfTheMoment(Batch rows, Relation.Table table, long nowMicros) {
    for (int place : table.primaryKey()) {
      if (rows.column(place) instanceof LongColumn cells
          && Arrays.stream(cells.values()).anyMatch(cell -> cell == nowMicros)) {
        throw SqlException.notSupported("now() in the primary key of a write that has a write_id")
            .withDetail(
                "Give \"%s\" a value that stays the same when the write is sent again."
                    .formatted(table.fields().get(place).name()));
      }
    }
  }
}
