package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * What a Debezium event says of its database's transaction.
 *
 * @param id empty if it is in none, like a row of a snapshot
 * @param order its place among the transaction's events of its table, from 1. It is 0 unless the
 *     connector has {@code provide.transaction.metadata}
 * @param prefix that of the connector's topics
 * @param lastCommit in PostgreSQL's WAL, where the commit before this transaction's is, or 0
 * @param lsn where the event is there, or 0
 * @param commitMillis by the database's clock, or 0
 * @param place in another database's log. A row of a snapshot has none
 */
record TransactionMark(
    String id,
    long order,
    String table,
    String prefix,
    long lastCommit,
    long lsn,
    long commitMillis,
    Optional<LogPlace> place) {
  static final Pattern SEQUENCE = Pattern.compile("\\[(?:null|\"(\\d{1,18})\"),\"(\\d{1,18})\"]");

  /** Empty for a tombstone, or a record that cannot be read. */
  static Optional<TransactionMark> of(Envelope envelope, byte @Nullable [] value) {
    if (value == null) {
      return Optional.empty();
    }
    Map<String, String> source = new HashMap<>();
    Map<String, String> transaction = new HashMap<>();
    try {
      var _ = envelope.open(value, parser -> read(parser, source, transaction));
    } catch (SqlException _) {
      return Optional.empty();
    }
    return Optional.of(of(source, transaction));
  }

  /** From the plain fields of an event's blocks of these names. */
  static TransactionMark of(Map<String, String> source, Map<String, String> transaction) {
    // PostgreSQL's connector ends the other id with each event's own place in the WAL.
    String id = source.getOrDefault("txId", transaction.getOrDefault("id", ""));
    boolean isStreamed = source.getOrDefault("snapshot", "false").equals("false");
    Matcher sequence = SEQUENCE.matcher(source.getOrDefault("sequence", ""));
    boolean hasSequence = sequence.matches();
    return new TransactionMark(
        isStreamed ? id : "",
        number(transaction.get("data_collection_order")),
        tableOf(source),
        source.getOrDefault("name", ""),
        hasSequence ? number(sequence.group(1)) : 0,
        hasSequence ? number(sequence.group(2)) : 0,
        number(source.get("ts_ms")),
        LogPlace.of(source).filter(_ -> isStreamed));
  }

  /** Whether its transaction was committed before the other's, so that Connect repeats it. */
  boolean isBefore(TransactionMark other) {
    return lsn > 0 && lastCommit < other.lastCommit && lsn <= other.lastCommit;
  }

  /** Unlike {@link #isBefore}, it is not deceived by a database that was restored. */
  boolean isSurelyBefore(TransactionMark other) {
    return other.hasPlace() && isBefore(other) && commitMillis <= other.commitMillis;
  }

  /** Whether it is a change with a place in its database's log. */
  boolean hasPlace() {
    return place.isPresent() || (!id.isEmpty() && lsn > 0);
  }

  boolean hasPlaceOf(TransactionMark other) {
    return (place.isPresent() ? place.equals(other.place) : id.equals(other.id) && lsn == other.lsn)
        && commitMillis == other.commitMillis;
  }

  /** Whether one sending could not have it after the other. The rows of a COPY share places. */
  boolean stepsBackFrom(TransactionMark other) {
    return hasEarlierPlaceThan(other)
        || (id.equals(other.id)
            ? lsn < other.lsn || (lsn == other.lsn && order > 0 && order <= other.order)
            : isBefore(other));
  }

  /** For other databases than PostgreSQL, whose times need not follow their logs. */
  boolean hasEarlierPlaceThan(TransactionMark other) {
    return place.isPresent() && other.place.filter(place.get()::isBefore).isPresent();
  }

  private static void read(
      JsonParser parser, Map<String, String> source, Map<String, String> transaction) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      if (name.equals("source")) {
        readScalars(parser, source);
      } else if (name.equals("transaction")) {
        readScalars(parser, transaction);
      } else {
        parser.skipChildren();
      }
    }
  }

  /**
   * With its schema, or its database if that has no schemas. {@code source} is an event's block.
   */
  static String tableOf(Map<String, String> source) {
    return source.getOrDefault("schema", source.get("db")) + "." + source.get("table");
  }

  /** Takes the plain fields of the value that the parser is at, if that is an object. */
  static void readScalars(JsonParser parser, Map<String, String> into) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return;
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
        into.put(name, parser.getString());
      }
      parser.skipChildren();
    }
  }

  private static long number(@Nullable String text) {
    try {
      return text == null ? 0 : Long.parseLong(text);
    } catch (NumberFormatException _) {
      return 0;
    }
  }
}
