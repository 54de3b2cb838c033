package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.User;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** CREATE FUNCTION, and arrays in tables and as parameters, compared with PostgreSQL. */
class UserFunctionsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final Pattern ANY_ERROR = Pattern.compile(".....");

  private Connection dunlin;
  private Connection postgres;

  @BeforeEach
  void fill() throws SQLException {
    dunlin = CLUSTER.connect(0);
    postgres = PostgresServer.shared().connect();
    both(
        """
        DROP TABLE IF EXISTS pay, rates CASCADE
        CREATE TABLE pay (id INT PRIMARY KEY, amount NUMERIC(8, 2), day INT)
        CREATE TABLE rates (since INT PRIMARY KEY, rate NUMERIC(4, 2))
        INSERT INTO pay VALUES (1, 10, 1), (2, 20.5, 5), (3, NULL, 9)
        INSERT INTO rates VALUES (2, 1.1), (6, 1.2)
        """);
  }

  @AfterEach
  void close() throws SQLException {
    dunlin.close();
    postgres.close();
  }

  @Test
  void callsAndMistakesAreAsInPostgres() throws SQLException {
    both(
        """
        CREATE FUNCTION fee(amount NUMERIC, int) RETURNS numeric LANGUAGE SQL IMMUTABLE RETURN coalesce(fee.amount, 1) * $2
        CREATE FUNCTION pay(x double precision) RETURNS int AS $$ SELECT coalesce(fee(x::numeric, 2), 0); $$ LANGUAGE sql STRICT PARALLEL SAFE
        CREATE FUNCTION noon() RETURNS timestamp with time zone RETURN TIMESTAMPTZ '2027-01-04 12:00Z'
        SELECT id, fee(amount, id), public.pay(amount), noon() FROM pay
        SELECT fee(sum(amount), 3), fee('1.5', NULL) FROM pay
        UPDATE pay SET amount = fee(amount, 2) WHERE pay(amount) > 30
        TABLE pay
        SELECT fee(1)
        SELECT fee(true, 1)
        CREATE FUNCTION noon() RETURNS timestamptz RETURN now()
        CREATE OR REPLACE FUNCTION noon() RETURNS int RETURN 1
        CREATE FUNCTION bad(a int, a int) RETURNS int RETURN 1
        CREATE FUNCTION bad(a int) RETURNS int RETURN b
        CREATE FUNCTION bad(a int) RETURNS int RETURN $2
        CREATE FUNCTION bad(a int) RETURNS date RETURN a
        CREATE OR REPLACE FUNCTION fee(amount NUMERIC, int) RETURNS numeric RETURN amount + $2
        SELECT pay(amount) FROM pay
        DROP FUNCTION noon(int)
        DROP FUNCTION IF EXISTS nothing
        DROP FUNCTION pay, noon(), fee(numeric, int)
        SELECT noon()
        """);
  }

  @Test
  void aViewDependsOnAFunctionThatLooksUpARate() throws SQLException {
    both(
        """
        CREATE FUNCTION rate_on(d int) RETURNS numeric STABLE RETURN (SELECT rate FROM rates WHERE since <= d ORDER BY since DESC LIMIT 1)
        CREATE FUNCTION next_rate(d int) RETURNS numeric LANGUAGE SQL AS 'SELECT rate FROM rates WHERE since > d ORDER BY since'
        CREATE FUNCTION rate_of(d int) RETURNS int IMMUTABLE RETURN d + 1
        CREATE MATERIALIZED VIEW usd AS SELECT id, amount * rate_on(day) AS usd FROM pay
        SELECT *, next_rate(id), rate_on(7) FROM usd
        INSERT INTO rates VALUES (4, 2)
        ALTER TABLE rates RENAME rate TO factor
        SELECT *, rate_on(id) FROM usd
        DROP FUNCTION rate_on
        DROP TABLE rates
        """);
    both("CREATE OR REPLACE FUNCTION rate_on(d int) RETURNS numeric RETURN 1\nTABLE usd");
    assertThat(stateOf(dunlin, "CREATE TABLE checked (n INT CHECK (rate_of(n) > 0))"))
        .isEqualTo("0A000");
    assertThat(stateOf(dunlin, "ALTER TABLE pay ADD n INT DEFAULT rate_of(1)")).isEqualTo("0A000");
    both(
        "CREATE INDEX ON pay (rate_of(day))\nDROP FUNCTION rate_of\nDROP FUNCTION rate_of CASCADE");
    both("DROP FUNCTION rate_on CASCADE\nTABLE usd");
  }

  @Test
  void aFunctionReadsWithItsCallersRights() throws SQLException {
    run(dunlin, "CREATE FUNCTION top_rate() RETURNS numeric RETURN (SELECT max(rate) FROM rates)");
    run(dunlin, "CREATE FUNCTION twice() RETURNS numeric RETURN 2 * top_rate()");
    run(dunlin, "CREATE USER caller");
    Catalog catalog = CLUSTER.nodes().database(0).catalog();
    Relation twice = catalog.find("twice()").orElseThrow();
    User caller = catalog.access().user("caller").orElseThrow();
    assertThat(new Permissions(caller, catalog).mayRead(twice)).isFalse();
    run(dunlin, "GRANT SELECT ON rates TO caller");
    assertThat(new Permissions(caller, CLUSTER.nodes().database(0).catalog()).mayRead(twice))
        .isTrue();
  }

  @Test
  void quotedTimesAreReadInTheZonesThatPostgresUses() throws SQLException {
    both(
        """
        SET TIME ZONE 'UTC'
        CREATE FUNCTION since(t timestamptz) RETURNS interval RETURN t - '2027-01-01'
        CREATE FUNCTION since_here(t timestamptz) RETURNS interval LANGUAGE SQL AS $$SELECT t - '2027-01-01'$$
        CREATE FUNCTION head(t timestamptz[]) RETURNS timestamptz STRICT RETURN t[1]
        CREATE FUNCTION fixed() RETURNS interval RETURN since_here('2027-01-03')
        CREATE VIEW spans AS SELECT since('2027-01-02'), since_here('2027-01-02')
        SET TIME ZONE 'Asia/Tokyo'
        SELECT since('2027-01-02'), since(DATE '2027-01-02'), head('{2027-01-02}')
        SELECT since_here('2027-01-02'), fixed()
        TABLE spans
        CREATE MATERIALIZED VIEW kept_spans AS SELECT since('2027-01-02'), since_here('2027-01-02Z')
        TABLE kept_spans
        """);
  }

  @Test
  void aQuotedBodyFindsItsNamesAtEachCall() throws SQLException {
    both(
        """
        CREATE SCHEMA north
        CREATE SCHEMA south
        CREATE TABLE north.limits AS SELECT 7 AS card, 100 AS daily, 101 AS planned
        CREATE TABLE south.limits AS SELECT 900::bigint AS daily, 7 AS card
        SET search_path = north
        CREATE FUNCTION limit_of(c int) RETURNS int LANGUAGE SQL AS 'SELECT 1 * daily FROM limits WHERE card = c'
        CREATE FUNCTION doubled(c int) RETURNS int LANGUAGE SQL AS 'SELECT 2 * limit_of(c)'
        CREATE FUNCTION wrapped(c int) RETURNS int RETURN limit_of(c)
        CREATE VIEW seventh AS SELECT limit_of(7)
        SET search_path = south, north
        SELECT limit_of(7), doubled(7)
        """);
    refused("TABLE seventh\nSELECT wrapped(7)\nCREATE MATERIALIZED VIEW m AS SELECT limit_of(7)");
    both("CREATE FUNCTION limit_of(c int) RETURNS int RETURN 4\nSELECT doubled(7)");
    both(
        """
        SET search_path = public
        SELECT north.limit_of(7)
        SET search_path = north
        ALTER TABLE limits ADD note TEXT
        SELECT *, wrapped(7) FROM seventh
        ALTER TABLE limits ADD c INT
        SELECT limit_of(7)
        """);
    refused("TABLE seventh");
    both(
        """
        ALTER TABLE limits DROP c
        ALTER TABLE limits RENAME daily TO earlier
        SELECT limit_of(7)
        ALTER TABLE limits RENAME planned TO daily
        SELECT limit_of(7)
        """);
    refused("TABLE seventh");
    both(
        """
        ALTER TABLE limits RENAME TO old_limits
        SELECT limit_of(7)
        CREATE VIEW limits AS SELECT 7 AS card, 5 AS daily
        SELECT limit_of(7), doubled(7)
        """);
  }

  @Test
  void aRenameCannotChangeAQuotedBodyUnderAMaterializedView() throws SQLException {
    both(
        """
        CREATE FUNCTION best(n int) RETURNS numeric LANGUAGE SQL AS 'SELECT max(rate) FROM rates WHERE rate > n'
        CREATE MATERIALIZED VIEW best_rates AS SELECT id, best(id) FROM pay
        ALTER TABLE rates RENAME since TO first_day
        ALTER TABLE rates ADD note TEXT
        """);
    refused(
        """
        ALTER TABLE rates RENAME TO old_rates
        ALTER TABLE rates RENAME rate TO old_rate
        ALTER TABLE rates RENAME first_day TO n
        ALTER TABLE rates ADD n INT
        """);
    both("TABLE best_rates");
  }

  @Test
  void aVolatileFunctionNeverMissesItsStatementsRows() throws SQLException {
    both(
        """
        CREATE VIEW days AS SELECT day FROM pay
        CREATE MATERIALIZED VIEW last_day AS SELECT max(day) AS day FROM pay
        CREATE FUNCTION next_day() RETURNS int RETURN (SELECT max(day) + 1 FROM days)
        CREATE FUNCTION after_last() RETURNS int VOLATILE LANGUAGE SQL AS 'SELECT day + 1 FROM last_day'
        CREATE FUNCTION stable_outside() RETURNS int STABLE RETURN next_day()
        CREATE FUNCTION stable_day() RETURNS int STABLE RETURN (SELECT max(day) + 1 FROM pay)
        CREATE FUNCTION plus(n int) RETURNS int RETURN n + 1
        INSERT INTO pay VALUES (4, 1, next_day())
        INSERT INTO pay SELECT 5, 1, after_last()
        UPDATE pay SET day = next_day() WHERE id = 1
        INSERT INTO pay VALUES (6, 1, stable_day()), (7, 1, plus(stable_day()))
        UPDATE rates SET rate = next_day()
        """);
    refused(
        """
        INSERT INTO pay VALUES (8, 1, 50), (9, 1, next_day())
        INSERT INTO pay SELECT generate_series(8, 9), 1, after_last()
        INSERT INTO pay SELECT id + 10, 1, stable_outside() FROM pay
        INSERT INTO pay VALUES (8, 1, 50) RETURNING next_day()
        INSERT INTO pay VALUES (1, 1, 1), (2, 1, 1) ON CONFLICT (id) DO UPDATE SET day = next_day()
        UPDATE pay SET day = next_day() WHERE id IN (1, 2)
        DELETE FROM pay WHERE day = next_day() - 1
        """);
    for (Connection link : List.of(dunlin, postgres)) {
      for (String sql :
          List.of(
              "INSERT INTO pay VALUES (?, 1, next_day())",
              "UPDATE pay SET day = next_day() WHERE id = ?")) {
        try (PreparedStatement write = link.prepareStatement(sql)) {
          assertThat(write.getParameterMetaData().getParameterCount()).isOne();
          for (int id = 20; id < 24; id++) {
            write.setInt(1, id);
            write.addBatch();
          }
          write.executeBatch();
        }
      }
    }
    both("TABLE pay");
  }

  @Test
  void noFunctionTakesTheNameOfABuiltInOne() throws SQLException {
    for (String name :
        List.of(
            "lower",
            "scale",
            "public.age",
            "sum",
            "rank",
            "unnest",
            "gcd",
            "money",
            "version_time",
            "retention_horizon",
            "\"coalesce\"",
            "pg_cancel_backend",
            "has_table_privilege",
            "format")) {
      refused("CREATE FUNCTION " + name + "(int) RETURNS text RETURN 'taken'");
    }
    both(
        """
        SELECT lower('A'::text)
        CREATE FUNCTION area(side int) RETURNS int RETURN side * side
        SELECT area(3)
        SELECT pg_catalog.area(3)
        """);
  }

  @Test
  void arraysAndAddressesAreStoredAndSent() throws SQLException {
    both(
        """
        CREATE TABLE shops (id INT PRIMARY KEY, tags TEXT[] DEFAULT '{}', fees NUMERIC(4, 1)[], seen TIMESTAMPTZ[], ip INET)
        SET TIME ZONE 'Asia/Tokyo'
        INSERT INTO shops VALUES (1, '{gambling,"a b"}', ARRAY[1.25, NULL], '{2027-01-04 10:00}', '10.0.0.1')
        INSERT INTO shops (id) VALUES (2)
        INSERT INTO shops (id, fees) VALUES (3, '{x}')
        INSERT INTO shops (id, ip) VALUES (3, '10.0.0.256')
        CREATE MATERIALIZED VIEW tagged AS SELECT tag, array_agg(id ORDER BY id) AS ids FROM shops, unnest(tags) tag GROUP BY 1
        SELECT ARRAY['2027-01-04 10:00:00.7'::timestamp]::timestamp(0)[], concat(seen), array_to_string(seen, '/'), array_to_string('{a,b}'::char(2)[], '/') FROM shops
        UPDATE shops SET tags = tags || 'crypto'::text
        TABLE tagged
        SELECT *, seen::text, seen[1] FROM shops WHERE 'crypto' = ANY (tags)
        """);
    for (Connection link : List.of(dunlin, postgres)) {
      try (PreparedStatement put =
              link.prepareStatement("INSERT INTO shops (id, tags) VALUES (?, ?)");
          PreparedStatement get =
              link.prepareStatement(
                  "SELECT array_agg(id ORDER BY id) FROM shops, unnest(?) n WHERE id = n AND tags && ?")) {
        // After five runs the driver asks for binary.
        for (int id = 10; id < 18; id++) {
          put.setInt(1, id);
          put.setObject(2, new String[] {"a,b", null});
          put.execute();
          get.setObject(1, new int[] {1, id});
          get.setArray(2, link.createArrayOf("text", new String[] {"a,b", "a b"}));
          try (ResultSet found = get.executeQuery()) {
            assertThat(found.next()).isTrue();
            assertThat(found.getArray(1).getArray()).isEqualTo(new Integer[] {1, id});
          }
        }
      }
    }
    both("TABLE tagged");
  }

  private void refused(String lines) throws SQLException {
    for (String sql : lines.lines().toList()) {
      assertThat(stateOf(dunlin, sql)).as(sql).isEqualTo("0A000");
    }
  }

  /** Runs each line. PostgreSQL has a plain view for a materialized one. */
  private void both(String lines) throws SQLException {
    for (String sql : lines.lines().toList()) {
      assertThat(Answer.of(dunlin, sql, ANY_ERROR))
          .as(sql)
          .isEqualTo(Answer.of(postgres, sql.replace("MATERIALIZED ", ""), ANY_ERROR));
    }
  }
}
