package dev.dunlin.expr.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.value.RegexGroups.Verdict;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A regular expression that finds text: the leftmost match, and of those the longest. */
public final class Regex {
  private final Pattern pattern;
  private final boolean lowered;
  private final boolean everyMatch;
  private final Verdict groups;
  private final Verdict groupsOfFormat7;
  private final Beyond beyond;

  /** Which texts need more than ASCII's rules, and what matches those. It is made on first use. */
  static final class Beyond {
    private final Predicate<String> isNeeded;
    private final Supplier<UnicodeRegex> maker;
    private volatile @Nullable UnicodeRegex made;

    Beyond(Predicate<String> isNeeded, Supplier<UnicodeRegex> maker) {
      this.isNeeded = isNeeded;
      this.maker = maker;
    }

    private UnicodeRegex regex() {
      UnicodeRegex regex = made;
      if (regex == null) {
        regex = maker.get();
        made = regex;
      }
      return regex;
    }
  }

  /**
   * A search in one text. {@code offsets} has each code point's place, if the matcher counts those.
   */
  private static final class Search {
    private final Matcher matcher;
    private final int @Nullable [] offsets;

    Search(Matcher matcher, int @Nullable [] offsets) {
      this.matcher = matcher;
      this.offsets = offsets;
    }

    boolean find(int from) {
      return matcher.find(offsets == null ? from : Arrays.binarySearch(offsets, from));
    }

    int start(int group) {
      return inText(matcher.start(group));
    }

    int end(int group) {
      return inText(matcher.end(group));
    }

    private int inText(int place) {
      return offsets == null || place < 0 ? place : offsets[place];
    }
  }

  Regex(Pattern pattern, boolean lowered, boolean everyMatch, Beyond beyond) {
    Verdict groups = RegexGroups.of(pattern);
    Verdict old = pattern.pattern().contains("[:^") ? RegexGroups.ofFormat7(pattern) : groups;
    this(pattern, lowered, everyMatch, beyond, groups, old);
  }

  private Regex(
      Pattern pattern,
      boolean lowered,
      boolean everyMatch,
      Beyond beyond,
      Verdict groups,
      Verdict groupsOfFormat7) {
    this.beyond = beyond;
    this.pattern = pattern;
    this.lowered = lowered;
    this.everyMatch = everyMatch;
    this.groups = groups;
    this.groupsOfFormat7 = groupsOfFormat7;
  }

  public boolean hasSureGroups() {
    return verdict() != Verdict.UNSURE;
  }

  /** Format 4 read any groups. */
  private Verdict verdict() {
    return Meaning.FORMAT_4.applies()
        ? Verdict.SURE
        : Meaning.FORMAT_7.applies() ? groupsOfFormat7 : groups;
  }

  public static SqlException unsureGroups() {
    return RegexPattern.unsupported("reading groups that could divide a match in several ways");
  }

  public static boolean readsGroup(String replacement) {
    return replacement.replace("\\\\", "").matches("(?s).*\\\\[1-9].*");
  }

  /** One that reads its groups as RE2 divides the match, where PostgreSQL might do otherwise. */
  public Regex readingAnyGroups() {
    return new Regex(
        pattern,
        lowered,
        everyMatch,
        beyond,
        Verdict.SURE,
        groupsOfFormat7 == Verdict.MISREAD ? Verdict.MISREAD : Verdict.SURE);
  }

  boolean isIn(String text) {
    return search(text).find(0);
  }

  /** What the first group matched, or the whole match if there are no groups. */
  public @Nullable String firstGroup(String text) {
    return part(text, Math.min(1, pattern.groupCount()));
  }

  public @Nullable String part(String text, int group) {
    Search match = search(text);
    return match.find(0) ? group(match, text, group) : null;
  }

  /** In the replacement, {@code \1} to {@code \9} are groups and {@code \&} is the match. */
  public String replace(String text, String replacement) {
    Search match = search(text);
    StringBuilder out = new StringBuilder();
    int copied = 0;
    int next = 0;
    while (next <= text.length() && match.find(next)) {
      out.append(text, copied, match.start(0));
      substitute(replacement, match, text, out);
      copied = match.end(0);
      if (!everyMatch) {
        break;
      }
      boolean isPair = copied < text.length() && Character.isHighSurrogate(text.charAt(copied));
      next = match.start(0) < copied ? copied : copied + (isPair ? 2 : 1);
    }
    Texts.checkMadeLength(out.append(text, copied, text.length()).length());
    return out.toString();
  }

  private void substitute(String replacement, Search match, String text, StringBuilder out) {
    for (int at = 0; at < replacement.length(); at++) {
      char character = replacement.charAt(at);
      char code =
          character == '\\' && at + 1 < replacement.length() ? replacement.charAt(at + 1) : 0;
      if (code == '&' || (code >= '1' && code <= '9')) {
        String found = group(match, text, code == '&' ? 0 : code - '0');
        out.append(found == null ? "" : found);
        at++;
      } else {
        out.append(character);
        at += code == '\\' ? 1 : 0;
      }
      Texts.checkMadeLength(out.length());
    }
  }

  private @Nullable String group(Search match, String text, int group) {
    if (group > 0 && !hasSureGroups()) {
      throw unsureGroups();
    }
    return group > pattern.groupCount() || match.start(group) < 0
        ? null
        : text.substring(match.start(group), match.end(group));
  }

  /** Lowering moves no character, so a match's places are those of the text itself. */
  private Search search(String text) {
    if (groupsOfFormat7 == Verdict.MISREAD && verdict() == Verdict.MISREAD) {
      throw RegexPattern.invalid("missing closing ]");
    }
    if (beyond.isNeeded.test(text)) {
      int[] offsets =
          Texts.length(text) == text.length()
              ? null
              : IntStream.rangeClosed(0, text.length())
                  .filter(at -> at == text.length() || !Character.isLowSurrogate(text.charAt(at)))
                  .toArray();
      return new Search(beyond.regex().matcher(text), offsets);
    }
    return new Search(
        pattern.matcher(Effort.metered(lowered ? Texts.lower(text) : text, pattern.programSize())),
        null);
  }
}
