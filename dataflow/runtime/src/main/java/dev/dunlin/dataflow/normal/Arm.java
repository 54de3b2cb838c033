package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rows in normal form: those of one operator that meet all the conditions, projected. Any plan
 * comes down to a list of arms, whose union it is.
 *
 * @param source an operator's number
 * @param conditions a set, so that the order in which they were written does not prevent sharing
 */
public record Arm(int source, Set<Expr> conditions, List<Expr> columns) {
  public static Arm of(int source, List<Expr> columns) {
    return new Arm(source, Set.of(), columns);
  }

  /** The rows that also meet conditions over this arm's columns. */
  Arm filter(Collection<Expr> more) {
    Set<Expr> all = new LinkedHashSet<>(conditions);
    more.forEach(condition -> all.addAll(Ops.conjuncts(condition.through(columns))));
    return new Arm(source, all, columns);
  }

  /** The same rows with other columns, which are over this arm's columns. */
  public Arm project(List<Expr> others) {
    return new Arm(source, conditions, through(others, columns));
  }

  /** False if it reads a column that its table gained after the table's operator was made. */
  boolean readsWithin(int width) {
    return Stream.concat(conditions.stream(), columns.stream())
        .allMatch(each -> each.inputs().length() <= width);
  }

  static List<Arm> filter(List<Arm> arms, Collection<Expr> conditions) {
    return arms.stream().map(arm -> arm.filter(conditions)).toList();
  }

  public static List<Arm> project(List<Arm> arms, List<Expr> columns) {
    return arms.stream().map(arm -> arm.project(columns)).toList();
  }

  public static List<Type> types(List<Arm> arms) {
    return Ops.types(arms.getFirst().columns());
  }

  static List<Expr> through(Collection<Expr> expressions, List<Expr> projection) {
    return expressions.stream().map(expression -> expression.through(projection)).toList();
  }

  static Expr isNotNull(Expr value) {
    Expr isNull = new Expr.Call(Ops.IS_NULL, List.of(value), Type.BOOLEAN);
    return new Expr.Call(Ops.NOT, List.of(isNull), Type.BOOLEAN);
  }
}
