package dev.dunlin.engine.machine.protocol;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.KeySamples;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.overlay.Ring;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Turns the shards' samples into the keys that make most of each route's rows. */
public final class HotKeys {
  private static final int KEYS_PER_ROUTE = 10;

  /**
   * Route, key, operator, handling and point. A row's weight is the number of rows that it stands
   * for.
   */
  private static final List<Type> TYPES =
      List.of(Type.INTEGER, Type.TEXT, Type.INTEGER, Type.TEXT, Type.BIGINT);

  private HotKeys() {}

  public static Batch ofShard(List<KeySamples.Sample> samples, Plan plan) {
    BatchBuilder rows = new BatchBuilder(TYPES, samples.size());
    for (KeySamples.Sample sample : samples) {
      plan.show(sample)
          .ifPresent(shown ->
              rows.add(
                  sample.rowCount(),
                  (long) sample.route(),
                  shown.key(),
                  (long) shown.operator(),
                  shown.handling().name(),
                  sample.point()));
    }
    return Folding.consolidate(rows.build());
  }

  /** By route, and then the hottest first. */
  public static List<HotKey> ofCluster(List<Tagged> answers, Ring ring) {
    Batch rows = Folding.consolidate(Batch.concat(answers.stream().map(Tagged::rows).toList()));
    long[] routes = ((LongColumn) rows.column(0)).values();
    long[] counts = rows.weights();
    int[] first = Grouping.firstRows(rows.columns().subList(0, 2), rows.size());
    long[] keyTotals = new long[rows.size()];
    int[] busiest = first.clone();
    Map<Long, Long> routeTotals = new TreeMap<>();
    for (int row = 0; row < rows.size(); row++) {
      routeTotals.merge(routes[row], counts[row], Long::sum);
      keyTotals[first[row]] += counts[row];
      busiest[first[row]] = counts[row] > counts[busiest[first[row]]] ? row : busiest[first[row]];
    }
    List<HotKey> hottest = new ArrayList<>();
    routeTotals.forEach((route, total) ->
        IntStream.range(0, rows.size())
            .filter(row -> first[row] == row && routes[row] == route)
            .mapToObj(row -> hotKey(rows, busiest[row], keyTotals[row], total, ring))
            .sorted(Comparator.comparingLong(HotKey::rowCount).reversed())
            .limit(KEYS_PER_ROUTE)
            .forEach(hottest::add));
    return hottest;
  }

  private static HotKey hotKey(Batch rows, int row, long rowCount, long routeTotal, Ring ring) {
    KeySamples.Handling handling = KeySamples.Handling.valueOf(text(rows, 3, row));
    NodeId root = ring.roster().shards().get(ring.indexOf(number(rows, 4, row))).owner();
    return new HotKey(
        (int) number(rows, 0, row),
        text(rows, 1, row),
        rowCount,
        (double) rowCount / routeTotal,
        (int) number(rows, 2, row),
        handling,
        handling == KeySamples.Handling.SPREAD ? Optional.empty() : Optional.of(root));
  }

  private static long number(Batch rows, int column, int row) {
    return ((LongColumn) rows.column(column)).values()[row];
  }

  private static String text(Batch rows, int column, int row) {
    return (String) requireNonNull(rows.column(column).cell(row));
  }
}
