package dev.dunlin.bench.tollgate;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One view of a query set. Those of the full set have names such as {@code ratio_rule_0042}. */
public record StandingQuery(String name, String select) {
  private static final Pattern NUMBERED = Pattern.compile("(.*)_(\\d{1,9})");
  private static final Pattern PAYMENTS =
      Pattern.compile("(?i)\\b((?:FROM|JOIN)\\s+)payments\\b|\\bpayments(?=\\.)");
  private static final Pattern WITH = Pattern.compile("(?i)WITH\\s+");
  private static final int SUBSCRIBER_CYCLE = 15;

  public String createStatement() {
    return "CREATE MATERIALIZED VIEW " + name + " AS " + select;
  }

  public String replaceStatement() {
    return "CREATE OR REPLACE MATERIALIZED VIEW " + name + " AS " + select;
  }

  /**
   * The same columns over only the payments above an amount. No other amount gives a view that
   * could share its state.
   */
  public StandingQuery above(BigDecimal amount) {
    String kept =
        "WITH kept AS (SELECT * FROM payments WHERE amount > %s)".formatted(amount.toPlainString());
    String rest = PAYMENTS.matcher(select).replaceAll("$1kept");
    Matcher with = WITH.matcher(rest);
    return new StandingQuery(
        name, with.lookingAt() ? kept + ", " + rest.substring(with.end()) : kept + " " + rest);
  }

  /** The name without its number. */
  public String kind() {
    Matcher numbered = NUMBERED.matcher(name);
    return numbered.matches() ? numbered.group(1) : name;
  }

  /** Two in fifteen numbered views have a subscriber, and all the others. */
  public boolean isSubscribed() {
    Matcher numbered = NUMBERED.matcher(name);
    int place = numbered.matches() ? Integer.parseInt(numbered.group(2)) % SUBSCRIBER_CYCLE : 0;
    return place == 0 || place == SUBSCRIBER_CYCLE / 2;
  }

  public void write(WireWriter out) {
    out.writeString(name).writeString(select);
  }

  public static StandingQuery read(WireReader in) {
    return new StandingQuery(in.readString(), in.readString());
  }
}
