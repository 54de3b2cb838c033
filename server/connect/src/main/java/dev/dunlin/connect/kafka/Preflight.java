package dev.dunlin.connect.kafka;

import dev.dunlin.connect.registry.RegistryException;
import dev.dunlin.connect.registry.SchemaRegistry;
import dev.dunlin.connect.sink.SinkKeys;
import dev.dunlin.connect.sink.SinkStatements;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Destination;
import dev.dunlin.plan.connect.FedColumns;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.JsonCells;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.KafkaException;

/** Tries a statement's options on the brokers, and adds what they tell, before it is logged. */
public final class Preflight {
  private static final Set<Option> REGISTRY_OPTIONS =
      EnumSet.range(Option.SCHEMA_REGISTRY, Option.SCHEMA_REGISTRY_SSL_CA);

  private Preflight() {}

  /** Blocks. The caller has checked that the user may make this node connect out. */
  public static ConnectorChange check(ConnectorChange change, Catalog catalog) {
    Connectors after = catalog.connectors().after(change, catalog);
    boolean isNew = catalog.connectors().find(change.name()).isEmpty();
    Connector sink =
        change instanceof ConnectorChange.Create create
            ? create.connector()
            : after.find(change.name()).orElse(null);
    if (sink != null && sink.kind() == Connector.Kind.SINK) {
      if (Destination.of(sink.options()) != Destination.KAFKA) {
        SinkStatements.checkDestination(sink, isNew, catalog);
        return change;
      }
      if (change instanceof ConnectorChange.Alter alter
          && alter.options().equals(Map.of(Option.PAUSED, "true"))) {
        // It must work while the brokers are down.
        return change;
      }
      catalog
          .find(sink.relation())
          .ifPresent(relation -> {
            if (change instanceof ConnectorChange.Create) {
              JsonCells.checkNoOpColumn(relation.fields());
            }
            if (sink.option(Option.KEY).isPresent()) {
              var _ = SinkKeys.of(sink, relation);
            }
          });
    }
    return switch (change) {
      case ConnectorChange.Create(Connector given, boolean ifNotExists) -> {
        checkFormat(given, catalog);

        Connector known = given.with(learn(given, Optional.empty(), catalog));
        if (isNew) {
          checkRegistry(given, catalog);
        }
        known = known.with(checkUpstream(known, given.options().keySet(), catalog));
        yield new ConnectorChange.Create(
            isNew ? known.with(checkOrigin(known, catalog)) : known, ifNotExists);
      }
      case ConnectorChange.Alter alter -> {
        Map<Option, String> options = new TreeMap<>(alter.options());
        Connector altered = after.require(alter.kind(), alter.name());
        checkFormat(altered, catalog);
        if (!Collections.disjoint(options.keySet(), REGISTRY_OPTIONS)) {
          checkRegistry(altered, catalog);
        }
        if (altered.option(Option.REWIND).isPresent()) {
          options.putAll(Offsets.rewound(altered));
        }
        options.putAll(
            learn(altered.with(options), catalog.connectors().find(alter.name()), catalog));
        if (options.containsKey(Option.ACCEPT_PARTITIONS)
            && MovedKeys.isAccepted(altered, altered.partitions())) {
          options.putAll(
              Map.of(Option.KEYS_MOVED, "", Option.SCAN_DUE, "", Option.BACKLOG_ENDS, ""));
        }
        options.putAll(checkUpstream(altered, alter.options().keySet(), catalog));
        yield new ConnectorChange.Alter(alter.kind(), alter.name(), alter.id(), options);
      }

      case ConnectorChange.Drop _ -> change;
    };
  }

  private static void checkFormat(Connector connector, Catalog catalog) {
    boolean hasRegistry = connector.option(Option.SCHEMA_REGISTRY).isPresent();
    boolean isAvro = connector.format().equals("avro");
    if (isAvro && !hasRegistry) {
      throw Option.SCHEMA_REGISTRY.invalid("It is required with the format avro.");
    }
    if (connector.kind() == Connector.Kind.SINK
        && (connector.readsChanges() || hasRegistry != isAvro)) {
      throw Option.FORMAT.invalid("A sink writes json, or avro with a schema_registry.");
    }
    if (connector.format().equals("debezium")) {
      for (Option option : List.of(Option.SCHEMA_REGISTRY, Option.KEY_FORMAT, Option.PATHS)) {
        if (connector.option(option).isPresent()) {
          throw option.invalid(
              "The format debezium reads only what Connect's JSON converter writes.");
        }
      }
    }
    catalog.find(connector.relation()).ifPresent(table -> SourcePaths.ofValues(connector, table));
  }

