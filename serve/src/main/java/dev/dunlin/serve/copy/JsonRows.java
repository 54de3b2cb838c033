package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.serve.wire.Utf8;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** JSON Lines: an object on each line. Values are kept as text, so no number is rounded. */
final class JsonRows extends NamedRows {
  private static final boolean[] LINE_END = LineReader.marking('\n');

  private final CopyInput input;
  private final RawRow text = new RawRow();
  private final BitSet jsonColumns = new BitSet();
  private long line;

  JsonRows(CopyInput input) {
    this.input = input;
  }

  @Override
  void begin(Relation.Table table) throws IOException {
    super.begin(table);
    for (int c = 0; c < table.fields().size(); c++) {
      jsonColumns.set(c, table.fields().get(c).type().kind() == Type.Kind.JSONB);
    }
    input.skipByteOrderMark(Encoding.UTF8);
    if (skipBlanks() == '[') {
      throw badFormat("the data is a JSON array, not JSON Lines")
          .withDetail("Put one object on each line, as jq -c '.[]' does.");
    }
  }

  @Override
  boolean next() throws IOException {
    if (skipBlanks() == CopyInput.END) {
      return false;
    }
    text.clear();
    input.moveUntil(LINE_END, text);
    text.endField(false);
    return true;
  }

  @Override
  void split() {
    String json = text.text(0, Encoding.UTF8);
    row.clear();
    Arrays.fill(fields, ABSENT);
    try (JsonParser parser = JsonMapper.shared().createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw badFormat("the line is not a JSON object");
      }
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        boolean isJson = jsonColumns.get(assign(name, row.count()));
        boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
        if (!isNull) {
          add(
              isJson || parser.currentToken().isStructStart()
                  ? source(parser, json)
                  : parser.getString());
        }
        row.endField(isNull);
      }
      if (parser.nextToken() != null) {
        throw badFormat("more follows the line's JSON object");
      }
    } catch (JacksonException malformed) {
      throw badFormat("the line is not one whole JSON object")
          .withDetail(Cells.shorten(malformed.getOriginalMessage()));
    }
  }

  @Override
  long line() {
    return line + 1;
  }

  @Override
  Encoding encoding() {
    return Encoding.UTF8;
  }

  private void add(String value) {
    byte[] bytes = Utf8.encode(value);
    row.add(bytes, 0, bytes.length);
  }

  /** The value that the parser is at, as it was written. */
  private static String source(JsonParser parser, String json) {
    int from = (int) parser.currentTokenLocation().getCharOffset();
    if (parser.currentToken().isNumeric() || parser.currentToken().isBoolean()) {
      return parser.getString();
    }
    parser.skipChildren().finishToken();
    return json.substring(from, (int) parser.currentLocation().getCharOffset());
  }

  /** Returns the byte that follows them. */
  private int skipBlanks() throws IOException {
    while (" \t\r\n".indexOf(input.peek()) >= 0) {
      line += input.read() == '\n' ? 1 : 0;
    }
    return input.peek();
  }
}
