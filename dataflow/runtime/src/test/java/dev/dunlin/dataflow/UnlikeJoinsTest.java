package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.ExprText;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins that no other view has. Every version is compared with a recomputation. */
class UnlikeJoinsTest {
  private static final List<String> GROUPS =
      List.of(
          "SELECT a AS k, s, count(*) AS n, sum(b) AS x FROM %s GROUP BY 1, 2",
          "SELECT a AS k, s, max(id) AS n, count(DISTINCT b) AS x FROM %s WHERE id > 3 GROUP BY s, a",
          "SELECT a AS k, s, count(b) AS n, 6 / count(*) FILTER (WHERE b > 1) AS x FROM %s GROUP BY 1, 2",
          "SELECT a AS k, s, min(b) AS n, sum(1) AS x FROM %s GROUP BY 1, 2 HAVING count(*) < 3");

  private static final List<String> JOINS =
      List.of(
          "SELECT l.*, r.x AS y FROM (%s) l JOIN (%s) r USING (k, s)",
          "SELECT l.*, r.x AS y FROM (%s) l JOIN (%s) r ON l.s = r.s AND l.k = r.k AND l.n < r.n",
          "SELECT l.*, r.k AS j, r.n AS m FROM (%s) l LEFT JOIN (%s) r ON l.k = r.k AND l.s = r.s AND l.n <> r.n",
          "SELECT r.*, l.x AS y FROM (%s) l RIGHT JOIN (%s) r ON l.k IS NOT DISTINCT FROM r.k AND l.s = r.s",
          "SELECT l.*, r.k AS j, r.x AS y FROM (%s) l FULL JOIN (%s) r ON l.k = r.k AND l.s = r.s",
          "SELECT k, s, l.n FROM (%s) l FULL JOIN (%s) r USING (k, s) WHERE r.n IS NULL",
          "SELECT * FROM (%s) l WHERE EXISTS (SELECT 1 FROM (%s) r WHERE (r.k, r.s) = (l.k, l.s))",
          "SELECT * FROM (%s) l WHERE NOT EXISTS (SELECT 1 FROM (%s) r WHERE r.k = l.k AND r.s = l.s AND r.n > l.n)");

  private final SqlViews sql = new SqlViews();

