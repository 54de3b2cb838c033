package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The statements that PostgreSQL cannot judge: Dunlin's own, and those of a session. */
class StatementsTest {
  private final TestCatalog catalog = Scripts.catalog();

  @Test
  void textIsSplitAtSemicolonsOutsideQuotes() {
    List<ParsedStatement> statements = Sql.parse(" ;SELECT ';' /* ; */, $2;; -- ;\n TABLE a ");
    assertThat(statements)
        .extracting(ParsedStatement::text)
        .containsExactly("SELECT ';' /* ; */, $2", "TABLE a");
    assertThat(statements).extracting(ParsedStatement::parameterCount).containsExactly(2, 0);
    assertThat(Sql.parse("-- nothing")).isEmpty();
  }

  @Test
  void positionsCountCharactersOfTheWholeText() {
    ParsedStatement second = Sql.parse("SELECT '😀'; SELECT z").getLast();
    assertThatThrownBy(() -> Binder.bind(second, BindContext.of(catalog)))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.position()).isEqualTo(20));
  }

  @TestFactory
  Stream<DynamicTest> whatIsNotBuiltIsRefusedByName() {
    return Scripts.lines("unsupported.sql").stream()
        .map(line ->
            DynamicTest.dynamicTest(
                line,
                () ->
                    assertThatThrownBy(() -> catalog.bind(line), line)
                        .hasMessageContaining(line.substring(line.indexOf("-- ") + 3))
                        .isInstanceOfSatisfying(
                            SqlException.class,
                            error ->
                                assertThat(error.state())
                                    .as(line)
                                    .isEqualTo(SqlState.NOT_SUPPORTED))));
  }

  @Test
  void definitions() {
    Relation.Table table =
        new Relation.Table(
            Relation.UNASSIGNED,
            "d",
            List.of(new Field("k", Type.TEXT, false), new Field("N", Type.numeric(4, 1), true)),
            List.of(0),
            List.of(new Expr.Literal(Type.TEXT, null), new Expr.Literal(Type.numeric(4, 1), -25L)));
    assertThat(
            catalog.bind(
                "CREATE TABLE IF NOT EXISTS public.D (k text, \"N\" numeric(4, 1) DEFAULT -5 * 0.5 NULL, CONSTRAINT p PRIMARY KEY (k))"))
        .isEqualTo(new Statement.Define(new Definition.Create(table, true)));
    assertThat(catalog.bind("DROP MATERIALIZED VIEW IF EXISTS v, public.w CASCADE"))
        .isEqualTo(
            new Statement.Define(
                new Definition.Drop(
                    List.of("v", "w"), Relation.Kind.MATERIALIZED_VIEW, true, true)));
    assertThat(catalog.view("select  x\nFROM a WITH DATA").sql()).isEqualTo("select  x\nFROM a");
    assertThatThrownBy(() -> catalog.bind("CREATE TABLE d (_version INT PRIMARY KEY)"))
        .hasMessageContaining("system column");
    assertThatThrownBy(() -> catalog.view("SELECT 1 AS _query_version"))
        .hasMessageContaining("system column");
  }

  @Test
  void versionsAreHiddenFromStar() {
    Query query =
        ((Statement.Select) catalog.bind("SELECT *, _version, _query_version FROM nothing"))
            .query();
    assertThat(((Rel.Project) query.rows()).columns())
        .containsExactly(
            new Expr.Input(0, Type.INTEGER),
            new Expr.Input(1, Type.INTEGER),
            new Expr.ReadVersion(),
            new Expr.Literal(Type.INTEGER, 1L));
    assertThat(
            write("INSERT INTO nothing VALUES (1) RETURNING _version")
                .returning()
                .orElseThrow()
                .columns())
        .containsExactly(new Expr.Input(2, Type.BIGINT));
  }

  @Test
  void aWholeKeyNeedsNoRead() {
    Statement.Write pinned = write("DELETE FROM c WHERE y = 7 AND id IN (1, 2, 1) AND x > 0");
    assertThat(pinned.rows()).isEmpty();
    assertThat(TestDatabase.rows(pinned.mutation().rows()))
        .extracting(row -> row.subList(0, 2))
        .containsExactly(List.of(1L, 7L), List.of(2L, 7L));
    assertThat(write("DELETE FROM c WHERE id = 1").rows()).isPresent();
    catalog.create("CREATE TABLE named (k VARCHAR(3) PRIMARY KEY)");
    assertThat(write("DELETE FROM named WHERE k = 'abc'").rows()).isEmpty();
    assertThatThrownBy(() ->
            catalog.bind(
                "DELETE FROM " + catalog.create("CREATE MATERIALIZED VIEW v AS TABLE a").name()))
        .hasMessage("cannot change materialized view \"v\"");
  }

  @Test
  void subscriptionsAndCursors() {
    Relation a = catalog.find("a").orElseThrow();
    assertThat(catalog.bind("SUBSCRIBE a"))
        .isEqualTo(new Statement.Subscribe(a, OptionalLong.empty(), true, false));
    assertThat(catalog.bind("SUBSCRIBE a AFTER 7 WITH (CAUSE)"))
        .isEqualTo(new Statement.Subscribe(a, OptionalLong.of(7), false, true));
    assertThat(catalog.bind("COPY (SUBSCRIBE a AFTER 7) TO STDOUT"))
        .isEqualTo(
            new Statement.CopyOut(
                new Statement.Subscribe(a, OptionalLong.of(7), false, false), List.of()));
    assertThat(
            catalog.bind("DECLARE k NO SCROLL CURSOR WITH HOLD FOR SUBSCRIBE a WITHOUT SNAPSHOT"))
        .isEqualTo(
            new Statement.Declare(
                "k", new Statement.Subscribe(a, OptionalLong.empty(), false, false), true));
    assertThat(catalog.bind("FETCH k")).isEqualTo(new Statement.Fetch("k", 1, false));
    assertThat(catalog.bind("FETCH FORWARD 5 FROM k"))
        .isEqualTo(new Statement.Fetch("k", 5, false));
    assertThat(catalog.bind("MOVE ALL IN \"K\""))
        .isEqualTo(new Statement.Fetch("K", Long.MAX_VALUE, true));
    assertThat(catalog.bind("CLOSE ALL")).isEqualTo(new Statement.Close(Optional.empty()));
  }

  @Test
  void oldCopyOptionsReadAsNewOnes() {
    assertThat(
            catalog.bind(
                "COPY  a ( x, id ) FROM STDIN WITH csv header delimiter AS E'\\t' null '' force not null x, id"))
        .isEqualTo(
            catalog.bind(
                "COPY a (x, id) FROM STDIN (FORMAT csv, HEADER, DELIMITER '\t', NULL '', FORCE_NOT_NULL (x, id))"))
        .isInstanceOfSatisfying(
            Statement.CopyIn.class, copy -> assertThat(copy.columns()).containsExactly(1, 0));
    assertThat(catalog.bind("COPY a (t) TO STDOUT CSV FORCE QUOTE *"))
        .isEqualTo(
            catalog.bind("COPY ( SELECT t FROM a ) TO STDOUT WITH (format 'csv', force_quote *)"));
  }

  @Test
  void settingsAndTransactions() {
    assertThat(catalog.bind("SET \"DateStyle\" TO ISO, 'MDY'"))
        .isEqualTo(new Statement.SetSetting("datestyle", Optional.of("iso, MDY"), false));
    assertThat(catalog.bind("SET LOCAL extra_float_digits = -3"))
        .isEqualTo(new Statement.SetSetting("extra_float_digits", Optional.of("-3"), true));
    assertThat(catalog.bind("SET TIME ZONE DEFAULT"))
        .isEqualTo(new Statement.SetSetting("timezone", Optional.empty(), false));
    assertThat(catalog.bind("SHOW last_version"))
        .isEqualTo(new Statement.Show(Optional.of("last_version")));
    assertThat(catalog.bind("SHOW TRANSACTION ISOLATION LEVEL"))
        .isEqualTo(catalog.bind("SHOW transaction_isolation"));
    assertThat(catalog.bind("RESET ALL")).isEqualTo(new Statement.Reset(Optional.empty()));
    Statement.TransactionModes modes =
        new Statement.TransactionModes(Optional.of("repeatable read"), Optional.of(true));
    assertThat(catalog.bind("START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY"))
        .isEqualTo(new Statement.Begin(modes, true));
    assertThat(
            catalog.bind(
                "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY ISOLATION LEVEL REPEATABLE READ"))
        .isEqualTo(new Statement.SetTransaction(modes, true));
    assertThat(catalog.bind("END WORK")).isEqualTo(new Statement.Commit());
    assertThat(catalog.bind("ABORT")).isEqualTo(new Statement.Rollback());
    assertThat(catalog.bind("DEALLOCATE PREPARE p1"))
        .isEqualTo(new Statement.Deallocate(Optional.of("p1")));
    assertThat(catalog.bind("DISCARD ALL")).isEqualTo(new Statement.Discard("ALL"));
  }

  @Test
  void aSessionGivesParametersRelationsAndFunctions() {
    BindContext session =
        new BindContext() {
          @Override
          public Catalog catalog() {
            return catalog;
          }

          @Override
          public List<Expr.Literal> parameters() {
            return List.of(new Expr.Literal(Type.UNKNOWN, "2"), new Expr.Literal(Type.BIGINT, 1L));
          }

          @Override
          public Optional<VirtualRelation> virtualRelation(String schema, String name) {
            return Optional.of(
                    new VirtualRelation(
                        List.of(new Field("id", Type.INTEGER, false)),
                        List.of(List.of(1L), List.of(2L), List.of(3L))))
                .filter(_ -> schema.equals("dunlin") && name.equals("nodes"));
          }

          @Override
          public Optional<Expr> sessionFunction(String name, List<Expr> arguments) {
            return Optional.<Expr>of(new Expr.Literal(Type.TEXT, "ann"))
                .filter(_ -> name.equals("whoami"));
          }
        };
    Function<String, Statement> bind = sql -> Binder.bind(Sql.parse(sql).getFirst(), session);
    Statement select =
        bind.apply(
            "SELECT id, pg_catalog.whoami() FROM dunlin.nodes WHERE id >= $1 ORDER BY 1 LIMIT $2");
    assertThat(new TestDatabase().read(((Statement.Select) select).query()))
        .containsExactly(List.of(2L, "ann"));
    assertThatThrownBy(() -> bind.apply("SELECT $3")).hasMessage("there is no parameter $3");
    assertThatThrownBy(() -> bind.apply("CREATE MATERIALIZED VIEW v AS SELECT whoami()"))
        .hasMessage("whoami() in a materialized view is not supported");
    assertThatThrownBy(() -> bind.apply("CREATE MATERIALIZED VIEW v AS TABLE dunlin.nodes"))
        .hasMessage("a system relation in a materialized view is not supported");
  }

  private Statement.Write write(String sql) {
    return (Statement.Write) catalog.bind(sql);
  }
}
