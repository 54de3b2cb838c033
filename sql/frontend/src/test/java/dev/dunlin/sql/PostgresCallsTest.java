package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No call that PostgreSQL's catalog lists for our types is said to be a mistake. */
class PostgresCallsTest {
  /**
   * It leaves out the functions behind operators, casts, indexes and the server's administration.
   */
  private static final String CALLS =
      """
      WITH sample (type, value) AS (
        SELECT name::regtype::oid, 'NULL::' || CASE WHEN name ~ 'any(compatible)?array' THEN 'int[]' WHEN name ~ 'any' THEN 'int' ELSE name END
        FROM unnest(string_to_array('bool int2 int4 int8 numeric float4 float8 text varchar bpchar uuid date time '
          || 'timestamp timestamptz interval json jsonb bytea inet cidr text[] int[] float8[] '
          || 'anyarray anyelement anynonarray anycompatible anycompatiblearray', ' ')) name
      ), call AS (
        SELECT p.oid, proname, array_agg(value ORDER BY place) AS arguments
        FROM pg_proc p, unnest(proargtypes::oid[]) WITH ORDINALITY a (type, place) LEFT JOIN sample USING (type)
        WHERE pronamespace = 'pg_catalog'::regnamespace AND prorettype IN (SELECT type FROM sample)
        GROUP BY 1, 2 HAVING count(value) = count(*)
      )
      SELECT concat_ws(' ', arguments[cardinality(arguments) - 1], oprname, arguments[cardinality(arguments)])
      FROM call JOIN pg_operator ON oprcode = call.oid
      UNION ALL
      SELECT quote_ident(proname) || '(' || array_to_string(arguments, CASE WHEN proname ~ '^percentile'
        THEN ') WITHIN GROUP (ORDER BY ' ELSE ', ' END) || ')' || CASE prokind WHEN 'w' THEN ' OVER ()' ELSE '' END
      FROM call JOIN pg_proc USING (oid, proname)
      WHERE oid NOT IN (SELECT oprcode FROM pg_operator UNION SELECT amproc FROM pg_amproc)
        AND proname NOT IN (SELECT typname FROM pg_type)
        AND proname !~ '^(pg_|has_|lo_|lo[rw]|binary_upgrade|hash|mode$|row_security|current_|set_config|int.inc)|_(larger|smaller|cmp.*|inc)$|send$'
        AND obj_description(oid, 'pg_proc') !~ '^(aggregate |deprecated|I/O)'
      """;

  @Test
  void eachIsBoundOrRefusedAsUnsupported() throws SQLException {
    TestCatalog catalog = new TestCatalog("");
    List<String> wronged = new ArrayList<>();
    try (Connection postgres = PostgresServer.shared().connect()) {
      List<String> calls = Outcome.of(postgres, CALLS).rows();
      assertThat(calls).hasSizeGreaterThan(700);
      for (String row : calls) {
        try {
          var _ = catalog.bind("SELECT " + row.substring(1, row.length() - 1));
        } catch (RuntimeException failure) {
          SqlException error = SqlException.of(failure);
          if (!error.state().equals(SqlState.NOT_SUPPORTED)) {
            wronged.add(row + " " + error.state());
          }
        }
      }
    }
    assertThat(wronged).isEmpty();
  }
}
