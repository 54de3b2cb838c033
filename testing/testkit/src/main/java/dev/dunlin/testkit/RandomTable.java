package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table of random types, and random revisions of its few rows. */
class RandomTable {
  static final int KEYS_MAX = 12;
  private static final Pattern COLUMN = Pattern.compile("\\bc\\d");
  private static final Pattern TIME = Pattern.compile("(?i)timestamp|date");

  /** The first three samples are common, and alike across a family, so that rows match. */
  private record Type(String sql, Family family, boolean mayBeKey, List<String> samples) {
    Type(String sql, Family family, boolean mayBeKey, String samples) {
      this(sql, family, mayBeKey, Family.split(samples));
    }
  }

  private static final String TEXTS =
      "a; b; A; ; é; e\u0301; Aa; BB; 😀; \uffee; a ; ''; \\N; 日本語; a\013b; a\u3000; ba";
  private static final String FLOATS = "1; 2; 0; -0; 0.1; NaN; Infinity; -Infinity; 1e30; ";
  private static final String DAYS = "2026-03-08; 2026-11-01; ";
  private static final String TIMES =
      DAYS + "2026-03-08 07:00; 1999-12-31 23:59:59.999999; 4713-01-01 BC; 294246-06-30 23:59:59";

  private static final List<Type> TYPES =
      List.of(
          new Type("SMALLINT", Family.INTEGER, true, "1; 2; 3; 0; -1; 32767; -32768"),
          new Type("INT", Family.INTEGER, true, "1; 2; 3; 0; -1; 2147483647; -2147483648"),
          new Type(
              "BIGINT",
              Family.INTEGER,
              true,
              "1; 2; 3; 0; 4294967297; 9223372036854775807; -9223372036854775808"),
          new Type("NUMERIC(6, 2)", Family.DECIMAL, true, "1; 2; 1.5; 0; -0.01; 0.1; 9999.99"),
          new Type(
              "NUMERIC(18, 3)",
              Family.DECIMAL,
              true,
              "1; 2; 1.5; 0; 0.001; 999999999999999.999; -999999999999999.999"),
          new Type("NUMERIC(30, 1)", Family.DECIMAL, true, "1; 2; 1.5; 0; -1e28; 1e18"),
          new Type(
              "NUMERIC", Family.DECIMAL, false, "1; 2.0; 1.50; 1.00; 0.000; 0.1; 1e40; -1e-20"),
          new Type("REAL", Family.FLOAT, false, FLOATS + "3.4e38; 1e-45"),
          new Type("DOUBLE PRECISION", Family.FLOAT, false, FLOATS + "1.7e308; 5e-324"),
          new Type("TEXT", Family.TEXT, true, TEXTS + "; " + "long".repeat(80)),
          new Type("VARCHAR(3)", Family.TEXT, true, TEXTS),
          new Type("BOOLEAN", Family.BOOLEAN, true, "true; false; true"),
          new Type(
              "UUID",
              Family.UUID,
              true,
              "00000000-0000-0000-0000-000000000001; ffffffff-ffff-ffff-ffff-ffffffffffff;"
                  + " 00000000-0000-0000-8000-000000000000; 7fffffff-0000-0000-0000-000000000000"),
          new Type("DATE", Family.TIME, true, DAYS + "2000-01-01; 4713-01-01 BC; 294246-06-30"),
          new Type("TIMESTAMP", Family.TIME, true, TIMES),
          new Type("TIMESTAMPTZ", Family.TIME, true, TIMES),
          new Type(
              "INTERVAL",
              Family.INTERVAL,
              false,
              "1 day; 24 hours; 1 month; 30 days; 0; -1 microsecond; 178000000 years"),
          new Type(
              "JSONB",
              Family.JSONB,
              false,
              "1; {\"a\": 1}; 1.0; {\"a\": 1.0}; null; []; [1, \"é\"]; \"a\"; true; {\"b\": {}}"));

  final String name;
  final RandomValues values;
  final Random random;
  final BitSet required = new BitSet();
  final List<List<String>> keys;
  private final List<Type> usable;
  private final List<Type> types = new ArrayList<>();
  private final int keyWidth;

  /** Has an integer column, and at least one of each of {@code families}. */
  RandomTable(String name, List<Family> families, Random random) {
    this.name = name;
    this.random = random;
    values = new RandomValues(random, false);
    usable =
        TYPES.stream()
            .filter(type -> type.family() == Family.INTEGER || families.contains(type.family()))
            .toList();
    keyWidth = random.nextInt(1, 4);
    while (types.size() < keyWidth) {
      types.add(values.pick(usable.stream().filter(Type::mayBeKey).toList()));
    }
    for (Family family : Stream.concat(Stream.of(Family.INTEGER), families.stream()).toList()) {
      types.add(values.pick(usable.stream().filter(type -> type.family() == family).toList()));
    }
    IntStream.range(0, types.size()).filter(_ -> random.nextInt(6) == 0).forEach(required::set);
    keys =
        Stream.generate(() -> types.stream().limit(keyWidth).map(this::sampleOf).toList())
            .limit(3 * KEYS_MAX)
            .distinct()
            .limit(KEYS_MAX)
            .toList();
  }

