package dev.dunlin.expr.value;

import java.util.function.IntUnaryOperator;

/** The rules for the case and the classes of characters, which PostgreSQL calls LC_CTYPE. */
public enum Ctype {
  /** Only ASCII has letters. It holds under {@code COLLATE "C"}, and held up to format 6. */
  C("_in_c"),

  /** As {@code C.UTF-8}: each character has one lower and one upper case, whatever is around it. */
  UNICODE("");

  private final String suffix;

  Ctype(String suffix) {
    this.suffix = suffix;
  }

  /** The name under which a function is stored if it follows these rules. */
  public String name(String function) {
    return function + suffix;
  }

  /** Whether ASCII's rules give this text its result. A replay of an old write has only those. */
  public boolean readsAsAscii(String text) {
    return this == C || isAscii(text) || Meaning.FORMAT_6.applies();
  }

  public String lower(String text) {
    return readsAsAscii(text) ? Texts.lower(text) : map(text, Character::toLowerCase);
  }

  public String upper(String text) {
    return readsAsAscii(text) ? Texts.upper(text) : map(text, Character::toUpperCase);
  }

  public String capitalise(String text) {
    if (readsAsAscii(text)) {
      return Texts.capitalise(text);
    }
    StringBuilder out = new StringBuilder(text.length());
    boolean inWord = false;
    for (int next : text.codePoints().toArray()) {
      out.appendCodePoint(inWord ? Character.toLowerCase(next) : Character.toUpperCase(next));
      inWord = CharacterSets.isAlphanumeric(next);
    }
    return out.toString();
  }

  private static boolean isAscii(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  private static String map(String text, IntUnaryOperator change) {
    StringBuilder out = new StringBuilder(text.length());
    text.codePoints().forEach(next -> out.appendCodePoint(change.applyAsInt(next)));
    return out.toString();
  }
}