  private static void checkRegistry(Connector connector, Catalog catalog) {
    try {
      if (connector.kind() == Connector.Kind.SINK) {
        var _ = SinkEncoding.of(connector, catalog.find(connector.relation()).orElseThrow());
      } else if (connector.option(Option.SCHEMA_REGISTRY).isPresent()) {
        new SchemaRegistry(connector).checkAnswers();
      }
    } catch (RegistryException failure) {
      throw failure.forClient();
    }
  }

  private static Map<Option, String> checkUpstream(
      Connector connector, Set<Option> given, Catalog catalog) {
    return connector.kind() == Connector.Kind.SOURCE
            && catalog.find(connector.relation()).orElse(null) instanceof Relation.Table table
        ? UpstreamChecks.preflight(connector, given, table)
        : Map.of();
  }

  private static Map<Option, String> learn(
      Connector connector, Optional<Connector> before, Catalog catalog) {
    var _ = new TimeUnits(connector);
    var _ = RejectedCorrections.skippedOf(connector);
    try (Topic topic = new Topic(connector)) {
      Topic.Shape shape = topic.shape();
      Map<Option, String> learned = new TreeMap<>();
      if (before.isEmpty()) {
        learned.put(Option.PARTITIONS, Integer.toString(shape.partitions()));
      }
      if (connector.kind() == Connector.Kind.SOURCE) {
        learned.put(Option.TOPIC_ID, shape.id());
        // A source of an earlier format that lacks one must be given it by its user.
        for (Option option : RejectedCorrections.RULES) {
          if (connector.option(option).isEmpty()
              && before.stream().allMatch(old -> old.option(option).isPresent())) {
            learned.put(option, "reject");
          }
        }
        if (before.isEmpty()
            && catalog.find(connector.relation()).orElse(null) instanceof Relation.Table table) {
          // Nothing says why these columns were added.
          learned.putAll(FedColumns.with(connector, table, FedColumns.unnoted(connector, table)));
        }
        Map<Integer, Long> starts = starts(connector, before, topic, shape.partitions());
        learned.put(Option.START_OFFSETS, Offsets.text(starts));
        if (!MovedKeys.isAccepted(connector, shape.partitions())
            && before.isEmpty()
            && catalog.find(connector.relation()).flatMap(Relation::key).isPresent()
            && shape.partitions() > 1
            && !starts.equals(topic.ends(shape.partitions()))) {
          learned.putAll(BacklogScan.request(shape.partitions()));
        }
      }
      return learned;
    } catch (SqlException error) {
      throw error;
    } catch (RuntimeException | LinkageError failure) {
      throw unusableTopic(connector, failure);
    }
  }

  private static SqlException unusableTopic(Connector connector, Throwable failure) {
    return new SqlException(
            SqlState.CONNECTION_FAILURE, "could not use topic \"%s\"".formatted(connector.topic()))
        .withDetail(Outcomes.describe(failure, connector));
  }

  /** Judges a new Debezium source by its first events, and gives the options that they tell. */
  private static Map<Option, String> checkOrigin(Connector source, Catalog catalog) {
    if (!source.isDebezium()
        || !(catalog.find(source.relation()).orElse(null) instanceof Relation.Table table)) {
      return Map.of();
    }
    try (Topic topic = new Topic(source)) {
      List<ChangeEvent> events = FirstEvents.of(source, table, topic);
      if (events.isEmpty()) {
        UpstreamOrigin.whyUntold(source, topic)
            .ifPresent(untold -> {
              throw new Unchecked(source).refusal(List.of(untold));
            });
      }
      EventDoubts doubts = new EventDoubts(source, table);
      for (ChangeEvent event : events) {
        if (event.isFromDatabase()) {
          EventDoubts.refuseIfLacking(source, EventDoubts.Sender.of(event));
        }
        doubts
            .ofOrigin(event)
            .ifPresent(refusal -> {
              throw refusal;
            });
      }
      return doubts.origin.optionsToLog();
    } catch (KafkaException failure) {
      throw unusableTopic(source, failure);
    }
  }

  private static Map<Integer, Long> starts(
      Connector source, Optional<Connector> before, Topic topic, int count) {
    Map<Integer, Long> ends = topic.ends(count);
    Map<Integer, Long> starts =
        before.map(Offsets::startsOf).orElseGet(() -> SourceStart.offsets(source, topic, count));
    Offsets.startsOf(source)
        .forEach((partition, offset) -> {
          // One that is not changed may be past the end of a partition that has lost records.
          boolean isChanged = before.isEmpty() || !offset.equals(starts.get(partition));
          if (isChanged && offset > ends.getOrDefault(partition, -1L)) {
            throw Option.START_OFFSETS.invalid("The topic ends at " + Offsets.text(ends) + ".");
          }
          starts.put(partition, offset);
        });
    return starts;
  }
}
