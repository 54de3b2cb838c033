package dev.dunlin.expr.value;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;

/**
 * PostgreSQL's regular expressions, run by RE2 in linear time. Whatever RE2 lacks, or would read
 * with another meaning, is refused.
 *
 * <p>This writes a pattern for ASCII, from which {@link UnicodeRegex} makes those for other texts.
 * To ignore case, the letters of the text and of the pattern are lowered. RE2/J's own flag must not
 * be used: it never finishes with some letters, such as U+1C80.
 */
public final class RegexPattern {
  /** Bounds the program, which copies a group for each counted repeat, and RE2/J's recursion. */
  private static final int SIZE_MAX = 2000;

  private static final int DEPTH_MAX = 100;
  private static final int REPEATS_MAX = 255;
  private static final java.util.regex.Pattern COUNT =
      java.util.regex.Pattern.compile("\\{(\\d{1,9})(?:,(\\d{1,9})?)?}");
  private static final String SHARED_ESCAPES = "dDsSwWafnrtvA";
  private static final String IGNORE_CASE = "(?i)";

  /**
   * A character that no text holds, which is added to every set of letters. RE2/J turns a set of
   * just A and a into a letter of either case, and then confuses that with A, as in {@code
   * A|[Aa]b}.
   */
  static final String NEVER = "\\x00";

  private final String source;
  private final boolean ignoreCase;
  private final boolean captures;
  private final StringBuilder translated = new StringBuilder();
  private final Deque<Integer> groupStarts = new ArrayDeque<>();
  private final List<UnicodeRegex.Atom> atoms = new ArrayList<>();
  private boolean hasBoundaries;
  private int at;
  private int size;
  private int atomStart;

  private RegexPattern(String source, boolean ignoreCase, boolean captures) {
    this.captures = captures;
    this.source = source;
    this.ignoreCase = ignoreCase;
  }

  /** A test of whether the expression matches anywhere in a text. */
  public static Predicate<String> compile(String source, boolean ignoreCase, Ctype ctype) {
    return compile(source, ignoreCase, false, false, ctype)::isIn;
  }

  /** An expression that finds text. Of the flags, i ignores case, c heeds it, and g finds all. */
  public static Regex finding(String source, String flags, Ctype ctype) {
    if (!flags.matches("[icg]*")) {
      throw unsupported("the flags " + Errors.quote(flags));
    }
    return compile(
        source, flags.lastIndexOf('i') > flags.lastIndexOf('c'), true, flags.contains("g"), ctype);
  }

  private static Regex compile(
      String source, boolean ignoreCase, boolean captures, boolean everyMatch, Ctype ctype) {
    checkSize(source.length() <= SIZE_MAX);
    boolean flagged = source.startsWith(IGNORE_CASE);
    boolean lowered = ignoreCase || flagged;
    try {
      RegexPattern reader =
          new RegexPattern(source.substring(flagged ? IGNORE_CASE.length() : 0), lowered, captures);
      int flags = Pattern.DOTALL | (captures ? Pattern.LONGEST_MATCH : 0);
      Pattern ascii = Pattern.compile(reader.translate(), flags);
      boolean hasClasses = source.contains("\\") || source.contains("[:");
      Regex.Beyond beyond =
          new Regex.Beyond(
              text ->
                  (lowered || hasClasses)
                      && !(ctype.readsAsAscii(text) && (!lowered || ctype.readsAsAscii(source))),
              () -> new UnicodeRegex(ascii, reader.atoms, lowered, reader.hasBoundaries));
      return new Regex(ascii, lowered, everyMatch, beyond);
    } catch (PatternSyntaxException e) {
      throw invalid(e.getDescription());
    }
  }

  private String translate() {
    if (source.startsWith("***")) {
      throw unsupported("***");
    }
    boolean repeats = false;
    while (at < source.length()) {
      int start = size++;
      if (captures && repeats && source.charAt(at) == '?') {
        // PostgreSQL makes the whole match as short as it can, which RE2 cannot do.
        throw unsupported("a non-greedy repeat");
      }
      repeats =
          "*+?".indexOf(source.charAt(at)) >= 0
              || COUNT.matcher(source).region(at, source.length()).lookingAt();
      int from = at;
      int translatedFrom = translated.length();
      switch (source.charAt(at)) {
        case '\\' -> escape(false);
        case '[' -> bracket();
        case '(' -> open(start);
        case ')' -> {
          start = groupStarts.isEmpty() ? start : groupStarts.pop();
          copy(1);
        }
        case '{' -> count();
        default -> character();
      }
      atomStart = start;
      note(source.substring(from, at), translatedFrom);
      checkSize(size <= SIZE_MAX && groupStarts.size() <= DEPTH_MAX);
    }
    return translated.toString();
  }

