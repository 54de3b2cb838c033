package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.CopyInput.badFormat;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.json.JsonNulls;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Utf8;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonParser;

/** JSON Lines: an object on each line. */
final class JsonRows extends NamedRows {
  private static final boolean[] LINE_END = LineReader.marking('\n');

  private final CopyInput input;
  private final RawRow text = new RawRow();
  private List<Field> columns = List.of();
  private JsonRow object = new JsonRow(List.of());
  private FlatObject flat = new FlatObject(List.of());
  private long line;

  JsonRows(CopyInput input) {
    this.input = input;
  }

  /** A line is copied to be parsed, and again into the row. */
  @Override
  void chargeTo(ClientMemory.Share memory) {
    text.chargeTo(memory, RawRow.WITH_TEXT + 2);
  }

  @Override
  void begin(Relation.Table table) throws IOException {
    super.begin(table);
    columns = Lists.concat(table.fields(), List.of(new Field(OP, Type.TEXT, true)));
    object = new JsonRow(columns);
    flat = new FlatObject(columns);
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
    byte[] json = text.bytes(0);
    row.clear();
    Arrays.fill(fields, ABSENT);
    if (flat.read(json, row, fields)) {
      return;
    }
    row.clear();
    Arrays.fill(fields, ABSENT);
    JsonRow.parse(
        json, 0, json.length, parser -> object.read(parser, name -> columnOf(name, parser)));
    for (int c = 0; c < fields.length; c++) {
      if (object.has(c)) {
        fields[c] = row.count();
        String value = object.text(c, JsonRow.Spelling.PLAIN);
        if (value != null) {
          add(value);
        }
        row.endField(value == null);
      }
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

  private int columnOf(String name, JsonParser value) {
    return !isKnown(name) && JsonNulls.takeMark(object, columns, name, value)
        ? ABSENT
        : assign(name, 0);
  }

  private void add(String value) {
    byte[] bytes = Utf8.encode(value);
    row.add(bytes, 0, bytes.length);
  }

  /** Returns the byte that follows them. */
  private int skipBlanks() throws IOException {
    while (" \t\r\n".indexOf(input.peek()) >= 0) {
      line += input.read() == '\n' ? 1 : 0;
    }
    return input.peek();
  }

  @Override
  Notation notation() {
    return Notation.SQL;
  }
}
