package dev.dunlin.testkit;

import java.util.List;

/**
 * Types that compare with each other, and what a random query may do with them. In a template,
 * {@code @} is a value of this family, {@code @name} one of another, and {@code @same} the last one
 * again. {@code $} in place of {@code @} is that value made small. An aggregate's argument is in
 * square brackets. Nothing here shows how a value is spelled, since either of 1.0 and 1.00 may
 * stand for a group.
 */
@SuppressWarnings("ImmutableEnumChecker") // The lists come from List.of.
public enum Family {
  INTEGER(
      "1; 2; 3; 0",
      "(@ % 100)",
      """
      @ % 2; coalesce(@, 1); nullif(@, 2); greatest(@, @); least(@, 2); $ + $; $ - 1; $ * $; -$
      abs($); @ / 2; mod(@, 3); @ & 3; @ | @; @ # 1; ~@; 6 / nullif(@, 0); $::smallint; (@)::bigint
      CASE WHEN @ <> 0 THEN 6 / @same END; CASE @ WHEN 1 THEN 2 WHEN 2 THEN @ ELSE 0 END
      (@)::text::bigint; $decimal::int; $float::int; (@boolean)::int; length(@text); ascii(@text)
      char_length(@text); octet_length(@text); strpos(@text, 'a'); position('a' IN @text)
      extract(hour FROM (@time)::timestamp)::int; (@time)::date - DATE '2026-03-07'
      CASE WHEN jsonb_typeof(@jsonb) = 'array' THEN jsonb_array_length(@same) END
      -(-2147483648) + $; -(9223372036854775808) / 3 + $; width_bucket($decimal, -1, 2.5, 7)
      extract(isodow FROM $time)::int; extract(week FROM $time)::int
      """,
      """
      @ + @; @ * 2; 6 / @; 6 / (@ - 1); 6 % (@ - 2); -@; (@)::smallint; abs(@); (@decimal)::int
      (@float)::bigint; (@text)::int; (@jsonb)::int
      """,
      "min[@]; max[@]; sum[@ % 5]::bigint"),
  DECIMAL(
      "1.0; 2.00; 1.5; 0.0",
      "(@ % 100)",
      """
      @ + @; @ - 1; @ * 1.5; $ * $; -@; round(@, 1); round(@); trunc(@, 1); ceil(@); floor(@); abs(@)
      sign(@); mod(@, 2); div(@, 2); trim_scale(@); coalesce(@, 0.00); least(@, @); nullif(@, 1)
      round($ / 3, 4); round(sqrt(abs($)), 4); round(power(round($, 2), 2), 4); round(ln(abs($) + 1), 4)
      round(log(abs($) + 1), 4); round(exp(@ % 3), 4); $::numeric(5, 2); (@integer)::numeric
      @integer * 0.01; $float::numeric; extract(epoch FROM $time); extract(year FROM @time)
      extract(epoch FROM @interval); CASE WHEN jsonb_typeof(@jsonb) = 'number' THEN (@same)::numeric END
      """,
      "round(3.0 / @, 4); (@)::numeric(4, 1); round(ln(@), 4); round(sqrt(@ % 100), 4); @ % @",
      """
      min[@]; max[@]; sum[@]; sum[@]; sum[@integer]::numeric; round(avg[$], 6); round(avg[$integer], 6)
      round(variance[$], 6); round(var_pop[$integer], 6); round(var_samp[$integer], 6)
      round(stddev[$integer], 6); round(stddev_pop[$], 6); round(stddev_samp[$], 6)
      """),
  FLOAT(
      "1::float8; 2::real; 0::float8; 'NaN'::float8",
      "round(greatest(least(@, 99), -99))",
      """
      -@; abs(@); floor(@); ceil(@); round(@); trunc(@); sign(@); sqrt(abs(@)); (@)::float8; $::real
      coalesce(@, 1); greatest(@, @); $ + $; $ * $; $ / 4; $ ^ 2; (@integer)::float8; (@integer)::real
      (@decimal)::float8; round(sin($)::numeric, 6)::float8; degrees($); date_part('dow', @time)
      """,
      "(@)::real; 1 / @; @ * 2; @ + @; sqrt(@); (@text)::float8",
      // PostgreSQL rounds as it adds, so only sums that it gets exactly can be compared.
      """
      min[@]; max[@]; sum[sign(@)]; sum[nullif($, 99)]; sum[$::real]; avg[$]
      sum[CASE WHEN abs(@) >= 'Infinity' THEN @same ELSE 1 END]
      round(variance[$]::numeric, 5)::float8; round(stddev_pop[$]::numeric, 5)::float8
      var_samp[CASE WHEN abs(@) >= 'Infinity' THEN @same ELSE 1 END]
      """),
  TEXT(
      "'a'::text; 'b'::text; ''::text; 'é'::text",
      "left(@, 2)",
      """
      lower(@); upper(@); initcap(@); left(@, 1); right(@, -1); $ || $; coalesce(@, 'a'); nullif(@, '')
      greatest(@, @); reverse(@); substr(@, 2, 2); substring(@ FROM 2); trim(@); ltrim(@, 'a')
      rtrim(@); lpad(@, 3, 'é'); rpad(@, 2); replace($, 'a', 'bb'); translate(@, 'aé', 'b')
      split_part(@, 'a', 1); repeat($, 2); concat($, @integer); concat_ws('-', $, $); md5(@)
      (@)::varchar(2); (@integer)::text; trim_scale(@decimal)::text; (@boolean)::text; (@uuid)::text
      (@time)::text; to_char((@time)::timestamp, 'YYYY-MM-DD HH24:MI Dy'); jsonb_typeof(@jsonb)
      @jsonb ->> 'b'; @jsonb ->> 1; @jsonb #>> '{" 1"}'; jsonb_extract_path_text(@jsonb, 'b')
      regexp_replace($, '\\S', 'x', 'g'); substring(@ FROM '^(\\w)'); regexp_substr(@, '[^a]+')
      format('%s%%%s', $, @integer); to_char($decimal, 'FM990.00'); to_char($integer, '099'); btrim(@, 'ab')
      """,
      "substr(@, 1, (@integer % 3)::int); chr((@integer % 3 * 97 + 1)::int); (@)::int::text",
      "min[@]; max[@]"),
  BOOLEAN(
      "true; false",
      "@",
      """
      NOT @; @ OR @; @ AND @; @ IS TRUE; @ IS NOT FALSE; @ IS NULL; coalesce(@, false); @integer > 1
      $integer::int::boolean; @integer = @decimal; @integer < @float; @decimal >= @float
      @integer = ANY (ARRAY[1, 3]); @integer IS DISTINCT FROM @integer; (@integer, @text) < (2, 'b')
      @text LIKE 'a%'; @text NOT LIKE '_'; @text ILIKE '%A'; @text ~ '^[ab]+$'; @text !~* 'a'
      starts_with(@text, 'a'); @jsonb ? 'a'; @jsonb @> @jsonb; @jsonb <@ '[1, "é", 2]'
      $decimal IN (0, @float); @float NOT IN (0.1, $decimal); @float = ANY (ARRAY[0.1, 0.2])
      @text ~ '\\s'; regexp_like(@text, '^[^\\s]+$'); @text = ANY (E'{a\\u3000, b}'); @text LIKE ALL (ARRAY['a%', '_'])
      @integer BETWEEN SYMMETRIC 2 AND @decimal; @time IN (@time, DATE '2026-03-08'); @interval > '29 days 24:00'
      """,
      "6 / @integer > 2; (@text)::boolean",
      "bool_and[@]; bool_or[@]; every[@]"),
  UUID(
      "'00000000-0000-0000-0000-000000000001'::uuid",
      "@",
      "coalesce(@, @); greatest(@, @); nullif(@, @); (@)::text::uuid; md5(@text)::uuid",
      "(@text)::uuid",
      ""),
  TIME(
      "DATE '2026-03-08'; TIMESTAMP '2026-03-08 07:00'; TIMESTAMPTZ '2026-11-01 00:00Z'",
      "least(greatest(@, DATE '1990-01-01'), DATE '2100-01-01')",
      """
      date_trunc('hour', @); date_trunc('week', $); date_trunc('month', @); (@)::date; (@)::timestamp
      (@)::timestamptz; coalesce(@, @); least(@, @); $ + INTERVAL '1 month'; $ - INTERVAL '7 hours'
      $::date + 1; date_trunc('day', $::timestamptz, 'America/New_York'); $::text::timestamp
      $::timestamp AT TIME ZONE 'Europe/Paris'; $::timestamptz AT TIME ZONE 'Asia/Kathmandu'
      date_bin('20 minutes', $::timestamp, TIMESTAMP '2000-01-01'); to_timestamp($float)
      make_date(2026, 3, abs(@integer % 9)::int + 1); $ + $integer * INTERVAL '1 day'; date($)
      to_date(to_char($::timestamp, 'YYYY"x"MM-DD'), 'YYYY"😀"MM-DD'); make_timestamp(2026, 3, 8, 2, 30, abs($float) / 2)
      """,
      "@ + INTERVAL '40 years'; @ - INTERVAL '2 years'; make_date(2026, (@integer % 20)::int, 1)",
      "min[@]; max[@]"),
  INTERVAL(
      "INTERVAL '1 day'; INTERVAL '1 month'",
      "least(greatest(@, INTERVAL '-2 months'), INTERVAL '2 months')",
      """
      coalesce(@, @); nullif(@, @); greatest(@, @); -$; $ + $; $ * 2; $ / 2; $integer * INTERVAL '1 hour'
      (@)::text::interval; justify_interval($ + $); age($time, $time); $time::timestamp - $time
      make_interval(days => $integer::int, mins => 90); $ * 0.25
      """,
      "@ * 20; @ / @integer",
      "min[@]; max[@]"),
  JSONB(
      "'1'::jsonb; '{\"a\": 1}'::jsonb",
      "@",
      """
      @ -> 'a'; @ -> 0; @ -> -1; coalesce(@, @); nullif(@, @); @ || @; (@integer)::text::jsonb
      @ #> '{b}'; to_jsonb(@text); jsonb_build_array(@, @boolean); jsonb_build_object('a', @integer)
      """,
      "@ - 'a'; (@text)::jsonb",
      "");

  final List<String> literals;
  final String small;
  final List<String> functions;
  final List<String> failingFunctions;
  final List<String> aggregates;

  Family(
      String literals, String small, String functions, String failingFunctions, String aggregates) {
    this.literals = split(literals);
    this.small = small;
    this.functions = split(functions);
    this.failingFunctions = split(failingFunctions);
    this.aggregates = split(aggregates);
  }

  static List<String> split(String items) {
    return items.isEmpty() ? List.of() : List.of(items.strip().split("; |\n", -1));
  }
}