  static RandomTable ofAnyKind(String name, List<Family> families, Random random) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> new KeylessTable(name, families, random);
      case 2 -> new RevisedTable(name, families, random);
      case 3 -> new RetainedTable(name, families, random);
      default -> new RandomTable(name, families, random);
    };
  }

  Source source() {
    return new Source(
        name,
        IntStream.range(0, types.size())
            .mapToObj(at -> new Column("c" + at, types.get(at).family()))
            .toList(),
        1);
  }

  String create() {
    return "CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(name, declarations(), key());
  }

  String alter() {
    int column = addColumn(values.pick(usable).sql());
    return "ALTER TABLE %s ADD COLUMN %s".formatted(name, declaration(column));
  }

  /** Writes several rows. */
  String fill() {
    String rows =
        Stream.generate(() -> values.pick(keys))
            .limit(random.nextInt(2, KEYS_MAX))
            .distinct()
            .map(this::row)
            .collect(Collectors.joining("), (", "(", ")"));
    return "INSERT INTO %s VALUES %s %s"
        .formatted(name, rows, random.nextInt(4) == 0 ? "ON CONFLICT DO NOTHING" : overwriting());
  }

  /** Any write. Some are refused, for a value that does not fit its column. */
  String revision(RandomQueries queries) {
    List<Column> columns = source().columns();
    String where =
        switch (random.nextInt(10)) {
          case 0 -> "true";
          case 1, 2, 3, 4 ->
              queries.condition(
                  columns.stream()
                      .map(column -> new Column(name + "." + column.name(), column.family()))
                      .toList());
          default -> hasKey(values.pick(keys));
        };
    int target = random.nextInt(keyWidth, types.size());
    String computed = values.value(types.get(target).family(), columns);
    // A constant that does not fit is refused at once. PostgreSQL waits if it needs the time zone.
    boolean mayNeedZone =
        types.get(target).family() == Family.TIME || TIME.matcher(computed).find();
    boolean isAlike = COLUMN.matcher(computed).find() || !mayNeedZone;
    String value = random.nextBoolean() && isAlike && mayCompute(target) ? computed : cell(target);
    return switch (random.nextInt(5)) {
      case 0 -> "DELETE FROM " + name + " WHERE " + where;
      case 1, 2 -> "UPDATE %s SET c%d = %s WHERE %s".formatted(name, target, value, where);
      default -> fill();
    };
  }

  /** Whether any value of its family will do for a column. */
  boolean mayCompute(int column) {
    return true;
  }

  /** Returns its place. */
  final int addColumn(String sqlType) {
    types.add(TYPES.stream().filter(type -> type.sql().equals(sqlType)).findFirst().orElseThrow());
    return types.size() - 1;
  }

  String declarations() {
    return list(0, types.size(), this::declaration);
  }

  String hasKey(List<String> key) {
    return "(" + key() + ") = (" + String.join(", ", key) + ")";
  }

  String overwriting() {
    return "ON CONFLICT (%s) DO UPDATE SET %s"
        .formatted(key(), list(keyWidth, types.size(), at -> "c" + at + " = EXCLUDED.c" + at));
  }

  String row(List<String> key) {
    return row(key, this::cell);
  }

  String row(List<String> key, IntFunction<String> cell) {
    return String.join(", ", key) + ", " + list(keyWidth, types.size(), cell);
  }

  String cell(int column) {
    return random.nextInt(required.get(column) ? 50 : 7) == 0
        ? values.pick("NULL", "NULL", "DEFAULT")
        : sample(column);
  }

  String sample(int column) {
    return sampleOf(types.get(column));
  }

  private String sampleOf(Type type) {
    List<String> samples = type.samples();
    return "'" + values.pick(random.nextBoolean() ? samples.subList(0, 3) : samples) + "'";
  }

  private String declaration(int column) {
    return "c%d %s%s%s"
        .formatted(
            column,
            types.get(column).sql(),
            random.nextInt(3) == 0 ? " DEFAULT " + sample(column) : "",
            required.get(column) ? " NOT NULL" : "");
  }

  private String key() {
    return list(0, keyWidth, at -> "c" + at);
  }

  private static String list(int from, int to, IntFunction<String> item) {
    return IntStream.range(from, to).mapToObj(item).collect(Collectors.joining(", "));
  }
}
