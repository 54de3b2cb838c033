package dev.dunlin.testkit;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Types that can be compared, and texts that are values of them all. */
public record LikeTypes(List<String> types, List<String> values) {
  public static final List<LikeTypes> ALL =
      List.of(
          new LikeTypes("int;bigint;numeric;real", "0;-1;9;10;16777216;16777217"),
          new LikeTypes("numeric;numeric(9,2);real;float8", "0.1;0.10;1.005;-0;0;123456.78"),
          new LikeTypes("char(4);bpchar;varchar(6);text", "SE;SE ;SE\t;; ;NULL;a,\"b;é"),
          new LikeTypes(
              "date;timestamp;timestamp(0)",
              "2027-01-04;2027-01-04 23:59:59.7;2027-01-05;999-01-01"),
          new LikeTypes("time;time(0)", "09:00;10:00;09:59:59.6;00:00"),
          new LikeTypes("interval", "30 days;1 mon;720 hours;-1 day;9 days"),
          new LikeTypes("inet;cidr", "9.0.0.1;10.0.0.0/8;10.0.0.0/7;10.0.0.0;::1;::/0;0.0.0.0/0"),
          new LikeTypes("bytea", "\\x;\\x00;\\x0a;\\xff;\\x0900"),
          new LikeTypes(
              "jsonb", "null;9;10;9.0;\"a\";false;[];[[]];[2];[1,1];{};{\"b\":1};{\"aa\":1}"));

  private LikeTypes(String types, String values) {
    this(List.of(types.split(";", -1)), List.of(values.split(";", -1)));
  }

  /** Puts a quoted value or NULL for each question mark. */
  public String withValues(String sql, Random random) {
    return sql.chars()
        .mapToObj(letter -> letter == '?' ? value(random) : Character.toString(letter))
        .collect(Collectors.joining());
  }

  private String value(Random random) {
    return random.nextInt(8) == 0 ? "NULL" : "'" + values.get(random.nextInt(values.size())) + "'";
  }

  /** NULL, or an array of question marks. */
  public static String array(Random random) {
    return random.nextInt(8) == 0 ? "NULL" : "ARRAY[" + list(random.nextInt(4), _ -> "?") + "]";
  }

  public static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
  }
}