  UnlikeJoinsTest() {
    for (String name : List.of("t", "u", "w")) {
      sql.table("CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, s TEXT)");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoAggregatesThatAreJoinedOnTheirKeysAreOneOperator(long seed) {
    Random random = new Random(seed);
    CheckedRun run = new CheckedRun(seed, 3);
    RandomPlans data = new RandomPlans(random);
    for (int round = 0; round < 4; round++) {
      for (String join : JOINS) {
        String left = GROUPS.get(random.nextInt(GROUPS.size())).formatted("t");
        String right =
            GROUPS.get(random.nextInt(GROUPS.size())).formatted(random.nextBoolean() ? "t" : "u");
        run.add(sql.view(join.formatted(left, right)));
      }
      for (int epoch = 0; epoch < 3; epoch++) {
        RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 30, 60)));
        run.epoch();
      }
      run.buildSlowly(RandomPlans.TABLES.get(round % 2));
    }
    assertThat(run.finish()).isGreaterThan(1_000);
    assertThat(run.operators(Step.Join.class)).isEmpty();
    assertThat(run.operators(Step.Materialize.class)).isEmpty();
  }

  @Test
  void anEqualityThatMayFailAddsNoOperatorUnlessTheKeyRestsOnIt() {
    CheckedRun run = new CheckedRun(1, 1);
    run.add(sql.view("SELECT s, count(*) FROM t WHERE (a + b) % 7 = 1 GROUP BY s"));
    run.add(sql.view("SELECT id, s FROM t WHERE 6 / a = 1"));
    assertThat(run.operators(Step.Partitioned.class)).isEmpty();

    run.add(sql.view("SELECT s, count(*) FROM t WHERE b = 6 / length(s) GROUP BY s, b"));
    assertThat(run.operators(Step.Partitioned.class)).hasSize(1);
  }

  @Test
  void viewsAreJoinedAsWrittenOnKeysThatCannotFail() {
    CheckedRun run = new CheckedRun(1, 1);
    for (String key : List.of("a % 5", "5 / a")) {
      Relation.View totals =
          sql.view(
              "SELECT %s AS k, sum(6 / b) AS x FROM t WHERE a + b > 0 GROUP BY 1".formatted(key));
      run.add(totals);
      run.add(sql.view("SELECT id, x FROM u LEFT JOIN %s ON k = a".formatted(totals.name())));
    }
    assertThat(run.operators(Step.Join.class))
        .map(number -> ((Step.Join) run.plan().nodes().get(number).operator().step()).kind())
        .containsExactly(Rel.JoinKind.LEFT, Rel.JoinKind.FULL);
  }

  @Test
  void aJoinBoundedInTimeReadsAnArrangementOfTheNextWiderBuckets() {
    Random random = new Random(1);
    CheckedRun run = new CheckedRun(1, 2);

    for (int band : List.of(40, 50, 60, 3, 5, 6)) {
      run.add(
          sql.view(
              "SELECT x.id, y.id AS other, y.s FROM t x JOIN t y ON y.a = x.a AND y.b BETWEEN x.b - 1 AND x.b + %d WHERE x.id > 2 AND y.id > %d"
                  .formatted(band, band)));
    }
    for (int epoch = 0; epoch < 8; epoch++) {
      BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
      for (long id = 30L * epoch; id < 30L * (epoch + 1); id++) {
        rows.add(1, id, (long) random.nextInt(4), (long) random.nextInt(-100, 100), "s");
      }
      run.change(RandomPlans.TABLES.getFirst(), rows.build());
      run.epoch();
    }
    assertThat(run.finish()).isGreaterThan(1_000);
    assertThat(run.plan().nodes().values())
        .filteredOn(node -> node.operator().isArrangement())
        .hasSize(1);
    assertThat(run.plan().nodes().values())
        .filteredOn(node ->
            node.operator().step() instanceof Step.Join join
                && join.storage() == Step.Join.Storage.RIGHT_ARRANGED)
        .hasSize(4);
  }

  @Test
  void aFilterAboveASubqueryGoesBelowItsManyToManyJoin() {
    CheckedRun run = new CheckedRun(1, 1);
    run.add(
        sql.view("SELECT * FROM (SELECT t.id, u.s FROM t JOIN u ON u.a = t.a) pairs WHERE id = 7"));

    Operator join = run.plan().nodes().get(run.operators(Step.Join.class).getLast()).operator();
    assertThat(((Step.Join) join.step()).left().getFirst().conditions())
        .anyMatch(condition -> ExprText.describe(condition).contains("= 7"));
  }

  /** Each right column of such a join has several copies of the condition, which may overflow. */
  @Test
  void aLeftJoinWithALongConditionStoresOnlyTheRowsThatItsViewWants() {
    CheckedRun run = new CheckedRun(1, 2);
    RandomPlans data = new RandomPlans(new Random(1));
    String join =
        " FROM t LEFT JOIN u ON u.id = t.a AND u.a + 3 * u.b > 4 AND u.b * 2 < 9 WHERE t.b > 1";
    run.add(sql.view("SELECT coalesce(u.s, 'none'), count(*)" + join + " GROUP BY 1"));
    run.add(sql.view("SELECT t.s, sum(t.b)" + join + " AND u.b IS NULL GROUP BY 1"));
    for (int epoch = 0; epoch < 5; epoch++) {
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 30, 60)));
      run.epoch();
    }
    assertThat(run.finish()).isPositive();
    LongSupplier storedRows =
        () -> run.operators(Step.Materialize.class).stream().mapToLong(run.cluster()::rowsOf).sum();
    long before = storedRows.getAsLong();
    run.change(
        RandomPlans.TABLES.getFirst(),
        new BatchBuilder(RandomPlans.TABLE_TYPES, 1).add(1, 1000L, 1L, 0L, "unwanted").build());
    run.finish();
    assertThat(storedRows.getAsLong()).isEqualTo(before);
  }

  @Test
  void manyJoinsTravelInFewSectionsAndRunOnlyForTheirOwnKeys() {
    CheckedRun run = new CheckedRun(1, 1);
    int joinCount = 40;
    for (int join = 0; join < joinCount; join++) {
      run.add(
          sql.view(
              "SELECT x.id, y.id AS other FROM t x JOIN t y ON y.a = x.a AND y.b > x.b WHERE x.s = '%d'"
                  .formatted(join)));
    }
    LongConsumer addOneRowForEachJoin =
        first -> {
          BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
          for (long join = 0; join < joinCount; join++) {
            rows.add(1, first + join, join, first, Long.toString(join));
          }
          run.change(RandomPlans.TABLES.getFirst(), rows.build());
          run.finish();
        };
    addOneRowForEachJoin.accept(0);
    addOneRowForEachJoin.accept(100);
    long sectionsBefore = run.cluster().sentSections();
    addOneRowForEachJoin.accept(200);
    assertThat(run.cluster().sentSections() - sectionsBefore).isLessThan(joinCount / 4);

    int last = run.operators(Step.Join.class).getLast();
    long rowsBefore = run.cluster().rowsOf(last);
    run.change(
        RandomPlans.TABLES.getFirst(),
        new BatchBuilder(RandomPlans.TABLE_TYPES, 1).add(1, 1000L, 0L, 1000L, "none").build());
    run.finish();
    assertThat(run.cluster().rowsOf(last)).isEqualTo(rowsBefore);
  }

  /** Column b is a time that moves on, while some rows come late, early, or are taken back. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void joinsThatLookForwardFindEveryPartner(long seed) {
    Random random = new Random(seed);
    CheckedRun run = new CheckedRun(seed, 2);
    if (seed % 2 == 0) {
      run.cluster().evictOften();
    }
    RelationId table = RandomPlans.TABLES.getFirst();
    Object[][] rows = new Object[200][];
    int epochs = 24;
    int joinsAtOnce = 12;
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int join = 0; join < (epoch % 12 == 0 ? joinsAtOnce : 0); join++) {
        run.add(
            sql.view(
                "SELECT x.id, y.id AS other FROM t x %s JOIN t y ON y.a = x.a AND y.b >= x.b + %d AND y.b > x.b AND y.id > %d WHERE x.id > %d"
                    .formatted(join % 3 == 0 ? "LEFT" : "", join - 3, join + epoch, 8 * join)));
      }
      BatchBuilder changes = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
      for (int count = 0; count < 12; count++) {
        int id = random.nextInt(rows.length);
        if (rows[id] != null) {
          changes.add(-1, rows[id]);
        }
        long time = 10L * epoch + (random.nextInt(5) == 0 ? random.nextInt(-40, 40) : 0);
        rows[id] = new Object[] {(long) id, (long) random.nextInt(40), time, "s"};
        changes.add(1, rows[id]);
      }
      run.change(table, changes.build());
      run.epoch();
    }
    assertThat(run.finish()).isGreaterThan(1_000);
  }
}
