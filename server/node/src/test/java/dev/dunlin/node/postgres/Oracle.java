package dev.dunlin.node.postgres;

import dev.dunlin.testkit.Dialect;
import dev.dunlin.testkit.PostgresServer;
import dev.dunlin.testkit.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A PostgreSQL database that follows one history at a time, and says which answers are right. */
final class Oracle implements AutoCloseable {
  /** Errors that the data causes, and those of {@link #gaveUp}. */
  private static final Pattern ERRORS = Pattern.compile("2[123]...|54000|0A000|57014|XX000");

  private static final Pattern OTHER_COLUMNS = Pattern.compile("42P16");
  static final Pattern RELATION = Pattern.compile("\\b[tv]\\d+_\\d+");

  /** Where SQL lets any of several equal values be the one that shows. */
  private static final Pattern CHOOSES =
      Pattern.compile("GROUP BY|DISTINCT|UNION(?! ALL)|INTERSECT|EXCEPT|LIMIT|OVER|min\\(|max\\(");

  private record View(Step query, Set<String> names, boolean chooses) {}

  private final Connection postgres;
  private final List<String> tables = new ArrayList<>();

  /** Each comes after those that it reads. */
  private final Map<String, View> views = new LinkedHashMap<>();

  /** The answers since the last write to anything that they read. */
  private final Map<String, Answer> known = new HashMap<>();

  Oracle() throws SQLException {
    postgres = PostgresServer.shared().connect();
    SqlCluster.run(postgres, Dialect.SETUP);
    SqlCluster.run(postgres, "SET statement_timeout = '20s'");
  }

  /** For a few valid queries PostgreSQL has no plan, a very slow one, or an internal error. */
  static boolean gaveUp(Answer answer) {
    return List.of("0A000", "57014", "XX000").contains(answer.error());
  }

  void createTable(String name, String sql) throws SQLException {
    SqlCluster.run(postgres, Dialect.POSTGRES.of(sql));
    tables.add(name);
  }

  boolean hasPlanFor(String query) throws SQLException {
    return !gaveUp(ask("EXPLAIN " + Dialect.POSTGRES.of(query)));
  }

  /** Whether the query has the very types of the view. */
  boolean fits(String view, String query) throws SQLException {
    String check =
        "BEGIN; CREATE OR REPLACE VIEW %s AS %s".formatted(view, Dialect.POSTGRES.of(query));
    boolean fits = !Answer.of(postgres, check, OTHER_COLUMNS).failed();
    SqlCluster.run(postgres, "ROLLBACK");
    return fits;
  }

  /** Creates a view, or replaces it whatever its types. */
  void defineView(String name, Step query) throws SQLException {
    if (views.put(name, new View(query, names(query.sql()), CHOOSES.matcher(query.sql()).find()))
        != null) {
      SqlCluster.run(postgres, "DROP VIEW " + name + " CASCADE");
    }
    for (String view : readers(name)) {
      known.remove(view);
      SqlCluster.run(
          postgres, "CREATE VIEW " + view + " AS " + Dialect.POSTGRES.of(queryOf(view).sql()));
    }
  }

  Step queryOf(String view) {
    return views.get(view).query();
  }

  List<String> views() {
    return List.copyOf(views.keySet());
  }

  /** The view, and those that read it, also through others. */
  List<String> readers(String name) {
    return views.keySet().stream().filter(view -> read(view).contains(name)).toList();
  }

  void dropView(String name) throws SQLException {
    SqlCluster.run(postgres, "DROP VIEW " + name);
    views.remove(name);
    known.remove(name);
  }

  Answer write(String table, String sql) throws SQLException {
    known.keySet().removeIf(relation -> read(relation).contains(table));
    return ask(Dialect.POSTGRES.of(sql));
  }

  /** Whether nothing that it reads has changed since {@link #rowsOf} last gave it. */
  boolean isUnchanged(String relation) {
    return known.containsKey(relation);
  }

  Answer rowsOf(String relation) throws SQLException {
    if (!known.containsKey(relation)) {
      known.put(relation, answer("TABLE " + relation));
    }
    return known.get(relation);
  }

  Answer answer(String query) throws SQLException {
    return ask(Dialect.POSTGRES.of(query));
  }

  /** The answers that two choices of values in place of the errors give. */
  List<Answer> withoutErrors(String query) throws SQLException {
    return List.of(
        repaired(query, Dialect.ERRORS_AS_NULLS), repaired(query, Dialect.ERRORS_AS_VALUES));
  }

  /** The errors that a query may give, under any order of work, in it or in the views it reads. */
  Set<String> possibleErrors(Step query) throws SQLException {
    List<String> probes = new ArrayList<>(query.probes());
    viewsRead(query.sql()).forEach(view -> probes.addAll(queryOf(view).probes()));
    Set<String> states = new HashSet<>();
    for (String probe : probes) {
      for (Answer found : withoutErrors(probe)) {
        found.rows().forEach(row -> states.add(row.getFirst()));
      }
    }
    states.remove(null);
    return states;
  }

  boolean mayFail(String relation) {
    return viewsRead(relation).stream().anyMatch(view -> !queryOf(view).probes().isEmpty());
  }

  /** Whether equal values that print differently may stand for each other in the query's answer. */
  boolean mayRespell(String query) {
    return CHOOSES.matcher(query).find()
        || viewsRead(query).stream().anyMatch(view -> views.get(view).chooses());
  }

  /** The views that a query reads, also through others. */
  List<String> viewsRead(String query) {
    return views.keySet().stream().filter(read(query)::contains).toList();
  }

  void clear() throws SQLException {
    for (String view : views().reversed()) {
      dropView(view);
    }
    for (String table : tables) {
      SqlCluster.run(postgres, "DROP TABLE " + table);
    }
    SqlCluster.run(postgres, "DELETE FROM highest");
    tables.clear();
    known.clear();
  }

  @Override
  public void close() throws SQLException {
    postgres.close();
  }

  private Answer repaired(String query, Dialect dialect) throws SQLException {
    String shadows =
        viewsRead(query).stream()
            .map(view -> view + " AS MATERIALIZED (" + queryOf(view).sql() + "), ")
            .collect(Collectors.joining());
    return ask(dialect.of("WITH " + shadows + "answer AS (" + query + ") TABLE answer"));
  }

  /** The relations that a query reads, also through views. */
  private Set<String> read(String query) {
    Set<String> names = new HashSet<>(names(query));
    for (String view : views().reversed()) {
      if (names.contains(view)) {
        names.addAll(views.get(view).names());
      }
    }
    return names;
  }

  static Set<String> names(String sql) {
    return RELATION.matcher(sql).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private Answer ask(String sql) throws SQLException {
    return Answer.of(postgres, sql, ERRORS);
  }
}
