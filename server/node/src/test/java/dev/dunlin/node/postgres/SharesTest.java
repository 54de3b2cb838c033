package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.outcome;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.CpuPeriod;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.catalog.Shares;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which views an overload suspends, and that they come back whatever happens meanwhile. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharesTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String FILL =
      "INSERT INTO pay SELECT i, i %% 7, now() FROM generate_series(%d, %d) i";

  private Connection admin;

  @BeforeEach
  void define() throws SQLException {
    admin = CLUSTER.connect(0);
    run(
        admin,
        """
        CREATE ROLE analysts; CREATE USER ann IN ROLE analysts; CREATE USER bob IN ROLE analysts;
        GRANT pg_read_all_data TO analysts; GRANT CREATE ON SCHEMA public TO analysts;
        CREATE TABLE pay (id INT PRIMARY KEY, shop INT, at TIMESTAMPTZ NOT NULL)\
        """);
  }

  @AfterEach
  void drop() throws SQLException {
    run(admin, "DROP TABLE pay CASCADE");
    run(admin, "DROP USER ann, bob, analysts; ALTER ROLE admin RESET cpu_share");
    admin.close();
  }

  /** Each view is named by its owner and a number, and has the given percentage of the CPU. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          admin1=10 ann1=90                  | SELECT 1                                     | ann1
          admin1=60 ann1=40                  | SELECT 1                                     |
          admin1=90 ann1=10                  | SELECT 1                                     |
          ann1=90 ann2=10                    | SELECT 1                                     |
          admin1=10 ann1=45 bob1=45          | SELECT 1                                     |
          admin1=10 ann1=35 ann2=30 ann3=25  | SELECT 1                                     | ann1 ann2
          admin1=46 ann1=9 ann2=9 ann3=9 ann4=9 ann5=9 ann6=9 | SELECT 1                    |
          admin1=10 ann1=90                  | ALTER ROLE analysts SET cpu_share = 100      |
          admin1=10 ann1=90                  | ALTER MATERIALIZED VIEW ann1 SET (protected) |
          admin1=10 ann1=90                  | CREATE MATERIALIZED VIEW over AS TABLE ann1  |
          admin1=90 ann1=10                  | ALTER ROLE admin SET cpu_share = 50          | admin1
          admin1=60 ann1=10 ann2=12 bob1=18  | ALTER ROLE analysts SET cpu_share = 30       | ann2
          admin1=50 ann1=10 bob1=40          | ALTER ROLE ann SET cpu_share = 2; ALTER ROLE analysts SET cpu_share = 20 | ann1 bob1
          """)
  void theViewsThatAreFurthestOverGoFirst(String costs, String setting, @Nullable String suspended)
      throws SQLException {
    Map<String, Long> percentages = new LinkedHashMap<>();
    for (String cost : costs.split(" ", -1)) {
      String name = cost.substring(0, cost.indexOf('='));
      percentages.put(name, Long.valueOf(cost.substring(name.length() + 1)));
      create(
          name.replaceAll("\\d", ""),
          name,
          "SELECT shop + %d AS shop, count(*) FROM pay GROUP BY 1".formatted(percentages.size()));
    }
    run(admin, setting);
    Catalog catalog = CLUSTER.catalog();
    Planner planner = new SharedPlanner();
    planner.addTable(catalog.find("pay").orElseThrow().id(), List.of(0));
    catalog.relations().stream()
        .filter(view -> percentages.containsKey(view.name()))
        .forEach(view -> planner.add((Relation.View) view));
    catalog.find("over").ifPresent(view -> planner.add((Relation.View) view));
    Plan plan = planner.plan();
    Map<Integer, Long> nanos = new HashMap<>();
    percentages.forEach((name, percentage) ->
        nanos.put(plan.operatorsOf(catalog.find(name).orElseThrow().id()).getFirst(), percentage));

    assertThat(new Shares(catalog, plan, List.of()).over(new CpuPeriod(100, 100, nanos)))
        .map(id -> catalog.find(id).orElseThrow().name())
        .isEqualTo(suspended == null ? List.of() : List.of(suspended.split(" ", -1)));
  }

  /** The events share one overload, since that and a return take half a minute. */
  @Test
  void suspendedViewsComeBackExactAcrossAReplaceMigrationsARetentionAndAFailover()
      throws Exception {
    run(admin, "ALTER ROLE analysts SET cpu_share = 1");
    create("admin", "rule", "SELECT shop, count(*) FROM pay WHERE shop = 1 GROUP BY 1");
    create("ann", "costly", costlyQuery(0));
    create("bob", "mended", costlyQuery(10));
    overload();
    assertThat(rows(admin, "SELECT name, reason, protected FROM dunlin.queries ORDER BY name"))
        .containsExactly(
            "costly|" + Suspension.OVER_SHARE + "|f",
            "mended|" + Suspension.OVER_SHARE + "|f",
            "rule|null|t");
    assertThat(stateOf(admin, "TABLE costly")).isEqualTo(SqlState.SUSPENDED);

    run(admin, "TRUNCATE pay");
    run(admin, FILL.formatted(1, 3000));
    run(admin, "ALTER MATERIALIZED VIEW mended SET (protected = true)");
    create("bob", "mended", "SELECT shop, count(*) FROM pay GROUP BY shop");
    run(admin, "ALTER MATERIALIZED VIEW mended RENAME TO renamed");
    run(admin, "ALTER TABLE pay ADD note TEXT");
    run(admin, "ALTER TABLE pay SET (event_time = 'at', retention = '1 day')");
    CLUSTER.nodes().stop(2);
    CLUSTER.nodes().startStopped();

    while (number(admin, "SELECT count(*) FROM dunlin.queries WHERE state <> 'live'") > 0) {
      Thread.sleep(100);
    }
    assertThat(rows(admin, "TABLE costly"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(rows(admin, costlyQuery(0)));
    String protection = "SELECT protected FROM dunlin.queries WHERE name = 'renamed'";
    assertThat(rows(admin, protection)).containsExactly("t");
    run(admin, "DROP MATERIALIZED VIEW renamed");
    create("bob", "renamed", "TABLE pay");
    assertThat(rows(admin, protection)).containsExactly("f");
  }

  /** Each call in it is far within a view's own limits. */
  private static String costlyQuery(int first) {
    return IntStream.range(first, first + 5)
        .mapToObj(n -> "md5((id + %d)::text) ~ '(ab|cd)+0[a-f]'".formatted(n))
        .collect(
            Collectors.joining(" OR ", "SELECT shop, count(*) FROM pay WHERE ", " GROUP BY 1"));
  }

  /** The load starts low, since code that is not compiled yet would be over those limits. */
  private void overload() throws SQLException {
    String suspended = "SELECT count(*) FROM dunlin.queries WHERE state = 'suspended'";
    for (int first = 0, count = 100; number(admin, suspended) < 2; ) {
      assertThat(first).as("rows with no suspension").isLessThan(5_000_000);
      assertThat(outcome(admin, FILL.formatted(first, first + count - 1)))
          .isSubsetOf(SqlState.OVERLOADED);
      first += count;
      count = Math.min(200_000, count + count / 2);
    }
  }

  private static void create(String user, String name, String query) throws SQLException {
    try (Connection own = CLUSTER.connect(0, "&user=" + user)) {
      run(own, "CREATE OR REPLACE MATERIALIZED VIEW %s AS %s".formatted(name, query));
    }
  }
}
