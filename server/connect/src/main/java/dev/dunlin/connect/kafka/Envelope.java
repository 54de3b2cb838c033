package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.JsonRow;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens what Kafka Connect writes: a value alone, or {@code {"schema": ..., "payload": ...}}. The
 * schema is most of a record and seldom changes, so the last one is known by its bytes.
 */
final class Envelope {
  private static final String SCHEMA = "schema";
  private static final String PAYLOAD = "payload";

  private final JsonRow.Spelling withoutSchema;

  /** The last record with a schema, up to its payload. */
  private byte[] head = {};

  private JsonRow.Spelling withSchema;
  private Map<String, String> defaults = Map.of();
  private Set<String> nullable = Set.of();
  private boolean isWrapped;

  Envelope(Connector source) {
    withoutSchema = ConnectValues.withoutSchema(source);
    withSchema = withoutSchema;
  }

  /** Gives the payload to a reader, and says how its values are written. */
  JsonRow.Spelling open(byte[] bytes, Consumer<JsonParser> reader) {
    int end = bytes.length - 1;
    while (end > 0 && Character.isWhitespace(bytes[end])) {
      end--;
    }
    isWrapped = hasKnownHead(bytes) || learnHead(bytes);
    if (!isWrapped) {
      JsonRow.parse(bytes, 0, bytes.length, reader);
      return withoutSchema;
    }
    if (end < head.length || bytes[end] != '}') {
      throw JsonRow.invalid("the envelope does not end");
    }
    JsonRow.parse(bytes, head.length, end, reader);
    return withSchema;
  }

  /** Whether the last record had one. */
  boolean hadSchema() {
    return isWrapped;
  }

  /** The columns' defaults in the database, by the last schema. */
  Map<String, String> defaults() {
    return defaults;
  }

  /** The fields that may be NULL in the database, by the last schema. */
  Set<String> nullable() {
    return nullable;
  }

  private boolean hasKnownHead(byte[] bytes) {
    return head.length > 0
        && bytes.length > head.length
        && Arrays.equals(bytes, 0, head.length, head, 0, head.length);
  }

  private boolean learnHead(byte[] bytes) {
    try (JsonParser parser = JsonRow.JSON.createParser(ObjectReadContext.empty(), bytes)) {
      if (parser.nextToken() != JsonToken.START_OBJECT || !SCHEMA.equals(parser.nextName())) {
        return false;
      }
      parser.nextToken();
      JsonNode schema = JsonMapper.shared().readTree(JsonRow.copy(parser));
      if (!PAYLOAD.equals(parser.nextName())
          || parser.nextToken() == null
          || parser.currentTokenLocation().getByteOffset() < 0) {
        return false;
      }
      withSchema = schema.isObject() ? ConnectValues.withSchema(schema) : withoutSchema;
      defaults = ConnectValues.defaults(schema);
      nullable = ConnectValues.nullable(schema);
      head = Arrays.copyOf(bytes, (int) parser.currentTokenLocation().getByteOffset());
      return true;
    } catch (JacksonException failure) {
      throw JsonRow.invalid(String.valueOf(failure.getOriginalMessage()));
    }
  }
}
