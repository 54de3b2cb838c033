package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.CallShape;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.StepText;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A view's operators as indented lines, from its result down to its tables. */
final class Explanation {
  private final IntTrie<Node> nodes;
  private final Function<RelationId, String> tableName;
  private final List<String> lines = new ArrayList<>();
  private final Set<Integer> shown = new HashSet<>();

  Explanation(IntTrie<Node> nodes, ViewPlan view, Function<RelationId, String> tableName) {
    this.nodes = nodes;
    this.tableName = tableName;
    add(view.tail(), "");
  }

  List<String> lines() {
    return lines;
  }

  private void add(FilterProject filterProject, String indent) {
    Node node = nodes.get(filterProject.source());
    Operator operator = node.operator();
    if (!filterProject.columns().equals(Ops.identity(operator.step().types()))) {
      lines.add(indent + "Project " + describe(filterProject.columns(), ", "));
    }
    if (!filterProject.conditions().isEmpty()) {
      lines.add(indent + "Filter " + describe(filterProject.conditions(), " AND "));
    }
    if (!shown.add(operator.number())) {
      lines.add(indent + "Operator " + operator.number() + ", as above");
      return;
    }
    lines.add(indent + describe(operator.step()) + " [" + place(node) + "]");
    List<List<FilterProject>> inputs = operator.step().inputs();
    for (List<FilterProject> input : operator.isArrangement() ? inputs.subList(0, 1) : inputs) {
      if (input.size() == 1) {
        add(input.getFirst(), indent + "  ");
      } else {
        lines.add(indent + "  Union");
        input.forEach(part -> add(part, indent + "    "));
      }
    }
  }

  private String place(Node node) {
    Operator operator = node.operator();
    StringJoiner text = new StringJoiner(", ");
    text.add("operator " + operator.number()).add("stage " + operator.stage());
    if (!operator.exchangeInputs().isEmpty()) {
      text.add("route " + Stage.routeInto(operator.stage()));
      text.add("lane " + operator.exchangeInputs().getFirst().firstLane());
    }
    if (operator.step() instanceof Step.Aggregate
        && operator.exchangeInputs().getFirst() instanceof ExchangeInput.Partials partials
        && !partials.family().isScattered()) {
      text.add("placed by " + partials.family().placedBy());
    }
    PrefilterMove.thresholdOf(operator, nodes)
        .ifPresent(threshold -> text.add("behind threshold " + threshold.number()));
    if (operator.isSplit()) {
      text.add(
          operator.edges().stream()
              .filter(edge -> edge.source() > operator.number())
              .map(edge -> Integer.toString(edge.source()))
              .distinct()
              .collect(Collectors.joining(" and ", "split by value over ", "")));
    } else if (operator.step() instanceof Step.Join
        && JoinLayout.of(operator) != JoinLayout.BY_KEY) {
      text.add(lowerCase(JoinLayout.of(operator)));
    } else if (operator.edges().stream()
        .anyMatch(edge ->
            edge.exchangeInput() instanceof ExchangeInput.JoinSide side
                && !side.preaggregation().isNone())) {
      text.add("pre-aggregated");
    }
    int readers = node.viewCount() + node.allFeeds().size();
    return (readers > 1 ? text.add("shared by " + readers) : text).toString();
  }

  private String describe(Step step) {
    return switch (step) {
      case Step.Table table -> "Table " + tableName.apply(table.scan().relation());
      case Step.Constants constants -> "Values, " + constants.values().rows().size() + " rows";
      case Step.Join join when join.storage() == Step.Join.Storage.ARRANGEMENT ->
          "Arrangement by columns " + join.leftKey();
      case Step.Join join ->
          "Join %s on columns %s = %s%s"
              .formatted(
                  lowerCase(join.kind()),
                  join.leftKey(),
                  join.rightKey(),
                  join.condition().equals(Ops.TRUE)
                      ? ""
                      : " AND " + ExprText.describe(join.condition()));
      case Step.Aggregate aggregate ->
          "Aggregate %s, grouped by the %s columns below"
              .formatted(
                  aggregate.measures().stream()
                      .map(Explanation::describe)
                      .collect(Collectors.joining(", ")),
                  aggregate.keyTypes().size());
      case Step.Partitioned rows -> StepText.of(rows.rel());
      case Step.TimeIndex index ->
          index.forgets()
              ? "Index by time, of the last %d seconds"
                  .formatted(index.spanMicros() / Step.TimeIndex.BUCKET_MICROS)
              : "Index by time";
      case Step.TimeTest test -> StepText.timeTests(test.tests());
      case Step.Materialize _ -> "Keep";
      case Step.HavingPrefilter _ -> "Threshold";
    };
  }

  private static String describe(Collection<Expr> expressions, String separator) {
    return expressions.stream().map(ExprText::describe).collect(Collectors.joining(separator));
  }

  private static String describe(Measure measure) {
    CallShape shape = measure.shape();
    List<Expr> operands = measure.operands().getFirst();
    return "%s(%s%s)%s"
        .formatted(
            lowerCase(shape.kind()),
            shape.distinct() ? "DISTINCT " : "",
            shape.argument() == null ? "*" : ExprText.describe(operands.getFirst()),
            shape.filtered() ? " FILTER " + ExprText.describe(operands.getLast()) : "");
  }

  private static String lowerCase(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
