package dev.dunlin.dataflow.normal;

import dev.dunlin.expr.Expr;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the rest of a query needs of a step's rows. A step may give more. It matters where rows
 * would otherwise be stored whole, because their expressions have grown too large to compose.
 *
 * @param columns those that are read. The set is never changed
 * @param conditions rows that do not meet these are dropped later
 */
record Demand(BitSet columns, List<Expr> conditions) {
  static Demand all(int width) {
    BitSet columns = new BitSet();
    columns.set(0, width);
    return new Demand(columns, List.of());
  }

  static Demand of(List<Expr> expressions) {
    return new Demand(inputsOf(expressions), List.of());
  }

  /** The demand on the input of a filter. */
  Demand belowFilter(List<Expr> more) {
    BitSet read = inputsOf(more);
    read.or(columns);
    return new Demand(read, Step.concat(more, conditions));
  }

  /** The demand on the input of a projection. */
  Demand belowProjection(List<Expr> projection) {
    return new Demand(
        inputsOf(columns.stream().mapToObj(projection::get).toList()),
        FilterProject.through(smallConditions(projection), projection));
  }

  /** The conditions that stay small when they are put below a projection. */
  List<Expr> smallConditions(List<Expr> projection) {
    return conditions.stream()
        .filter(each -> Normaliser.isSmall(each.through(projection)))
        .toList();
  }

  /** With NULL for each column that is not read. */
  FilterProject blankUnread(FilterProject rows) {
    List<Expr> all = rows.columns();
    return new FilterProject(
        rows.source(),
        rows.conditions(),
        IntStream.range(0, all.size())
            .mapToObj(
                at -> columns.get(at) ? all.get(at) : new Expr.Literal(all.get(at).type(), null))
            .toList());
  }

  private static BitSet inputsOf(List<Expr> expressions) {
    BitSet read = new BitSet();
    expressions.forEach(each -> read.or(each.inputs()));
    return read;
  }
}
