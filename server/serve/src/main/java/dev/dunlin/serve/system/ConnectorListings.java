package dev.dunlin.serve.system;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.serve.kafka.Progress;
import dev.dunlin.sql.BindContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The tables of sources and sinks, which are for administrators. They show no option that may be
 * secret.
 */
public record ConnectorListings(Supplier<Catalog> catalog, Supplier<List<Progress>> progress) {
  private static final String STATE =
      "state, node_id:INTEGER, lag:BIGINT, last_error, last_error_at:TIMESTAMPTZ, reported_at:TIMESTAMPTZ, brokers, topic";

  public Optional<BindContext.VirtualRelation> find(String schema, String name) {
    return switch (schema + "." + name) {
      case "dunlin.sources" ->
          list(
              Connector.Kind.SOURCE,
              "name, relation, next_offset:BIGINT, " + STATE + ", kafka_partition:INTEGER, format");
      case "dunlin.sinks" ->
          list(Connector.Kind.SINK, "name, relation, last_version:BIGINT, " + STATE);
      default -> Optional.empty();
    };
  }

  private Optional<BindContext.VirtualRelation> list(Connector.Kind kind, String columns) {
    Listing rows = new Listing(columns);
    Map<List<Integer>, Progress> reported =
        progress.get().stream()
            .collect(Collectors.toMap(row -> List.of(row.connector(), row.part()), row -> row));
    for (Connector connector : catalog.get().connectors().all()) {
      for (int part = 0; connector.kind() == kind && part < connector.parts(); part++) {
        Progress row =
            reported.getOrDefault(
                List.of(connector.id(), part), Progress.none(connector.id(), part));
        boolean isNew = row.reportedAtMicros() == null;
        rows.add(
            connector.name(),
            connector.relation(),
            isNew ? null : row.position(),
            isNew ? "starting" : row.stalled() ? "stalled" : "running",
            row.node(),
            row.lag(),
            row.error(),
            row.errorAtMicros(),
            row.reportedAtMicros(),
            connector.option(Option.BROKERS).orElse(null),
            connector.topic(),
            part,
            connector.format());
      }
    }
    return Optional.of(rows.toRelation());
  }
}
