package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes valid queries that have one right answer: every tie that could show is broken. */
public final class RandomQueries {
  private static final int DEGREE_MAX = 4;

  /** A form that stands here twice is drawn twice as often. */
  private static final List<QueryForm> FORMS =
      List.of(
          RandomQueries::plain,
          RandomQueries::plain,
          RandomQueries::plain,
          RandomQueries::plain,
          RandomQueries::grouped,
          RandomQueries::grouped,
          RandomQueries::grouped,
          RandomQueries::ranked,
          RandomQueries::limited,
          new FramedForm(),
          new TimeWindowForm(),
          new BandForm(),
          new AsOfForm(),
          new CollectionForm(),
          new RollupForm(),
          new AlikeForm(),
          new InnerOrderForm());

  final RandomValues values;
  private final Random random;
  private final List<Source> relations;

  /** What each alias stands for. */
  private final Map<String, String> aliases = new LinkedHashMap<>();

  private final List<String> probes = new ArrayList<>();
  private String with = "";

  /** A FROM clause with any WHERE, and the columns that it gives. */
  record From(String sql, List<Column> seen, int degree) {}

  public RandomQueries(RandomValues values, List<Source> relations) {
    this.values = values;
    this.relations = new ArrayList<>(relations);
    random = values.random;
    // These would be of an earlier query that nobody probed.
    values.takeFailures();
  }

  /** A query whose columns are c0, c1 and so on. */
  public Source query(int depth) {
    List<Family> families = Stream.generate(this::family).limit(random.nextInt(1, 5)).toList();
    if (depth == 0 || random.nextInt(8) > 0) {
      return query(families, depth, DEGREE_MAX);
    }
    Source common = query(families, depth - 1, DEGREE_MAX / 2);
    relations.addAll(Collections.nCopies(relations.size(), common.named("w")));
    Source body = query(families, depth - 1, DEGREE_MAX);
    relations.removeIf(relation -> relation.sql().equals("w"));
    with = "WITH w AS (" + common.sql() + ") ";
    return body.named(with + body.sql());
  }

  /** A query that can take the place of {@code model} in others. */
  Source like(Source model) {
    return query(model.columns().stream().map(Column::family).toList(), 1, model.degree());
  }

  /** The {@link Step#probes} of the one query that has been made. */
  public List<String> probes() {
    probeRows();
    return probes.stream().map(probe -> with + probe).toList();
  }

  /** Tries the latest fallible expressions on every choice of rows, and on padding. */
  private void probeRows() {
    for (String failure : values.takeFailures()) {
      StringBuilder probe = new StringBuilder("SELECT DISTINCT " + failure + " FROM (SELECT) one");
      aliases.forEach((alias, sql) -> {
        if (failure.contains(alias + ".") && !failure.contains(sql + " " + alias + " ")) {
          probe.append(
              ", (SELECT * FROM %s x UNION ALL SELECT x.* FROM (SELECT) one LEFT JOIN %s x ON false) %s"
                  .formatted(sql, sql, alias));
        }
      });
      probes.add(probe.toString());
    }
  }

  private Source query(List<Family> families, int depth, int degreeMax) {
    List<Column> columns =
        IntStream.range(0, families.size())
            .mapToObj(at -> new Column("c" + at, families.get(at)))
            .toList();
    if (depth > 0 && random.nextInt(8) == 0) {
      Source left = query(families, depth - 1, degreeMax);
      Source right = query(families, depth - 1, degreeMax);
      String operator = values.pick("UNION", "EXCEPT", "INTERSECT") + values.pick("", " ALL");
      return new Source(
          "(%s) %s (%s)".formatted(left.sql(), operator, right.sql()),
          columns,
          Math.max(left.degree(), right.degree()));
    }
    From from = from(depth, degreeMax);
    return new Source(values.pick(FORMS).select(this, columns, from), columns, from.degree());
  }

  private String plain(List<Column> columns, From from) {
    return select(values.pick("", "", "", "DISTINCT "), columns, from);
  }

  String select(String distinct, List<Column> columns, From from) {
    return "SELECT %s%s %s"
        .formatted(
            distinct,
            list(columns, column -> output(column.family(), from.seen()) + " AS " + column.name()),
            from.sql());
  }

