package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * One table of seeded random rows, held both as a batch and in PostgreSQL. It computes expressions
 * on both, and gathers every difference in type, text or SQLSTATE.
 */
final class Twin implements AutoCloseable {
  /** Another seed can be tried with {@code -Dseed=N}. */
  static final long SEED = Long.getLong("seed", 1);

  private static final int ROWS = 40;
  private static final int DIFFERENCES_SHOWN = 300;
  private static final String NULL = "NULL";
  private static final String JSON_VALUE = "\\bjson_\\d+|::json\\b";
  private static final String SETUP =
      """
      CREATE TABLE sample (id INT PRIMARY KEY);
      INSERT INTO sample SELECT generate_series(0, :last);
      CREATE FUNCTION outcomes(term TEXT) RETURNS SETOF TEXT LANGUAGE plpgsql AS $$
      DECLARE
        shown TEXT := 'SELECT CASE WHEN v IS NULL THEN ''NULL'' ELSE concat(''='', v) END FROM (SELECT '
          || term || ' AS v FROM sample WHERE id BETWEEN $1 AND $2 ORDER BY id OFFSET 0) one';
        answer TEXT;
        answers TEXT[];
      BEGIN
        BEGIN
          EXECUTE 'SELECT pg_typeof((SELECT ' || term || ' FROM sample LIMIT 0))::text' INTO answer;
        EXCEPTION WHEN OTHERS THEN
          RETURN NEXT '!' || SQLSTATE;
          RETURN;
        END;
        RETURN NEXT answer;
        BEGIN
          EXECUTE 'SELECT array(' || shown || ')' INTO answers USING 0, :last;
          RETURN QUERY SELECT unnest(answers);
          RETURN;
        EXCEPTION WHEN OTHERS THEN
          NULL;
        END;
        FOR i IN 0..:last LOOP
          BEGIN
            EXECUTE shown INTO answer USING i, i;
          EXCEPTION WHEN OTHERS THEN
            answer := '!' || SQLSTATE;
          END;
          RETURN NEXT answer;
        END LOOP;
      END $$\
      """;

  final Random random = new Random(SEED);
  private final Connection connection;
  private final List<Column> columns = new ArrayList<>();
  private final List<Type> types = new ArrayList<>();
  private final List<String> differences = new ArrayList<>();
  private int values;

  Twin() throws SQLException {
    connection = PostgresServer.shared().connect();
    try (Statement statement = connection.createStatement()) {
      statement.execute(SETUP.replace(":last", String.valueOf(ROWS - 1)));
    }
  }

  Term column(Type type) throws SQLException {
    return column(type, Samples.of(type, random));
  }

  /** A new column of these values and some NULLs, shuffled. */
  Term column(Type type, List<String> texts) throws SQLException {
    List<String> picked = new ArrayList<>(texts);
    Collections.shuffle(picked, random);
    while (picked.size() < ROWS) {
      picked.add(random.nextInt(6) == 0 ? null : pick(texts));
    }
    picked = picked.subList(0, ROWS);
    Collections.shuffle(picked, random);
    ColumnBuilder cells = new ColumnBuilder(type, ROWS);
    picked.forEach(text -> cells.add(text == null ? null : TextFormat.parse(type, text)));
    Expr input = new Expr.Input(columns.size(), type);
    String name = type.kind().name().toLowerCase(Locale.ROOT) + "_" + columns.size();
    columns.add(cells.build());
    types.add(type);
    try (Statement statement = connection.createStatement();
        PreparedStatement fill =
            connection.prepareStatement(
                "UPDATE sample SET " + name + " = (?::text[])[id + 1]::" + Types.fullName(type))) {
      statement.execute("ALTER TABLE sample ADD " + name + " " + Types.fullName(type));
      fill.setArray(1, connection.createArrayOf("text", picked.toArray()));
      fill.execute();
    }
    return new Term(name, () -> input);
  }

  /** Whether the server is at least this release. Dunlin follows release 15 where they differ. */
  boolean since(int release) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= release;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void compare(Term term) throws SQLException {
    compare(term, (_, _) -> false);
  }

