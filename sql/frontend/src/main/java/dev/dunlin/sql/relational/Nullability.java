package dev.dunlin.sql.relational;

import dev.dunlin.expr.Expr;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Which of a plan's columns may be NULL. When in doubt, a column may. */
public final class Nullability {
  private Nullability() {}

  public static List<Boolean> of(Rel plan, Catalog catalog) {
    List<List<Boolean>> inputs = Rels.inputs(plan).stream().map(rel -> of(rel, catalog)).toList();
    int width = plan.types().size();
    List<Boolean> columns = new ArrayList<>(width);
    switch (plan) {
      case Rel.Scan scan ->
          catalog
              .find(scan.relation())
              .ifPresent(found -> found.fields().forEach(field -> columns.add(field.nullable())));
      case Rel.Values values -> {
        for (int column = 0; column < width; column++) {
          int place = column;
          columns.add(values.rows().stream().anyMatch(row -> mayBeNull(row.get(place), List.of())));
        }
      }
      case Rel.Filter _, Rel.Timed _, Rel.AsOf _ -> columns.addAll(inputs.getFirst());
      case Rel.Project project ->
          project.columns().forEach(column -> columns.add(mayBeNull(column, inputs.getFirst())));
      case Rel.Join join -> {
        if (join.kind() != Rel.JoinKind.FULL) {
          columns.addAll(inputs.getFirst());
        }
        if (join.kind() == Rel.JoinKind.INNER) {
          columns.addAll(inputs.getLast());
        }
      }
      case Rel.Aggregate aggregate -> {
        aggregate.keys().forEach(key -> columns.add(mayBeNull(key, inputs.getFirst())));
        aggregate.calls().forEach(call -> columns.add(call.kind() != AggregateCall.Kind.COUNT));
      }
      case Rel.Window window -> {
        columns.addAll(inputs.getFirst());
        window.calls().forEach(call -> columns.add(call.kind() != WindowCall.Kind.COUNT));
      }
      case Rel.Rank _, Rel.Repeat _ -> {
        columns.addAll(inputs.getFirst());
        columns.add(false);
      }
      case Rel.Union _ -> {
        for (int column = 0; column < width; column++) {
          int place = column;
          columns.add(inputs.stream().anyMatch(input -> input.get(place)));
        }
      }
    }
    columns.addAll(Collections.nCopies(width - columns.size(), true));
    return columns;
  }

  /** Whether an expression may be NULL, given whether each of its inputs may. */
  public static boolean mayBeNull(Expr expression, List<Boolean> inputs) {
    return switch (RowMask.unmasked(expression)) {
      case Expr.Input input -> inputs.get(input.index());
      case Expr.Literal literal -> literal.cell() == null;
      case Expr.ReadVersion _ -> false;
      case Expr.Call _, Expr.Parameter _, Expr.VersionTime _, Expr.TableHorizon _ -> true;
    };
  }
}
