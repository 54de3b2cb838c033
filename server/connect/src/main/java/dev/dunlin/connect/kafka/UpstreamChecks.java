package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.EarlierChanges;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.TableBaseline;
import dev.dunlin.connect.upstream.TableChecks;
import dev.dunlin.connect.upstream.UpstreamDatabase;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.FormerNames;
import dev.dunlin.plan.connect.Option;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.KafkaException;

/** Asks a Debezium source's connector and database what its events cannot tell. */
final class UpstreamChecks {
  /** A table of the database. */
  record TableName(String schema, String name) {
    @Override
    public String toString() {
      return schema + "." + name;
    }
  }

  /**
   * What they have said at one time.
   *
   * @param lacksTable whether the database has answered, and has no such table
   * @param failure why one of them could not be asked
   */
  record Answers(
      Optional<ConnectApi.Answer> connector,
      Optional<UpstreamTable> table,
      boolean lacksTable,
      Optional<SqlException> failure) {}

  /** For a large array of any other type that was not sent, Debezium writes NULL, or stops. */
  private static final Set<String> ARRAYS_WITH_PLACEHOLDERS =
      Set.of("_text", "_varchar", "_int4", "_int8", "_uuid");

  private final Connector source;

  private final Optional<ConnectApi> connector;
  private final Optional<UpstreamDatabase> database;

  /** Throws an error for the client if the options are wrong. */
  UpstreamChecks(Connector source) {
    this.source = source;

    connector =
        asks(source, Check.CONNECTOR) ? Optional.of(new ConnectApi(source)) : Optional.empty();
    database =
        asks(source, Check.DATABASE) ? Optional.of(new UpstreamDatabase(source)) : Optional.empty();
  }

  /** Whether a source asks its {@link Check#CONNECTOR} or its {@link Check#DATABASE}. */
  static boolean asks(Connector source, Check whom) {
    return source.option(whom == Check.CONNECTOR ? Option.CONNECTOR : Option.DATABASE).isPresent()
        && !new Unchecked(source).has(whom);
  }

  /**
   * Refuses a statement that would leave a source with a fault, or else gives the options to log
   * with it. It blocks.
   *
   * @param given the options that the statement sets
   */
  static Map<Option, String> preflight(Connector source, Set<Option> given, Relation.Table local) {
    boolean callsForCheck = given.stream().anyMatch(UpstreamChecks::callsForCheck);
    if (!source.format().equals("debezium")) {
      if (callsForCheck
          || given.contains(Option.TOPIC_PREFIX)
          || !source.list(Option.UNCHECKED).stream()
              .map(String::strip)
              .allMatch(Check.PLACEHOLDERS.word()::equalsIgnoreCase)) {
        throw Option.FORMAT.invalid(
            "Only the format debezium has a connector and a database to check.");
      }
      return Map.of();
    }
    new Unchecked(source).checkNames();
    UpstreamChecks checks = new UpstreamChecks(source);
    Map<Option, String> learned = new TreeMap<>();
    if (given.contains(Option.TOPIC) || given.contains(Option.START_OFFSETS)) {
      learned.put(Option.JOINED_MILLIS, Long.toString(System.currentTimeMillis()));
    }
    if (given.contains(Option.DATABASE_TABLE)) {
      learned.put(Option.EVENT_ORIGIN, "");
    }
    if (!callsForCheck) {
      return learned;
    }
    Answers answers = checks.ask();
    if (answers.failure().isPresent()) {
      throw answers.failure().get();
    }
    List<Finding> faults = checks.faults(answers, local);
    if (!faults.isEmpty()) {
      throw Finding.error(faults);
    }
    // The rows of a snapshot do not show this.
    if (given.contains(Option.TOPIC)
        && answers
            .connector()
            .filter(answer -> answer.settings().lacksTransactionMetadata())
            .isPresent()) {
      EventDoubts.refuseIfLacking(
          source, new EventDoubts.Sender(answers.table().isPresent(), true));
    }
    answers
        .connector()
        .flatMap(answer -> answer.settings().prefix())
        .filter(prefix -> !prefix.isEmpty())
        .ifPresent(prefix -> learned.put(Option.TOPIC_PREFIX, prefix));
    if (source.option(Option.ACCEPT_TABLE).isPresent()) {
      learned.putAll(FormerNames.accepted(source, local));
      learned.putAll(
          Map.of(
              Option.ACCEPT_TABLE,
              "",
              Option.PAST_FAULT,
              "",
              Option.EARLIER_CHANGES,
              "",
              Option.TABLE_BASELINE,
              ""));
    }
    if (TableBaseline.of(source.with(learned)).isEmpty() && answers.table().isPresent()) {
      learned.putAll(checks.firstBaseline(answers.table().get(), local));
    }
    return learned;
  }

