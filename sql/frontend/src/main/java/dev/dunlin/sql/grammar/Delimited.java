package dev.dunlin.sql.grammar;

import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.IntStream;

/** Finds the ends of the tokens that a regular expression cannot match. */
final class Delimited {
  private Delimited() {}

  /** Consumes the rest of a block comment, which may hold others. False if it never ends. */
  static boolean skipComment(CharStream input) {
    int depth = 1;
    while (depth > 0 && input.LA(1) != IntStream.EOF) {
      if (skip(input, "/*")) {
        depth++;
      } else if (skip(input, "*/")) {
        depth--;
      } else {
        input.consume();
      }
    }
    return depth == 0;
  }

  /** Consumes up to and with the next {@code delimiter}. False if there is none. */
  static boolean skipThrough(CharStream input, String delimiter) {
    while (input.LA(1) != IntStream.EOF) {
      if (skip(input, delimiter)) {
        return true;
      }
      input.consume();
    }
    return false;
  }

  private static boolean skip(CharStream input, String expected) {
    int count = 0;
    for (int at = 0; at < expected.length(); at = expected.offsetByCodePoints(at, 1)) {
      if (input.LA(++count) != expected.codePointAt(at)) {
        return false;
      }
    }
    input.seek(input.index() + count);
    return true;
  }
}
