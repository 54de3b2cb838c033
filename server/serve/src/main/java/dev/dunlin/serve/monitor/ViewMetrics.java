package dev.dunlin.serve.monitor;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.machine.catalog.Shares;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells the operator about single views: what each costs, and why one was suspended. */
final class ViewMetrics {
  private static final System.Logger LOG = System.getLogger(ViewMetrics.class.getName());

  private final Database database;
  private final Costs costs;
  private Set<String> logged = Set.of();

  ViewMetrics(Database database) {
    this.database = database;
    costs = new Costs(database);
  }

  /** In Prometheus's text format. The figures are the whole cluster's, so one node is enough. */
  String scrape() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    costs
        .byView()
        .forEach((view, cost) -> {
          add(
              registry,
              "dunlin.view.cpu.seconds",
              "The CPU time of a view",
              view,
              (double) cost.cpuMillis() / 1000);
          add(registry, "dunlin.view.memory.bytes", "The memory of a view", view, cost.bytes());
          add(
              registry,
              "dunlin.view.disk.bytes",
              "The files of a view, on one replica",
              view,
              cost.diskBytes());
          add(
              registry,
              "dunlin.view.recent.cores",
              "The cores that a view has lately kept busy",
              view,
              cost.recentCores());
          add(
              registry,
              "dunlin.view.lag.versions",
              "The versions that a view has yet to finish",
              view,
              cost.lagVersions());
        });
    if (database.status().ready()) {
      Catalog catalog = database.catalog();
      for (Relation relation : catalog.relations()) {
        if (relation instanceof Relation.View) {
          Gauge.builder("dunlin.view.owner", () -> 1)
              .description("Names the owner of a view")
              .tags("view", relation.name(), "owner", Shares.ownerOf(relation, catalog).name())
              .register(registry);
        }
      }
      database
          .errorCounts()
          .exceptionally(_ -> Map.of())
          .join()
          .forEach((id, count) ->
              catalog
                  .find(id)
                  .ifPresent(view ->
                      add(
                          registry,
                          "dunlin.view.error.rows",
                          "The rows of a view that are in error",
                          view.name(),
                          count)));
    }
    return registry.scrape();
  }

  /** Logs each suspension once. For one thread. */
  void logSuspensions() {
    Set<String> lines = new HashSet<>();
    try {
      for (ViewState state : database.viewStates()) {
        if (state instanceof ViewState.Suspended view) {
          lines.add(
              "materialized view \"%s\" is suspended: %s"
                  .formatted(view.view().name(), view.reason()));
        }
      }
    } catch (SqlException _) {
      // A node that is starting has no catalog.
      return;
    }
    lines.stream()
        .filter(line -> !logged.contains(line))
        .forEach(line -> LOG.log(Level.WARNING, line));
    logged = lines;
  }

  private static void add(
      PrometheusMeterRegistry registry, String name, String help, String view, Number value) {
    Gauge.builder(name, () -> value).description(help).tag("view", view).register(registry);
  }
}