  /**
   * An outcome is "=" and a value, "NULL", or "!" and a SQLSTATE.
   *
   * @param excused given our outcome and then PostgreSQL's, whether their difference is a known one
   */
  void compare(Term term, BiPredicate<String, String> excused) throws SQLException {
    List<String> theirs = postgres(term.sql());
    Expr expression;
    try {
      expression = term.bound().get();
    } catch (SqlException e) {
      note(term.sql(), "!" + e.state(), theirs.getFirst(), excused);
      return;
    }
    if (theirs.getFirst().startsWith("!42")) {
      theirs = postgres(withExplicitConversions(term.sql()));
    }
    Batch batch = Batch.inserts(columns, ROWS);
    Column result = Evaluator.compile(expression).evaluate(batch);
    checkContracts(term, expression, batch, result);
    // PostgreSQL reports the failure of a constant at once, and we for each row that meets it.
    boolean failedAtOnce = theirs.size() == 1 && !theirs.getFirst().startsWith("!42");
    if (!failedAtOnce
        && !note(term.sql(), expression.type().sqlName(), theirs.getFirst(), excused)) {
      return;
    }
    for (int row = 0; row < (failedAtOnce || theirs.size() > 1 ? ROWS : 0); row++) {
      String ours = outcome(expression.type(), result, row);
      boolean unmet = failedAtOnce && !expression.inputs().isEmpty() && !ours.startsWith("!");
      if (!unmet
          && !note(
              term.sql() + " with " + inputs(expression, row),
              ours,
              theirs.get(failedAtOnce ? 0 : row + 1),
              excused)) {
        return;
      }
      values++;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
    assertThat(differences.size())
        .as(
            "differences with seed %d:%n%s%n",
            SEED,
            String.join(
                "\n", differences.subList(0, Math.min(differences.size(), DIFFERENCES_SHOWN))))
        .isZero();
    assertThat(values).as("values compared").isPositive();
  }

  /**
   * Spells out what only we accept, so that its values are still compared. We convert json to jsonb
   * and time to interval wherever those are needed, and char_length is another name for length.
   */
  private static String withExplicitConversions(String sql) {
    if (sql.matches("\\((greatest|least)\\(json_.*") && !sql.contains("jsonb")) {
      // We sort json by its text.
      return sql.replaceAll(JSON_VALUE, "$0::text COLLATE \"C\"") + "::json";
    }
    String converted =
        sql.replaceAll(JSON_VALUE, "$0::jsonb").replace("char_length(bytea", "length(bytea");
    return sql.contains("interval_")
        ? converted.replaceAll("\\btime_\\d+", "$0::interval")
        : converted;
  }

  /** What planners and operators rely on, whatever the answer is. */
  private static void checkContracts(Term term, Expr expression, Batch batch, Column result) {
    String what = term.sql() + " with seed " + SEED;
    WireWriter out = new WireWriter();
    ExprCodec.write(expression, out);
    assertThat(ExprCodec.read(new WireReader(out.toBytes()))).as(what).isEqualTo(expression);
    assertThat(result instanceof LongColumn).as(what).isEqualTo(expression.type().heldAsLong());
    boolean mayFail = Failures.mayFail(expression);
    int distinctRows = expression instanceof Expr.Literal ? 1 : ROWS;
    for (int row = 0; row < distinctRows; row++) {
      Object cell = result.cell(row);
      boolean blank = result instanceof LongColumn longs ? longs.values()[row] == 0 : cell == null;
      boolean fits =
          cell == null
              || cell.equals(
                  TextFormat.parse(expression.type(), TextFormat.format(expression.type(), cell)));
      assertThat(fits && (result.mark(row) == Marks.VALUE ? cell != null : blank))
          .as("a sound cell in row %d of %s", row, what)
          .isTrue();
      assertThat(Marks.isError(result.mark(row)) && !mayFail)
          .as("an unforeseen error in %s", what)
          .isFalse();
    }
    if (expression.type().equals(Type.BOOLEAN)) {
      int[] truths =
          IntStream.range(0, ROWS).filter(row -> Objects.equals(result.cell(row), 1L)).toArray();
      assertThat(Evaluator.compile(expression).select(batch)).as(what).isEqualTo(truths);
    }
  }

  private boolean note(
      String what, String ours, String theirs, BiPredicate<String, String> excused) {
    boolean agreed = ours.equals(theirs) || excused.test(ours, theirs);
    if (!agreed) {
      differences.add(
          Texts.left(what, 600)
              + ": we give "
              + Texts.left(ours, 200)
              + ", PostgreSQL "
              + Texts.left(theirs, 200));
    }
    return agreed;
  }

  private List<String> inputs(Expr expression, int row) {
    return expression.inputs().stream()
        .mapToObj(index -> outcome(types.get(index), columns.get(index), row))
        .toList();
  }

  private static String outcome(Type type, Column column, int row) {
    Object cell = column.cell(row);
    if (cell != null) {
      return "=" + TextFormat.format(type, cell);
    }
    return column.mark(row) == Marks.NULL ? NULL : "!" + Marks.exception(column.mark(row)).state();
  }

  /** The type and then each row's outcome, or only the error that stops it being planned. */
  private List<String> postgres(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT outcomes(?)")) {
      statement.setString(1, sql);
      List<String> outcomes = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          outcomes.add(rows.getString(1));
        }
      }
      return outcomes;
    }
  }
}
