package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.TableBaseline;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The events of Debezium's PostgreSQL connector that could mean two things. Each method gives the
 * stall for one, unless the database's catalog settles it or the user has accepted it.
 */
final class EventDoubts {
  private static final Pattern ONLY_NULLS = Pattern.compile("\\[(?:null,)*+null]");

  private static final int SEEN_FIELDS_MAX = 4096;

  private static final String GIVE_DATABASE =
      "Give the source the option database, and take that out of unchecked, so that it can ask.";

  /** What an event tells of its connector. */
  record Sender(boolean isPostgres, boolean lacksMetadata) {
    static Sender of(ChangeEvent event) {
      return new Sender(event.isFromPostgres(), event.lacksTransactionMetadata());
    }
  }

  final UpstreamOrigin origin;

  private final Relation.Table table;
  private final Unchecked unchecked;
  private final boolean asksDatabase;
  private final int stampedColumn;
  private final Optional<TableBaseline> baseline;
  private final Connector source;
  private final Map<Sender, List<Finding>> lackingBySender = new HashMap<>();
  private final Set<String> seenFields = new HashSet<>();

  private boolean isFromDatabase;
  private boolean needsFreshCheck;
  private long lastTruncate;

  EventDoubts(Connector source, Relation.Table table) {
    this.table = table;
    stampedColumn = ConnectorTables.timestampColumn(source, table).orElse(-1);
    unchecked = new Unchecked(source);
    asksDatabase = UpstreamChecks.asks(source, Check.DATABASE);
    baseline = TableBaseline.of(source).filter(_ -> asksDatabase);
    this.source = source;
    origin = new UpstreamOrigin(source);
  }

  /** For CREATE SOURCE. */
  static void refuseIfLacking(Connector source, Sender sender) {
    List<Finding> lacking = lacking(source, sender);
    if (!lacking.isEmpty()) {
      throw new Unchecked(source).refusal(lacking);
    }
  }

  /** What a source lacks to follow a database. */
  private static List<Finding> lacking(Connector source, Sender sender) {
    boolean isPostgres = sender.isPostgres();
    List<Finding> missing = new ArrayList<>();
    whyTorn(source, sender)
        .map(why ->
            Check.TRANSACTIONS.found(
                "a source cannot keep a database's transactions whole " + why,
                "A version may hold a part of one, so a rule that compares rows may fire for a moment."
                    + (isPostgres
                        ? " CREATE SUBSCRIPTION reads PostgreSQL itself, and keeps them whole."
                        : "")))
        .ifPresent(missing::add);
    if (isPostgres && source.option(Option.CONNECTOR).isEmpty()) {
      missing.add(
          Check.CONNECTOR.found(
              "the events of Debezium for PostgreSQL do not show whether its settings drop or change data, or whether it has stopped",
              "Give the source the option connector, such as 'http://connect:8083/connectors/NAME'."));
    }
    if (isPostgres && source.option(Option.DATABASE).isEmpty()) {
      missing.add(
          Check.DATABASE.found(
              "the events of Debezium for PostgreSQL do not show all changes of some tables",
              "Give the source the options database, such as 'host:5432/NAME', database_username and database_password."));
    }
    return new Unchecked(source).without(missing);
  }

  private static Optional<String> whyTorn(Connector source, Sender sender) {
    if (source.partitions() > SourceFamily.PARTITIONS_MAX) {
      return Optional.of(
          "across more than %d partitions of a topic".formatted(SourceFamily.PARTITIONS_MAX));
    }
    return sender.lacksMetadata()
        ? Optional.of("unless the connector has provide.transaction.metadata=true")
        : Optional.empty();
  }

  /** For an event of any database. Its topic may have been empty at CREATE SOURCE. */
  Optional<SqlException> ofOrigin(ChangeEvent event) {
    isFromDatabase = event.isFromDatabase();
    Optional<SqlException> foreign = origin.check(event);
    if (foreign.isPresent() || !isFromDatabase) {
      return foreign;
    }
    boolean isOfOther = !event.isFromPostgres() && !event.hasWalPlace();
    if (isOfOther && !hasRevision(event)) {
      return fault(
          Check.EVENTS.found(
              "a connector sends events again after a crash, which for this database would take rows back to earlier values",
              "Follow the topic with a table whose revision column is one that the database raises with each change of a row."));
    }
    if (isOfOther && event.lacksPlace()) {
      return fault(
          Check.EVENTS.found(
              "a connector sends events again after a crash, and this one's have no place in the database's log by which to know them",
              "Flatten the events with their deletes, use the format upsert, and never give a deleted key a lower revision."));
    }
    return Optional.of(
            lackingBySender.computeIfAbsent(Sender.of(event), sender -> lacking(source, sender)))
        .filter(lacking -> !lacking.isEmpty())
        .map(unchecked::stall);
  }

