package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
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
public record FilterProject(int source, Set<Expr> conditions, List<Expr> columns) {
  public static FilterProject of(int source, List<Expr> columns) {
    return new FilterProject(source, Set.of(), columns);
  }

  /** The rows that also meet conditions over this arm's columns. */
  FilterProject filter(Collection<Expr> more) {
    Set<Expr> all = new LinkedHashSet<>(conditions);
    more.forEach(condition -> all.addAll(Ops.conjuncts(condition.through(columns))));
    return new FilterProject(source, all, columns);
  }

  /** The same rows with other columns, which are over this arm's columns. */
  public FilterProject project(List<Expr> others) {
    return new FilterProject(source, conditions, through(others, columns));
  }

  /** False if it reads a column that its table gained after the table's operator was made. */
  boolean readsWithin(int width) {
    return Stream.concat(conditions.stream(), columns.stream())
        .allMatch(each -> each.inputs().length() <= width);
  }

  /**
   * The types of its source's columns as it reads them. An operator outlives the widening of a
   * table's column, so the types that it was {@code madeWith} hold only for the other columns.
   */
  public List<Type> sourceTypes(List<Type> madeWith) {
    List<Type> types = new ArrayList<>(madeWith);
    Stream.concat(conditions.stream(), columns.stream()).forEach(each -> setTypes(each, types));
    return List.copyOf(types);
  }

  private static void setTypes(Expr expression, List<Type> types) {
    if (expression instanceof Expr.Input(int index, Type type) && index < types.size()) {
      types.set(index, type);
    } else if (expression instanceof Expr.Call call) {
      call.arguments().forEach(argument -> setTypes(argument, types));
    }
  }

  static List<FilterProject> filter(
      List<FilterProject> filterProjects, Collection<Expr> conditions) {
    return filterProjects.stream().map(filterProject -> filterProject.filter(conditions)).toList();
  }

  public static List<FilterProject> project(
      List<FilterProject> filterProjects, List<Expr> columns) {
    return filterProjects.stream().map(filterProject -> filterProject.project(columns)).toList();
  }

  public static List<Type> types(List<FilterProject> filterProjects) {
    return Ops.types(filterProjects.getFirst().columns());
  }

  static List<Expr> through(Collection<Expr> expressions, List<Expr> projection) {
    return expressions.stream().map(expression -> expression.through(projection)).toList();
  }

  static Expr isNotNull(Expr value) {
    Expr isNull = new Expr.Call(Ops.IS_NULL, List.of(value), Type.BOOLEAN);
    return new Expr.Call(Ops.NOT, List.of(isNull), Type.BOOLEAN);
  }
}
