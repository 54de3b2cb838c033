package dev.dunlin.serve.system;

import dev.dunlin.connect.kafka.PartStatus;
import dev.dunlin.connect.kafka.Progress;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.BindContext;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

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
      case "dunlin.subscriptions" -> Optional.of(subscriptions());
      default -> Optional.empty();
    };
  }

  private BindContext.VirtualRelation subscriptions() {
    Listing rows =
        new Listing(
            "name, state, node_id:INTEGER, lag_bytes:BIGINT, last_error, last_error_at:TIMESTAMPTZ, reported_at:TIMESTAMPTZ, database, publication, slot_name, tables");
    for (PartStatus part : parts(Connector.Kind.SUBSCRIPTION)) {
      Connector connector = part.connector();
      Progress row = part.progress();
      rows.add(
          connector.name(),
          part.state().word(),
          row.node(),
          part.lag(),
          row.error(),
          row.errorAtMicros(),
          row.reportedAtMicros(),
          connector.option(Option.DATABASE).orElse(null),
          connector.option(Option.PUBLICATION).orElse(null),
          connector.option(Option.SLOT).orElse(null),
          String.join(", ", connector.tables()));
    }
    return rows.toRelation();
  }

  private List<PartStatus> parts(Connector.Kind kind) {
    List<Progress> saved = progress.get();
    return PartStatus.of(
        catalog.get().connectors().all().stream().filter(each -> each.kind() == kind).toList(),
        saved);
  }

  private Optional<BindContext.VirtualRelation> list(Connector.Kind kind, String columns) {
    Listing rows = new Listing(columns);
    for (PartStatus part : parts(kind)) {
      Connector connector = part.connector();
      Progress row = part.progress();
      rows.add(
          connector.name(),
          connector.relation(),
          row.reportedAtMicros() == null ? null : row.position(),
          part.state().word(),
          row.node(),
          part.lag(),
          row.error(),
          row.errorAtMicros(),
          row.reportedAtMicros(),
          connector.option(Option.BROKERS).orElse(null),
          connector.topic(),
          row.part(),
          connector.format());
    }
    return Optional.of(rows.toRelation());
  }
}
