package dev.dunlin.connect.kafka;

import dev.dunlin.core.Field;
import dev.dunlin.rows.json.JsonRow;
import java.util.List;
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
  private String snapshot = "";
  private String transaction = "";
  private String connector = "";
  private boolean namesDatabase;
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
    snapshot = "";
    transaction = "";
    connector = "";
    namesDatabase = false;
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
        case "source" -> readSource(parser);
        default -> {
          hasTransactionBlock |= name.equals("transaction");
          parser.skipChildren();
        }
      }
    }
  }

  /** Where a read is in its snapshot, as in {@code first}, {@code true} or {@code last}. */
  String snapshot() {
    return snapshot;
  }

  /** The id of PostgreSQL's transaction, or the empty text. */
  String transaction() {
    return transaction;
  }

  /** Whether it says that it is from a database. Other programs write this format too. */
  boolean isFromDatabase() {
    return !connector.isEmpty() && namesDatabase;
  }

  /** Whether it is from a connector that does not tell where transactions end. */
  boolean lacksTransactionMetadata() {
    return !hasTransactionBlock && !op.equals("r");
  }

  boolean isFromPostgres() {
    return connector.equals("postgresql") && namesDatabase;
  }

  OptionalLong transactionId() {
    return transaction.matches("\\d{1,18}")
        ? OptionalLong.of(Long.parseLong(transaction))
        : OptionalLong.empty();
  }

  private void readSource(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return;
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (token.isScalarValue() && name.equals("snapshot")) {
        snapshot = parser.getString();
      } else if (token.isNumeric() && name.equals("txId")) {
        transaction = parser.getString();
      } else if (token == JsonToken.VALUE_STRING && name.equals("connector")) {
        connector = parser.getString();
      } else if (name.equals("db")) {
        namesDatabase = true;
      }
      parser.skipChildren();
    }
  }
}
