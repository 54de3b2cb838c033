package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.segment.RunInfo;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Counts the rows that a plan sends and stores, by stage and by what they are for. */
public final class RowCensus {
  private static final double SHOWN_ROWS_MIN = 0.02;

  private final Map<String, Count> sent = new TreeMap<>();
  private final Map<String, Count> stored = new TreeMap<>();

  /** The size of sent rows is in cells, and that of stored rows in bytes. */
  public record Count(long rows, long size) {
    Count plus(Count more) {
      return new Count(rows + more.rows, size + more.size);
    }
  }

  public void addSent(Plan plan, int route, int lane, Batch rows) {
    String use =
        switch (((SharedPlan) plan).exchangeInputsByLane().find(lane)) {
          case ExchangeInput.JoinSide side -> "join " + side.join();
          case ExchangeInput.Partials partials ->
              describe(partials.family(), lane - partials.firstLane());
          case ExchangeInput.Rows plain -> plain.isForThresholds() ? "prefilters" : "rows";
          case null, default -> Shuffle.hasLane(lane) ? "shuffles" : "bundles";
        };
    sent.merge(
        "sent to stage " + Stage.behind(route) + ": " + use,
        new Count(rows.size(), (rows.width() + 1L) * rows.size()),
        Count::plus);
  }

  public void addStored(Plan plan, RunInfo run) {
    Node node = ((SharedPlan) plan).nodes().find(StoreNumbers.operatorOf(run.store()));
    if (node != null) {
      Operator operator = node.operator();
      String use =
          switch (operator.step()) {
            case Step.Aggregate _ ->
                describe(Family.of(operator), StoreNumbers.partOf(run.store()));
            case Step.Join _ -> "join " + operator.number();
            case Step.HavingPrefilter _ -> "prefilters";
            default -> "rows";
          };
      stored.merge(
          "stored in stage " + operator.stage() + ": " + use,
          new Count(run.rowCount(), run.length()),
          Count::plus);
    }
  }

  public Count sent() {
    return sent.values().stream().reduce(new Count(0, 0), Count::plus);
  }

  public Count stored() {
    return stored.values().stream().reduce(new Count(0, 0), Count::plus);
  }

  /** A line for each use, with what it took for one of so many events. */
  public String lines(double events) {
    StringJoiner lines = new StringJoiner("\n");
    addLines(sent, "cells", events, lines);
    addLines(stored, "bytes", events, lines);
    return lines.toString();
  }

  private static void addLines(
      Map<String, Count> counts, String unit, double events, StringJoiner lines) {
    counts.forEach((use, count) -> {
      if (count.rows / events >= SHOWN_ROWS_MIN) {
        lines.add(
            "%-40s %5.2f rows %5.1f %s"
                .formatted(use, count.rows / events, count.size / events, unit));
      }
    });
  }

  private static String describe(Family family, int part) {
    return (family.isScattered() ? "scattered " : "placed ") + (part == 0 ? "sums" : "values");
  }
}
