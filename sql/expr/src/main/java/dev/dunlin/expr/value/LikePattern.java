package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A pattern of LIKE. Matching takes at most the text's length times the pattern's. */
public final class LikePattern implements Predicate<String> {
  private static final int ANY_ONE = -1;
  private static final int ANY_RUN = -2;
  private static final int END = -3;

  /** It matches nothing. As in PostgreSQL, it is an error only for a text that gets so far. */
  private static final int LAST_ESCAPE = -4;

  /** Code points and wildcards, and last {@link #END}. */
  private final int[] steps;

  public static Predicate<String> of(String pattern, String escape) {
    return new LikePattern(pattern, escape, IntUnaryOperator.identity());
  }

  public static Predicate<String> ignoringCase(String pattern, String escape, Ctype ctype) {
    LikePattern ascii =
        new LikePattern(pattern, escape, c -> c >= 'A' && c <= 'Z' ? Character.toLowerCase(c) : c);
    LikePattern unicode = new LikePattern(pattern, escape, Character::toLowerCase);
    return text -> (ctype.readsAsAscii(pattern) ? ascii : unicode).test(ctype.lower(text));
  }

  private LikePattern(String pattern, String escape, IntUnaryOperator folding) {
    if (Texts.length(escape) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE, "invalid escape string");
    }
    IntStream.Builder read = IntStream.builder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (escaped) {
        read.add(character);
        escaped = false;
      } else if (escape.indexOf(character) == 0) {
        escaped = true;
      } else {
        read.add(
            switch (character) {
              case '%' -> ANY_RUN;
              case '_' -> ANY_ONE;
              default -> character;
            });
      }
    }
    if (escaped && Meaning.FORMAT_7.applies()) {
      throw endsWithEscape();
    } else if (escaped) {
      read.add(LAST_ESCAPE);
    }
    steps = read.add(END).build().map(step -> step < 0 ? step : folding.applyAsInt(step)).toArray();
  }

  @Override
  public boolean test(String text) {
    int step = 0;
    int at = 0;
    // After a mismatch it is enough to let the latest % take one more character.
    int retryStep = -1;
    int retryAt = 0;
    Effort effort = new Effort();
    while (at < text.length()) {
      int character = text.codePointAt(at);
      if (steps[step] == ANY_RUN) {
        retryStep = ++step;
        retryAt = at;
        if (steps[step] == END) {
          return true;
        }
      } else if (steps[step] == character || steps[step] == ANY_ONE) {
        step++;
        at += Character.charCount(character);
      } else if (steps[step] == LAST_ESCAPE) {
        throw endsWithEscape();
      } else if (retryStep < 0) {
        return false;
      } else {
        effort.add(at - retryAt);
        retryAt += Character.charCount(text.codePointAt(retryAt));
        at = retryAt;
        step = retryStep;
      }
    }
    while (steps[step] == ANY_RUN) {
      step++;
    }
    if (steps[step] == LAST_ESCAPE
        && retryStep >= 0
        && Arrays.stream(steps, retryStep, step).allMatch(each -> each < 0)) {
      // A % looks ahead past other wildcards, even if those use up the text.
      throw endsWithEscape();
    }
    return steps[step] == END;
  }

  /** Whether some text makes a pattern fail. */
  public static boolean mayFail(String pattern, String escape) {
    return Arrays.stream(new LikePattern(pattern, escape, IntUnaryOperator.identity()).steps)
        .anyMatch(step -> step == LAST_ESCAPE);
  }

  public static SqlException endsWithEscape() {
    return new SqlException(
        SqlState.INVALID_ESCAPE, "LIKE pattern must not end with escape character");
  }
}
