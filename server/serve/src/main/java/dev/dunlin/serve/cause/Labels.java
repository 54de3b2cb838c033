package dev.dunlin.serve.cause;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * What a person would call the columns of a step of a plan.
 *
 * @param key the columns that best tell its rows apart. There may be none
 */
record Labels(List<String> names, List<Integer> key) {
  private static final int LENGTH_MAX = 200;

  static Labels of(Rel rel, Catalog catalog) {
    return switch (rel) {
      case Rel.Scan scan -> {
        Relation relation = catalog.find(scan.relation()).orElseThrow(Violations::dropped);
        yield new Labels(
            relation.fields().stream().map(Field::name).limit(rel.types().size()).toList(),
            relation.key().orElse(List.of()));
      }
      case Rel.Values _ -> new Labels(List.of(), List.of());
      case Rel.Filter filter -> of(filter.input(), catalog);
      case Rel.Project project -> of(project.input(), catalog).projected(project.columns());
      case Rel.Aggregate aggregate -> of(aggregate.input(), catalog).grouped(aggregate);
      case Rel.Partitioned step -> of(step.input(), catalog);
      case Rel.Union union -> of(union.inputs().getFirst(), catalog);
      case Rel.AsOf join -> of(join.onKeys(), catalog);
      case Rel.Join join -> {
        Labels left = of(join.left(), catalog);
        int width = join.left().types().size();
        yield join.types().size() == width ? left : left.beside(of(join.right(), catalog), width);
      }
    };
  }

  static String shorten(String text) {
    return text.codePointCount(0, text.length()) > LENGTH_MAX
        ? text.substring(0, text.offsetByCodePoints(0, LENGTH_MAX)) + "..."
        : text;
  }

  String name(int column) {
    return column < names.size() ? names.get(column) : "?column?";
  }

  String describe(Expr expression) {
    return shorten(ExprText.describe(expression, this::name));
  }

  private Labels projected(List<Expr> columns) {
    return new Labels(
        IntStream.range(0, columns.size())
            .mapToObj(at ->
                columns.get(at) instanceof Expr.Literal && Field.isDropped(name(at))
                    ? name(at)
                    : describe(columns.get(at)))
            .toList(),
        IntStream.range(0, columns.size())
            .filter(
                at -> columns.get(at) instanceof Expr.Input input && key.contains(input.index()))
            .boxed()
            .toList());
  }

  private Labels grouped(Rel.Aggregate aggregate) {
    List<String> all = new ArrayList<>(aggregate.keys().stream().map(this::describe).toList());
    for (AggregateCall call : aggregate.calls()) {
      all.add(
          "%s(%s)"
              .formatted(
                  call.kind().name().toLowerCase(Locale.ROOT),
                  call.argument() instanceof Expr.Literal ? "*" : describe(call.argument())));
    }
    return new Labels(all, IntStream.range(0, aggregate.keys().size()).boxed().toList());
  }

  private Labels beside(Labels right, int width) {
    return new Labels(
        Lists.concat(IntStream.range(0, width).mapToObj(this::name).toList(), right.names),
        Lists.concat(key, right.key.stream().map(column -> column + width).toList()));
  }
}
