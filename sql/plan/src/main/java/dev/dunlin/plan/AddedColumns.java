package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Fits what was made for a table at one time to its columns at another. Columns are only ever added
 * at the end, so the older form is a prefix of the newer.
 */
public final class AddedColumns {
  private AddedColumns() {}

  /** How many columns the table was created with. */
  public static int firstWidth(Relation.Table table) {
    return table.fields().size() - table.options().fills().size();
  }

  /** A table with the columns that a wider definition of it has added, and no other change. */
  public static Relation.Table widened(Relation.Table table, Relation.Table wider) {
    int from = Math.min(table.fields().size(), wider.fields().size());
    int to = wider.fields().size();
    TableOptions own = table.options();
    List<Expr.Literal> fills = wider.options().fills();
    return new Relation.Table(
        table.id(),
        table.name(),
        Lists.concat(table.fields(), wider.fields().subList(from, to)),
        table.primaryKey(),
        Lists.concat(table.defaults(), wider.defaults().subList(from, to)),
        own.with(
            Lists.concat(own.fills(), fills.subList(fills.size() - (to - from), fills.size())),
            own.checks()));
  }

  /** Level 7 also took over what the wider definition had changed in the older columns. */
  public static Relation.Table widenedAsInFormat7(Relation.Table table, Relation.Table wider) {
    TableOptions own = table.options();
    return wider
        .named(table.name())
        .with(
            new TableOptions(
                own.revision(), own.retention(), wider.options().fills(), own.checks()));
  }

  /** Whether one definition of a table has all the columns of another. */
  public static boolean startsWith(Relation.Table table, Relation.Table other) {
    return Collections.indexOfSubList(table.fields(), other.fields()) == 0
        && Collections.indexOfSubList(table.options().fills(), other.options().fills()) == 0;
  }

  /** The rows with just the table's columns. One that they lack has what older rows got in it. */
  public static Batch fit(Batch rows, Relation.Table table) {
    int width = table.fields().size();
    if (rows.width() >= width) {
      return first(rows, width);
    }
    List<Expr> lacking =
        List.copyOf(
            table
                .options()
                .fills()
                .subList(rows.width() - firstWidth(table), width - firstWidth(table)));
    return rows.withColumns(
        Lists.concat(rows.columns(), Projection.compile(lacking).apply(rows).columns()));
  }

  /** The rows with only their first columns. */
  public static Batch first(Batch rows, int width) {
    return rows.width() == width ? rows : rows.withColumns(rows.columns().subList(0, width));
  }

  /** A mutation that may have been made before some columns were added. It leaves those alone. */
  public static Mutation fit(Mutation mutation, Relation.Table table) {
    int width = mutation.width();
    int added = table.fields().size() - width;
    if (added == 0) {
      return mutation;
    }
    Batch filled = fit(first(mutation.rows(), width), table);
    Batch rows = filled.withColumns(Lists.concat(filled.columns(), mutation.arguments()));
    List<Expr> kept = Ops.identity(table.types()).subList(width, width + added);
    Function<Expr, Expr> overBoth =
        expr ->
            expr.mapLeaves(leaf ->
                leaf instanceof Expr.Input input && input.index() >= width
                    ? leaf.shifted(added)
                    : leaf);
    return switch (mutation) {
      case Mutation.Put _, Mutation.Sourced _, Mutation.Insert _ -> mutation.withRows(rows);
      case Mutation.Delete delete ->
          new Mutation.Delete(rows, overBoth.apply(delete.condition()), delete.argumentCount());
      case Mutation.CompareAndSet change ->
          Mutation.CompareAndSet.of(filled, change.expectations(), fit(change.read(), table));
      case Mutation.Update update ->
          new Mutation.Update(
              rows,
              overBoth.apply(update.condition()),
              Lists.concat(update.newRow().stream().map(overBoth).toList(), kept));
      case Mutation.Upsert upsert ->
          new Mutation.Upsert(
              rows,
              overBoth.apply(upsert.condition()),
              Lists.concat(upsert.newRow().stream().map(overBoth).toList(), kept));
    };
  }

  /**
   * Sorts rows by the fewest added columns from which {@link #fit} makes them again. A row that was
   * saved before a column was added, and its removal afterwards, thus have one form, and cancel.
   *
   * @return for each number of added columns from 0, the rows that need that many
   */
  public static List<Batch> narrowest(Batch rows, Relation.Table table) {
    int firstWidth = firstWidth(table);
    if (rows.width() == firstWidth) {
      return List.of(rows);
    }
    Batch plain = fit(first(rows, firstWidth), table);
    int[] needed = new int[rows.size()];
    for (int c = firstWidth; c < rows.width(); c++) {
      for (int row = 0; row < needed.length; row++) {
        if (!rows.column(c).sameCell(row, plain.column(c), row)) {
          needed[row] = c - firstWidth + 1;
        }
      }
    }
    int forms = rows.width() - firstWidth + 1;
    Buckets buckets = new Buckets(needed, forms);
    return IntStream.range(0, forms)
        .mapToObj(added -> buckets.take(first(rows, firstWidth + added), added))
        .toList();
  }
}
