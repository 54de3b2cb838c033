package dev.dunlin.expr.value;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether RE2 divides a match among a pattern's groups as PostgreSQL does.
 *
 * <p>Both find the same match. PostgreSQL then makes each <em>section</em> as long as it can, from
 * the left: a section is a group, or the stretch between two groups. RE2 takes each repeat as often
 * as it can, and the first alternative that fits. The two agree if, in every section, RE2 tries the
 * longer ways first. The test for that is cautious, so it also fails some harmless patterns.
 */
final class RegexGroups {
  private static final java.util.regex.Pattern TOKEN =
      java.util.regex.Pattern.compile(
          "\\((?:\\?:)?|\\[(?:\\[:\\^?[a-z]*:]|\\\\.|[^]\\\\])*+]|\\\\.|\\{[0-9,]*}|.",
          java.util.regex.Pattern.DOTALL);

  /** It cuts the set that stands for {@code \S} short. */
  private static final java.util.regex.Pattern TOKEN_OF_FORMAT_7 =
      java.util.regex.Pattern.compile(TOKEN.pattern().replace("\\^?", ""), TOKEN.flags());

  private static final java.util.regex.Pattern LITERAL =
      java.util.regex.Pattern.compile("\\[\\\\x00(\\p{L})]|\\\\(\\W)|([^.^$])");

  private static final List<String> ANCHORS = List.of("^", "$", "\\b", "\\B", "\\A", "\\z");

  /** What is known of the places where a piece can end, given where it starts. */
  private enum Ends {
    /** It has one length. */
    FIXED,
    /** There is one at most, which depends on the text. */
    ONE,
    /** It repeats single characters, so it never ends earlier for starting later. */
    RUNS,
    /** The later ones are tried first. */
    LONGEST_FIRST,
    UNKNOWN
  }

  /**
   * @param atom the set of characters, if the piece is one such set or a repeat of it
   * @param text the only text that it matches, if that is known
   */
  private record Piece(
      Ends ends,
      boolean captures,
      boolean mayBeEmpty,
      @Nullable String atom,
      @Nullable String text) {}

  private final Deque<String> tokens = new ArrayDeque<>();
  private boolean mayDiffer;

  /** Whether a pattern's groups may be read. */
  enum Verdict {
    SURE,
    UNSURE,
    /** Formats 5 to 7 called the whole pattern invalid. */
    MISREAD
  }

  private RegexGroups(Matcher reader) {
    reader.results().forEach(token -> tokens.add(token.group()));
  }

  /** Takes a valid pattern in RE2's syntax, as {@link RegexPattern} writes it. */
  static Verdict of(Pattern pattern) {
    return judge(pattern, TOKEN);
  }

  static Verdict ofFormat7(Pattern pattern) {
    try {
      return judge(pattern, TOKEN_OF_FORMAT_7);
    } catch (PatternSyntaxException _) {
      return Verdict.MISREAD;
    }
  }

  private static Verdict judge(Pattern pattern, java.util.regex.Pattern token) {
    if (pattern.groupCount() == 0) {
      return Verdict.SURE;
    }
    RegexGroups groups = new RegexGroups(token.matcher(pattern.pattern()));
    groups.alternatives();
    return groups.mayDiffer ? Verdict.UNSURE : Verdict.SURE;
  }

  private Piece alternatives() {
    List<Piece> branches = new ArrayList<>(List.of(sequence()));
    while ("|".equals(tokens.pollFirst())) {
      branches.add(sequence());
    }
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    return new Piece(
        areDifferentWords(branches) ? Ends.ONE : Ends.UNKNOWN,
        branches.stream().anyMatch(Piece::captures),
        branches.stream().anyMatch(Piece::mayBeEmpty),
        null,
        null);
  }

  private static boolean areDifferentWords(List<Piece> branches) {
    List<String> words =
        branches.stream().map(Piece::text).filter(Objects::nonNull).sorted().toList();
    return words.size() == branches.size()
        && IntStream.range(1, words.size())
            .noneMatch(at -> words.get(at).startsWith(words.get(at - 1)));
  }

