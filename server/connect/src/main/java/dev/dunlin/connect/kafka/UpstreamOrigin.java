package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.syntax.Literals;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The one table of one connector that a Debezium source follows. Two tables may have the same key,
 * and a delete in one would then take the other's row. So the source logs where its first event is
 * from, before it saves that, and stalls at an event from anywhere else.
 */
final class UpstreamOrigin {
  /**
   * Where an event says that it is from.
   *
   * @param prefix the connector's {@code topic.prefix}
   * @param table with its schema
   */
  record Name(String prefix, String database, String table) {
    /** As {@link Option#EVENT_ORIGIN} keeps it, so it must not change. */
    String text() {
      return "%s in the database \"%s\" of the connector \"%s\"".formatted(table, database, prefix);
    }
  }

  private final Connector source;

  /** That of all the events which this reader has taken. */
  private @Nullable Name followed;

  UpstreamOrigin(Connector source) {
    this.source = source;
  }

  /**
   * The table that a source follows, as {@link SourceFamily#tableKey} has it, if that is known. The
   * topic's name counts if it has Debezium's own form, or if the database has such a table.
   */
  static Optional<String> tableOf(Connector source) {
    boolean isNamed =
        source.option(Option.DATABASE_TABLE).isPresent()
            || UpstreamChecks.asks(source, Check.DATABASE);
    if (isNamed) {
      return Optional.of(SourceFamily.tableKey(UpstreamChecks.tableName(source).toString()));
    }
    String table = SourceFamily.tableKey(source.topic());
    return source
        .option(Option.EVENT_TABLE)
        .or(() ->
            Optional.of(table)
                .filter(_ -> source.topic().equals(SourceFamily.prefixOf(source) + table)));
  }

  /**
   * For a source that has no event yet. The other sources of its connector must know of it before
   * its first transaction, or they would save that without its part. It may ask the brokers.
   */
  static Optional<Finding> whyUntold(Connector source, Topic topic) {
    if (!source.isDebezium()
        || new Unchecked(source).has(Check.TRANSACTIONS)
        || (tableOf(source).isPresent() && knowsConnector(source, topic))) {
      return Optional.empty();
    }
    return Optional.of(
        Check.TRANSACTIONS.found(
            "the topic has no event, and nothing says which connector and table it is for, so other sources could not wait for its part of a transaction",
            "Give the source the option connector, or that one's topic_prefix, and the option database_table."));
  }

  /** A transformation may give a topic any name, but Debezium's prefix has a transaction topic. */
  private static boolean knowsConnector(Connector source, Topic topic) {
    return source.option(Option.TOPIC_PREFIX).isPresent()
        || topic.hasSibling(SourceFamily.prefixOf(source) + "transaction");
  }

  /** Takes the next event, and gives the stall if that is of another table. */
  Optional<SqlException> check(ChangeEvent event) {
    Name name = event.origin().orElse(null);
    if (name == null || name.equals(followed)) {
      return Optional.empty();
    }
    if (followed == null && fits(name)) {
      followed = name;
      return Optional.empty();
    }
    String options =
        "topic_prefix = %s, database_table = %s"
            .formatted(Literals.quote(name.prefix()), Literals.quote(name.table()));
    return Optional.of(
        Finding.error(
            List.of(
                Check.EVENTS.found(
                    "an event is from %s, which is not the table that the source follows"
                        .formatted(name.text()),
                    "Give each of the database's tables its own topic, source and table, and unite those in a view with UNION ALL. Only if this is the same table under another name, set the source's options "
                        + options))));
  }

  /** What to log before the first event is saved. It is empty once that is done. */
  Map<Option, String> optionsToLog() {
    return followed == null || source.option(Option.EVENT_ORIGIN).isPresent()
        ? Map.of()
        : Map.of(
            Option.EVENT_ORIGIN,
            followed.text(),
            Option.TOPIC_PREFIX,
            followed.prefix(),
            Option.EVENT_TABLE,
            SourceFamily.tableKey(followed.table()));
  }

  private boolean fits(Name name) {
    return source.option(Option.EVENT_ORIGIN).stream().allMatch(name.text()::equals)
        && source.option(Option.TOPIC_PREFIX).stream().allMatch(name.prefix()::equals)
        && tableOf(source.with(Map.of(Option.TOPIC_PREFIX, name.prefix()))).stream()
            .allMatch(SourceFamily.tableKey(name.table())::equals);
  }
}
