package dev.dunlin.plan.connect;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.Violations;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables that sources and sinks keep, and what they ask of users' relations. */
public final class ConnectorTables {
  /**
   * How far each part of each connector has come. Every catalog has it by id, and none by name. The
   * position is its revision column, so a reader that was left behind cannot move it back. The last
   * seven columns count as added, since stored rows may lack them.
   */
  public static final Relation.Table PROGRESS =
      table(
              "progress",
              2,
              new Field("connector", Type.INTEGER, false),
              new Field("part", Type.INTEGER, false),
              new Field("position", Type.BIGINT, false),
              new Field("lag", Type.BIGINT, true),
              new Field("node", Type.INTEGER, true),
              new Field("stalled", Type.BOOLEAN, true),
              new Field("error", Type.TEXT, true),
              new Field("error_at", Type.TIMESTAMPTZ, true),
              new Field("reported_at", Type.TIMESTAMPTZ, true),
              new Field("last_offset", Type.BIGINT, true),
              new Field("last_leader_epoch", Type.BIGINT, true),
              new Field("last_checksum", Type.BIGINT, true),
              new Field("next_stamp", Type.BIGINT, true),
              new Field("safe_until", Type.BIGINT, true),
              new Field("backlog_end", Type.BIGINT, true),
              new Field("past_ends", Type.TEXT, true))
          .with(
              new TableOptions(
                  OptionalInt.of(2),
                  Optional.empty(),
                  Lists.concat(
                      Collections.nCopies(6, new Expr.Literal(Type.BIGINT, null)),
                      List.of(new Expr.Literal(Type.TEXT, null))),
                  List.of()))
          .withId(new RelationId(Integer.MAX_VALUE));

  private ConnectorTables() {}

  /** Its key names a record, so saving one twice changes nothing. */
  public static Relation.Table rejects(Connector source) {
    return table(
        source.rejects(),
        3,
        new Field("topic_id", Type.TEXT, false),
        new Field("kafka_partition", Type.INTEGER, false),
        new Field("kafka_offset", Type.BIGINT, false),
        new Field("rejected_at", Type.TIMESTAMPTZ, false),
        new Field("sqlstate", Type.TEXT, false),
        new Field("reason", Type.TEXT, false),
        new Field("key", Type.TEXT, true),
        new Field("value", Type.TEXT, true));
  }

  /** A subscription's position, and what it knows of the database there. */
  public static Relation.Table state(Connector subscription) {
    return table(
        subscription.stateTable(),
        1,
        new Field("subscription_item", Type.TEXT, false),
        new Field("value", Type.TEXT, true));
  }

  /** The tables that a subscription or a sink fills must have no other source of rows. */
  public static void checkHasNoFeeder(String table, Catalog catalog) {
    checkNotUsed(
        table, catalog, other -> other.kind() == Connector.Kind.SOURCE && other.uses(table));
  }

  /** Only the connector that fills a table may write to it. */
  public static void checkClientMayWrite(Relation table, Catalog catalog) {
    for (Connector each : catalog.connectors().all()) {
      if (each.filledTables().contains(table.name())) {
        throw filledBy(each, table.name());
      }
    }
  }

