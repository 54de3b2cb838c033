package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Refuses the writes that were made for a table as it was before a column was dropped. */
public final class StaleWrites {
  private static final String FENCE = "fence";
  private static final String CONFLICT =
      " or one of its columns has been dropped or replaced since the write was made.";

  private StaleWrites() {}

  /**
   * The table with a <em>fence</em>: one more column, which is dropped from the start. Every write
   * that was made before is too narrow for it, however long it has been on its way.
   */
  public static Relation.Table fenced(Relation.Table table) {
    Field dropped = new Field("", Type.BOOLEAN, true).dropped(table.fields().size());
    List<Expr.Literal> none = List.of(new Expr.Literal(Type.BOOLEAN, null));
    TableOptions options = table.options();
    return new Relation.Table(
        table.id(),
        table.name(),
        Lists.concat(
            table.fields(), List.of(new Field(dropped.name() + FENCE, Type.BOOLEAN, true))),
        table.primaryKey(),
        Lists.concat(table.defaults(), List.copyOf(none)),
        options.with(Lists.concat(options.fills(), none), options.checks()));
  }

  /** Whether a table is dropped, or another relation has its name. */
  public static boolean isSuperseded(Relation table, Catalog now) {
    return now.find(table.id()).isEmpty()
        || now.find(table.name()).filter(other -> !other.id().equals(table.id())).isPresent();
  }

  /** The places of its columns of which the same is true. */
  public static List<Integer> supersededColumns(Relation table, Relation now) {
    return Lists.concat(DroppedColumns.since(table, now), columnsWithTakenNames(table, now));
  }

  public static List<Integer> columnsWithTakenNames(Relation before, Relation now) {
    List<String> names = now.fields().stream().map(Field::name).toList();
    return IntStream.range(0, before.fields().size())
        .filter(c -> {
          int place = names.indexOf(before.fields().get(c).name());
          return place >= 0 && place != c;
        })
        .boxed()
        .toList();
  }

  /** Whether rows with so many stored columns were made before one of the table's fences. */
  public static boolean isFencedOff(int width, Relation.Table stored) {
    for (int c = width; c < stored.fields().size(); c++) {
      if (stored.fields().get(c).isDropped() && stored.fields().get(c).name().endsWith(FENCE)) {
        return true;
      }
    }
    return false;
  }

  /** The places, among a table's own columns, to which a mutation gives more than a default. */
  public static BitSet columnsGivenBy(Mutation mutation, Relation.Table table) {
    List<Expr> newRow =
        mutation instanceof Mutation.Update update
            ? update.newRow()
            : mutation instanceof Mutation.Upsert upsert ? upsert.newRow() : List.of();
    int ids = RowIds.widthIn(table);
    BitSet given = new BitSet();
    for (int c = ids; c < Math.min(mutation.width(), table.fields().size()); c++) {
      boolean isSet =
          c < newRow.size() && !(newRow.get(c) instanceof Expr.Input same && same.index() == c);
      given.set(
          c - ids, !table.fields().get(c).isDropped() && (isSet || hasValues(mutation, c, table)));
    }
    return given;
  }

  private static boolean hasValues(Mutation mutation, int column, Relation.Table table) {
    Object usual =
        table.defaults().get(column) instanceof Expr.Literal literal ? literal.cell() : null;
    return !(mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete)
        && IntStream.range(0, mutation.rows().size())
            .anyMatch(row -> !Objects.equals(mutation.rows().column(column).cell(row), usual));
  }

  /** Throws a conflict if the table has lost any of the {@link #columnsGivenBy} a write. */
  public static void checkNoneIsDropped(BitSet given, Relation now) {
    if (given.stream().anyMatch(c -> c < now.fields().size() && now.fields().get(c).isDropped())) {
      throw conflict(now);
    }
  }

  public static SqlException conflict(Relation table) {
    return Violations.conflict("\"" + table.name() + "\"" + CONFLICT);
  }

  public static boolean isConflict(SqlException error) {
    return error.state().equals(SqlState.OUTDATED_PLAN) && error.detail().endsWith(CONFLICT);
  }
}
