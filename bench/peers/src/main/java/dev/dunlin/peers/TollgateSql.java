package dev.dunlin.peers;

import dev.dunlin.bench.tollgate.StandingQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tollgate's queries as a user of Flink would write them. Flink shares only equal parts of plans,
 * so each join becomes a view, with just the columns that its queries read.
 */
final class TollgateSql {
  /** A join, as the queries spell it. Its view calls {@code p.amount} {@code p_amount}. */
  private record Join(String view, String text, String filter, Set<String> columns) {
    Join(String view, String text, String filter) {
      this(view, "FROM payments p " + text, filter, new TreeSet<>());
    }
  }

  private static final String CARDS = "JOIN cards c ON c.card_id = p.card_id";
  private static final Pattern COLUMN = Pattern.compile("\\b([pcdm])\\.(\\w+)");
  private static final Pattern GROUP_BY_PLACES =
      Pattern.compile("(SELECT (?!.*SELECT )(.*?) FROM .* GROUP BY )(?:\\d, )*(\\d)");
  private static final String OUTER_COMMA = ", (?![^(]*\\))";

  /** The longer of two joins that start alike comes first. */
  private final List<Join> joins =
      List.of(
          // Flink would store every payment that has no device, under one key.
          new Join(
              "with_devices",
              CARDS + " JOIN devices d ON d.device_id = p.device_id",
              " WHERE p.device_id IS NOT NULL"),
          new Join("with_cards", CARDS, ""),
          new Join("with_merchants", "JOIN merchants m ON m.merchant_id = p.merchant_id", ""));

  private final Map<String, String> selects = new LinkedHashMap<>();

  TollgateSql(List<StandingQuery> queries) {
    for (StandingQuery query : queries) {
      String select = query.select().replaceAll("\\s+", " ");
      selects.put(query.name(), shareJoin(respellTimes(nameGroups(select))));
    }
  }

  Map<String, String> selects() {
    return selects;
  }

  List<String> sharedViews() {
    Join devices = joins.get(0);
    Join cards = joins.get(1);
    List<String> views = new ArrayList<>();
    if (!cards.columns().isEmpty() && !devices.columns().isEmpty()) {
      // The join with devices then reads the one with cards.
      Set<String> wider = new TreeSet<>(cards.columns());
      devices.columns().stream().filter(column -> !column.startsWith("d.")).forEach(wider::add);
      wider.add("p.device_id");
      // Flink keeps a join's rows by their key only if it can see that key.
      wider.add("p.payment_id");
      views.add(define(cards, wider));
      views.add(
          define(devices, devices.columns())
              .replace("payments p " + CARDS, cards.view())
              .replaceAll("\\b([pc])\\.", "$1_"));
    }
    joins.subList(views.size(), joins.size()).stream()
        .filter(join -> !join.columns().isEmpty())
        .forEach(join -> views.add(define(join, join.columns())));
    return views;
  }

  private static String define(Join join, Set<String> columns) {
    return "CREATE VIEW %s AS SELECT %s %s%s"
        .formatted(
            join.view(),
            columns.stream()
                .map(column -> column + " AS " + column.replace('.', '_'))
                .collect(Collectors.joining(", ")),
            join.text(),
            join.filter());
  }

  private String shareJoin(String select) {
    for (Join join : joins) {
      if (select.contains(join.text())) {
        String shared = select.replace(join.text(), "FROM " + join.view());
        COLUMN.matcher(shared).results().map(MatchResult::group).forEach(join.columns()::add);
        return COLUMN.matcher(shared).replaceAll("$1_$2");
      }
    }
    return select;
  }

  /** Flink has no GROUP BY 1, 2. */
  private static String nameGroups(String select) {
    return GROUP_BY_PLACES
        .matcher(select)
        .replaceAll(match ->
            Arrays.stream(match.group(2).split(OUTER_COMMA, -1))
                .limit(Integer.parseInt(match.group(3)))
                .map(item -> item.replaceFirst(" AS \\w+$", ""))
                .collect(Collectors.joining(", ", match.group(1), "")));
  }

  /** Every width divides an hour. */
  private static String respellTimes(String select) {
    return select
        .replaceAll("date_trunc\\('(\\w+)', ([\\w.]+)\\)", "FLOOR($2 TO $1)")
        .replaceAll(
            "date_bin\\(INTERVAL '(\\d+) minutes', ([\\w.]+), [^)]*\\)",
            "TIMESTAMPADD(MINUTE, -CAST(MOD(MINUTE($2), $1) AS INT), FLOOR($2 TO MINUTE))");
  }
}