  private Piece sequence() {
    List<Piece> pieces = new ArrayList<>();
    while (!tokens.isEmpty() && !List.of("|", ")").contains(tokens.getFirst())) {
      pieces.add(repeated(atom(tokens.removeFirst())));
    }
    boolean captures = pieces.stream().anyMatch(Piece::captures);
    int from = 0;
    for (int at = 0; captures && at <= pieces.size(); at++) {
      if (at == pieces.size() || pieces.get(at).captures()) {
        // The last section ends where the whole does, however it gets there.
        mayDiffer |= at < pieces.size() && ends(pieces.subList(from, at)) == Ends.UNKNOWN;
        mayDiffer |= at < pieces.size() - 1 && pieces.get(at).ends() == Ends.UNKNOWN;
        from = at + 1;
      }
    }
    return new Piece(
        ends(pieces),
        captures,
        pieces.stream().allMatch(Piece::mayBeEmpty),
        null,
        pieces.stream().allMatch(piece -> piece.text() != null)
            ? pieces.stream().map(Piece::text).collect(Collectors.joining())
            : null);
  }

  private static Ends ends(List<Piece> pieces) {
    if (pieces.stream().allMatch(piece -> piece.ends() == Ends.FIXED)) {
      return Ends.FIXED;
    }
    Ends ends = Ends.ONE;
    for (int at = 0; at < pieces.size(); at++) {
      Piece piece = pieces.get(at);
      Ends own =
          at + 1 < pieces.size() && stopsAt(piece, pieces.get(at + 1)) ? Ends.ONE : piece.ends();
      if (ends == Ends.ONE) {
        ends = own == Ends.FIXED ? ends : own;
      } else if (piece.ends() != Ends.FIXED) {
        ends = ends == Ends.RUNS && piece.ends() == Ends.RUNS ? Ends.RUNS : Ends.UNKNOWN;
      }
    }
    boolean onlyRuns =
        pieces.stream().allMatch(piece -> piece.ends() == Ends.FIXED || piece.ends() == Ends.RUNS);
    return ends == Ends.RUNS && !onlyRuns ? Ends.LONGEST_FIRST : ends;
  }

  /** Whether a run of characters is followed by one that cannot belong to it. */
  private static boolean stopsAt(Piece run, Piece next) {
    String atom = run.atom();
    String text = next.text();
    return atom != null
        && text != null
        && !text.isEmpty()
        && !Pattern.compile(atom, Pattern.DOTALL).matcher(text).lookingAt();
  }

  private Piece atom(String token) {
    if (token.startsWith("(")) {
      Piece inner = alternatives();
      return new Piece(
          inner.ends(),
          inner.captures() || token.equals("("),
          inner.mayBeEmpty(),
          null,
          inner.text());
    } else if (ANCHORS.contains(token)) {
      return new Piece(Ends.FIXED, false, true, null, null);
    }
    Matcher literal = LITERAL.matcher(token);
    return new Piece(
        Ends.FIXED, false, false, token, literal.matches() ? literal.replaceAll("$1$2$3") : null);
  }

  private Piece repeated(Piece piece) {
    if (tokens.isEmpty() || "*+?{".indexOf(tokens.getFirst().charAt(0)) < 0) {
      return piece;
    }
    String repeat = tokens.removeFirst();
    // Of a repeated group the two may keep different rounds, and an empty one may count or not.
    mayDiffer |= piece.captures() && (!repeat.equals("?") || piece.mayBeEmpty());
    Ends ends;
    if (piece.atom() != null) {
      ends = repeat.matches("\\{(\\d+),\\1}") ? Ends.FIXED : Ends.RUNS;
    } else {
      boolean isSteady = piece.ends() == Ends.FIXED || piece.ends() == Ends.ONE;
      boolean isOrdered = isSteady || (repeat.equals("?") && piece.ends() != Ends.UNKNOWN);
      ends = isOrdered && !piece.mayBeEmpty() ? Ends.LONGEST_FIRST : Ends.UNKNOWN;
    }
    boolean mayBeEmpty = piece.mayBeEmpty() || repeat.matches("[*?]|\\{0,.*");
    return new Piece(ends, piece.captures(), mayBeEmpty, piece.atom(), null);
  }
}
