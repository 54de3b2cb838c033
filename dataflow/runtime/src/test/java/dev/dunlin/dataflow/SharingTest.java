package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SharingTest {
  private static final long SEED = 1;

  private final SqlViews sql = new SqlViews();
  private final CheckedRun run = new CheckedRun(SEED, 3);
  private final RandomPlans data = new RandomPlans(new Random(SEED));

  SharingTest() {
    for (String name : List.of("t", "u", "w")) {
      sql.table("CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, s TEXT)");
    }
  }

  @Test
  void aHundredRulesOverOneJoinHoldOneCopyOfIt() {
    for (int rule = 0; rule < 100; rule++) {
      String from =
          switch (rule % 4) {
            case 0 -> "t JOIN u ON u.id = t.a WHERE u.b > %d";
            case 1 -> "t, u WHERE t.a = u.id AND t.id <> %d";
            case 2 -> "t JOIN u ON t.a = u.id AND t.id + u.b < %d";
            default -> "(SELECT a, s FROM t WHERE id > %d) t JOIN u ON u.id = t.a";
          };
      add("SELECT t.s, count(*), max(u.b) FROM " + from.formatted(rule) + " GROUP BY 1");
      if (rule % 20 == 0) {
        revise(1);
      }
    }
    revise(3);
    assertThat(steps(Step.Join.class)).hasSize(1);
    assertThat(stagesWithRoutes()).hasSize(2);
  }

  @Test
  void outerSemiAndAntiJoinsOnAKeyShareOneJoinWhateverTheirConditions() {
    RandomPlans.TABLES.forEach(run::buildSlowly);
    for (int rule = 0; rule < 60; rule++) {
      String select =
          switch (rule % 5) {
            case 0 ->
                "SELECT t.s, count(u.id) FROM t LEFT JOIN u ON u.id = t.a AND u.b > %d GROUP BY 1";
            case 1 ->
                "SELECT t.id, u.s FROM t LEFT JOIN u ON u.id = t.a AND greatest(t.b, %d) < u.b WHERE t.id > 3";
            case 2 ->
                "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.a AND u.a < %d)";
            case 3 ->
                "SELECT b FROM t WHERE s <> 'a' AND NOT EXISTS (SELECT 1 FROM u WHERE u.id = t.a AND u.b <> %d)";
            default ->
                "SELECT t.id, x.one FROM t LEFT JOIN (SELECT id, %d AS one FROM u) x ON x.id = t.a";
          };
      add(select.formatted(rule / 5 - 3));
      if (rule < 5 || rule % 20 == 0) {
        RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 40, 60)));
        run.epoch();
      }
    }
    build();
    revise(3);

    assertThat(run.views()).allMatch(view -> run.isBuilt(view.id()));
    assertThat(steps(Step.Join.class)).hasSize(1);
  }

  @Test
  void aJoinCarriesOnlyTheColumnsThatAreReadAndGainsOthersWhileItsViewsStayRight() {
    RandomPlans.TABLES.forEach(run::buildSlowly);
    String from = " FROM t JOIN u ON u.id = t.a JOIN w ON w.id = u.a";
    add("SELECT count(*)" + from);
    revise(4);
    Operator first = run.plan().nodes().get(run.operators(Step.Join.class).getFirst()).operator();
    assertThat(JoinInputs.current(first, 0).omitted().stream()).containsExactly(2, 3);

    for (String columns : List.of("t.b", "u.s, w.b", "t.s, u.b, w.s AS ws")) {
      add("SELECT " + columns + from);
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 40, 60)));
      run.epoch();
    }
    build();
    revise(2);

    assertThat(run.views()).allMatch(view -> run.isBuilt(view.id()));
    assertThat(steps(Step.Join.class)).hasSize(2);
  }

  @Test
  void manyToManyJoinsReadOneArrangementOfTheirRightTable() {
    RandomPlans.TABLES.forEach(run::buildSlowly);
    for (int rule = 0; rule < 24; rule++) {
      String select =
          switch (rule % 4) {
            case 0 ->
                "SELECT t.id, u.id AS other FROM t JOIN u ON u.a = t.a WHERE t.b > 0 AND u.id > %d";
            case 1 ->
                "SELECT t.s, max(u.b) FROM t LEFT JOIN u ON u.a = t.a AND u.id < 3 * %d GROUP BY 1";
            case 2 ->
                "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.b AND u.s < t.s AND u.id > %d)";
            default ->
                "SELECT x.id FROM u x WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.a = x.a AND u.b > x.b AND u.id > %d)";
          };
      add(select.formatted(rule));
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 40, 60)));
      run.epoch();
    }
    build();
    revise(3);

    assertThat(run.views()).allMatch(view -> run.isBuilt(view.id()));
    assertThat(
            steps(Step.Join.class).stream()
                .collect(
                    Collectors.groupingBy(
                        join -> ((Step.Join) join).storage(), Collectors.counting())))
        .isEqualTo(
            Map.of(
                Step.Join.Storage.READ_COLUMNS,
                2L,
                Step.Join.Storage.ARRANGEMENT,
                1L,
                Step.Join.Storage.RIGHT_ARRANGED,
                22L));
    run.views().forEach(view -> run.remove(view.id()));
    run.finish();
    assertThat(run.plan().nodes().values()).isEmpty();
    assertThat(run.plan().stages()).hasSize(1);
  }

  @Test
  void joinsWithBandsOfLikeWidthsShareAnArrangement() {
    for (int width = 8; width < 20; width++) {
      add(
          "SELECT t.id, u.id AS other FROM t JOIN u ON u.a = t.a AND u.id BETWEEN t.id - 3 AND t.id + "
              + width);
    }
    revise(4);

    assertThat(steps(Step.Join.class))
        .filteredOn(join -> ((Step.Join) join).storage() == Step.Join.Storage.ARRANGEMENT)
        .hasSize(1);
  }

  @Test
  void aJoinThatIsNotSharedTakesOnlyTheRowsThatPassItsFilters() {
    add(
        "SELECT t.id FROM t WHERE b = 99 AND EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND u.b = 99)");
    add(
        "SELECT t.id, n FROM t LEFT JOIN (SELECT a, count(*) AS n FROM u WHERE b = 99 GROUP BY a) g USING (a) WHERE b = 99");
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 1).add(1, 1L, 2L, 3L, "a");
    run.change(RandomPlans.TABLES.getFirst(), rows.build());
    run.finish();

    assertThat(run.cluster().sentRows()).isZero();
  }

  @Test
  void queriesThatDifferAboveTheAggregateShareItsState() {
    add("SELECT a, s, count(*), sum(b) FROM t WHERE b > 0 AND s <> 'a' GROUP BY a, s");
    revise(2);
    long rowsSent = run.cluster().sentRows();
    add("SELECT sum(b) + 1, s FROM t WHERE s <> 'a' AND b > 0 GROUP BY s, a HAVING count(*) > 1");
    run.epoch();
    run.finish();
    assertThat(steps(Step.Aggregate.class)).hasSize(1);
    assertThat(run.cluster().sentRows()).as("the second needs no build").isEqualTo(rowsSent);
  }

  @Test
  void viewsWithEverLowerThresholdsFindTheGroupsThatEarlierOnesPassedOver() {
    String groups = "SELECT a, count(*), sum(b) FROM t GROUP BY a";
    for (String having :
        List.of("count(*) >= 9", "sum(b) > 7.5", "3 < count(*)", "sum(b) >= -2", "count(*) < 2")) {
      add(groups + " HAVING " + having);
      add("SELECT count(DISTINCT a), sum(10 / b) FROM t HAVING " + having);
      add("SELECT s, a FROM t GROUP BY s, a HAVING " + having.replace("(b)", "(0.25 * (10 / b))"));
      revise(6);
    }
    RelationId high = add("SELECT b, count(*) AS n FROM t GROUP BY b HAVING count(*) > 8");
    revise(3);
    add("SELECT n, count(*) FROM (SELECT count(*) AS n FROM t GROUP BY b) g GROUP BY n");
    run.remove(high);
    revise(3);
  }

  @Test
  void waitingRowsAreAppliedOnceWhetherTheyAreReadOrGrowOld() {
    for (int bound = 0; bound < 12; bound++) {
      add(
          "SELECT a, count(*), max(b), count(DISTINCT s) AS d FROM t WHERE id > "
              + bound
              + " GROUP BY a");
    }
    revise(4 * FakeCluster.CUT_EPOCHS);
  }

  @Test
  void shardsThatAreNeverIdleStillLetGoOfAllThatWaits() {
    run.cluster().endPauses();
    for (int bound = 0; bound < 6; bound++) {
      add("SELECT a, max(b) FROM t WHERE id > " + bound + " GROUP BY a");
      add("SELECT id, a FROM t WHERE id > " + bound + " ORDER BY a, id LIMIT 3");
    }
    revise(2 * FakeCluster.CUT_EPOCHS);
    assertThat(run.cluster().recentBytes()).isPositive();
    for (int epoch = 0; epoch < 3 * FakeCluster.CUT_EPOCHS; epoch++) {
      run.epoch();
      run.cluster().settle();
    }
    assertThat(run.cluster().recentBytes()).isZero();
  }

  @Test
  void laterCountsOverTheSameGroupsJoinTheStateThatIsThere() {
    for (String counted : List.of("b > 1", "s = 'a'", "b IS NULL", "10 / b > 2")) {
      add("SELECT a, count(*) FILTER (WHERE " + counted + ") FROM t WHERE id > 3 GROUP BY a");
      revise(2);
    }
    assertThat(steps(Step.Aggregate.class)).hasSize(1);
    run.remove(run.views().getFirst().id());
    revise(2);
  }

  @Test
  void laterCountsJoinTheStateASliceAtATimeWhileTheEarlierOnesStayRight() {
    run.buildSlowly(RandomPlans.TABLES.getFirst());
    for (String counted : List.of("b > 1", "s = 'a'", "b IS NULL")) {
      RelationId view = add("SELECT a, count(*) FILTER (WHERE " + counted + ") FROM t GROUP BY a");
      assertThat(run.plan().isBuilt(view)).isFalse();
      revise(6);
    }
    assertThat(steps(Step.Aggregate.class)).hasSize(1);
    assertThat(run.plan().scans()).isEmpty();
  }

  @Test
  void aScanTellsWhetherItsNewReadersAreCheap() {
    run.buildSlowly(RandomPlans.TABLES.getFirst());
    var _ = add("SELECT a, count(*) FROM t WHERE b > 1 GROUP BY a");
    Scan scan = run.plan().scans().getFirst();
    assertThat(run.plan().haveOnlyCheapReadersJoined(scan.operator(), 0)).isTrue();
    assertThat(run.plan().haveOnlyCheapReadersJoined(scan.operator(), scan.end())).isFalse();

    var _ = add("SELECT b, count(*) FROM t WHERE s ~ 'a+b' GROUP BY b");
    assertThat(run.plan().haveOnlyCheapReadersJoined(scan.operator(), 0)).isFalse();
  }

  @Test
  void buildsThatOverlapShareOneScan() {
    run.keepScansWhole();
    run.buildSlowly(RandomPlans.TABLES.getFirst());
    run.change(RandomPlans.TABLES.getFirst(), data.revise(RandomPlans.TABLES.getFirst(), 99, 99));
    run.epoch();
    RelationId first = add("SELECT a, count(*) FROM t GROUP BY a");
    while (!run.isBuilt(first)) {
      run.epoch();
    }
    run.finish();
    long rowsForOne = run.cluster().scannedRows();
    List<RelationId> views = new ArrayList<>();
    for (int bound = 0; bound < 20; bound++) {
      views.add(add("SELECT s, max(b) FROM t WHERE id > " + bound + " GROUP BY s"));
    }
    while (!views.stream().allMatch(run::isBuilt)) {
      assertThat(run.plan().scans()).hasSize(1);
      run.epoch();
    }
    run.finish();
    assertThat(run.cluster().scannedRows()).isEqualTo(2 * rowsForOne).isPositive();
  }

  @Test
  void aggregatesOfOneShapeShareTheirSections() {
    for (int bound = 0; bound < 50; bound++) {
      add("SELECT a, count(*), sum(b) FROM t WHERE id > " + bound + " GROUP BY a");
    }
    revise(1);
    assertThat(run.cluster().sentSections()).as("one from each shard").isEqualTo(3);
  }

  @Test
  void aRevisionOfAnUnreadColumnSendsNothing() {
    add("SELECT a, count(*), max(id) FROM t GROUP BY a");
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 2).add(1, 1L, 2L, 3L, "old");
    run.change(RandomPlans.TABLES.getFirst(), rows.build());
    run.epoch();
    run.finish();
    long rowsSent = run.cluster().sentRows();
    rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 2).add(-1, 1L, 2L, 3L, "old");
    run.change(RandomPlans.TABLES.getFirst(), rows.add(1, 1L, 2L, 4L, "new").build());
    run.epoch();
    run.finish();
    assertThat(run.cluster().sentRows()).isEqualTo(rowsSent);
  }

  @Test
  void aStalledJoinDelaysOnlyTheViewsThatReadIt() {
    RelationId stalled = add("SELECT t.id, u.s FROM t JOIN u ON u.id = t.a");
    RelationId otherJoin = add("SELECT w.s, count(*) FROM t JOIN w ON w.id = t.b GROUP BY 1");
    RelationId noJoin = add("SELECT a, count(*) FROM t GROUP BY 1");
    revise(1);
    run.cluster().block(run.plan().stageOf(stalled));
    run.epoch();
    run.epoch();
    run.cluster().settle();
    assertThat(run.isUpToDate(stalled)).isFalse();
    assertThat(run.isUpToDate(otherJoin)).isTrue();
    assertThat(run.isUpToDate(noJoin)).isTrue();
  }

  @Test
  void viewsComeAndGoWhileAJoinIsStalled() {
    RelationId stalled = add("SELECT t.id, u.s FROM t JOIN u ON u.id = t.a");
    RelationId dropped = add("SELECT b, count(*) FROM t GROUP BY 1");
    revise(1);
    run.cluster().block(run.plan().stageOf(stalled));
    run.epoch();
    RelationId added = add("SELECT a, count(*) FROM t GROUP BY 1");
    run.epoch();
    run.remove(dropped);
    run.epoch();
    run.cluster().settle();
    assertThat(run.isUpToDate(stalled)).isFalse();
    assertThat(run.isUpToDate(added)).isTrue();
  }

  @Test
  void stalledAggregatesDelayNeitherThoseOfAnotherTableNorAWindowFunction() {
    RelationId stalled = add("SELECT a, count(*) FROM t GROUP BY 1");
    RelationId otherTable = add("SELECT a, count(*) FROM u GROUP BY 1");
    RelationId window = add("SELECT id, lag(a) OVER (ORDER BY id) FROM t");
    revise(1);
    run.cluster().block(run.plan().stageOf(stalled));
    run.epoch();
    run.cluster().settle();
    assertThat(run.isUpToDate(stalled)).isFalse();
    assertThat(run.isUpToDate(otherTable)).isTrue();
    assertThat(run.isUpToDate(window)).isTrue();
  }

  @Test
  void stagesStayFewHoweverManyJoinsThereAre() {
    for (int offset = 1; offset <= 100; offset++) {
      add("SELECT u.s, count(*) FROM t JOIN u ON u.id = t.a % " + offset + " GROUP BY 1");
    }
    revise(2);
    assertThat(steps(Step.Join.class)).hasSize(100);
    assertThat(stagesWithRoutes()).hasSizeLessThanOrEqualTo(Stages.SEPARATE_MAX + 1);
  }

  private List<Stage> stagesWithRoutes() {
    return run.plan().stages().stream().filter(stage -> stage.upstreamCount() > 0).toList();
  }

  @Test
  void viewsThatDoubleAtEachLevelStaySmall() {
    RelationId last = add("SELECT id, a FROM t");
    for (int level = 0; level < 40; level++) {
      last = add("SELECT id, greatest(a, a % 5) AS a FROM v" + last.number());
    }
    for (int level = 0; level < 8; level++) {
      last =
          add(
              "TABLE v# UNION ALL TABLE v#"
                  .replace("TABLE", "SELECT * FROM")
                  .replace("#", "" + last.number()));
    }
    revise(2);
    assertThat(String.join("\n", run.plan().explain(last, RelationId::toString)))
        .hasSizeLessThan(1_000_000);
  }

  @Test
  void errorsFlowThroughSharedOperatorsAndClear() {
    add("SELECT a, sum(10 / b) FROM t GROUP BY a");
    add("SELECT id FROM t WHERE 10 / b > 2");
    add("SELECT 10 / b, count(*) FROM t GROUP BY 1 HAVING 1 / (count(*) - 2) <= 0");
    add("SELECT t.id, u.s FROM t JOIN u ON u.id = 10 / t.b WHERE 6 / u.a > 1");
    add("SELECT t.id, u.s FROM t LEFT JOIN u ON u.id = 10 / t.b");
    revise(8);
  }

  @Test
  void explainShowsOperatorsRoutesAndSharing() {
    RelationId view =
        add("SELECT t.s, count(*) FROM t JOIN u ON u.id = t.a WHERE u.b > 1 GROUP BY 1");
    add("SELECT t.id FROM t JOIN u ON u.id = t.a");
    assertThat(String.join("\n", run.plan().explain(view, RelationId::toString)))
        .containsSubsequence(
            "Aggregate count(*)",
            "route 1",
            "Filter",
            "Join inner",
            "route 0",
            "shared by 2",
            "Table");
  }

  private RelationId add(String select) {
    Relation.View view = sql.view(select);
    run.add(view);
    return view.id();
  }

  private void build() {
    while (!run.plan().scans().isEmpty()) {
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 40, 60)));
      run.epoch();
    }
  }

  private void revise(int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      RandomPlans.TABLES.forEach(table -> run.change(table, data.revise(table, 40, 60)));
      run.epoch();
    }
    assertThat(run.finish()).isPositive();
  }

  private List<Step> steps(Class<? extends Step> kind) {
    return run.plan().nodes().values().stream()
        .map(node -> node.operator().step())
        .filter(kind::isInstance)
        .toList();
  }
}
