package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.json.JsonRow;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether the revision in Debezium's old row is the deleted row's own. Unless the table has
 * REPLICA IDENTITY FULL, it is a {@linkplain ReplicaIdentity filler}, with which a delete would
 * lose to the row that it is for.
 */
final class OldRevisions {
  enum Verdict {
    SENT,
    /** The delete takes the row that it finds. */
    NOT_SENT,
    /** Both readings delete a row with this revision or a lower one. They differ for a higher. */
    IN_DOUBT,
    /**
     * It may be any default of the database. Both readings delete a row with just this revision. A
     * default above the row's would leave a tombstone that beats the key's next row.
     */
    MUST_MATCH
  }

  private final Relation.Table table;
  private final RowMaker rows;

  OldRevisions(Relation.Table table, RowMaker rows) {
    this.table = table;
    this.rows = rows;
  }

  static SqlException inDoubt() {
    return new SqlException(
            SqlState.INVALID_TEXT,
            "the delete's revision is not the stored one, and may be a default in place of a value that was not sent")
        .withDetail("Give the database's table REPLICA IDENTITY FULL, and send schemas.");
  }

  /**
   * @param schemaDefaults the database's defaults, or null if the record has no schema
   * @param isWhole whether the schema proves that every column was sent
   * @param mayBeFromPostgres whether the event says so, or was flattened and cannot say
   */
  Verdict judge(
      JsonRow old,
      JsonRow.Spelling spelling,
      @Nullable Map<String, String> schemaDefaults,
      BooleanSupplier isWhole,
      boolean mayBeFromPostgres) {
    int revision = table.options().revision().orElse(-1);
    if (revision < 0 || rows.isStamped(revision) || old.given(revision).isEmpty()) {
      return Verdict.NOT_SENT;
    }
    IntPredicate isFiller =
        c ->
            ReplicaIdentity.isFiller(
                table.fields().get(c).name(),
                old.given(c),
                schemaDefaults == null ? Map.of() : schemaDefaults);
    IntPredicate mayBeFiller = isFiller;
    if (schemaDefaults == null) {
      if (isFiller.test(revision)) {
        return Verdict.NOT_SENT;
      }
      // The database's defaults are unknown. Ours are likely the same, and counters start at 1.
      mayBeFiller =
          isFiller.or(
              c -> rows.isDefault(old, c, spelling) || (c == revision && old.given(c).equals("1")));
    }
    boolean mayLackAllOthers =
        IntStream.range(0, table.fields().size())
            .filter(c -> c != revision && !table.primaryKey().contains(c))
            .filter(c -> !Placeholder.is(old.given(c)))
            .allMatch(mayBeFiller);
    if (mayBeFiller.test(revision) && !isWhole.getAsBoolean()) {
      return mayLackAllOthers ? Verdict.NOT_SENT : Verdict.IN_DOUBT;
    }
    if (schemaDefaults != null) {
      return Verdict.SENT;
    }
    // With no schema, every value of PostgreSQL's old row may be a default that only it has.
    if (mayBeFromPostgres) {
      return Verdict.MUST_MATCH;
    }
    return mayLackAllOthers ? Verdict.IN_DOUBT : Verdict.SENT;
  }
}
