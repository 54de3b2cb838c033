package dev.dunlin.serve.monitor;

import dev.dunlin.connect.kafka.PartOwners;
import dev.dunlin.connect.kafka.PartStatus;
import dev.dunlin.connect.kafka.Progress;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The state, lag and errors of each source and sink. They are the whole cluster's, so a part that
 * no node runs shows too. Only the count of rejects is this node's own.
 */
final class ConnectorMetrics {
  /** In an outage, the node's other metrics must not wait. */
  private static final long READ_MILLIS_MAX = 2_000;

  private final Database database;

  /** By the source's id. */
  private final Map<Integer, Long> rejects = new ConcurrentHashMap<>();

  ConnectorMetrics(Database database) {
    this.database = database;
  }

  void countRejects(Connector source, long count) {
    rejects.merge(source.id(), count, Long::sum);
  }

  /** In Prometheus's text format. */
  String scrape() {
    List<Connector> connectors = connectors();
    if (connectors.isEmpty()) {
      return "";
    }
    Optional<List<Progress>> saved =
        Progress.readAll(database)
            .thenApply(Optional::of)
            .orTimeout(READ_MILLIS_MAX, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> Optional.empty())
            .join();
    PartOwners owners = new PartOwners(new Connectors(connectors, 0), database.status().roster());
    Map<Connector, List<PartStatus>> byConnector =
        PartStatus.of(connectors, owners.withoutStaleReports(saved.orElse(List.of()))).stream()
            .collect(Collectors.groupingBy(PartStatus::connector));
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    byConnector.forEach((connector, parts) -> add(registry, connector, parts, saved.isPresent()));
    return registry.scrape();
  }

  private void add(
      PrometheusMeterRegistry registry,
      Connector connector,
      List<PartStatus> parts,
      boolean isKnown) {
    String kind = connector.kind().word();
    String prefix = "dunlin." + kind + ".";
    Tags name = Tags.of(kind, connector.name());
    boolean isSource = connector.kind() == Connector.Kind.SOURCE;
    PartStatus.State worst =
        isKnown
            ? parts.stream().map(PartStatus::state).max(Comparator.naturalOrder()).orElseThrow()
            : PartStatus.State.UNKNOWN;
    for (PartStatus.State state : PartStatus.State.values()) {
      Gauge.builder(prefix + "state", () -> state == worst ? 1 : 0)
          .description("1 for the state that it is in")
          .tags(name.and("state", state.word()))
          .register(registry);
    }
    String unit =
        switch (connector.kind()) {
          case SOURCE -> "offsets";
          case SINK -> "versions";
          case SUBSCRIPTION -> "bytes";
        };
    Gauge.builder(prefix + "lag." + unit, () -> lag(parts))
        .description("How far it is behind, or NaN if that is not known")
        .tags(name)
        .register(registry);
    Gauge.builder(
            prefix + "last.error.timestamp.seconds",
            () -> isKnown ? lastErrorSeconds(parts) : Double.NaN)
        .description("When it last stalled, or 0")
        .tags(name)
        .register(registry);
    if (isSource) {
      Counter.builder("dunlin.source.rejects")
          .description("The records that this node has rejected")
          .tags(name)
          .register(registry)
          .increment(rejects.getOrDefault(connector.id(), 0L).doubleValue());
    }
  }

  private static double lag(List<PartStatus> parts) {
    return parts.stream()
        .map(PartStatus::lag)
        .mapToDouble(lag -> lag == null ? Double.NaN : (double) lag)
        .sum();
  }

  private static double lastErrorSeconds(List<PartStatus> parts) {
    return parts.stream()
        .map(part -> part.progress().errorAtMicros())
        .filter(Objects::nonNull)
        .mapToDouble(TimeUnit.MICROSECONDS::toSeconds)
        .max()
        .orElse(0);
  }

  private List<Connector> connectors() {
    try {
      Connectors connectors = database.catalog().connectors();
      rejects.keySet().removeIf(connectors::isDropped);
      return connectors.all();
    } catch (SqlException _) {
      // A node that is starting has no catalog.
      return List.of();
    }
  }
}
