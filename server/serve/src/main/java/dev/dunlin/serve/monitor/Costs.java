package dev.dunlin.serve.monitor;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.dataflow.OperatorUse;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Workings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what each view costs. A view bears the functions in its own conditions and expressions,
 * and an equal part of the rest of each operator that it shares.
 */
public final class Costs {
  private static final Duration AGE_MAX = Duration.ofSeconds(1);

  /** A rate since an older sample would not be the present one. */
  private static final double SAMPLE_GAP_SECONDS_MAX = 30;

  /**
   * It is written as JSON.
   *
   * @param rowsPerSecond is null until there are two samples
   * @param cpuMillis since the shards were loaded
   * @param recentCores the cores that it has kept busy in about the last ten seconds
   * @param shared how many of its operators other views use too
   */
  public record Cost(
      @Nullable Long rowsPerSecond,
      long bytes,
      long diskBytes,
      long cpuMillis,
      double recentCores,
      long lagVersions,
      List<Integer> operators,
      long shared) {}

  private final Recent<Workings> workings;
  private @Nullable Workings last;
  private long lastNanos;
  private Map<String, Cost> costs = Map.of();

  public Costs(Database database) {
    workings = new Recent<>(database::workings);
  }

  /** Empty while the cluster does not answer. */
  public Map<String, Cost> byView() {
    return workings.get(AGE_MAX).map(this::update).orElse(Map.of());
  }

  @SuppressWarnings("ReferenceEquality") // One sample may be given again.
  private synchronized Map<String, Cost> update(Workings now) {
    if (now == last) {
      return costs;
    }
    double seconds = (double) (System.nanoTime() - lastNanos) / 1e9;
    Workings before =
        last != null
                && last.sampledShare() == now.sampledShare()
                && seconds < SAMPLE_GAP_SECONDS_MAX
            ? last
            : null;
    Map<Integer, Long> readers =
        now.operatorsByView().values().stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(number -> number, Collectors.counting()));
    costs = new TreeMap<>();
    now.operatorsByView()
        .forEach((view, operators) -> {
          double rows = 0;
          double bytes = 0;
          double diskBytes = 0;
          double cpuNanos = 0;
          double recentNanos = 0;
          int tail = requireNonNull(now.tailsByView().get(view));
          for (int number : Lists.concat(operators, List.of(tail))) {
            double part = 1 / now.sampledShare() / (double) readers.getOrDefault(number, 1L);
            OperatorUse use = use(now, number);
            // A shard that has moved counts from 0 again.
            rows +=
                before == null
                    ? 0
                    : part * (double) Math.max(0, use.rowCount() - use(before, number).rowCount());
            bytes += part * (double) use.bytes();
            diskBytes += part * (double) use.diskBytes();
            cpuNanos += part * (double) use.cpuNanos();
            recentNanos += part * (double) use.recentCpuNanosPerSecond();
          }
          costs.put(
              view,
              new Cost(
                  before == null ? null : Math.round(rows / seconds),
                  Math.round(bytes),
                  Math.round(diskBytes),
                  Math.round(cpuNanos / 1e6),
                  (double) Math.round(recentNanos / 1e3) / 1e6,
                  use(now, operators.getFirst()).lagEpochs(),
                  operators,
                  operators.stream()
                      .filter(number -> readers.getOrDefault(number, 1L) > 1)
                      .count()));
        });
    last = now;
    lastNanos = System.nanoTime();
    return costs;
  }

  private static OperatorUse use(Workings workings, int operator) {
    return workings.operators().getOrDefault(operator, OperatorUse.none(operator));
  }
}
