package dev.dunlin.plan.connect;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Every option of a source or sink. No other setting ever reaches a Kafka client. */
public enum Option {
  BROKERS(Use.CONNECTION),
  SECURITY_PROTOCOL(Use.CONNECTION, "plaintext", "ssl", "sasl_ssl", "sasl_plaintext"),
  SASL_MECHANISM(Use.CONNECTION, "plain", "scram-sha-256", "scram-sha-512"),
  SASL_USERNAME(Use.CONNECTION),
  SASL_PASSWORD(Use.CONNECTION),
  SSL_CA(Use.CONNECTION),
  SSL_CERTIFICATE(Use.CONNECTION),
  SSL_KEY(Use.CONNECTION),
  TOPIC(Use.FIXED),
  FORMAT(Use.FIXED, "json", "avro", "upsert", "debezium"),
  SCHEMA_REGISTRY(Use.CONNECTION),
  SCHEMA_REGISTRY_USERNAME(Use.CONNECTION),
  SCHEMA_REGISTRY_PASSWORD(Use.CONNECTION),
  SCHEMA_REGISTRY_SSL_CA(Use.CONNECTION),
  KEY_FORMAT(Use.SOURCE, "default", "integer", "uuid", "bytes"),
  PATHS(Use.SOURCE),
  START(Use.FIXED_SOURCE),
  TIMESTAMP_COLUMN(Use.FIXED_SOURCE),
  START_OFFSETS(Use.SOURCE),
  DECIMALS(Use.SOURCE, "base64", "text"),
  TIMESTAMPS(Use.SOURCE),
  PARTIAL(Use.SOURCE, "reject", "replace"),
  /**
   * Lets a source take records whose unknown fields may be meant for a column. It is empty because
   * a renamed field's values would be lost in silence. Name the fields that no column is to get.
   * See journal/bugs/source-misreads-values.md.
   */
  IGNORE_FIELDS(Use.SOURCE),
  EXTRA_DECIMALS(Use.SOURCE, "reject", "round"),
  SKIP_CORRECTIONS(Use.SOURCE),
  /**
   * Keeps a source running though keys have moved between partitions. It is unset because an old
   * value may then replace a newer one. Set it if no row ever changes. See
   * journal/bugs/source-reorders-a-grown-topic.md.
   */
  ACCEPT_PARTITIONS(Use.SOURCE),
  CONNECTOR(Use.SOURCE),
  CONNECTOR_USERNAME(Use.SOURCE),
  CONNECTOR_PASSWORD(Use.SOURCE),
  CONNECTOR_SSL_CA(Use.SOURCE),
  DATABASE(Use.SOURCE),
  DATABASE_USERNAME(Use.SOURCE),
  DATABASE_PASSWORD(Use.SOURCE),
  DATABASE_SSL_MODE(Use.SOURCE, "prefer", "verify-full"),
  DATABASE_SSL_CA(Use.SOURCE),
  DATABASE_TABLE(Use.SOURCE),
  /**
   * Ends a stall for a change of the upstream table. It is unset because the rows here may then
   * differ from that table's. Set it once they have been mended. See journal/debezium-refusals.md.
   */
  ACCEPT_TABLE(Use.ALTERED_SOURCE, "true"),
  UNCHECKED(Use.SOURCE),
  /** Only formats 7 and 8 wrote it, and nothing reads it. */
  NEEDS_CHECKS(Use.LEARNED),
  JOINED_MILLIS(Use.LEARNED),
  /** The {@code topic.prefix} of a Debezium source's connector. That, or an event, may tell it. */
  TOPIC_PREFIX(Use.SOURCE),
  /**
   * The schema and the table that its first event has named, as a topic's name would spell them.
   */
  EVENT_TABLE(Use.LEARNED),
  /** The exact names of that event's table, database and connector. */
  EVENT_ORIGIN(Use.LEARNED),
  TABLE_BASELINE(Use.LEARNED),
  PAST_FAULT(Use.LEARNED),
  EARLIER_CHANGES(Use.LEARNED),
  COMPARISON_DUE(Use.LEARNED),
  REWIND(Use.ALTERED_SOURCE),
  PAUSED(Use.SINK, "true", "false"),
  KEY(Use.STATEMENT),
  SNAPSHOT(Use.STATEMENT, "true", "false"),
  /**
   * Lets a stalled sink go on with a snapshot. It is unset because a row that came and went in the
   * gap is then never sent. Set it once that loss is accepted. See
   * journal/bugs/sink-skips-changes-after-a-long-stall.md.
   *
   * <p>It is logged as the version up to which changes may be skipped.
   */
  ACCEPT_GAP(Use.STATEMENT, "true"),
  URL(Use.STATEMENT),
  AUTHORIZATION(Use.STATEMENT),
  /** The full name of a history sink's table. See {@link HistoryTables}. */
  INTO(Use.STATEMENT),
  /** That of a new history table. It is logged in microseconds. */
  RETENTION(Use.STATEMENT),
  START_VERSION(Use.LEARNED),
  LAYOUT(Use.LEARNED),
  /** Names the history from which a webhook's receiver has its rows. */
  HISTORY(Use.LEARNED),
  /** The first version after the cluster last went back to copies of its folders. */
  COPIES_ACCEPTED(Use.LEARNED),
  /**
   * A restore sets a sink's to {@link Connector#RESTORED}. To log a number in its place makes the
   * cluster's versions skip to that.
   */
  TAKEOVER_VERSION(Use.LEARNED),
  /**
   * The version at which an upgrade ended the changes of a sink's view, until that gap is settled.
   */
  UPGRADED_AT(Use.LEARNED),
  /** See {@link AvroKeyNames}. */
  KEY_NAMES(Use.LEARNED),
  /**
   * Lets a drop or refresh succeed without dropping the old slot. It is off because a slot that is
   * left behind makes PostgreSQL keep its log. Turn it on if the database is gone. See
   * journal/postgresql-subscriptions.md.
   */
  KEEP_SLOT(Use.STATEMENT, "true", "false"),
  /** It is logged empty, and its parts as the options of a database. */
  CONNECTION_STRING(Use.STATEMENT),
  PUBLICATION(Use.STATEMENT),
  REFRESH(Use.STATEMENT),
  SLOT(Use.LEARNED),
  TABLES(Use.LEARNED),
  REWINDS(Use.LEARNED),
  /** Only format 8 wrote it, and nothing reads it. */
  FIRST_OFFSETS(Use.LEARNED),
  FORMER_NAMES(Use.LEARNED),
  /** See {@link FormerNames#droppedPaths}. */
  DROPPED_PATHS(Use.LEARNED),
  /** See {@link FedColumns}. */
  FED_COLUMNS(Use.LEARNED),
  /** See {@link FormerNames#accepted}. */
  ACCEPTED_NAMES(Use.LEARNED),
  /** Only format 8 logged it, and nothing reads it. */
  ROUNDED_COLUMN(Use.LEARNED),
  FORMER_DEFAULTS(Use.LEARNED),
  KEYS_MOVED(Use.LEARNED),
  SCAN_DUE(Use.LEARNED),
  BACKLOG_ENDS(Use.LEARNED),
  TOPIC_ID(Use.LEARNED),
  PARTITIONS(Use.LEARNED);

