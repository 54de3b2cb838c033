package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins and aggregates of a large table {@code t} that has a hot key, in each of their layouts. */
class HotKeysTest {
  private static final int SHARDS = 8;
  private static final int KEYS = 500;
  private static final int EPOCH_ROWS = 3_000;
  private static final RelationId T = RandomPlans.TABLES.get(0);
  private static final RelationId U = RandomPlans.TABLES.get(1);
  private static final String TOTALS =
      "SELECT u.b, count(*), sum(t.b) FROM t JOIN u ON u.id = t.a GROUP BY 1";

  /** It needs every row of t, so those do not fold before the join. */
  private static final String LATEST =
      "SELECT u.b, count(*), max(t.id) FROM t JOIN u ON u.id = t.a WHERE t.b = 0 GROUP BY 1";

  private final SqlViews sql = new SqlViews();
  private final Random random = new Random(1);
  private final CheckedRun run = new CheckedRun(1, SHARDS);
  private long nextId;

  HotKeysTest() {
    for (String name : List.of("t", "u", "w")) {
      sql.table("CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, s TEXT)");
    }
  }

  @Test
  void aKeyThatDriftsToAThirdOfAllRowsIsFoundAndItsLoadSpreads() {
    RelationId view = add(LATEST);
    fillKeys();
    for (int percent = 1; percent < 10; percent += 4) {
      append(percent);
    }
    assertThat(surveyed()).allMatch(join -> join.leadRows() < 50);
    append(20);
    assertThat(append(35)).isGreaterThan(4);
    assertThat(surveyed()).filteredOn(join -> join.leadRows() > 1_000).hasSize(1);

    run.spread(join());
    run.spread(join());
    run.finish();
    assertThat(append(35)).isLessThan(1.25);
    assertThat(surveyed()).hasSize(SHARDS).allMatch(join -> join.oneSideRows() == KEYS);
    assertThat(run.plan().explain(view, RelationId::toString))
        .anyMatch(it -> it.contains("spread"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOTALS,
        "SELECT t.id, u.s FROM u JOIN t ON u.id = t.a WHERE u.b < t.b",
        "SELECT t.id, u.s FROM t LEFT JOIN u ON u.id = t.a AND u.b < t.b",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.a AND u.b > 0)",
        "SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.id = t.a AND u.b > 0)",
        "SELECT x.b, u.s FROM (SELECT a, b FROM t UNION ALL SELECT b, a FROM w) x, u WHERE u.id = x.a",
        "SELECT t.id, u.s, w.b FROM t JOIN u ON u.id = t.a JOIN w ON w.id = u.a"
      })
  void everyVersionIsRightWhileAJoinMovesThereAndBack(String query) {
    RandomPlans data = new RandomPlans(random);
    RandomPlans.TABLES.forEach(run::buildSlowly);
    RandomPlans.TABLES.forEach(run::markUncopyable);
    RelationId view = add(query);
    run.finish();
    for (JoinLayout goal : List.of(JoinLayout.SPREAD, JoinLayout.BY_KEY)) {
      do {
        if (goal == JoinLayout.SPREAD) {
          run.spread(join());
        } else {
          run.gather(join());
        }
        RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 20, 30)));
        run.epoch();
      } while (!run.plan().scans().isEmpty() || layout() != goal);
      add("SELECT count(*) FROM v" + view.number());
    }
    assertThat(run.finish()).isPositive();
    run.spread(join());
    assertThat(layout()).as("it has been there").isEqualTo(JoinLayout.BY_KEY);
  }

  @Test
  void aViewThatReadsOneMoreColumnOfTheSmallSideRevisesNoRowOfTheJoin() {
    run.buildSlowly(T);
    add("SELECT t.id, u.b FROM t JOIN u ON u.id = t.a");
    fillKeys();
    run.change(T, rows(5 * EPOCH_ROWS, 0));
    run.finish();
    long before = run.cluster().rowsOf(join());

    add("SELECT u.s, count(*) FROM t JOIN u ON u.id = t.a GROUP BY 1");
    run.epochWithNoStep();

    assertThat(run.cluster().rowsOf(join()) - before)
        .as("rows taken and given")
        .isLessThanOrEqualTo(2L * KEYS * SHARDS);
    assertThat(run.finish()).isPositive();
  }

  @Test
  void onlyTheRowsSinceTheSmallSideStoppedGrowingSpeakForCopies() {
    add(LATEST);
    fillKeys();
    run.finish();
    BatchBuilder many = new BatchBuilder(RandomPlans.TABLE_TYPES, EPOCH_ROWS);
    for (long id = 0; id < EPOCH_ROWS; id++) {
      many.add(1, id, id % KEYS, 0L, "");
    }
    run.change(T, many.build());
    run.finish();
    assertThat(surveyed().stream().mapToLong(Survey.Join::settledChanges).sum())
        .isEqualTo(EPOCH_ROWS);

    BatchBuilder more = new BatchBuilder(RandomPlans.TABLE_TYPES, KEYS);
    for (long key = 0; key < KEYS; key++) {
      more.add(1, 10 * KEYS + key, 0L, 0L, "new");
    }
    run.change(U, more.build());
    run.finish();
    assertThat(surveyed()).isNotEmpty().allMatch(join -> join.settledChanges() == 0);
  }

  @Test
  void aJoinOfALargeTableWithASmallOneIsSpreadFromTheStart() {
    fillKeys();
    append(35);
    run.buildSlowly(T);
    add(LATEST);
    assertThat(layout()).isEqualTo(JoinLayout.SPREAD);
    run.finish();
    assertThat(append(35)).isLessThan(1.25);

    run.markUncopyable(U);
    add(LATEST.replace("t.a", "t.b"));
    Operator later = run.plan().nodes().get(run.operators(Step.Join.class).getLast()).operator();
    assertThat(JoinLayout.of(later)).isEqualTo(JoinLayout.BY_KEY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t FULL JOIN u ON u.id = t.a", "t JOIN u ON u.a = t.a"})
  void aJoinWhoseRowsCannotBeCopiedStaysByItsKey(String from) {
    add("SELECT t.id, u.s FROM " + from);
    run.finish();
    run.spread(join());
    assertThat(layout()).isEqualTo(JoinLayout.BY_KEY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max(id)", "min(id), sum(b)", "count(DISTINCT id), count(*) AS n"})
  void theValuesOfAGroupThatDriftsToAThirdOfAllRowsAreFoundAndSpread(String measures) {
    RelationId view = add("SELECT a, " + measures + " FROM t GROUP BY 1");
    append(1);
    append(3);
    assertThat(hotValues()).isEmpty();
    append(20);
    assertThat(append(35)).isGreaterThan(3);
    int steps = 0;
    while (!hotValues().isEmpty()) {
      run.spread(hotValues().getFirst());
      assertThat(++steps).isLessThan(3);
      append(35);
    }
    assertThat(append(35)).isLessThan(1.4);
    assertThat(run.plan().explain(view, RelationId::toString))
        .anyMatch(it -> it.contains("split by value"));
    run.remove(view);
    assertThat(run.plan().nodes().isEmpty()).isTrue();
    assertThat(run.plan().stages()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT b), count(DISTINCT s) AS x, min(s), max(b), count(*) AS n FROM t",
        "SELECT a, count(DISTINCT b) FILTER (WHERE id % 2 = 0), sum(DISTINCT b) FROM t GROUP BY 1",
        "SELECT s, max(10 / b), count(DISTINCT 10 / a) FILTER (WHERE 3 / b > 0) FROM t GROUP BY 1",
        "SELECT a, max(b * 1.5) FILTER (WHERE 3 / b > 0), count(DISTINCT 1.0 * b / 7) FROM t GROUP BY 1",
        "SELECT a, count(DISTINCT b), min(b) FROM (SELECT a, b FROM t UNION ALL SELECT b, a FROM w) x GROUP BY 1",
        "SELECT u.b, count(DISTINCT t.b) FROM t JOIN u ON u.id = t.a GROUP BY 1 HAVING count(DISTINCT t.b) > 1",
        "SELECT max(n), count(DISTINCT n) FROM (SELECT a, count(DISTINCT b) AS n FROM t GROUP BY 1) x"
      })
  void everyVersionIsRightWhileValuesGoOverToHelpers(String query) {
    RandomPlans data = new RandomPlans(random);
    RandomPlans.TABLES.forEach(run::buildSlowly);
    RelationId view = add(query);
    RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 60, 60)));
    run.finish();
    List<Integer> aggregates = run.operators(Step.Aggregate.class);
    do {
      aggregates.forEach(run::spread);
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 20, 60)));
      run.epoch();
    } while (!run.plan().scans().isEmpty()
        || aggregates.stream().anyMatch(it -> ValueSplit.of(it, run.plan().nodes()).isPresent()));
    assertThat(aggregates).allMatch(it -> run.plan().nodes().get(it).operator().isSplit());
    add("SELECT count(*) FROM v" + view.number());
    RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 60, 60)));
    assertThat(run.finish()).isPositive();
  }

  @Test
  void aTopNThatTakesAllRowsIsFoundAndRanksInTwoLevels() {
    RelationId view = add("SELECT id, b FROM t ORDER BY b DESC, id LIMIT 3");
    assertThat(mostRowsAtAShard()).isGreaterThanOrEqualTo(EPOCH_ROWS);
    for (int epoch = 0; epoch < 4; epoch++) {
      append(0);
    }
    run.spread(hotValues().getFirst());
    append(0);
    assertThat(hotValues()).isEmpty();
    assertThat(mostRowsAtAShard()).isLessThan(EPOCH_ROWS / 3);
    assertThat(run.plan().explain(view, RelationId::toString))
        .anyMatch(it -> it.contains("split by value"));
    run.remove(view);
    assertThat(run.plan().nodes().isEmpty()).isTrue();
    assertThat(run.plan().stages()).hasSize(1);
  }

  @Test
  void aTopNWithManyPartitionsStaysAtOneLevel() {
    add(
        "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY a ORDER BY b) AS r FROM t) x WHERE r < 3");
    for (int epoch = 0; epoch < 5; epoch++) {
      append(5);
    }
    assertThat(hotValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a, b FROM t ORDER BY b LIMIT 2",
        "SELECT s, id, 10 / a AS x FROM t ORDER BY s DESC NULLS LAST, x LIMIT 2 OFFSET 1",
        "SELECT * FROM (SELECT b, s, row_number() OVER (PARTITION BY a % 2 ORDER BY b) AS r FROM t) x WHERE r <= 2",
        "SELECT * FROM (SELECT id, rank() OVER (ORDER BY id % 50 DESC) AS r FROM t) x WHERE r <= 2",
        "SELECT * FROM (SELECT id, dense_rank() OVER (ORDER BY a, s) AS r FROM t) x WHERE r <= 2",
        "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY s ORDER BY 10 / b) AS r FROM t) x WHERE r = 1",
        "SELECT a, b FROM (SELECT a, b FROM t UNION ALL SELECT b, a FROM w) x ORDER BY a DESC LIMIT 3",
        "SELECT id / 2 AS k, sum(b) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 2",
        "SELECT t.id, u.s, t.b FROM t JOIN u ON u.id = t.a ORDER BY u.s, t.b LIMIT 1"
      })
  void everyVersionIsRightWhileATopNGetsItsHelper(String query) {
    RandomPlans data = new RandomPlans(random);
    RandomPlans.TABLES.forEach(run::buildSlowly);
    RelationId view = add(query);
    RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 600, 600)));
    run.finish();
    List<Integer> ranks = run.operators(Step.Partitioned.class);
    do {
      ranks.forEach(run::spread);
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 200, 600)));
      run.epoch();
    } while (!run.plan().scans().isEmpty()
        || ranks.stream().anyMatch(it -> RankSplit.of(it, run.plan().nodes()).isPresent()));
    assertThat(ranks).isNotEmpty().allMatch(it -> run.plan().nodes().get(it).operator().isSplit());
    add("SELECT count(*) FROM v" + view.number());
    RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 600, 600)));
    assertThat(run.finish()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void aRevisionOfAColumnThatNoViewReadsMeetsNoPartner(String join) {
    add(TOTALS.replace("JOIN", join));
    fillKeys();
    append(50);
    assertThat(workToRename("old", "new")).isEqualTo(2);
    add("SELECT t.id, u.s FROM t " + join + " u ON u.id = t.a");
    run.finish();
    assertThat(workToRename("new", "newer")).isGreaterThan(EPOCH_ROWS / 2);
  }

  private long workToRename(String from, String to) {
    long before = run.cluster().sentRows();
    long pairs = run.cluster().pairsTried();
    run.change(
        U,
        new BatchBuilder(RandomPlans.TABLE_TYPES, 2)
            .add(-1, 1L, 0L, 1L, from)
            .add(1, 1L, 0L, 1L, to)
            .build());
    run.finish();
    return run.cluster().sentRows() - before + run.cluster().pairsTried() - pairs;
  }

  private List<Integer> hotValues() {
    return run.cluster().surveys().stream()
        .flatMap(survey -> survey.values().stream())
        .filter(values -> values.leadRows() > 500)
        .map(Survey.Values::operator)
        .toList();
  }

  private RelationId add(String select) {
    Relation.View view = sql.view(select);
    run.add(view);
    return view.id();
  }

  private void fillKeys() {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, KEYS);
    for (long id = 0; id < KEYS; id++) {
      rows.add(1, id, 0L, id % 5, "old");
    }
    run.change(U, rows.build());
  }

  /**
   * An epoch in which key 1 has this share. Gives the most rows that a shard took, over the median.
   */
  private double append(int hotPercent) {
    long[] taken = run.cluster().rowsTaken();
    run.change(T, rows(EPOCH_ROWS, hotPercent));
    run.finish();
    long[] after = run.cluster().rowsTaken();
    Arrays.setAll(taken, shard -> after[shard] - taken[shard]);
    Arrays.sort(taken);
    return (double) taken[SHARDS - 1] / (double) taken[SHARDS / 2];
  }

  private long mostRowsAtAShard() {
    long[] before = run.cluster().rowsTaken();
    append(0);
    long[] after = run.cluster().rowsTaken();
    return IntStream.range(0, SHARDS)
        .mapToLong(shard -> after[shard] - before[shard])
        .max()
        .orElseThrow();
  }

  private Batch rows(int count, int hotPercent) {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, count);
    for (int row = 0; row < count; row++) {
      long key = random.nextInt(100) < hotPercent ? 1 : random.nextInt(KEYS);
      rows.add(1, nextId++, key, random.nextLong(100), "");
    }
    return rows.build();
  }

  private List<Survey.Join> surveyed() {
    return run.cluster().surveys().stream().flatMap(survey -> survey.joins().stream()).toList();
  }

  private int join() {
    return run.operators(Step.Join.class).getFirst();
  }

  private JoinLayout layout() {
    return JoinLayout.of(run.plan().nodes().get(join()).operator());
  }
}