  private void note(String token, int translatedFrom) {
    boolean isBoundary = token.equals("\\y") || token.equals("\\Y");
    boolean isAnchor = isBoundary || token.equals("\\A") || token.equals("\\Z");
    hasBoundaries |= isBoundary;
    if (token.equals("{") || (!isAnchor && "().^$*+?|{".indexOf(token.charAt(0)) < 0)) {
      atoms.add(new UnicodeRegex.Atom(token, translatedFrom, translated.length()));
    }
  }

  private void character() {
    int codePoint = source.codePointAt(at);
    String next = Character.toString(codePoint);
    at += next.length();
    boolean cased = Character.toLowerCase(codePoint) != Character.toUpperCase(codePoint);
    translated.append(cased ? "[" + NEVER + (ignoreCase ? Texts.lower(next) : next) + "]" : next);
  }

  private void open(int start) {
    boolean plain = source.startsWith("(?:", at);
    if (source.startsWith("(?", at) && !plain) {
      throw unsupported("a look-around or an embedded option");
    }
    groupStarts.push(start);
    translated.append(captures && !plain ? "(" : "(?:");
    at += plain ? "(?:".length() : 1;
  }

  private void count() {
    Matcher count = COUNT.matcher(source).region(at, source.length());
    if (count.lookingAt()) {
      int least = Integer.parseInt(count.group(1));
      int most = count.group(2) == null ? least : Integer.parseInt(count.group(2));
      if (most > REPEATS_MAX || least > most) {
        throw invalid("invalid repetition count(s)");
      }
      size += (size - 1 - atomStart) * most;
      // RE2 would take a count with a leading zero for plain text.
      translated
          .append('{')
          .append(least)
          .append(count.group().endsWith(",}") ? "," : "," + most)
          .append('}');
      at = count.end();
    } else if (at + 1 < source.length() && Texts.isDigit(source.charAt(at + 1))) {
      throw invalid("braces {} not balanced");
    } else {
      translated.append('\\');
      copy(1);
    }
  }

  private void bracket() {
    boolean negated = source.startsWith("[^", at);
    copy(negated ? 2 : 1);
    translated.append(negated ? "" : NEVER);
    int membersStart = translated.length();
    if (source.startsWith("]", at) || source.startsWith("-", at)) {
      translated.append('\\');
      copy(1);
    }
    while (at < source.length() && source.charAt(at) != ']') {
      if (source.startsWith("[.", at) || source.startsWith("[=", at)) {
        throw unsupported("a collating element");
      } else if (source.startsWith("[:", at) && source.indexOf(":]", at) > at) {
        copy(source.indexOf(":]", at) + 2 - at);
      } else if (source.charAt(at) == '\\') {
        escape(true);
      } else {
        translated.append(source.charAt(at) == '^' ? "\\" : "");
        copy(1);
      }
    }
    copy(1);
    if (ignoreCase) {
      Pattern members = Pattern.compile("[" + translated.substring(membersStart));
      for (char capital = 'A'; capital <= 'Z'; capital++) {
        if (members.matches(String.valueOf(capital))) {
          translated.insert(membersStart, Character.toLowerCase(capital));
        }
      }
    }
  }

  private void escape(boolean isInBracket) {
    char letter = at + 1 < source.length() ? source.charAt(at + 1) : '\\';
    String renamed =
        switch (letter) {
          case 'y' -> "\\b";
          case 'Y' -> "\\B";
          case 'Z' -> "\\z";
          // RE2's \s leaves out the vertical tab.
          case 's', 'S' ->
              Meaning.FORMAT_5.applies()
                  ? ""
                  : (isInBracket ? "%s" : "[%s]")
                      .formatted(letter == 's' ? "[:space:]" : "[:^space:]");
          default -> "";
        };
    if (!renamed.isEmpty()) {
      translated.append(renamed);
      at += 2;
    } else if (SHARED_ESCAPES.indexOf(letter) < 0
        && (Texts.isLetter(letter) || Texts.isDigit(letter))) {
      throw unsupported("\\" + letter);
    } else {
      copy(2);
    }
  }

  private void copy(int length) {
    int end = Math.min(at + length, source.length());
    translated.append(source, at, end);
    at = end;
  }

  private static void checkSize(boolean withinLimits) {
    if (!withinLimits) {
      throw tooComplex();
    }
  }

  static SqlException tooComplex() {
    return new SqlException(SqlState.LIMIT_EXCEEDED, "regular expression is too complex");
  }

  static SqlException invalid(String reason) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  static SqlException unsupported(String feature) {
    return SqlException.notSupported(feature + " in a regular expression");
  }
}
