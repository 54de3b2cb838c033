package dev.dunlin.serve.copy;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the commonest line of JSON straight from its bytes: an object of numbers, truth values,
 * nulls and strings with no escapes, under the names of columns. It declines any other, and all
 * that is wrong, and the general parser then has the last word.
 */
final class FlatObject {
  private static final int DECLINED = -1;
  private static final int NUMBER_BYTES_MAX = 100;
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.UTF_8);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.UTF_8);

  private final byte[][] names;

  /** For each column, whether a string keeps its quotes. */
  private final boolean[] holdsJson;

  /** For each column, whether the general parser refuses a number that SQL could read. */
  private final boolean[] refusesNumbers;

  private byte[] json = {};

  FlatObject(List<Field> columns) {
    names = new byte[columns.size()][];
    holdsJson = new boolean[columns.size()];
    refusesNumbers = new boolean[columns.size()];
    Set<String> taken = new HashSet<>();
    for (int c = 0; c < names.length; c++) {
      // No name in JSON has a zero byte, so a second column of one name is never found.
      names[c] =
          (taken.add(columns.get(c).name()) ? columns.get(c).name() : "\0")
              .getBytes(StandardCharsets.UTF_8);
      holdsJson[c] = columns.get(c).type().isJson();
      refusesNumbers[c] = columns.get(c).type().kind() == Type.Kind.TIME;
    }
  }

  /**
   * Adds the values to the row, and notes each column's field. If it declines, both are spoiled.
   */
  boolean read(byte[] line, RawRow row, int[] fields) {
    json = line;
    int at = 0;
    int column = -1;
    if (byteAt(at) != '{') {
      return false;
    }
    do {
      int name = skipSpace(at + 1);
      at = endOfString(name);
      column = at == DECLINED ? DECLINED : find(name + 1, at - 1, column + 1);
      if (column == DECLINED
          || fields[column] != NamedRows.ABSENT
          || byteAt(skipSpace(at)) != ':') {
        return false;
      }
      fields[column] = row.count();
      at = readValue(skipSpace(skipSpace(at) + 1), column, row);
      if (at == DECLINED) {
        return false;
      }
      at = skipSpace(at);
    } while (byteAt(at) == ',');
    return byteAt(at) == '}' && skipSpace(at + 1) == json.length;
  }

  /** Names mostly come in the table's order. */
  private int find(int from, int to, int likeliest) {
    for (int step = 0; step < names.length; step++) {
      int column = (likeliest + step) % names.length;
      if (Arrays.equals(json, from, to, names[column], 0, names[column].length)) {
        return column;
      }
    }
    return DECLINED;
  }

  private int readValue(int from, int column, RawRow row) {
    int first = byteAt(from);
    int to =
        switch (first) {
          case '"' -> endOfString(from);
          case 'n' -> endOfWord(from, NULL);
          case 't' -> endOfWord(from, TRUE);
          case 'f' -> endOfWord(from, FALSE);
          default -> refusesNumbers[column] ? DECLINED : endOfNumber(from);
        };
    if (to != DECLINED) {
      int quote = first == '"' && !holdsJson[column] ? 1 : 0;
      row.add(json, from + quote, first == 'n' ? 0 : to - from - 2 * quote);
      row.endField(first == 'n');
    }
    return to;
  }

  /** Bytes beyond ASCII are checked when the field is decoded. */
  private int endOfString(int from) {
    if (byteAt(from) != '"') {
      return DECLINED;
    }
    int at = from + 1;
    while (byteAt(at) >= ' ' && json[at] != '"' && json[at] != '\\') {
      at++;
    }
    return byteAt(at) == '"' ? at + 1 : DECLINED;
  }

  private int endOfWord(int from, byte[] word) {
    int to = Math.min(json.length, from + word.length);
    return Arrays.equals(json, from, to, word, 0, word.length) ? to : DECLINED;
  }

  private int endOfNumber(int from) {
    int whole = byteAt(from) == '-' ? from + 1 : from;
    int to = byteAt(whole) == '0' ? whole + 1 : endOfDigits(whole);
    if (to != DECLINED && byteAt(to) == '.') {
      to = endOfDigits(to + 1);
    }
    return to - from > NUMBER_BYTES_MAX ? DECLINED : to;
  }

  private int endOfDigits(int from) {
    int at = from;
    while (byteAt(at) >= '0' && json[at] <= '9') {
      at++;
    }
    return at == from ? DECLINED : at;
  }

  private int skipSpace(int from) {
    int at = from;
    while (byteAt(at) == ' ' || byteAt(at) == '\t' || byteAt(at) == '\r') {
      at++;
    }
    return at;
  }

  /** Zero past the end. */
  private int byteAt(int at) {
    return at < json.length ? json[at] & 0xFF : 0;
  }
}