  /**
   * The options for a source that has no baseline, with what may have happened before. It blocks.
   */
  Map<Option, String> firstBaseline(UpstreamTable table, Relation.Table local) {
    List<OptionalLong> oldest =
        source.option(Option.ACCEPT_TABLE).isPresent() ? List.of() : oldestTransactions(local);
    return Map.of(
        Option.TABLE_BASELINE,
        TableBaseline.of(table, local).text(),
        Option.EARLIER_CHANGES,
        EarlierChanges.text(earlierChanges(table, local, oldest)),
        Option.COMPARISON_DUE,
        "true");
  }

  private List<OptionalLong> oldestTransactions(Relation.Table local) {
    try (Topic topic = new Topic(source)) {
      return FirstEvents.of(source, local, topic).stream().map(ChangeEvent::transactionId).toList();
    } catch (KafkaException cause) {
      throw unanswered("the brokers", cause);
    }
  }

  private List<Finding> earlierChanges(
      UpstreamTable table, Relation.Table local, List<OptionalLong> transactions) {
    if (transactions.isEmpty()) {
      return List.of();
    }
    try (Connection connection = database.orElseThrow().connect()) {
      return EarlierChanges.find(connection, table, local, transactions);
    } catch (SQLException cause) {
      throw unanswered("the database", cause);
    }
  }

  /** Any other ALTER must work while the connector or the database is down. */
  private static boolean callsForCheck(Option option) {
    return option == Option.ACCEPT_TABLE || option.sqlName().matches("(connector|database).*");
  }

  boolean asksAnybody() {
    return connector.isPresent() || database.isPresent();
  }

  /** Blocks. */
  Answers ask() {
    TableName name = tableName(source);
    Optional<SqlException> failure = Optional.empty();
    Optional<ConnectApi.Answer> answer = Optional.empty();
    if (connector.isPresent()) {
      try {
        answer = Optional.of(connector.get().ask());
      } catch (IOException | GeneralSecurityException | RuntimeException cause) {
        failure = Optional.of(unanswered("Kafka Connect", cause));
      }
    }
    if (database.isEmpty()) {
      return new Answers(answer, Optional.empty(), false, failure);
    }
    try (Connection connection = database.get().connect()) {
      Optional<UpstreamTable> table = UpstreamTable.read(connection, name.schema(), name.name());
      return new Answers(answer, table, table.isEmpty(), failure);
    } catch (SQLException | RuntimeException cause) {
      return new Answers(
          answer, Optional.empty(), false, Optional.of(unanswered("the database", cause)));
    }
  }

  /** Why the events that are written now could make the table wrong. */
  List<Finding> faults(Answers answers, Relation.Table local) {
    List<Finding> faults = new ArrayList<>();
    Optional<DebeziumSettings> settings = answers.connector().map(ConnectApi.Answer::settings);
    settings.ifPresent(known -> faults.addAll(known.findings(source.topic(), tableName(source))));
    if (answers.lacksTable()) {
      faults.add(
          Check.DATABASE.found(
              "the database has no table " + tableName(source),
              "If it has another name, give that as the option database_table."));
    }
    answers
        .table()
        .ifPresent(table -> {
          faults.addAll(
              TableChecks.of(table, local, settings.flatMap(DebeziumSettings::publication)));
          TableChecks.ofArrays(table, local, ARRAYS_WITH_PLACEHOLDERS).ifPresent(faults::add);
          for (UpstreamTable.Column column : table.columnsFollowedBy(local)) {
            settings
                .flatMap(known -> known.ofColumn(tableName(source) + "." + column.name()))
                .ifPresent(faults::add);
            if (column.baseType().equals("timestamp")
                && settings.filter(DebeziumSettings::hidesTimeUnits).isPresent()) {
              String name = local.fields().get(column.placeIn(local).orElseThrow()).name();
              new TimeUnits(source).misfit(name, column.baseModifier()).ifPresent(faults::add);
            }
          }
        });
    faults.addAll(misfits(answers, local));
    return faults;
  }

  /** The columns that get {@linkplain DebeziumTypes other values} than the database has. */
  private static List<Finding> misfits(Answers answers, Relation.Table local) {
    boolean hasSchemas =
        answers.connector().filter(answer -> answer.settings().lacksSchemas()).isEmpty();
    return answers.table().stream()
        .flatMap(table -> table.columnsFollowedBy(local).stream())
        .map(column ->
            DebeziumTypes.misfit(
                column, local.types().get(column.placeIn(local).orElseThrow()), hasSchemas))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Debezium names a topic by a prefix, the schema and the table. */
  static TableName tableName(Connector source) {
    String text = source.option(Option.DATABASE_TABLE).orElse(source.topic());
    List<String> parts = List.of(text.split("\\.", -1));
    return new TableName(
        parts.size() > 1 ? parts.get(parts.size() - 2) : "public", parts.getLast());
  }

  private SqlException unanswered(String whom, Exception cause) {
    return new SqlException(SqlState.CONNECTION_FAILURE, "could not ask " + whom)
        .withDetail(Outcomes.describe(cause, source));
  }
}
