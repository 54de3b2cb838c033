package dev.dunlin.serve.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Type;
import java.util.Set;
import java.util.StringJoiner;
import tools.jackson.core.JsonToken;

/** Reads a JSON array for an array column. */
final class JsonArrays {
  /** Producers spell decimals, times and bytes in several ways, which could be misread. */
  private static final Set<Type> PLAIN_ELEMENTS =
      Set.of(
          Type.BOOLEAN,
          Type.SMALLINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.REAL,
          Type.DOUBLE,
          Type.TEXT,
          Type.of(Type.Kind.VARCHAR),
          Type.UUID);

  private JsonArrays() {}

  static boolean fits(Type type) {
    return type.isArray() && PLAIN_ELEMENTS.contains(type.element().unconstrained());
  }

  /** As SQL would have it in quotes. */
  static String literal(String json) {
    StringJoiner elements = new StringJoiner(",", "{", "}");
    byte[] bytes = json.getBytes(UTF_8);
    JsonRow.parse(
        bytes,
        0,
        bytes.length,
        parser -> {
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (parser.currentToken().isStructStart()) {
              throw JsonRow.invalid("an array column takes no nested arrays or objects");
            }
            elements.add(
                parser.currentToken() == JsonToken.VALUE_NULL
                    ? "NULL"
                    : '"' + parser.getString().replaceAll("[\"\\\\]", "\\\\$0") + '"');
          }
        });
    return elements.toString();
  }
}
