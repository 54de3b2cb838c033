package dev.dunlin.expr.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Matches a regular expression against text beyond ASCII. RE2's classes and word boundaries know
 * only ASCII, so it is given another text: characters that the pattern cannot tell apart become one
 * <em>symbol</em>, and each atom of the pattern becomes the set of the symbols that it matches.
 *
 * <p>The symbols are found as texts bring their characters. No result depends on which are known.
 */
final class UnicodeRegex {
  /** Where the pattern has a word boundary, a word's characters need symbols that RE2 knows. */
  private static final String WORD_SYMBOLS =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_";

  private static final char FIRST_OTHER_SYMBOL = '\u3400';
  private static final int KNOWN_CHARACTERS_MAX = 4096;

  /**
   * A part of the pattern that matches one character.
   *
   * @param source as it was written
   * @param start where it is in RE2's pattern
   */
  record Atom(String source, int start, int end) {}

  /** A character's signature has a bit for each atom that matches it, and one for a word's. */
  private record Alphabet(
      Map<Integer, Character> byCharacter, Map<BitSet, Character> bySignature, Pattern pattern) {}

  private final Pattern ascii;
  private final List<Atom> atoms;
  private final List<IntPredicate> sets;
  private final boolean hasBoundaries;
  private volatile Alphabet known;

  UnicodeRegex(Pattern ascii, List<Atom> atoms, boolean ignoreCase, boolean hasBoundaries) {
    this.ascii = ascii;
    this.atoms = atoms;
    this.hasBoundaries = hasBoundaries;
    sets = atoms.stream().map(atom -> CharacterSets.of(atom.source(), ignoreCase)).toList();
    known = nothing();
  }

  /** A matcher whose places count code points. */
  Matcher matcher(String text) {
    int[] characters = text.codePoints().toArray();
    Alphabet alphabet = known;
    char[] symbols = new char[characters.length];
    for (int at = 0; at < symbols.length; at++) {
      Character symbol = alphabet.byCharacter().get(characters[at]);
      if (symbol == null) {
        alphabet = learn(alphabet, characters);
        at = -1;
      } else {
        symbols[at] = symbol;
      }
    }
    Pattern pattern = alphabet.pattern();
    return pattern.matcher(Effort.metered(new String(symbols), pattern.programSize()));
  }

  private Alphabet nothing() {
    return new Alphabet(Map.of(), Map.of(), ascii);
  }

  private Alphabet learn(Alphabet old, int[] characters) {
    Alphabet next =
        extended(old, characters)
            .or(() -> extended(nothing(), characters))
            .orElseThrow(RegexPattern::tooComplex);
    known =
        next.byCharacter().size() <= KNOWN_CHARACTERS_MAX
            ? next
            : new Alphabet(Map.of(), next.bySignature(), next.pattern());
    return next;
  }

  /** Empty if the symbols for words run out. */
  private Optional<Alphabet> extended(Alphabet old, int[] characters) {
    Map<Integer, Character> byCharacter = new HashMap<>(old.byCharacter());
    Map<BitSet, Character> bySignature = new HashMap<>(old.bySignature());
    Effort effort = new Effort();
    for (int character : characters) {
      if (!byCharacter.containsKey(character)) {
        effort.add(ascii.pattern().length());
        BitSet signature = signature(character);
        if (!bySignature.containsKey(signature)) {
          int words = (int) bySignature.keySet().stream().filter(this::isOfWord).count();
          if (isOfWord(signature) && words == WORD_SYMBOLS.length()) {
            return Optional.empty();
          }
          bySignature.put(
              signature,
              isOfWord(signature)
                  ? WORD_SYMBOLS.charAt(words)
                  : (char) (FIRST_OTHER_SYMBOL + bySignature.size()));
        }
        byCharacter.put(character, bySignature.get(signature));
      }
    }
    boolean hasGrown = bySignature.size() > old.bySignature().size();
    return Optional.of(
        new Alphabet(byCharacter, bySignature, hasGrown ? compile(bySignature) : old.pattern()));
  }

  private BitSet signature(int character) {
    BitSet signature = new BitSet();
    for (int at = 0; at < sets.size(); at++) {
      signature.set(at, sets.get(at).test(character));
    }
    signature.set(sets.size(), hasBoundaries && CharacterSets.isWord(character));
    return signature;
  }

  private boolean isOfWord(BitSet signature) {
    return signature.get(sets.size());
  }

  private Pattern compile(Map<BitSet, Character> symbols) {
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (int at = 0; at < atoms.size(); at++) {
      out.append(ascii.pattern(), copied, atoms.get(at).start())
          .append('[')
          .append(RegexPattern.NEVER);
      for (Map.Entry<BitSet, Character> symbol : symbols.entrySet()) {
        out.append(symbol.getKey().get(at) ? symbol.getValue() : "");
      }
      out.append(']');
      copied = atoms.get(at).end();
    }
    return Pattern.compile(out + ascii.pattern().substring(copied), ascii.flags());
  }
}
