package dev.dunlin.expr;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.expr.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text form of an array of one dimension, such as <code>{1,"a b",NULL}</code>. */
public final class ArrayText {
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^\"\\\\{},]++))\\s*+([,}])", Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern BARE = Pattern.compile("[^\"\\\\{},\\s]+");

  private ArrayText() {}

  public static List<@Nullable String> parse(String written) {
    String text = trimmed(written);
    List<@Nullable String> elements = new ArrayList<>();
    if (text.matches("\\{\\s*+}")) {
      return elements;
    }
    Matcher element = ELEMENT.matcher(text);
    for (int at = 1;
        text.startsWith("{") && element.region(at, text.length()).lookingAt();
        at = element.end()) {
      if (element.group(1) != null) {
        elements.add(ESCAPE.matcher(element.group(1)).replaceAll("$1"));
      } else {
        String bare = trimmed(element.group(2));
        elements.add(bare.equalsIgnoreCase("NULL") ? null : bare);
      }
      if (element.group(3).equals("}")) {
        if (element.end() == text.length()) {
          return elements;
        }
        break;
      }
    }
    throw new SqlException(SqlState.INVALID_TEXT, "malformed array literal: \"" + written + "\"")
        .withDetail("Write an array of one dimension, such as {1,2,3}.");
  }

  private static String trimmed(String text) {
    return Meaning.FORMAT_5.applies() ? text.strip() : Texts.trimSpace(text);
  }

  public static String format(List<@Nullable String> elements) {
    StringJoiner text = new StringJoiner(",", "{", "}");
    for (String element : elements) {
      if (element == null) {
        text.add("NULL");
      } else if (BARE.matcher(element).matches() && !element.equalsIgnoreCase("NULL")) {
        text.add(element);
      } else {
        text.add('"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
      }
    }
    return text.toString();
  }
}