  /** Who may give an option, and when. */
  private enum Use {
    CONNECTION,
    FIXED,
    SOURCE,
    FIXED_SOURCE,
    ALTERED_SOURCE,
    SINK,
    /**
     * A clause of a statement on a subscription gives it, or a sink's {@link Destination} offers
     * it.
     */
    STATEMENT,
    /** The nodes find it out, and no user gives it. */
    LEARNED
  }

  private static final int CHARACTERS_MAX = 1 << 16;

  private final Use use;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> choices;

  Option(Use use, String... choices) {
    this.use = use;
    this.choices = List.of(choices);
  }

  /** Those that a CREATE may give, or an ALTER. */
  public static List<Option> offered(Connector.Kind kind, boolean creates) {
    if (kind == Connector.Kind.SUBSCRIPTION) {
      return creates ? List.of(DATABASE_SSL_CA) : List.of(DATABASE_SSL_CA, KEEP_SLOT);
    }
    return Stream.of(values())
        .filter(option ->
            switch (option.use) {
              case CONNECTION -> true;
              case FIXED -> creates;
              case SOURCE -> kind == Connector.Kind.SOURCE;
              case FIXED_SOURCE -> creates && kind == Connector.Kind.SOURCE;
              case ALTERED_SOURCE -> !creates && kind == Connector.Kind.SOURCE;
              case SINK -> kind == Connector.Kind.SINK;
              case STATEMENT, LEARNED -> false;
            })
        .toList();
  }

  /** Those whose values nothing may show. */
  public static List<Option> secrets() {
    return List.of(
        URL,
        AUTHORIZATION,
        CONNECTION_STRING,
        SASL_PASSWORD,
        SSL_KEY,
        CONNECTOR_PASSWORD,
        SCHEMA_REGISTRY_PASSWORD,
        DATABASE_PASSWORD);
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The value in its usual spelling. */
  public String checked(String value) {
    if (value.length() > CHARACTERS_MAX) {
      throw invalid("It may have at most %d characters.".formatted(CHARACTERS_MAX));
    }
    if (choices.isEmpty()) {
      return value;
    }
    // An option with one choice is an order, which has no default to go back to.
    if (value.isEmpty() && choices.size() > 1) {
      // With no value at all, it would have the default of format 5.
      return this == PARTIAL ? "reject" : value;
    }
    String choice = value.toLowerCase(Locale.ROOT);
    if (!choices.contains(choice)) {
      throw invalid("It is one of: " + String.join(", ", choices) + ".");
    }
    return choice;
  }

  /** It does not repeat the value, which may be a secret. */
  public SqlException invalid(String advice) {
    return new SqlException(
            SqlState.INVALID_PARAMETER, "invalid value for option \"%s\"".formatted(sqlName()))
        .withDetail(advice);
  }

  static void write(Map<Option, String> options, WireWriter out) {
    out.writeMap(
        new TreeMap<>(options),
        (option, to) -> to.writeString(option.name()),
        (value, to) -> to.writeString(value));
  }

  static Map<Option, String> read(WireReader in) {
    return in.readMap(from -> valueOf(from.readString()), WireReader::readString);
  }
}
