package dev.dunlin.connect.kafka;

import dev.dunlin.core.Field;
import dev.dunlin.rows.json.JsonRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The parts of a Debezium change event that matter. One thread reads many events with one of these.
 */
final class ChangeEvent {
  final JsonRow before;
  final JsonRow after;
  private String op = "";

  /** The plain fields of its block {@code source}, if they are not null. */
  private final Map<String, String> source = new HashMap<>();

  /** The same for its block {@code transaction}. */
  private final Map<String, String> transaction = new HashMap<>();

  private boolean hasTransactionBlock;

  ChangeEvent(List<Field> fields) {
    before = new JsonRow(fields);
    after = new JsonRow(fields);
  }

  String op() {
    return op;
  }

  /** Takes the event that the parser is at, in place of the last. */
  void read(JsonParser parser) {
    before.clear();
    after.clear();
    op = "";
    source.clear();
    transaction.clear();
    hasTransactionBlock = false;
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw JsonRow.invalid("expected an object");
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "before" -> before.read(parser);
        case "after" -> after.read(parser);
        case "op" -> op = parser.skipChildren().getString();
        case "source" -> TransactionMark.readScalars(parser, source);
        case "transaction" -> {
          hasTransactionBlock = true;
          TransactionMark.readScalars(parser, transaction);
        }
        default -> parser.skipChildren();
      }
    }
  }

  TransactionMark mark() {
    return TransactionMark.of(source, transaction);
  }

  /** Where a read is in its snapshot, as in {@code first}, {@code true} or {@code last}. */
  String snapshot() {
    return source.getOrDefault("snapshot", "");
  }

  /** The id of PostgreSQL's transaction, or the empty text. */
  String transaction() {
    return source.getOrDefault("txId", "");
  }

  /** Whether it says that it is its transaction's first event of this table. */
  boolean beginsTransaction() {
    return "1".equals(transaction.get("data_collection_order"));
  }

  /** Whether it says that it is from a database. Other programs write this format too. */
  boolean isFromDatabase() {
    return source.containsKey("connector") && source.containsKey("db");
  }

  /** Whether it is from a connector that does not tell where transactions end. */
  boolean lacksTransactionMetadata() {
    return !hasTransactionBlock && !op.equals("r");
  }

  boolean isFromPostgres() {
    return isFromDatabase() && "postgresql".equals(source.get("connector"));
  }

  OptionalLong transactionId() {
    return transaction().matches("\\d{1,18}")
        ? OptionalLong.of(Long.parseLong(transaction()))
        : OptionalLong.empty();
  }

  /**
   * Whether it is a change with no place in a log, by which {@link ResentEvents} knows a repeat.
   */
  boolean lacksPlace() {
    return !op.equals("r") && LogPlace.of(source).isEmpty();
  }

  /** Whether it has a place in a WAL like PostgreSQL's. */
  boolean hasWalPlace() {
    return source.containsKey("txId")
        && TransactionMark.SEQUENCE.matcher(source.getOrDefault("sequence", "")).matches();
  }

  /** Empty if it names no table. */
  Optional<UpstreamOrigin.Name> origin() {
    return source.containsKey("table")
        ? Optional.of(
            new UpstreamOrigin.Name(
                source.getOrDefault("name", ""),
                source.getOrDefault("db", ""),
                TransactionMark.tableOf(source)))
        : Optional.empty();
  }
}