  /** A record's timestamp will not do, nor will a default: a repeat gets a new one. */
  private boolean hasRevision(ChangeEvent event) {
    return table.options().revision().stream()
        .anyMatch(c -> c != stampedColumn && (event.after.isEmpty() || event.after.has(c)));
  }

  /** Whether the last event was. */
  boolean isFromDatabase() {
    return isFromDatabase;
  }

  /** Says once that an event has come which only the catalog as it is now can settle. */
  boolean takeNeedForFreshCheck() {
    boolean needs = needsFreshCheck;
    needsFreshCheck = false;
    return needs;
  }

  /** The transaction of the last truncate, or 0. */
  long lastTruncate() {
    return lastTruncate;
  }

  /** For any event. {@code omitted} are the columns with no default that its new row lacks. */
  Optional<SqlException> ofRow(ChangeEvent event, List<Integer> omitted) {
    if (event.op().equals("t")) {
      lastTruncate = event.transactionId().orElse(lastTruncate);
    }
    for (int c : omitted) {
      // A column is added here first. Until the database has it too, no event can.
      if (!lacks(c)) {
        return fault(
            Check.COLUMNS.found(
                "an event lacks the added column \"%s\"".formatted(nameOf(c)),
                "The database may not have had it yet, or may never send it, as with a generated one. To store NULL, use "
                    + unchecked.alter("partial = 'replace'")));
      }
    }
    for (int c = 0; c < table.fields().size(); c++) {
      if (event.after.isArray(c) && ONLY_NULLS.matcher(event.after.given(c)).matches()) {
        return stall(
            Check.ARRAYS.found(
                "an array in \"%s\" has only NULLs, which is also how Debezium sends one of several dimensions"
                    .formatted(nameOf(c)),
                "Store such values as jsonb in the database."));
      }
    }
    return Optional.empty();
  }

  /** For an event that lacks a followed column, and has a field which the database did not have. */
  Optional<SqlException> ofNames(ChangeEvent event) {
    if (baseline.isEmpty() || event.after.unknownFields().isEmpty()) {
      return Optional.empty();
    }
    // The baseline must have a new column before its values are dropped, or adding it here would
    // pass.
    for (String field : event.after.unknownFields()) {
      if (seenFields.size() < SEEN_FIELDS_MAX && seenFields.add(field)) {
        needsFreshCheck |= baseline.get().lacks(field);
      }
    }
    for (int c = 0; c < table.fields().size(); c++) {
      if (event.after.has(c) || c == stampedColumn || lacks(c)) {
        continue;
      }
      for (String field : event.after.unknownFields()) {
        if (baseline.get().lacks(field)) {
          return fault(
              Check.COLUMNS.found(
                  "an event lacks the column \"%s\", and has the unknown field \"%s\""
                      .formatted(nameOf(c), field),
                  "If the column was renamed in the database, give it the field's name here too. If it was dropped, drop it here."));
        }
      }
    }
    return Optional.empty();
  }

  /** For a delete whose key has a {@linkplain ReplicaIdentity filler}, or has nothing else. */
  Optional<SqlException> ofFiller(boolean isWholeKey) {
    needsFreshCheck |= asksDatabase && isWholeKey;
    return asksDatabase
        ? Optional.empty()
        : fault(
            Check.REPLICA_IDENTITY.found(
                "the key of a deleted row has a zero or a default, which is also what Debezium writes if the table's replica identity is another index",
                GIVE_DATABASE));
  }

  /** Whether the checks of the database's table are made. */
  boolean asksDatabase() {
    return asksDatabase;
  }

  /** For a row that leaves a key which its own transaction has given out: {@link CreatedKeys}. */
  Optional<SqlException> ofReusedKey() {
    return fault(
        Check.KEY.found(
            "a row leaves a key that the same transaction has given out, which under a deferrable key may be another row",
            GIVE_DATABASE));
  }

  /** For a row that gets another key, and has a placeholder. */
  Optional<SqlException> ofMovedValue() {
    return stall(
        Check.PLACEHOLDERS.found(
            "a row has changed its key, and a large value was not sent. If Connect is sending this again, the old key may have another row's value by now",
            "Give the database's table REPLICA IDENTITY FULL, so that later changes have their values."));
  }

  private boolean lacks(int column) {
    return baseline.isPresent() && baseline.get().lacks(nameOf(column));
  }

  private String nameOf(int column) {
    return table.fields().get(column).name();
  }

  private static Optional<SqlException> fault(Finding finding) {
    return Optional.of(Finding.error(List.of(finding)));
  }

  /** For a doubt that nobody but the user can settle. */
  private Optional<SqlException> stall(Finding finding) {
    return unchecked.without(List.of(finding)).stream()
        .findFirst()
        .map(List::of)
        .map(unchecked::stall);
  }
}