  private String limited(List<Column> columns, From from) {
    return random.nextInt(3) == 0
        ? select("DISTINCT ON (1) ", columns, from) + " ORDER BY " + order(columns)
        : "%s ORDER BY %s LIMIT %d OFFSET %d"
            .formatted(
                select("", columns, from), order(columns), random.nextInt(5), random.nextInt(2));
  }

  private String grouped(List<Column> columns, From from) {
    List<Column> keys = columns.subList(0, random.nextInt(columns.size() + 1));
    String outputs =
        list(
            columns,
            column ->
                (keys.contains(column)
                        ? values.value(column.family(), from.seen())
                        : values.aggregate(column.family(), from.seen()))
                    + " AS "
                    + column.name());
    String groups = from.sql();
    if (!keys.isEmpty()) {
      groups += " GROUP BY " + list(keys, key -> String.valueOf(keys.indexOf(key) + 1));
    }
    String sql = "SELECT " + outputs + " " + groups;
    Family tested = family();
    Column result = new Column("(" + values.aggregate(tested, from.seen()) + ")", tested);
    return switch (random.nextInt(8)) {
      case 0, 1 -> sql + " HAVING " + having(result, outputs, groups);
      case 2 ->
          sql
              + " HAVING "
              + result.name()
              + values.pick(" IN ", " NOT IN ", " > ALL ")
              + subquery(inner -> values.value(tested, inner), List.of());
      default -> sql;
    };
  }

  private String having(Column result, String outputs, String groups) {
    probeRows();
    String condition = values.comparison(List.of(result));
    for (String failure : values.takeFailures()) {
      probes.add(
          "SELECT state FROM (SELECT %s, %s AS state %s) g".formatted(outputs, failure, groups));
    }
    return condition;
  }

  private String ranked(List<Column> columns, From from) {
    String kind = values.pick("row_number", "rank", "dense_rank");
    // Only row_number tells equal terms apart, so only it needs every column among them.
    List<Column> terms = kind.equals("row_number") ? columns : List.of(values.pick(columns));
    String partition = random.nextInt(4) == 0 ? "" : "PARTITION BY " + values.pick(columns).name();
    Column place = columns.getLast();
    return "SELECT %s FROM (SELECT *, %s() OVER (%s ORDER BY %s) AS place FROM (%s) r) r %s"
        .formatted(
            list(
                columns,
                column ->
                    column.equals(place) && column.family() == Family.INTEGER
                        ? "place AS " + column.name()
                        : column.name()),
            kind,
            partition,
            order(terms),
            select("", columns, from),
            values.pick("", "WHERE place <= 2", "WHERE place = 1", "WHERE place = 2"));
  }

