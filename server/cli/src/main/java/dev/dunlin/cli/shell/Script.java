package dev.dunlin.cli.shell;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Cuts lines of text into statements, at the semicolons outside quotes, comments and brackets. */
public final class Script {
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[\\p{L}_][\\p{L}\\d_]*)?\\$");
  private static final Pattern READ =
      Pattern.compile(
          "(?is)[(\\s]*+(select|table|values|show|explain|subscribe"
              + "|(with|copy(?=.*\\bto\\s++stdout\\b))(?!.*\\b(insert|update|delete)\\b))\\b.*");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** A source of lines, each with its end if it has one. */
  interface Lines {
    /** Null at the end. {@code continuing} says that the line is not the start of a statement. */
    @Nullable String next(boolean continuing) throws IOException;
  }

  /** A statement without its semicolon, or a backslash command, and the line that it starts on. */
  record Statement(String text, int line) {}

  private final Lines lines;
  private final boolean mayBeCut;
  private String line = "";
  private String lineEnd = "";
  private int at;
  private int lineNumber;
  private boolean ended;

  // What is open in the statement being read.
  private final StringBuilder text = new StringBuilder();
  private int firstLine;
  private int brackets;
  private int comments;
  private @Nullable String closingQuote;
  private boolean backslashEscapes;

  Script(Lines lines) {
    this(lines, false);
  }

  private Script(Lines lines, boolean mayBeCut) {
    this.lines = lines;
    this.mayBeCut = mayBeCut;
  }

  /** Reads UTF-8, with any line ends, and with or without a byte order mark. */
  public static Script of(InputStream bytes) {
    return new Script(linesOf(bytes));
  }

  /** A pipe ends also if its writer dies, so that end completes neither a write nor its data. */
  public static Script ofPipe(InputStream bytes) {
    return new Script(linesOf(bytes), true);
  }

  private static Lines linesOf(InputStream bytes) {
    BufferedReader reader =
        new BufferedReader(new InputStreamReader(bytes, StandardCharsets.UTF_8.newDecoder()));
    return _ -> {
      try {
        return readLine(reader);
      } catch (CharacterCodingException e) {
        throw new IOException("the input is not UTF-8: convert it first", e);
      }
    };
  }

  private static @Nullable String readLine(BufferedReader reader) throws IOException {
    StringBuilder line = new StringBuilder();
    int next;
    do {
      next = reader.read();
      if (next < 0) {
        return line.isEmpty() ? null : line.toString();
      }
      line.append((char) next);
    } while (next != '\n' && next != '\r');
    if (next == '\r') {
      reader.mark(1);
      if (reader.read() == '\n') {
        line.append('\n');
      } else {
        reader.reset();
      }
    }
    return line.toString();
  }

  private static String withoutEnd(String line) {
    int end = line.length();
    while (end > 0 && (line.charAt(end - 1) == '\n' || line.charAt(end - 1) == '\r')) {
      end--;
    }
    return line.substring(0, end);
  }

  /** The next statement, or null at the end. But for a pipe, the last needs no semicolon. */
  @Nullable Statement next() throws IOException {
    while (true) {
      while (at < line.length()) {
        if (text.isEmpty() && comments == 0 && line.charAt(at) == '\\') {
          String command = line.substring(at).strip();
          at = line.length();
          return new Statement(command, lineNumber);
        }
        if (advance() && !text.isEmpty()) {
          return take();
        }
      }
      String next = nextLine(!text.isEmpty() || comments > 0);
      if (next == null) {
        if (text.isEmpty() && comments > 0) {
          // The server says what is wrong with it.
          append("/*");
        }
        if (mayBeCut && !text.isEmpty() && !READ.matcher(text).matches()) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "the statement of line %d was not run, since the pipe ended before its semicolon"
                  .formatted(firstLine));
        }
        return text.isEmpty() ? null : take();
      }
      if (!text.isEmpty()) {
        // Inside quotes, a line's end is a part of the value.
        text.append(closingQuote == null ? "\n" : lineEnd);
      }
      line = withoutEnd(next);
      lineEnd = next.substring(line.length());
      at = 0;
    }
  }

  /**
   * The next line of the data that follows COPY FROM STDIN, with its end, or null after its last.
   */
  @Nullable String nextData() throws IOException {
    String data = nextLine(true);
    if (data == null && mayBeCut) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "the COPY was canceled, since the pipe ended before the line \\.");
    }
    return data != null && withoutEnd(data).equals("\\.") ? null : data;
  }

  /** Drops the rest of the line, and any statement that is partly read. */
  void discard() {
    at = line.length();
    take();
  }

  private @Nullable String nextLine(boolean continuing) throws IOException {
    String next = ended ? null : lines.next(continuing);
    ended = next == null;
    if (next != null && ++lineNumber == 1 && next.startsWith(BYTE_ORDER_MARK)) {
      return next.substring(1);
    }
    return next;
  }

  private Statement take() {
    Statement statement = new Statement(text.toString().stripTrailing(), firstLine);
    text.setLength(0);
    brackets = 0;
    comments = 0;
    closingQuote = null;
    return statement;
  }

  /** Takes one piece of the line, and says whether it was a semicolon that ends a statement. */
  private boolean advance() {
    char next = line.charAt(at);
    if (closingQuote != null) {
      advanceInQuote(closingQuote);
    } else if (line.startsWith("/*", at)) {
      comments++;
      pass(2);
    } else if (comments > 0) {
      boolean closes = line.startsWith("*/", at);
      comments -= closes ? 1 : 0;
      pass(closes ? 2 : 1);
    } else if (line.startsWith("--", at)) {
      pass(line.length() - at);
    } else if (Character.isWhitespace(next)) {
      pass(1);
    } else if (next == ';' && brackets <= 0) {
      at++;
      return true;
    } else {
      closingQuote = quoteOpening();
      backslashEscapes =
          next == '\'' && at > 0 && "eE".indexOf(line.charAt(at - 1)) >= 0 && !isWord(at - 2);
      brackets += next == '(' ? 1 : next == ')' ? -1 : 0;
      keep(closingQuote == null ? 1 : closingQuote.length());
    }
    return false;
  }

  private void advanceInQuote(String quote) {
    if ((backslashEscapes && line.charAt(at) == '\\')
        || (quote.equals("'") && line.startsWith("''", at))) {
      keep(Math.min(2, line.length() - at));
    } else if (line.startsWith(quote, at)) {
      closingQuote = null;
      keep(quote.length());
    } else {
      keep(1);
    }
  }

  private @Nullable String quoteOpening() {
    char next = line.charAt(at);
    if (next == '\'' || next == '"') {
      return String.valueOf(next);
    }
    if (next == '$' && !isWord(at - 1)) {
      Matcher tag = DOLLAR_QUOTE.matcher(line).region(at, line.length());
      return tag.lookingAt() ? tag.group() : null;
    }
    return null;
  }

  private boolean isWord(int index) {
    return index >= 0 && Character.isJavaIdentifierPart(line.charAt(index));
  }

  /** Space and comments count only inside a statement, where they keep an error's place true. */
  private void pass(int length) {
    if (text.isEmpty()) {
      at += length;
    } else {
      keep(length);
    }
  }

  private void keep(int length) {
    append(line.substring(at, at + length));
    at += length;
  }

  private void append(String piece) {
    if (text.isEmpty()) {
      firstLine = lineNumber;
    }
    text.append(piece);
  }
}
