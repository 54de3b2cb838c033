package dev.dunlin.expr.value;

import java.math.BigDecimal;
import java.util.HexFormat;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A text that sorts as a JSONB cell does, in ascending order. Unlike its {@link SortText}, it is
 * about as long as the cell, and is made with no tree. It has no colon, and is not the start of
 * another document's.
 */
public final class JsonSortKey {
  private static final int COUNT_DIGITS = 6;
  private static final int EXPONENT_DIGITS = 3;
  private static final int EXPONENT_BIAS = 0x800;

  private final JsonParser parser;
  private final StringBuilder key = new StringBuilder("1");

  private JsonSortKey(JsonParser parser) {
    this.parser = parser;
  }

  public static String of(String cell) {
    // Only at the top does an empty array come before all else.
    if (cell.equals("[]")) {
      return "0";
    }
    return JsonText.whole(
        cell,
        parser -> {
          JsonSortKey made = new JsonSortKey(parser);
          made.add(parser.nextToken());
          return made.key.toString();
        });
  }

  /** Each value starts with its {@link Json#rank}. */
  private void add(JsonToken token) {
    switch (token) {
      case VALUE_NULL -> key.append('0');
      case VALUE_STRING -> addText(parser.getString());
      case PROPERTY_NAME -> {
        addText(parser.currentName());
        add(parser.nextToken());
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          addNumber(DecimalText.parseChecked(parser.getString()));
      case VALUE_FALSE -> key.append("30");
      case VALUE_TRUE -> key.append("31");
      case START_ARRAY -> addParts('4');
      case START_OBJECT -> addParts('5');
      default -> throw JsonText.invalid();
    }
  }

  /** The one with more items or members is the greater, so their count comes first. */
  private void addParts(char rank) {
    int start = key.append(rank).length();
    key.repeat('0', COUNT_DIGITS);
    int count = 0;
    for (JsonToken next = parser.nextToken(); !next.isStructEnd(); next = parser.nextToken()) {
      add(next);
      count++;
    }
    key.replace(start, start + COUNT_DIGITS, hex(count, COUNT_DIGITS));
  }

  /** The end mark and the colon each share a first character with a neighbour. */
  private void addText(String text) {
    key.append('1');
    for (int at = 0; at < text.length(); at++) {
      switch (text.charAt(at)) {
        case '\1' -> key.append("\2a");
        case '\2' -> key.append("\2b");
        case '9' -> key.append("9a");
        case ':' -> key.append("9b");
        default -> key.append(text.charAt(at));
      }
    }
    key.append('\1');
  }

  private void addNumber(BigDecimal number) {
    int sign = number.signum();
    key.append('2').append(sign + 1);
    if (sign == 0) {
      return;
    }
    BigDecimal size = Decimals.trimScale(number.abs());
    key.append(hex(EXPONENT_BIAS + sign * (size.precision() - size.scale()), EXPONENT_DIGITS));
    size.unscaledValue()
        .toString()
        .chars()
        .forEach(digit -> key.append(sign > 0 ? digit - '0' : '9' - digit));
    key.append(sign > 0 ? '.' : '~');
  }

  private static String hex(int number, int digits) {
    return HexFormat.of().toHexDigits(number, digits);
  }
}
