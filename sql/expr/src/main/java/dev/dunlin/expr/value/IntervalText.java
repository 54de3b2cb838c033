package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;

/** Writes intervals in PostgreSQL's default style. */
public final class IntervalText {
  private IntervalText() {}

  public static String format(Interval span) {
    StringBuilder out = new StringBuilder();
    int[] counts = {span.months() / 12, span.months() % 12, span.days()};
    String[] units = {" year", " mon", " day"};
    // A positive part shows its sign when it follows a negative one.
    String plus = "";
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != 0) {
        out.append(out.isEmpty() ? "" : " ").append(counts[i] > 0 ? plus : "");
        out.append(counts[i]).append(units[i]).append(counts[i] == 1 ? "" : "s");
        plus = counts[i] < 0 ? "+" : "";
      }
    }
    if (span.micros() != 0 || out.isEmpty()) {
      out.append(out.isEmpty() ? "" : " ").append(span.micros() < 0 ? "-" : plus);
      DateTimeText.appendClock(out, span.micros());
    }
    return out.toString();
  }
}
