package dev.dunlin.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Makes queries over {@code pay} that are valid, and far too costly in one way or several. */
final class CarelessQueries {
  private static final List<String> KEYS = List.of("id", "card", "merchant", "cur", "ref", "at");

  private final Random random;
  private final boolean isBulky;

  CarelessQueries(long seed) {
    isBulky = seed % 3 == 1;
    // The first numbers of neighbouring seeds would be alike.
    random = new Random(new Random(seed).nextLong());
  }

  /** A one-off query, a view or an UPDATE. A view is named {@code v}. */
  String statement() {
    return switch (random.nextInt(8)) {
      case 0 -> "UPDATE pay SET cur = length((%s)::text) %% 5".formatted(value());
      case 1, 2, 3 -> query();
      default -> "CREATE MATERIALIZED VIEW v AS " + query();
    };
  }

  private String query() {
    return isBulky ? bulky() : costly();
  }

  private String costly() {
    return switch (random.nextInt(10)) {
      case 0 -> "SELECT id, %s AS x FROM pay".formatted(value());
      case 1 -> "SELECT %s, max(%s) FROM pay GROUP BY 1".formatted(key(), value());
      case 2 -> "SELECT count(*) FROM pay WHERE length((%s)::text) > 9".formatted(value());
      case 3 -> cube();
      case 4 ->
          "SELECT %s, window_start, count(*) FROM HOP(pay, at, interval '%d ms', interval '1 hour') GROUP BY 1, 2"
              .formatted(pick("card", "merchant", "cur"), 100 << random.nextInt(8));
      case 5 ->
          "SELECT %s FROM pay a JOIN pay b ON %s"
              .formatted(
                  pick("count(*)", "a.id, b.ref"),
                  pick(
                      "a.cur = b.cur",
                      "a.merchant = b.merchant",
                      "a.amount < b.amount",
                      "a.id + b.id = 7"));
      case 6 ->
          "SELECT id, %s OVER (%s ORDER BY %s) AS x FROM pay"
              .formatted(
                  pick("sum(amount)", "rank()", "max(ref)"),
                  pick("", "PARTITION BY cur"),
                  pick("amount", "at DESC", "ref"));
      case 7 ->
          "SELECT id FROM pay WHERE amount > (SELECT %s(amount) FROM pay)"
              .formatted(pick("avg", "stddev"));
      case 8 ->
          "SELECT id, n FROM pay, generate_series(1, card %% %d) n"
              .formatted(1000 << random.nextInt(8));
      default ->
          "SELECT merchant, %s AS x FROM (SELECT merchant, max(amount) AS amount, max(ref) AS ref FROM pay GROUP BY 1) s"
              .formatted(value());
    };
  }

  /** No one part of it is slow. It has very many, or takes all rows as one. */
  private String bulky() {
    return switch (random.nextInt(10)) {
      case 0 -> "SELECT id, %s FROM pay".formatted(many(", ", "md5(ref || '%1$d') AS c%1$d"));
      case 1 ->
          "SELECT %s, %s FROM pay GROUP BY 1"
              .formatted(
                  key(),
                  many(
                      ", ",
                      pick("sum(amount * %1$d)", "max(card + %1$d)", "count(DISTINCT card / %1$d)")
                          + " AS c%1$d"));
      case 2 ->
          "SELECT count(*) FROM pay WHERE "
              + many(" OR ", pick("ref LIKE '%%%dz%%'", "ref ~ '%d.*z'", "sin(card * %d) > 1"));
      case 3 -> many(" UNION ALL ", "SELECT id + %d AS n, ref FROM pay", 8 << random.nextInt(5));
      case 4 ->
          "SELECT %s FROM pay"
              .formatted(
                  pick(
                      "percentile_cont(0.5) WITHIN GROUP (ORDER BY amount)",
                      "length(string_agg(left(ref, 8), ',' ORDER BY ref))",
                      "count(DISTINCT ref), count(DISTINCT at)"));
      case 5 ->
          "SELECT id, %s FROM pay"
              .formatted(
                  many(
                      ", ",
                      "sum(amount) OVER (ORDER BY at ROWS %1$d000 PRECEDING) AS c%1$d",
                      2 << random.nextInt(5)));
      case 6 ->
          "SELECT p0.id FROM pay p0 "
              + many(" ", "JOIN pay p%1$d ON p%1$d.id = p0.card + %1$d", 2 << random.nextInt(4));
      case 7 ->
          "SELECT id, (SELECT count(*) FROM pay b WHERE %s) AS n FROM pay a"
              .formatted(
                  pick(
                      "b.amount > a.amount",
                      "b.cur = a.cur AND b.at < a.at",
                      "b.at BETWEEN a.at - interval '1 hour' AND a.at"));
      case 8 ->
          "SELECT window_start, window_end, cur, count(*) FROM SESSION(pay, at, interval '1 hour') GROUP BY 1, 2, 3";
      default ->
          "SELECT id, ref FROM pay ORDER BY ref LIMIT %d OFFSET 7"
              .formatted(1000 << random.nextInt(8));
    };
  }

  private String many(String separator, String pattern) {
    return many(separator, pattern, 25 << random.nextInt(6));
  }

  private static String many(String separator, String pattern, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(pattern::formatted)
        .collect(Collectors.joining(separator));
  }

  private String cube() {
    List<String> keys = new ArrayList<>(KEYS);
    Collections.shuffle(keys, random);
    String some = String.join(", ", keys.subList(0, 4 + random.nextInt(3)));
    return "SELECT %s, %s FROM pay GROUP BY CUBE (%1$s)"
        .formatted(some, pick("sum(amount)", "count(DISTINCT amount)"));
  }

  /** Slow to compute, or long. */
  private String value() {
    return switch (random.nextInt(6)) {
      case 0 -> "power(amount + 2, %d.5)".formatted(100 + random.nextInt(900));
      case 1 -> "exp(ln(amount + 1.%s1))".formatted("0".repeat(random.nextInt(300)));
      case 2 -> doubled(6 + random.nextInt(8));
      case 3 ->
          "regexp_replace(%s, '(.)(.*)\\d', '\\2\\1', 'g')"
              .formatted(doubled(4 + random.nextInt(4)));
      case 4 -> "md5(repeat(ref, %d))".formatted(10 << random.nextInt(12));
      default ->
          "(%s LIKE '%%' || repeat('_', %d) || 'z%%')::int"
              .formatted(doubled(7), 100 + random.nextInt(2000));
    };
  }

  private static String doubled(int times) {
    return times == 0 ? "ref" : "(%1$s || %1$s)".formatted(doubled(times - 1));
  }

  private String key() {
    return KEYS.get(random.nextInt(KEYS.size()));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
