package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Text as in PostgreSQL's C locale. Places and lengths count code points, from 1. */
public final class Texts {
  /** The longest text that a function may make, so that a short row cannot fill a node. */
  public static final int MADE_LENGTH_MAX = 1 << 20;

  private Texts() {}

  /** Compares by code point, which is the order of the bytes in UTF-8. */
  public static int compare(String a, String b) {
    int common = Math.min(a.length(), b.length());
    for (int at = 0; at < common; at++) {
      if (a.charAt(at) != b.charAt(at)) {
        return Integer.compare(a.codePointAt(at), b.codePointAt(at));
      }
    }
    return Integer.compare(a.length(), b.length());
  }

  /** Text as a column of this type holds it. Only spaces may be cut from its end. */
  public static String fit(Type type, String text) {
    if (type.precision() == Type.ANY || text.length() <= type.precision()) {
      return type.padded(text);
    }
    String kept = left(text, type.precision());
    if (!text.chars().skip(kept.length()).allMatch(character -> character == ' ')) {
      throw new SqlException(
          SqlState.STRING_TOO_LONG, "value too long for type " + Types.fullName(type));
    }
    return type.padded(kept);
  }

  /** A CHAR without the spaces at its end, which do not count. */
  public static String unpadded(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  public static String lower(String text) {
    return shift(text, 'A', 'a');
  }

  public static String upper(String text) {
    return shift(text, 'a', 'A');
  }

  public static String capitalise(String text) {
    char[] characters = lower(text).toCharArray();
    boolean inWord = false;
    for (int at = 0; at < characters.length; at++) {
      char next = characters[at];
      characters[at] = isLetter(next) && !inWord ? Character.toUpperCase(next) : next;
      inWord = isLetter(next) || isDigit(next);
    }
    return new String(characters);
  }

  public static String substring(String text, long from, long count) {
    if (count < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return slice(text, from - 1, from - 1 + count);
  }

  /** The first characters, or with a negative count all but the last. */
  public static String left(String text, long count) {
    return slice(text, 0, count < 0 ? length(text) + count : count);
  }

  /** The last characters, or with a negative count all but the first. */
  public static String right(String text, long count) {
    return slice(text, count < 0 ? -count : length(text) - count, Long.MAX_VALUE);
  }

  public static int position(String text, String part) {
    int at = indexOf(text, part, 0, new Effort());
    return at < 0 ? 0 : text.codePointCount(0, at) + 1;
  }

  public static String trimStart(String text, String characters) {
    Effort effort = new Effort();
    int start = 0;
    while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
      effort.add(characters.length());
      start = text.offsetByCodePoints(start, 1);
    }
    return text.substring(start);
  }

  public static String trimEnd(String text, String characters) {
    Effort effort = new Effort();
    int end = text.length();
    while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
      effort.add(characters.length());
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(0, end);
  }

  public static String concatenate(String a, String b) {
    checkMadeLength((long) a.length() + b.length());
    return a + b;
  }

  public static String replace(String text, String old, String replacement) {
    if (old.isEmpty()) {
      return text;
    }
    if (replacement.length() > old.length()) {
      long growth = (long) replacement.length() - old.length();
      checkMadeLength(text.length() + growth * (parts(text, old).count() - 1));
    }
    StringBuilder result = new StringBuilder();
    parts(text, old).forEachOrdered(part -> result.append(part).append(replacement));
    return result.substring(0, result.length() - replacement.length());
  }

  public static String translate(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    StringBuilder result = new StringBuilder();
    Effort effort = new Effort();
    for (int character : text.codePoints().toArray()) {
      effort.add(from.length());
      int at = from.indexOf(character);
      int place = at < 0 ? -1 : from.codePointCount(0, at);
      if (place < replacements.length) {
        result.appendCodePoint(place < 0 ? character : replacements[place]);
      }
    }
    return result.toString();
  }

  /** One of the parts between separators, counted from the end if the place is negative. */
  public static String splitPart(String text, String separator, long place) {
    if (place == 0) {
      throw Errors.invalidParameter("field position must not be zero");
    }
    Supplier<Stream<String>> parts =
        () -> separator.isEmpty() ? Stream.of(text) : parts(text, separator);
    long index = place > 0 ? place - 1 : parts.get().count() + place;
    return index < 0 ? "" : parts.get().skip(index).findFirst().orElse("");
  }

  public static String repeat(String text, long count) {
    checkMadeLength(text.length() * count);
    return text.repeat((int) Math.max(count, 0));
  }

  public static String padStart(String text, long length, String fill) {
    return padding(text, length, fill) + slice(text, 0, length);
  }

  public static String padEnd(String text, long length, String fill) {
    return slice(text, 0, length) + padding(text, length, fill);
  }

  public static String character(long codePoint) {
    if (codePoint < 0) {
      throw Errors.invalidParameter("character number must be positive");
    }
    if (codePoint == 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType((int) codePoint) == Character.SURROGATE) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "requested character not valid for encoding: " + codePoint);
    }
    return Character.toString((int) codePoint);
  }

  public static String md5(String text) {
    return HexFormat.of().formatHex(digest("MD5", text.getBytes(StandardCharsets.UTF_8)));
  }

  public static byte[] digest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (NoSuchAlgorithmException _) {
      throw SqlException.notSupported(algorithm + " on this Java runtime");
    }
  }

  public static void checkMadeLength(long length) {
    if (length > MADE_LENGTH_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "a function may make text of at most " + MADE_LENGTH_MAX + " characters");
    }
  }

  /** Drops the ASCII white space that may stand round a value. */
  public static String trimSpace(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  public static boolean isSpace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  static boolean isLetter(char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }

  private static String padding(String text, long length, String fill) {
    long missing = length - length(text);
    if (missing <= 0 || fill.isEmpty()) {
      return "";
    }
    checkMadeLength(length);
    return slice(fill.repeat((int) Math.ceilDiv(missing, length(fill))), 0, missing);
  }

  /** The characters from one index up to another, both from 0, and both kept within the text. */
  private static String slice(String text, long from, long to) {
    int length = length(text);
    int first = Math.clamp(from, 0, length);
    int last = Math.clamp(to, first, length);
    if (length == text.length()) {
      return text.substring(first, last);
    }
    return text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, last));
  }

  /** A search may compare the whole part at each place, so a long one goes a stretch at a time. */
  private static int indexOf(String text, String part, int from, Effort effort) {
    long stretch = Math.max(1, Effort.STEPS_BETWEEN_CHECKS / Math.max(1, part.length()));
    for (long start = from; start + part.length() <= text.length(); start += stretch) {
      int found =
          text.indexOf(
              part,
              (int) start,
              (int) Math.min(text.length(), start + stretch - 1 + part.length()));
      effort.add((found < 0 ? stretch : found - start) * part.length());
      if (found >= 0) {
        return found;
      }
    }
    return -1;
  }

  /**
   * They are cut as they are taken, since a list of them can be many times as large as the text.
   */
  public static Stream<String> parts(String text, String separator) {
    record Part(int start, int end) {}
    Effort effort = new Effort();
    IntFunction<Part> from =
        start -> {
          int end = start > text.length() ? -1 : indexOf(text, separator, start, effort);
          return new Part(start, end < 0 ? text.length() : end);
        };
    return Stream.iterate(
            from.apply(0),
            part -> part.start() <= text.length(),
            part -> from.apply(part.end() + separator.length()))
        .map(part -> text.substring(part.start(), part.end()));
  }

  /** Changes the case of ASCII letters only, as the C locale does. */
  private static String shift(String text, char from, char to) {
    char[] characters = text.toCharArray();
    for (int at = 0; at < characters.length; at++) {
      if (characters[at] >= from && characters[at] <= from + ('z' - 'a')) {
        characters[at] = (char) (characters[at] - from + to);
      }
    }
    return new String(characters);
  }
}
