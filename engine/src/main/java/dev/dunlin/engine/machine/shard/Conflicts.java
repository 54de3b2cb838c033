package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.stream.IntStream;

/**
 * Judges the mutations that rest on rows which were read. Tables are given in their stored form.
 */
public final class Conflicts {
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String MESSAGE = Marks.CONFLICT;

  private Conflicts() {}

  /** Throws unless each key holds what the change expects. */
  static void check(Mutation.CompareAndSet change, Relation.Table table, KnownRows stored) {
    Batch read = change.read();
    KnownRows.Found found = stored.lookup(change.puts());
    long[] expectations = change.expectations().values();
    int next = 0;
    for (int row = 0; row < expectations.length; row++) {
      boolean isStored = next < found.places().length && found.places()[next] == row;
      long met = isStored ? Mutation.CompareAndSet.THE_ROW_READ : Mutation.CompareAndSet.NO_ROW;
      if (expectations[row] != met || (isStored && !read.sameRow(row, found.stored(), next++))) {
        throw in(table);
      }
    }
  }

  /** Throws unless each row's guard holds for the stored row of its key. */
  static void check(Mutation.Sourced records, Relation.Table table, KnownRows stored) {
    Batch rows = records.rows();
    KnownRows.Found found = stored.lookup(rows);
    int next = 0;
    for (int row = 0; row < rows.size(); row++) {
      boolean isStored = next < found.places().length && found.places()[next] == row;
      String guard = records.guards().cell(row) instanceof String marks ? marks : "";
      for (int c = 0; c < guard.length(); c++) {
        if (isStored
            ? guard.charAt(c) != Mutation.Sourced.FREE
                && !rows.column(c).sameCell(row, found.stored().column(c), next)
            : guard.charAt(c) == Mutation.Sourced.SAME) {
          throw in(table);
        }
      }
      next += isStored ? 1 : 0;
    }
  }

  public static SqlException in(Relation.Table table) {
    return new SqlException(SERIALIZATION_FAILURE, MESSAGE)
        .withDetail(
            "A row of \"%s\" has changed since the transaction read it.".formatted(table.name()));
  }

  /** For a try of a named transaction that a later one has voided. */
  public static SqlException takenOver() {
    return new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "this try was not saved, because another try under the same name has taken its place")
        .withDetail("To learn how that one has ended, send it again under its name.");
  }

  /** As in an UPDATE, a row that keeps its event time may be changed until it has expired. */
  static void checkAge(Mutation.CompareAndSet change, Relation.Table table, long clockMicros) {
    table
        .options()
        .retention()
        .ifPresent(retention -> {
          Column before = change.read().column(retention.column());
          Column after = change.rows().column(retention.column());
          long[] expectations = change.expectations().values();
          int[] dated =
              IntStream.range(0, expectations.length)
                  .filter(row ->
                      expectations[row] == Mutation.CompareAndSet.NO_ROW
                          || !after.sameCell(row, before, row))
                  .toArray();
          Violations.checkAge(table, change.puts().gather(dated, 0, dated.length), clockMicros);
        });
  }

  /** An outdated plan has the same SQLSTATE, but binding again cures only that. */
  public static boolean isConflict(SqlException error) {
    return error.getMessage().equals(MESSAGE);
  }
}
