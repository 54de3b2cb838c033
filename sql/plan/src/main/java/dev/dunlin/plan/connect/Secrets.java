package dev.dunlin.plan.connect;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds where a statement's text may begin to hold a secret. The text need not parse. */
public final class Secrets {
  private static final Pattern BEFORE_SECRET =
      Pattern.compile(
          "(?i)password|secret|jaas|postgres(ql)?://"
              + Option.secrets().stream()
                  .map(Option::sqlName)
                  .collect(Collectors.joining("|", "|\\b(", ")(?=\"?\\s*+(=|'|/\\*|--))"))
              // Any string of a connector may be one, under a misspelled name.
              + "|\\b(create|alter)\\s++(source|sink|subscription)\\b[^'$;]{0,1000}+(?=['$])");

  private Secrets() {}

  public static boolean mayBeIn(String text) {
    return BEFORE_SECRET.matcher(text).find();
  }

  /** Leaves out all from the first place that may have one. */
  public static String hiddenIn(String text) {
    Matcher start = BEFORE_SECRET.matcher(text);
    return start.find() ? text.substring(0, start.end()).stripTrailing() + " ..." : text;
  }
}
