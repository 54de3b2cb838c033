package dev.dunlin.expr.value;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** What one character, escape or bracket of a regular expression matches under {@code C.UTF-8}. */
final class CharacterSets {
  private static final int[] CASED =
      IntStream.rangeClosed(0, 0x1FFFF)
          .filter(c -> Character.toLowerCase(c) != c || Character.toUpperCase(c) != c)
          .toArray();

  private final String source;
  private final boolean ignoreCase;
  private int at;

  private CharacterSets(String source, boolean ignoreCase) {
    this.source = source;
    this.ignoreCase = ignoreCase;
  }

  /** {@code atom} is in PostgreSQL's syntax, and has been found valid. */
  static IntPredicate of(String atom, boolean ignoreCase) {
    CharacterSets reader = new CharacterSets(atom, ignoreCase);
    return atom.startsWith("[") ? reader.bracket() : reader.member();
  }

  static boolean isAlphanumeric(int c) {
    return Character.isAlphabetic(c) || Character.isDigit(c);
  }

  static boolean isWord(int c) {
    return c == '_' || isAlphanumeric(c);
  }

  private IntPredicate bracket() {
    boolean negated = source.startsWith("[^");
    at = negated ? 2 : 1;
    List<IntPredicate> members = new ArrayList<>();
    while (at < source.length() - 1) {
      members.add(member());
    }
    return c -> members.stream().anyMatch(member -> member.test(c)) != negated;
  }

  private IntPredicate member() {
    int classEnd = source.indexOf(":]", at);
    if (source.startsWith("[:", at) && classEnd > at + 1) {
      String name = source.substring(at + 2, classEnd);
      at = classEnd + 2;
      return named(ignoreCase && List.of("lower", "upper").contains(name) ? "alpha" : name);
    }
    int shorthand = source.charAt(at) == '\\' ? "dswDSW".indexOf(source.charAt(at + 1)) : -1;
    if (shorthand >= 0) {
      at += 2;
      IntPredicate set = named(List.of("digit", "space", "word").get(shorthand % 3));
      return shorthand < 3 ? set : set.negate();
    }
    int first = character();
    if (source.startsWith("-", at) && at < source.length() - 2) {
      at++;
      return range(first, character());
    }
    return ignoreCase
        ? c -> c == Character.toLowerCase(first) || c == Character.toUpperCase(first)
        : c -> c == first;
  }

  private int character() {
    boolean escaped = source.charAt(at) == '\\';
    int next = source.codePointAt(escaped ? ++at : at);
    at += Character.charCount(next);
    int control = escaped ? "afnrtv".indexOf(next) : -1;
    return control < 0 ? next : "\007\f\n\r\t\013".charAt(control);
  }

  private IntPredicate range(int first, int last) {
    BitSet otherCases = new BitSet();
    for (int c : ignoreCase ? CASED : new int[0]) {
      if (c >= first && c <= last) {
        otherCases.set(Character.toLowerCase(c));
        otherCases.set(Character.toUpperCase(c));
      }
    }
    return c -> (c >= first && c <= last) || otherCases.get(c);
  }

  private static IntPredicate named(String name) {
    return switch (name) {
      case "alnum" -> CharacterSets::isAlphanumeric;
      case "alpha" -> c -> isAlphanumeric(c) && (c < '0' || c > '9');
      case "ascii" -> c -> c < 0x80;
      case "blank" -> c -> c == ' ' || c == '\t';
      case "cntrl" -> Character::isISOControl;
      case "digit" -> c -> c >= '0' && c <= '9';
      case "graph" -> c -> isPrintable(c) && !isSpace(c);
      case "lower" -> c -> Character.isLowerCase(c) || Character.toUpperCase(c) != c;
      case "print" -> CharacterSets::isPrintable;
      case "punct" -> c -> isPrintable(c) && !isSpace(c) && !isAlphanumeric(c);
      case "space" -> CharacterSets::isSpace;
      case "upper" -> c -> Character.isUpperCase(c) || Character.toLowerCase(c) != c;
      case "word" -> CharacterSets::isWord;
      case "xdigit" -> HexFormat::isHexDigit;
      default -> throw RegexPattern.invalid("invalid character class");
    };
  }

  /** Java also counts four separators among the control characters. */
  private static boolean isSpace(int c) {
    return Character.isWhitespace(c) && (c < 0x1C || c > 0x1F);
  }

  private static boolean isPrintable(int c) {
    return switch (Character.getType(c)) {
      case Character.UNASSIGNED,
          Character.CONTROL,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      default -> true;
    };
  }
}