  public static SqlException filledBy(Connector filler, String table) {
    return new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "cannot change table \"%s\": %s fills it".formatted(table, filler))
        .withDetail(
            filler.kind() == Connector.Kind.SINK
                ? "A history is append-only. Give it a retention, or drop the sink first."
                : "Write to the database that it follows, or drop the subscription first.");
  }

  private static void checkNotUsed(String table, Catalog catalog, Predicate<Connector> alsoFills) {
    for (Connector other : catalog.connectors().all()) {
      if (other.filledTables().contains(table) || alsoFills.test(other)) {
        throw new SqlException(
            SqlState.DEPENDENTS_EXIST, "%s fills the table \"%s\"".formatted(other, table));
      }
    }
  }

  /** Throws an error for the client unless the connector can work with this catalog's relations. */
  public static void check(Connector connector, Catalog catalog) {
    if (connector.kind() == Connector.Kind.SUBSCRIPTION) {
      for (String name : connector.tables()) {
        if (!(catalog.find(name).orElse(null) instanceof Relation.Table)) {
          throw Violations.dropped();
        }
        checkHasNoFeeder(name, catalog);
      }
      return;
    }
    Relation relation =
        catalog
            .find(connector.relation())
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s\" does not exist".formatted(connector.relation())));
    if (Destination.of(connector.options()) == Destination.HISTORY) {
      HistoryTables.checkNew(connector, relation, catalog);
      return;
    }
    Violations.checkStored(relation);
    if (relation.key().isEmpty()
        && connector.kind() == Connector.Kind.SINK
        && connector.option(Option.KEY).isEmpty()
        && Destination.of(connector.options()) != Destination.WEBHOOK) {
      throw SqlException.notSupported("a sink of a relation with no key")
          .withDetail(
              "Give \"%s\" a key, or name one with the sink's option key."
                  .formatted(relation.name()));
    }
    if (connector.kind() == Connector.Kind.SOURCE) {
      if (!(relation instanceof Relation.Table table)) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table".formatted(relation.name()));
      }
      checkTarget(connector, table);
      if (catalog.level().isAtLeast(Level.V9)) {
        checkSharing(connector, catalog);
      }
      checkNotUsed(table.name(), catalog, _ -> false);
      catalog.find(connector.rejects()).ifPresent(found -> checkRejects(connector, found));
    }
  }

  /** The other sources that feed a source's table. */
  public static List<Connector> otherSources(Connector source, Catalog catalog) {
    return catalog.connectors().all().stream()
        .filter(other -> other.kind() == Connector.Kind.SOURCE && other.id() != source.id())
        .filter(other -> other.relation().equals(source.relation()))
        .toList();
  }

  /**
   * A Debezium source must be its table's only source. Its deletes, truncates and unsent values
   * name a row only by its key, and nothing stores which source wrote that row.
   */
  public static void checkSharing(Connector source, Catalog catalog) {
    for (Connector other : otherSources(source, catalog)) {
      if (source.isDebezium() || other.isDebezium()) {
        throw new SqlException(
                SqlState.DEPENDENTS_EXIST,
                "a Debezium source must be its table's only source, and %s feeds \"%s\" too"
                    .formatted(other, source.relation()))
            .withDetail(
                "Give each source its own table, and unite those in a view with UNION ALL.");
      }
    }
  }

  /**
   * That of a source or sink. It may have been renamed since this copy of the connector was made.
   */
  public static Relation relationOf(Connector connector, Catalog catalog) {
    return catalog
        .connectors()
        .find(connector.name())
        .filter(now -> now.id() == connector.id())
        .flatMap(now -> catalog.find(now.relation()))
        .orElseThrow(Violations::dropped);
  }

  /** The place of the column that takes each record's timestamp. */
  public static OptionalInt timestampColumn(Connector source, Relation.Table table) {
    Optional<String> name = source.option(Option.TIMESTAMP_COLUMN);
    return IntStream.range(0, table.fields().size())
        .filter(c -> name.equals(Optional.of(table.fields().get(c).name())))
        .filter(c ->
            List.of(Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ)
                .contains(table.fields().get(c).type().kind()))
        .findFirst();
  }

  private static void checkTarget(Connector source, Relation.Table table) {
    if (table.key().isEmpty() && source.readsChanges()) {
      throw Option.FORMAT.invalid("This format needs a table with a primary key.");
    }
    if (source.option(Option.TIMESTAMP_COLUMN).isPresent()
        && timestampColumn(source, table).isEmpty()) {
      throw Option.TIMESTAMP_COLUMN.invalid("It must name a timestamp column of the table.");
    }
  }

  /** An earlier source of this name may have left its table. */
  private static void checkRejects(Connector source, Relation found) {
    Relation.Table wanted = rejects(source);
    if (!(found instanceof Relation.Table table
        && !table.name().equals(source.relation())
        && table.fields().equals(wanted.fields())
        && table.primaryKey().equals(wanted.primaryKey()))) {
      throw new SqlException(
              SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(found.name()))
          .withDetail("The source needs that name for its table of bad records.");
    }
  }

  static Relation.Table table(String name, int keyWidth, Field... fields) {
    return new Relation.Table(
        Relation.UNASSIGNED,
        name,
        List.of(fields),
        IntStream.range(0, keyWidth).boxed().toList(),
        Stream.of(fields).<Expr>map(field -> new Expr.Literal(field.type(), null)).toList());
  }
}