  String order(List<Column> columns) {
    return list(
        columns,
        column -> column.name() + values.pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
  }

  private From from(int depth, int degreeMax) {
    Source first = table(depth, degreeMax);
    StringBuilder text = new StringBuilder("FROM " + first.sql());
    List<Column> seen = new ArrayList<>(first.columns());
    List<String> where = new ArrayList<>();
    int degree = first.degree();
    for (int joins = random.nextInt(3); joins > 0 && degree < degreeMax; joins--) {
      Source next = table(depth, degreeMax - degree);
      String kind = values.pick("", "", "LEFT", "LEFT", "RIGHT", "FULL", "CROSS");
      // PostgreSQL has no FULL JOIN without an equality.
      String operator =
          kind.equals("FULL") ? "=" : values.pick("=", "=", "=", "=", "<", "IS NOT DISTINCT FROM");
      String on = tie(seen, operator, next.columns());
      if (random.nextInt(8) == 0) {
        on += " AND " + tie(seen, "=", next.columns());
      }
      if (has(seen, Family.TIME) && has(next.columns(), Family.TIME) && random.nextInt(3) == 0) {
        on += " AND " + timeBound(seen, next.columns());
      }
      seen.addAll(next.columns());
      degree += next.degree();
      text.append(" " + kind + " JOIN " + next.sql());
      if (kind.equals("CROSS")) {
        where.add(on);
      } else {
        text.append(
            " ON "
                + on
                + (random.nextInt(4) == 0
                    ? " AND " + onCondition(kind, seen, next.columns())
                    : ""));
      }
    }
    if (random.nextInt(5) < 2) {
      where.add(condition(seen));
    }
    text.append(where.isEmpty() ? "" : " WHERE " + String.join(" AND ", where));
    return new From(text.toString(), seen, degree);
  }

  /** In an outer join, a subquery may use only one side. */
  private String onCondition(String kind, List<Column> seen, List<Column> right) {
    if (kind.isEmpty()) {
      return condition(seen);
    }
    return switch (random.nextInt(6)) {
      case 0 -> condition(right);
      case 1 -> condition(seen.subList(0, seen.size() - right.size()));
      default -> values.comparison(seen);
    };
  }

  private String timeBound(List<Column> left, List<Column> right) {
    String width = values.pick("INTERVAL '7 hours'", "INTERVAL '1 day'", "INTERVAL '20 days'");
    return values
        .pick("%1$s BETWEEN %2$s - %3$s AND %2$s", "%1$s > %2$s AND %1$s <= %2$s + %3$s")
        .formatted(values.column(Family.TIME, left), values.column(Family.TIME, right), width);
  }

  private static boolean has(List<Column> columns, Family family) {
    return columns.stream().anyMatch(column -> column.family() == family);
  }

  /** A comparison between two sets of columns. */
  private String tie(List<Column> left, String operator, List<Column> right) {
    List<Family> shared =
        left.stream().map(Column::family).filter(family -> has(right, family)).toList();
    if (shared.isEmpty()) {
      return "(%s IS NULL) %s (%s IS NULL)"
          .formatted(values.pick(left).name(), operator, values.pick(right).name());
    }
    Family family = values.pick(shared);
    Family other =
        family == Family.INTEGER && random.nextInt(10) == 0
            ? values.pick(List.of(Family.DECIMAL, Family.FLOAT))
            : family;
    String side = random.nextInt(4) == 0 ? values.value(other, right) : values.column(other, right);
    // A constant on this side would make it a filter on the other.
    boolean ties = right.stream().anyMatch(column -> side.contains(column.name()));
    return values.value(family, left)
        + " "
        + operator
        + " "
        + (ties ? side : values.column(family, right));
  }

  private Source table(int depth, int degreeMax) {
    Source rows;
    if (depth > 0 && degreeMax > 1 && random.nextInt(10) == 0) {
      rows = joinUsing(depth - 1, degreeMax / 2);
    } else if (depth > 0 && random.nextInt(3) == 0) {
      rows = query(List.of(family(), family(), Family.INTEGER), depth - 1, degreeMax);
      rows = rows.named("(" + rows.sql() + ")");
    } else if (random.nextInt(40) == 0) {
      rows = constantRows();
    } else {
      rows = values.pick(relations.stream().filter(each -> each.degree() <= degreeMax).toList());
    }
    String alias = "t" + aliases.size();
    aliases.put(alias, rows.sql());
    return new Source(
        rows.sql() + " " + alias,
        rows.columns().stream()
            .map(column -> new Column(alias + "." + column.name(), column.family()))
            .toList(),
        rows.degree());
  }

  private Source constantRows() {
    Family family = family();
    String rows =
        Stream.generate(() ->
                "(%s, %s)"
                    .formatted(values.pick(family.literals), values.pick("1", "2", "NULL::int")))
            .limit(random.nextInt(1, 4))
            .collect(Collectors.joining(", "));
    return new Source(
        "(SELECT * FROM (VALUES " + rows + ") v (c0, c1))",
        List.of(new Column("c0", family), new Column("c1", Family.INTEGER)),
        1);
  }

  private Source joinUsing(int depth, int degreeMax) {
    List<Family> families = List.of(family(), Family.INTEGER);
    Source left = query(families, depth, degreeMax);
    Source right = query(families, depth, degreeMax);
    return new Source(
        values
            .pick(
                "(SELECT c0, l.c1 FROM (%s) l %s JOIN (%s) r USING (c0))",
                "(SELECT * FROM (%s) l NATURAL %s JOIN (%s) r)")
            .formatted(left.sql(), values.pick("", "LEFT", "RIGHT", "FULL"), right.sql()),
        left.columns(),
        left.degree() + right.degree());
  }

  /** Any condition, which may have a subquery. */
  public String condition(List<Column> seen) {
    Family family = values.pick(seen).family();
    return switch (random.nextInt(10)) {
      case 0 ->
          "(" + condition(seen) + values.pick(" AND ", " OR ") + values.comparison(seen) + ")";
      case 1 -> values.pick("", "NOT ") + "EXISTS " + subquery(values::any, seen);
      case 2 ->
          values.value(family, seen)
              + values.pick(
                  " IN ",
                  " NOT IN ",
                  " IN ",
                  " NOT IN ",
                  " < ALL ",
                  " <> ALL ",
                  " >= ANY ",
                  " <> ANY ")
              + subquery(inner -> values.value(family, inner), seen);
      case 3 -> values.value(family, seen) + values.pick(" = ", " < ") + scalar(family, seen);
      case 4 ->
          "(%s, %s)%s%s"
              .formatted(
                  values.value(family, seen),
                  values.column(Family.INTEGER, seen),
                  values.pick(" IN ", " NOT IN "),
                  subquery(
                      inner ->
                          values.value(family, inner) + ", " + values.column(Family.INTEGER, inner),
                      seen));
      default -> values.comparison(seen);
    };
  }

  private String output(Family family, List<Column> seen) {
    return switch (random.nextInt(12)) {
      case 0 ->
          "CASE (%s) WHEN true THEN %s WHEN false THEN %s END"
              .formatted(
                  condition(seen), values.column(family, seen), values.pick(family.literals));
      case 1 -> random.nextInt(6) == 0 ? guarded(family, seen) : scalar(family, seen);
      case 2 -> family == Family.BOOLEAN ? "(" + condition(seen) + ")" : values.value(family, seen);
      default -> values.value(family, seen);
    };
  }

  /** A subquery that would fail for the rows that its CASE keeps from it. SQL allows no error. */
  private String guarded(Family family, List<Column> outer) {
    String divisor = values.column(Family.INTEGER, outer);
    Source table = table(0, 1);
    if (!has(table.columns(), Family.INTEGER)) {
      return values.column(family, outer);
    }
    String rows =
        "FROM %s WHERE %s = 6 / %s"
            .formatted(table.sql(), values.column(Family.INTEGER, table.columns()), divisor);
    String value = values.column(family, table.columns());
    return "CASE WHEN %s <> 0 THEN %s END"
        .formatted(
            divisor,
            values.pick(
                "(SELECT " + values.aggregate(family, table.columns()) + " " + rows + ")",
                "(SELECT " + value + " " + rows + " ORDER BY 1 LIMIT 1)",
                "CASE WHEN EXISTS (SELECT "
                    + rows
                    + ") THEN "
                    + values.column(family, outer)
                    + " END"));
  }

  private String scalar(Family family, List<Column> outer) {
    if (values.mayFail && random.nextInt(6) == 0) {
      String rows = lookUp(inner -> values.column(family, inner), outer, "=");
      String failure = "(SELECT '21000' FROM (" + rows + ") many OFFSET 1 LIMIT 1)";
      return "(" + values.fallible("(" + rows + ")", failure, family) + ")";
    }
    return random.nextInt(4) == 0
        ? "("
            + lookUp(inner -> values.value(family, inner), outer, correlation())
            + " ORDER BY 1 LIMIT 1"
            + values.pick(")", " OFFSET 1)")
        : "(" + lookUp(inner -> values.aggregate(family, inner), outer, correlation()) + ")";
  }

  private String subquery(Function<List<Column>, String> output, List<Column> outer) {
    return random.nextInt(4) == 0
        ? "("
            + lookUp(output, outer, correlation()).replaceFirst("SELECT ", "SELECT DISTINCT ")
            + ")"
        : "(" + lookUp(output, outer, correlation()) + ")";
  }

  private String correlation() {
    return values.pick("=", "=", "=", "=", "<>", "<", "IS NOT DISTINCT FROM");
  }

  private String lookUp(
      Function<List<Column>, String> output, List<Column> outer, String operator) {
    Source table = table(random.nextInt(4) == 0 ? 1 : 0, 1);
    String where =
        outer.isEmpty() || random.nextInt(3) == 0
            ? values.comparison(table.columns())
            : tie(outer, operator, table.columns());
    where +=
        switch (random.nextInt(8)) {
          case 0 -> " AND " + condition(table.columns());
          case 1 -> outer.isEmpty() ? "" : " AND " + tie(outer, "=", table.columns());
          default -> "";
        };
    return "SELECT %s FROM %s WHERE %s"
        .formatted(output.apply(table.columns()), table.sql(), where);
  }

  private Family family() {
    return values.pick(values.pick(relations).columns()).family();
  }

  static String list(List<Column> columns, Function<Column, String> text) {
    return columns.stream().map(text).collect(Collectors.joining(", "));
  }
}
