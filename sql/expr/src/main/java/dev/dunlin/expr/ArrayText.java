package dev.dunlin.expr;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.expr.value.Texts;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text form of an array of one dimension, such as <code>{1,"a b",NULL}</code>. */
public final class ArrayText {
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private ArrayText() {}

  /** Gives the elements one at a time. All at once, they take many times as much as the text. */
  public static final class Reader implements Iterator<@Nullable String> {
    private final String written;
    private final String text;
    private int offset;

    // The last element, with its quotes.
    private int start;
    private int end;

    /** Just past the last character that was escaped outside quotes. */
    private int escapesEnd;

    public Reader(String written) {
      this.written = written;
      text = trimmed(written);
      if (!text.startsWith("{") || !text.endsWith("}")) {
        throw malformed();
      }
      offset = afterSpace(1) == text.length() - 1 ? text.length() : 1;
    }

    @Override
    public boolean hasNext() {
      return offset < text.length();
    }

    @Override
    public @Nullable String next() {
      skip();
      if (text.charAt(start) == '"') {
        String quoted = text.substring(start + 1, end - 1);
        return quoted.indexOf('\\') < 0 ? quoted : ESCAPE.matcher(quoted).replaceAll("$1");
      }
      String bare = trimmed(text.substring(start, end));
      if (escapesEnd > start) {
        // An escaped space is not trimmed.
        return ESCAPE
            .matcher(text.substring(start, Math.max(escapesEnd, start + bare.length())))
            .replaceAll("$1");
      }
      return bare.equalsIgnoreCase("NULL") ? null : bare;
    }

    /** Passes the next element without making it. */
    public void skip() {
      start = afterSpace(offset);
      end = start;
      if (charAt(start) == '"') {
        end++;
        while (charAt(end) != '"') {
          end += text.charAt(end) == '\\' ? 2 : 1;
        }
        end++;
      } else {
        while (!isSyntax(charAt(end)) || (charAt(end) == '\\' && !Meaning.FORMAT_7.applies())) {
          boolean escapes = text.charAt(end) == '\\';
          end += escapes ? 2 : 1;
          escapesEnd = escapes ? end : escapesEnd;
        }
      }
      offset = afterSpace(end) + 1;
      if (end == start || text.charAt(offset - 1) != (hasNext() ? ',' : '}')) {
        throw malformed();
      }
    }

    /** Where the next element begins. */
    public int offset() {
      return offset;
    }

    /** Takes the {@link #offset} of a reader whose text is the same up to there. */
    public void moveTo(int elementOffset) {
      offset = elementOffset;
    }

    private int afterSpace(int from) {
      int at = from;
      while (Texts.isSpace(charAt(at))) {
        at++;
      }
      return at;
    }

    private char charAt(int at) {
      if (at >= text.length()) {
        throw malformed();
      }
      return text.charAt(at);
    }

    private SqlException malformed() {
      return new SqlException(SqlState.INVALID_TEXT, "malformed array literal: \"" + written + "\"")
          .withDetail("Write an array of one dimension, such as {1,2,3}.");
    }
  }

  /** The number of elements. Throws if the text is malformed. */
  public static int count(String written) {
    int count = 0;
    for (Reader reader = new Reader(written); reader.hasNext(); reader.skip()) {
      count++;
    }
    return count;
  }

  /** All elements at once. */
  public static List<@Nullable String> parse(String written) {
    if (!Meaning.FORMAT_7.applies()) {
      // Each takes a character and a comma at least.
      checkLength(2 * count(written), Texts.MADE_LENGTH_MAX);
    }
    List<@Nullable String> elements = new ArrayList<>();
    for (Reader reader = new Reader(written); reader.hasNext(); ) {
      elements.add(reader.next());
    }
    return elements;
  }

  public static String format(List<@Nullable String> elements) {
    return format(elements.iterator(), Integer.MAX_VALUE);
  }

  /** Throws as soon as the text is longer than it may be. */
  public static String format(Iterator<@Nullable String> elements, int lengthMax) {
    StringBuilder text = new StringBuilder("{");
    for (String separator = ""; elements.hasNext(); separator = ",") {
      text.append(separator).append(written(elements.next()));
      checkLength(text.length() + 1, lengthMax);
    }
    return text.append('}').toString();
  }

  private static String written(@Nullable String element) {
    if (element == null) {
      return "NULL";
    }
    boolean isBare = !element.isEmpty() && !element.equalsIgnoreCase("NULL");
    for (int at = 0; isBare && at < element.length(); at++) {
      isBare = !isSyntax(element.charAt(at)) && !Texts.isSpace(element.charAt(at));
    }
    return isBare ? element : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private static void checkLength(int length, int lengthMax) {
    if (length > lengthMax) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "an array's text may have at most " + lengthMax + " characters");
    }
  }

  private static boolean isSyntax(char next) {
    return next == ',' || next == '"' || next == '\\' || next == '{' || next == '}';
  }

  private static String trimmed(String text) {
    return Meaning.FORMAT_5.applies() ? text.strip() : Texts.trimSpace(text);
  }
}
