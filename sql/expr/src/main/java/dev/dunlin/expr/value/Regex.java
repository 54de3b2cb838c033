package dev.dunlin.expr.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.dunlin.core.SqlException;
import org.jspecify.annotations.Nullable;

/** A regular expression that finds text: the leftmost match, and of those the longest. */
public final class Regex {
  private final Pattern pattern;
  private final boolean lowered;
  private final boolean everyMatch;
  private final boolean hasSureGroups;

  Regex(Pattern pattern, boolean lowered, boolean everyMatch) {
    this(
        pattern,
        lowered,
        everyMatch,
        pattern.groupCount() == 0 || RegexGroups.areAsInPostgres(pattern.pattern()));
  }

  private Regex(Pattern pattern, boolean lowered, boolean everyMatch, boolean hasSureGroups) {
    this.pattern = pattern;
    this.lowered = lowered;
    this.everyMatch = everyMatch;
    this.hasSureGroups = hasSureGroups;
  }

  public boolean hasSureGroups() {
    return hasSureGroups;
  }

  public static SqlException unsureGroups() {
    return RegexPattern.unsupported("reading groups that could divide a match in several ways");
  }

  public static boolean readsGroup(String replacement) {
    return replacement.replace("\\\\", "").matches("(?s).*\\\\[1-9].*");
  }

  /** One that reads its groups as RE2 divides the match, where PostgreSQL might do otherwise. */
  public Regex readingAnyGroups() {
    return new Regex(pattern, lowered, everyMatch, true);
  }

  boolean isIn(String text) {
    return matcher(text).find();
  }

  /** What the first group matched, or the whole match if there are no groups. */
  public @Nullable String firstGroup(String text) {
    return part(text, Math.min(1, pattern.groupCount()));
  }

  public @Nullable String part(String text, int group) {
    Matcher match = matcher(text);
    return match.find() ? group(match, text, group) : null;
  }

  /** In the replacement, {@code \1} to {@code \9} are groups and {@code \&} is the match. */
  public String replace(String text, String replacement) {
    Matcher match = matcher(text);
    StringBuilder out = new StringBuilder();
    int copied = 0;
    int next = 0;
    while (next <= text.length() && match.find(next)) {
      out.append(text, copied, match.start());
      substitute(replacement, match, text, out);
      copied = match.end();
      if (!everyMatch) {
        break;
      }
      boolean isPair = copied < text.length() && Character.isHighSurrogate(text.charAt(copied));
      next = match.start() < copied ? copied : copied + (isPair ? 2 : 1);
    }
    Texts.checkMadeLength(out.append(text, copied, text.length()).length());
    return out.toString();
  }

  private void substitute(String replacement, Matcher match, String text, StringBuilder out) {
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

  private @Nullable String group(Matcher match, String text, int group) {
    if (group > 0 && !hasSureGroups && !Meaning.FORMAT_4.applies()) {
      throw unsureGroups();
    }
    return group > pattern.groupCount() || match.start(group) < 0
        ? null
        : text.substring(match.start(group), match.end(group));
  }

  /** Lowering moves no character, so a match's places are those of the text itself. */
  private Matcher matcher(String text) {
    return pattern.matcher(
        Effort.metered(lowered ? Texts.lower(text) : text, pattern.programSize()));
  }
}
