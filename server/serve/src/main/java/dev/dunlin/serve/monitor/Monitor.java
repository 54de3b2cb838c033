package dev.dunlin.serve.monitor;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One node's metrics. Their number grows only with the sources and sinks: no label names a view, a
 * user or another node.
 */
public final class Monitor {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Runtime runtime = Runtime.getRuntime();
  private final Database database;
  private final Traffic traffic;
  private final ViewMetrics views;
  private final ConnectorMetrics connectors;
  private final int cores;
  private final Deque<Vitals.Step> steps = new ArrayDeque<>();
  private Totals last;
  private volatile Optional<Vitals> vitals = Optional.empty();

  private record Totals(long nanos, long cpuNanos, long rows, long refusals) {}

  public Monitor(Database inner, int cores) {
    this.cores = cores;
    views = new ViewMetrics(inner);
    connectors = new ConnectorMetrics(inner);
    traffic = new Traffic(inner, registry);
    database = new MeteredDatabase(inner, traffic);
    last = totals();
    addClusterGauges();
    addViewGauges();
    addWaitCounters();
    inner.memory().accounts().forEach(this::addGauges);
    gauge("dunlin.cores", "The cores that this node was told to use", () -> cores);
    gauge("dunlin.heap.used.bytes", "The heap in use, with its garbage", this::heapBytes);
    gauge("dunlin.heap.max.bytes", "The most that the heap may take", runtime::maxMemory);
    counter("process.cpu.seconds", "The CPU time of this process", () -> (double) cpuNanos() / 1e9);
  }

  private void addGauges(MemoryUse use, MemoryAccount account) {
    String label = use.name().toLowerCase(Locale.ROOT);
    gauge(
        "dunlin.memory.bytes", "What one use of the heap holds", account::heldBytes, "use", label);
    gauge("dunlin.memory.max.bytes", "The limit of that use", account::bytesMax, "use", label);
  }

  /** What clients should be given, so that they are counted. */
  public Database database() {
    return database;
  }

  /** How many subscribers this node has. Each subscription to its database counts as one. */
  public LongAdder subscriberCount() {
    return traffic.subscriptions;
  }

  /** {@code labels} are names and values in turn. */
  public void gauge(String name, String help, Supplier<Number> value, String... labels) {
    Gauge.builder(name, value).description(help).tags(labels).register(registry);
  }

  public void counter(String name, String help, DoubleSupplier value) {
    FunctionCounter.builder(name, this, _ -> value.getAsDouble())
        .description(help)
        .register(registry);
  }

  /** In Prometheus's text format. */
  public String scrape() {
    return registry.scrape() + connectors.scrape();
  }

  /** A source's reader on this node has rejected some records. */
  public void countRejects(Connector source, long count) {
    connectors.countRejects(source, count);
  }

  /** The same for the cost of each view. */
  public String scrapeViews() {
    return views.scrape();
  }

  /** Notes the node's load for the console, and returns when to call again. For one thread. */
  public Duration sample() {
    views.logSuspensions();
    Totals now = totals();
    long nanos = Math.max(now.nanos - last.nanos, Vitals.STEP.toNanos());
    double minutes = (double) nanos / (double) TimeUnit.MINUTES.toNanos(1);
    long stalestNanos = traffic.takeStalestNanos();
    steps.addFirst(
        new Vitals.Step(
            Math.round((double) (now.rows - last.rows) / minutes),
            Math.round((double) (now.refusals - last.refusals) / minutes),
            stalestNanos == Traffic.NONE ? -1 : TimeUnit.NANOSECONDS.toMillis(stalestNanos)));
    if (steps.size() > Vitals.STEPS_MAX) {
      steps.removeLast();
    }
    Vitals sampled =
        new Vitals(
            database.status().version(),
            cores,
            100 * (now.cpuNanos - last.cpuNanos) / (nanos * cores),
            heapBytes(),
            runtime.maxMemory(),
            traffic.subscriptions.sum(),
            List.copyOf(steps));
    last = now;
    vitals = Optional.of(sampled);
    database.post(sampled.toNote());
    return Vitals.STEP;
  }

  Optional<Vitals> vitals() {
    return vitals;
  }

  private void addClusterGauges() {
    gauge(
        "dunlin.ready",
        "1 if this node takes writes",
        () -> database.status().takesWrites() ? 1 : 0);
    gauge(
        "dunlin.version",
        "The newest version that this node has finished",
        () -> database.status().version());
    gauge("dunlin.roster", "The number of the newest roster", () -> roster().number());
    for (boolean isWell : new boolean[] {true, false}) {
      gauge(
          "dunlin.members",
          "The cluster's members",
          () -> {
            NodeStatus status = database.status();
            return status.roster().members().stream()
                .filter(member -> status.isUp(member) == isWell)
                .count();
          },
          "state",
          isWell ? "up" : "down");
      gauge(
          "dunlin.shards",
          "The cluster's shards",
          () -> {
            NodeStatus status = database.status();
            return status.roster().shards().stream()
                .filter(shard -> status.isActive(shard) == isWell)
                .count();
          },
          "state",
          isWell ? "active" : "inactive");
    }
    addHoldingGauge("owned", Holdings::owned);
    addHoldingGauge("kept", Holdings::kept);
    addHoldingGauge("copying", Holdings::copying);
  }

  private void addHoldingGauge(String role, Function<Holdings, Integer> count) {
    gauge(
        "dunlin.node.shards",
        "The shards on this node",
        () -> {
          NodeStatus status = database.status();
          return count.apply(Holdings.of(status.roster(), status.node()));
        },
        "role",
        role);
  }

  private void addWaitCounters() {
    for (VersionWaits.Step step : VersionWaits.Step.values()) {
      FunctionCounter.builder(
              "dunlin.version.wait.seconds",
              this,
              _ -> (double) database.versionWaits().ownMillis(step) / 1e3)
          .description("How long versions waited for this node, where it had their longest step")
          .tag("step", step.label())
          .register(registry);
    }
    for (WriteWaits.Cause cause : WriteWaits.Cause.values()) {
      FunctionCounter.builder(
              "dunlin.write.wait.seconds",
              this,
              _ -> (double) database.writeWaits().millis(cause) / 1e3)
          .description("How long this node's writes have waited, summed over all of them")
          .tag("cause", cause.label())
          .register(registry);
    }
  }

  private void addViewGauges() {
    addViewGauge(
        "live",
        () ->
            database.catalog().relations().stream().filter(Relation.View.class::isInstance).count()
                - countOf(ViewState.Suspended.class));
    addViewGauge("building", () -> countOf(ViewState.Building.class));
    addViewGauge("suspended", () -> countOf(ViewState.Suspended.class));
  }

  private void addViewGauge(String state, LongSupplier count) {
    gauge(
        "dunlin.views",
        "The cluster's materialized views",
        () -> {
          try {
            return (double) count.getAsLong();
          } catch (SqlException _) {
            // A node that is starting has no catalog.
            return Double.NaN;
          }
        },
        "state",
        state);
  }

  private long countOf(Class<? extends ViewState> state) {
    return database.viewStates().stream().filter(state::isInstance).count();
  }

  private Roster roster() {
    return database.status().roster();
  }

  private Totals totals() {
    return new Totals(
        System.nanoTime(), cpuNanos(), traffic.rowsSaved.sum(), traffic.refusals.sum());
  }

  private long heapBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
