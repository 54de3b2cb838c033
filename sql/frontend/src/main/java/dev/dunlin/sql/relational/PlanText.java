package dev.dunlin.sql.relational;

import static dev.dunlin.plan.StepText.list;
import static dev.dunlin.plan.StepText.word;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StepText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A plan as indented lines, for EXPLAIN. */
public final class PlanText {
  private PlanText() {}

  public static List<String> of(Query query, Catalog catalog) {
    return of(query, scansIn(catalog));
  }

  private static Function<Rel.Scan, List<String>> scansIn(Catalog catalog) {
    return scan -> List.of("Scan " + catalog.find(scan.relation()).orElseThrow().name());
  }

  /** {@code scans} gives each scan's line and any that go below it, in the order of the lines. */
  public static List<String> of(Query query, Function<Rel.Scan, List<String>> scans) {
    List<String> lines = new ArrayList<>();
    if (query.limit() != Long.MAX_VALUE || query.offset() > 0) {
      String count = query.limit() == Long.MAX_VALUE ? "all" : Long.toString(query.limit());
      lines.add("Limit " + count + (query.offset() > 0 ? " offset " + query.offset() : ""));
    }
    if (!query.order().isEmpty()) {
      lines.add(
          "  ".repeat(lines.size()) + "Sort" + list(" by ", query.order(), StepText::sortKey));
    }
    describe(query.rows(), lines.size(), scans, lines);
    return lines;
  }

  public static List<String> of(Rel plan, Catalog catalog) {
    List<String> lines = new ArrayList<>();
    describe(plan, 0, scansIn(catalog), lines);
    return lines;
  }

  private static void describe(
      Rel plan, int depth, Function<Rel.Scan, List<String>> scans, List<String> lines) {
    List<String> own = plan instanceof Rel.Scan scan ? scans.apply(scan) : List.of(step(plan));
    lines.add("  ".repeat(depth) + own.getFirst());
    own.stream().skip(1).forEach(line -> lines.add("  ".repeat(depth + 1) + line));
    Rels.inputs(plan).forEach(input -> describe(input, depth + 1, scans, lines));
  }

  private static String step(Rel plan) {
    return switch (plan) {
      case Rel.Scan _ -> throw new IllegalArgumentException("a scan has lines of its own");
      case Rel.Values values -> "Values, rows: " + values.rows().size();
      case Rel.Filter filter -> "Filter " + ExprText.describe(filter.condition());
      case Rel.Project project -> "Project" + list(" ", project.columns(), ExprText::describe);
      case Rel.Join join ->
          "Join "
              + word(join.kind())
              + list(" on ", join.keys(), PlanText::joinKey)
              + where(join.condition());
      case Rel.AsOf join ->
          "As-of join"
              + list(" on ", join.keys(), PlanText::joinKey)
              + list(", first " + join.count() + " by ", join.order(), StepText::sortKey)
              + (join.isStrict() ? " past " : " from ")
              + ExprText.describe(join.leftTime());
      case Rel.Aggregate aggregate ->
          "Aggregate"
              + list(" ", aggregate.calls(), PlanText::call)
              + list(" by ", aggregate.keys(), ExprText::describe);
      case Rel.Partitioned step -> StepText.of(step);
      case Rel.Union _ -> "Union";
    };
  }

  private static String joinKey(Rel.JoinKey key) {
    return ExprText.describe(key.left())
        + (key.nullsMatch() ? " is not distinct from " : " = ")
        + ExprText.describe(key.right());
  }

  private static String call(AggregateCall call) {
    String argument = call.argument().equals(Ops.TRUE) ? "*" : ExprText.describe(call.argument());
    return word(call.kind())
        + (call.distinct() ? "(distinct " : "(")
        + argument
        + where(call.filter())
        + ")";
  }

  private static String where(Expr condition) {
    return condition.equals(Ops.TRUE) ? "" : " where " + ExprText.describe(condition);
  }
}
