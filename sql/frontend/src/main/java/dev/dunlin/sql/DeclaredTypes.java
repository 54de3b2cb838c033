package dev.dunlin.sql;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.query.Binding;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The types that a table gets when it is made from a query. Most precisions in a plan are inferred
 * from today's rows and constants, and would round or refuse later ones. As in PostgreSQL, a column
 * keeps only one that somebody declared, on a table's column or in a cast.
 */
final class DeclaredTypes {
  private final Binding binding;

  private final IdentityHashMap<Rel, List<Boolean>> byPlan = new IdentityHashMap<>();
  private final Map<RelationId, Rel> views = new HashMap<>();

  private DeclaredTypes(Binding binding) {
    this.binding = binding;
  }

  static List<Type> of(Rel plan, Binding binding) {
    DeclaredTypes tracer = new DeclaredTypes(binding);
    List<Type> types = plan.types();
    List<Boolean> declared = tracer.columns(plan);
    return IntStream.range(0, types.size())
        .mapToObj(c -> declared.get(c) ? types.get(c) : types.get(c).unconstrained())
        .toList();
  }

  /** Whether each column's precision was declared. Plans share their parts. */
  private List<Boolean> columns(Rel plan) {
    List<Boolean> known = byPlan.get(plan);
    if (known == null) {
      known = IntStream.range(0, plan.types().size()).mapToObj(c -> isDeclared(plan, c)).toList();
      byPlan.put(plan, known);
    }
    return known;
  }

  private boolean isDeclared(Rel plan, int column) {
    return switch (plan) {
      case Rel.Scan scan ->
          !(binding.catalog().find(scan.relation()).orElse(null) instanceof Relation.View view)
              || isDeclared(view, column);
      case Rel.Values values ->
          values.rows().stream().allMatch(row -> isDeclared(row.get(column), List.of()));
      case Rel.Filter filter -> columns(filter.input()).get(column);
      case Rel.Project project ->
          isDeclared(project.columns().get(column), columns(project.input()));
      case Rel.Join join -> {
        List<Boolean> left = columns(join.left());
        yield column < left.size()
            ? left.get(column)
            : columns(join.right()).get(column - left.size());
      }
      case Rel.AsOf join -> isDeclared(join.onKeys(), column);
      case Rel.Aggregate groups ->
          column < groups.keys().size()
              && isDeclared(groups.keys().get(column), columns(groups.input()));
      case Rel.Partitioned step -> {
        List<Boolean> input = columns(step.input());
        yield column < input.size() && input.get(column);
      }
      case Rel.Union union -> union.inputs().stream().allMatch(part -> columns(part).get(column));
    };
  }

  private boolean isDeclared(Relation.View view, int column) {
    Rel plan = views.get(view.id());
    if (plan == null) {
      plan = binding.plainViews().bindAgain(view).shown();
      views.put(view.id(), plan);
    }
    return column < view.fields().size() && columns(plan).get(column);
  }

  private boolean isDeclared(Expr value, List<Boolean> inputs) {
    return switch (value) {
      case Expr.Input input -> inputs.get(input.index());
      case Expr.Call(String function, List<Expr> arguments, Type _) ->
          switch (function) {
            case Ops.CAST -> binding.writtenCasts().mayInclude(value);
            case Ops.CANONICAL, Ops.NULLIF, Ops.UNLESS_ERROR, Ops.MASKED ->
                isDeclared(arguments.getFirst(), inputs);
            case Ops.COALESCE, Ops.GREATEST, Ops.LEAST ->
                arguments.stream().allMatch(part -> isDeclared(part, inputs));
            case Ops.CASE ->
                IntStream.range(0, arguments.size())
                    .filter(at -> at % 2 == 1 || at == arguments.size() - 1)
                    .allMatch(at -> isDeclared(arguments.get(at), inputs));
            default -> false;
          };
      default -> binding.writtenCasts().mayInclude(value);
    };
  }
}
