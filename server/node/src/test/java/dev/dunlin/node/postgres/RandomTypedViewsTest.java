package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.testkit.LikeTypes;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares like types and their arrays with PostgreSQL's, as keys of tables, indexes, joins and
 * groups, in functions and schemas, and in views under random writes.
 */
@Timeout(600)
class RandomTypedViewsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /**
   * Both schemas have a table of keys. A RETURN body reads the near one, and a quoted body its
   * caller's.
   */
  private static final List<String> DEFINITIONS =
      """
      CREATE SCHEMA typed_near
      CREATE SCHEMA typed_far
      SET search_path = typed_near, typed_far
      CREATE TABLE typed_far.facts (id INT PRIMARY KEY, a ONE, xs ONE[])
      CREATE TABLE typed_far.keyed (b OTHER PRIMARY KEY, n INT)
      CREATE TABLE keyed (b OTHER PRIMARY KEY, n INT)
      CREATE TABLE lists (ys ONE[] PRIMARY KEY, n INT)
      CREATE INDEX ON facts (a)
      CREATE FUNCTION near_sum(v ONE) RETURNS BIGINT STABLE RETURN (SELECT sum(n) FROM keyed WHERE b = v)
      CREATE FUNCTION own_sum(v ONE) RETURNS BIGINT STABLE LANGUAGE SQL AS 'SELECT sum(n) FROM keyed WHERE b = v'
      CREATE FUNCTION typed_far.among(OTHER, ONE[]) RETURNS BOOLEAN IMMUTABLE STRICT RETURN $1 = ANY ($2)
      """
          .lines()
          .toList();

  /** None shows a value that is picked among equal ones, since those may be written differently. */
  private static final List<String> VIEWS =
      """
      SELECT id, a, b, n FROM facts LEFT JOIN keyed ON a = b
      SELECT id, xs, n FROM facts FULL JOIN lists ON xs = ys
      SELECT grouping(a, xs), count(*), array_agg(id ORDER BY xs DESC, a, id) FROM facts GROUP BY GROUPING SETS (a, xs)
      SELECT id, rank() OVER (PARTITION BY a ORDER BY xs), dense_rank() OVER (ORDER BY a DESC) FROM facts
      SELECT id, x, place, n FROM facts, unnest(xs) WITH ORDINALITY u (x, place), typed_far.keyed WHERE x = b
      SELECT id, near_sum(a), near_sum(xs[1]) AS other FROM facts
      SELECT array_agg(n) FROM (SELECT id * 0 AS z FROM facts WHERE a IS NOT NULL) equal, generate_series(2, z, -1) n
      SELECT id % 2, jsonb_agg(DISTINCT to_jsonb(cardinality(xs) * 5)) FROM facts GROUP BY 1
      SELECT id, n, among(b, xs) FROM facts, keyed WHERE id < 3
      """
          .lines()
          .toList();

  private static final List<String> WRITES =
      """
      INSERT INTO facts VALUES (ID, ?, LIST) ON CONFLICT (id) DO UPDATE SET a = excluded.a, xs = excluded.xs
      INSERT INTO facts VALUES (ID, ?, LIST)
      INSERT INTO keyed AS k VALUES (?, ID) ON CONFLICT (b) DO UPDATE SET n = k.n + 1
      INSERT INTO typed_far.keyed VALUES (?, ID)
      INSERT INTO lists VALUES (LIST, ID)
      INSERT INTO lists SELECT xs, id FROM facts WHERE id = ID ON CONFLICT DO NOTHING
      UPDATE facts SET a = xs[1], xs = array_remove(xs, ?) || a WHERE id = ID
      UPDATE facts SET xs = ARRAY[a, (SELECT b FROM keyed ORDER BY b LIMIT 1)]::ONE[] WHERE a = ?
      DELETE FROM keyed WHERE b = ? AND n > 3
      DELETE FROM lists WHERE ys = LIST
      DELETE FROM facts WHERE id = ID AND near_sum(a) > 0
      """
          .lines()
          .toList();

  private static final List<String> READS =
      """
      SELECT * FROM keyed WHERE b = ANY (LIST)
      SELECT * FROM facts WHERE a IN (?::OTHER, ?)
      SET search_path = typed_far, typed_near
      SELECT id, near_sum(a), own_sum(a) FROM facts
      SET search_path = typed_near, typed_far
      """
          .lines()
          .toList();

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);
  private final List<String> differences = new ArrayList<>();
  private Connection ours;
  private Connection theirs;
  private String types;
  private int viewRowCount;

  @BeforeEach
  void connect() throws SQLException {
    ours = CLUSTER.connect(0);
    theirs = PostgresServer.shared().connect();
  }

  @AfterEach
  void close() throws SQLException {
    ours.close();
    theirs.close();
  }

  @Test
  void answersAndErrorsAreTheSame() {
    for (int pass = 0; pass < Integer.getInteger("passes", 1); pass++) {
      LikeTypes.ALL.forEach(this::compareTwoOf);
    }
    assertThat(String.join("\n", differences)).as("seed %d", seed).isEmpty();
    assertThat(viewRowCount).isGreaterThan(500);
  }

  private void compareTwoOf(LikeTypes family) {
    String one = pick(family.types());
    String other = pick(family.types());
    types = one + " and " + other;
    UnaryOperator<String> filled =
        sql ->
            family.withValues(
                sql.replace("LIST", LikeTypes.array(random) + "::ONE[]")
                    .replace("ONE", one)
                    .replace("OTHER", other)
                    .replace("ID", String.valueOf(random.nextInt(10))),
                random);
    DEFINITIONS.stream().map(filled).forEach(this::define);
    for (int round = 0; round < 5; round++) {
      for (int write = 0; write < 15; write++) {
        compare(filled.apply(pick(WRITES)) + " RETURNING *");
      }
      for (int view = 0; view < VIEWS.size(); view++) {
        if (round == 0) {
          define("CREATE MATERIALIZED VIEW v" + view + " AS " + VIEWS.get(view));
        }
        viewRowCount += compare("TABLE v" + view).size();
      }
      READS.stream().map(filled).forEach(this::compare);
    }
    compare("DROP SCHEMA typed_near, typed_far CASCADE");
  }

  /** Some types are refused as primary keys, and their tables then have none. */
  private void define(String sql) {
    List<String> actual = outcome(ours, sql);
    if (actual.equals(List.of(SqlState.NOT_SUPPORTED)) && sql.contains(" PRIMARY KEY")) {
      define(sql.replace(" PRIMARY KEY", ""));
    } else {
      assertThat(compare(sql, actual)).as(sql).isEmpty();
    }
  }

  private List<String> compare(String sql) {
    return compare(sql, outcome(ours, sql).stream().sorted().toList());
  }

  /** Gives PostgreSQL's outcome. */
  private List<String> compare(String sql, List<String> actual) {
    List<String> expected =
        outcome(theirs, sql.replace("MATERIALIZED ", "")).stream().sorted().toList();
    if (!actual.equals(expected)) {
      differences.add("%s: %s gave %s, not %s".formatted(types, sql, actual, expected));
    }
    return expected;
  }

  private String pick(List<String> all) {
    return all.get(random.nextInt(all.size()));
  }
}
