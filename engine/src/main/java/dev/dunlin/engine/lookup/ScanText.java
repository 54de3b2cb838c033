package dev.dunlin.engine.lookup;

import dev.dunlin.core.Type;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.operators.rewrite.Chain;
import dev.dunlin.operators.rewrite.ColumnPruning;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What EXPLAIN says of the way to each scan of a query, and of what a table's scan skips. */
public final class ScanText {
  private ScanText() {}

  /** For each of a query's paths, its line and then those that go below it. */
  public static List<List<String>> of(Query query, List<AccessPath> paths) {
    List<ScanDemand> demands =
        demandsIn(ColumnPruning.apply(FilterPushdown.holdingFailures(query.rows()))).toList();
    List<List<String>> texts = new ArrayList<>();
    for (AccessPath path : paths) {
      List<String> lines = new ArrayList<>(List.of(path.describe()));
      if (path.isScan() && path.relation() instanceof Relation.Table table) {
        addSkipped(table, demands.get(texts.size()), lines);
      }
      texts.add(lines);
    }
    return texts;
  }

  private static Stream<ScanDemand> demandsIn(Rel rel) {
    return Chain.sourceOf(rel) instanceof Rel.Scan
        ? Stream.of(ScanDemand.of(rel))
        : Rels.inputs(rel).stream().flatMap(ScanText::demandsIn);
  }

  private static void addSkipped(Relation.Table table, ScanDemand demand, List<String> lines) {
    int width = table.fields().size();
    if (demand.columns().nextClearBit(0) < width) {
      String names =
          demand.columns().get(0, width).stream()
              .mapToObj(column -> table.fields().get(column).name())
              .collect(Collectors.joining(", "));
      lines.add(names.isEmpty() ? "Skips all columns" : "Skips all columns but " + names);
    }
    ScannedTimes.columnOf(table)
        .ifPresent(column -> {
          Type type = table.types().get(column);
          TimeRange times = ScannedTimes.of(demand.condition(), new Expr.Input(column, type));
          if (!times.equals(TimeRange.ALL)) {
            lines.add(
                "Skips the files with no %s%s%s"
                    .formatted(
                        table.fields().get(column).name(),
                        bound(" from ", type, times.earliest()),
                        bound(" up to ", type, times.latest())));
          }
        });
  }

  private static String bound(String word, Type type, long time) {
    return time == Long.MIN_VALUE || time == Long.MAX_VALUE
        ? ""
        : word + ExprText.describe(new Expr.Literal(type, time));
  }
}
