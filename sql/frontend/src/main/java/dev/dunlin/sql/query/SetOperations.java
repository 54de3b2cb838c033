package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.sql.grammar.SqlParser.BodyContext;
import dev.dunlin.sql.grammar.SqlParser.SetOperationContext;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds UNION, INTERSECT and EXCEPT. */
final class SetOperations {
  private SetOperations() {}

  static Block bind(SetOperationContext node, Scope scope, Binding binding) {
    List<Block> blocks = new ArrayList<>();
    List<List<Expr>> rows = new ArrayList<>();
    for (BodyContext operand : operands(node)) {
      blocks.add(QueryBinder.body(operand, scope, binding));
      rows.add(new ArrayList<>(Named.values(blocks.getLast().outputs())));
      if (rows.getLast().size() != rows.getFirst().size()) {
        throw Errors.syntax(
            Outputs.written(operand, 0),
            "each " + Names.keyword(node.operator) + " query must have the same number of columns");
      }
    }
    List<Type> types =
        Errors.located(Outputs.written(node.body(1), 0), () -> unifyInTurn(rows, binding));
    Symbols symbols = binding.symbols();
    List<Expr> held = columnsOf(rows, types, binding);
    List<Named> outputs = Named.zip(Named.names(blocks.getFirst().outputs()), held);
    IntStream places = IntStream.range(0, blocks.size());
    if (node.UNION() != null && node.ALL() != null) {
      DerivedTable all =
          DerivedTable.union(
              places.mapToObj(place -> blocks.get(place).table(rows.get(place), binding)).toList());
      List<Expr> wide = all.withSortSymbols(held, symbols);
      return Block.of(Flow.of(symbols, all.rows(), wide), outputs).sorted(all.orderOver(wide));
    }
    List<Rel> inputs =
        places.mapToObj(place -> blocks.get(place).rows(rows.get(place), binding)).toList();
    Flow flow =
        node.UNION() != null
            ? Flow.of(symbols, new Rel.Union(inputs), held)
            : match(
                node, Flow.of(symbols, inputs.getFirst(), held), held, inputs.getLast(), symbols);
    if (node.ALL() == null) {
      flow = flow.groupAsWritten(held.isEmpty() ? List.of(Ops.TRUE) : held, List.of(), Map.of());
    }
    return Block.of(flow, outputs);
  }

  /** New symbols for the columns of rows that have been unified. */
  static List<Expr> columnsOf(List<List<Expr>> rows, List<Type> types, Binding binding) {
    List<Expr> columns = binding.symbols().fresh(types);
    for (int column = 0; column < columns.size(); column++) {
      int place = column;
      binding.declarations.addColumn(
          columns.get(place),
          binding.declarations.common(rows.stream().map(row -> row.get(place)).toList()));
    }
    return columns;
  }

  /** Brings each column of the rows to one type, in place, and gives the types. */
  static List<Type> unify(List<List<Expr>> rows, Binding binding) {
    List<Type> types = new ArrayList<>();
    for (int column = 0; column < rows.getFirst().size(); column++) {
      int place = column;
      Type type = Casts.common(rows.stream().map(row -> row.get(place)).toList());
      rows.forEach(row -> row.set(place, binding.coerce(row.get(place), type)));
      types.add(type);
    }
    return List.copyOf(types);
  }

  /**
   * As {@link #unify}, but through the type of each operation in the run. An integer that meets a
   * REAL is rounded, even if a DOUBLE PRECISION comes later.
   */
  private static List<Type> unifyInTurn(List<List<Expr>> rows, Binding binding) {
    for (int column = 0; column < rows.getFirst().size(); column++) {
      Type sofar = Casts.common(List.of(rows.get(0).get(column), rows.get(1).get(column)));
      for (int next = 2; next < rows.size(); next++) {
        Type wider = Casts.common(List.of(new Expr.Input(0, sofar), rows.get(next).get(column)));
        if (wider.kind() != sofar.kind()) {
          for (List<Expr> row : rows.subList(0, next)) {
            row.set(column, binding.coerce(row.get(column), sofar));
          }
        }
        sofar = wider;
      }
    }
    return unify(rows, binding);
  }

  /** A run of the same UNION is one operation, however long it is. */
  private static Deque<BodyContext> operands(SetOperationContext node) {
    Deque<BodyContext> operands = new ArrayDeque<>(List.of(node.body(1)));
    BodyContext rest = node.body(0);
    while (node.UNION() != null
        && rest instanceof SetOperationContext link
        && link.UNION() != null
        && (link.ALL() == null) == (node.ALL() == null)) {
      operands.push(link.body(1));
      rest = link.body(0);
    }
    operands.push(rest);
    return operands;
  }

  /** The left rows that have, or lack, an equal on the right. With ALL, the nth needs an nth. */
  private static Flow match(
      SetOperationContext node, Flow leftRows, List<Expr> held, Rel rightRows, Symbols symbols) {
    List<Expr> leftKey = new ArrayList<>(held);
    List<Expr> rightKey = new ArrayList<>(symbols.fresh(rightRows.types()));
    Flow left = leftRows;
    Flow right = Flow.of(symbols, rightRows, rightKey);
    if (node.ALL() != null) {
      left = numbered(left, leftKey, symbols);
      right = numbered(right, rightKey, symbols);
    }
    List<Expr> same =
        IntStream.range(0, leftKey.size())
            .mapToObj(
                place -> new Equality(leftKey.get(place), rightKey.get(place), true).condition())
            .toList();
    return left.join(node.EXCEPT() != null ? Rel.JoinKind.ANTI : Rel.JoinKind.SEMI, right, same);
  }

  /** Numbers equal rows, and adds the number to the key. */
  private static Flow numbered(Flow rows, List<Expr> key, Symbols symbols) {
    Expr place = symbols.fresh(Type.BIGINT);
    Flow ranked = rows.rank(Rel.RankKind.ROW_NUMBER, key, List.of(), place);
    key.add(place);
    return ranked;
  }
}
