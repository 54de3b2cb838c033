package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.KeywordValueContext;
import dev.dunlin.sql.grammar.SqlParser.NumberContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.OrderByContext;
import dev.dunlin.sql.grammar.SqlParser.QuotedContext;
import dev.dunlin.sql.grammar.SqlParser.SignedContext;
import dev.dunlin.sql.grammar.SqlParser.SortKeyContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads ORDER BY, and the references to a query's own columns that it shares with GROUP BY. */
public final class Sorting {
  private Sorting() {}

  /** The keys that can tell rows apart, which constants cannot. */
  static List<SortKey> keys(
      @Nullable OrderByContext clause, Function<ExpressionContext, Expr> bind) {
    if (clause == null) {
      return List.of();
    }
    Limits.checkColumns(clause.sortKey().size(), "ORDER BY");
    List<SortKey> keys = new ArrayList<>();
    for (SortKeyContext key : clause.sortKey()) {
      Errors.refuse(key.USING(), "ORDER BY ... USING");
      boolean descending = key.DESC() != null;
      Expr value = bind.apply(key.expression());
      if (!Symbols.isConstant(value)) {
        keys.add(
            new SortKey(value, descending, key.NULLS() == null ? descending : key.FIRST() != null));
      }
    }
    return List.copyOf(keys);
  }

  /** The output that an expression means, if it is an output's number or name. */
  static Optional<Expr> output(ExpressionContext node, List<Named> outputs, String clause) {
    return place(node, outputs, clause).map(place -> outputs.get(place).value());
  }

  /** Where that output is in the list. */
  static Optional<Integer> place(ExpressionContext node, List<Named> outputs, String clause) {
    OperandContext operand = ExpressionBinder.bare(node);
    if (operand instanceof NumberContext number && number.INTEGER() != null) {
      long ordinal = Literals.count(number.INTEGER());
      if (ordinal < 1 || ordinal > outputs.size()) {
        throw notInList(node, clause, number.getText());
      }
      return Optional.of((int) ordinal - 1);
    }
    if (operand instanceof SignedContext signed
        && signed.sign.getText().equals("-")
        && signed.operand() instanceof NumberContext) {
      throw notInList(node, clause, signed.getText());
    }
    if (operand instanceof NumberContext
        || operand instanceof QuotedContext
        || operand instanceof KeywordValueContext) {
      throw Errors.syntax(node, "non-integer constant in " + clause);
    }
    return bareName(node).flatMap(name -> named(name, outputs, node, clause));
  }

  /** The name that an expression is, if it is one with no table. */
  public static Optional<String> bareName(ExpressionContext node) {
    return ExpressionBinder.bare(node) instanceof ColumnContext column
            && column.name().label(0) == null
        ? Optional.of(Names.of(column))
        : Optional.empty();
  }

  private static Optional<Integer> named(
      String name, List<Named> outputs, ExpressionContext node, String clause) {
    List<Expr> found = Scope.matching(outputs, name).stream().distinct().toList();
    if (found.size() > 1) {
      throw Errors.at(
          node, Errors.AMBIGUOUS_COLUMN, clause + " " + Errors.quote(name) + " is ambiguous");
    }
    return found.stream().findFirst().map(_ -> Named.names(outputs).indexOf(name));
  }

  private static SqlException notInList(ExpressionContext node, String clause, String ordinal) {
    return Errors.at(
        node,
        Errors.INVALID_COLUMN_REFERENCE,
        clause + " position " + ordinal + " is not in select list");
  }
}
