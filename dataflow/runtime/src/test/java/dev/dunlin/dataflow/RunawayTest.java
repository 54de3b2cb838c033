package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.plan.Relation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunawayTest implements FakeCluster.Observer {
  private static final RelationId LEFT = RandomPlans.TABLES.get(0);
  private static final RelationId RIGHT = RandomPlans.TABLES.get(1);
  private static final String PAIRS = "SELECT t.id AS x, u.id AS y FROM t JOIN u ON u.a = t.a";

  private static final long PAIR_NANOS = 400;

  private final SqlViews sql = new SqlViews();
  private final SharedPlanner planner = new SharedPlanner();
  private final FakeCluster cluster = new FakeCluster(3, new Random(1), this);
  private final Set<RelationId> watched = new HashSet<>();
  private final Map<RelationId, Long> firstSigns = new HashMap<>();
  private long nextId;

  RunawayTest() {
    for (String name : List.of("t", "u")) {
      String text = "CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, s TEXT)";
      planner.addTable(sql.table(text).id(), List.of(0));
    }
  }

  @Test
  void aJoinThatExplodesHaltsAllThatReadsItAndNothingElse() {
    RelationId pairs = add(PAIRS);
    RelationId count = add("SELECT count(*) FROM v" + pairs.number() + " JOIN t ON t.id = x");
    RelationId calm = add("SELECT id FROM t");
    // The rows of the other keys are on other shards, and must not get through in that epoch
    // either.
    long last = run(Map.of(LEFT, rows(20, 10), RIGHT, rows(10, 10)));
    long halted =
        run(
            Map.of(
                LEFT, Batch.concat(List.of(rows(3_000, 1), rows(10, 10))), RIGHT, rows(3_000, 1)));
    long later = run(Map.of(LEFT, rows(10, 10)));

    assertThat(firstSigns).isEqualTo(Map.of(pairs, halted, count, halted));
    assertThat(size(calm, later)).isEqualTo(3_040);
    assertThatThrownBy(() -> size(pairs, halted)).isInstanceOf(SqlException.class);
    assertThat(size(pairs, last)).isEqualTo(20);

    for (Survey survey : cluster.surveys()) {
      assertThat(survey.halts().values()).containsExactly(halted, halted);
      survey
          .halts()
          .forEach((operator, epoch) ->
              planner.suspend(operator, new Suspension("why", epoch - 1, later + 1, true)));
    }
    watched.clear();
    long suspended = run(Map.of(LEFT, rows(10, 10)));
    cluster.forgetBefore(suspended);
    assertThat(planner.plan().hasAmplified()).as("the join is freed").isFalse();
    assertThat(size(pairs, last)).isEqualTo(20);
    assertThatThrownBy(() -> size(count, suspended)).isInstanceOf(SqlException.class);
    assertThat(size(calm, suspended)).isEqualTo(3_050);

    List.of(count, pairs, calm).forEach(planner::remove);
    run(Map.of());
    assertThat(((SharedPlan) planner.plan()).nodes().values()).isEmpty();
    assertThat(((SharedPlan) planner.plan()).stages()).hasSize(1);
  }

  @Test
  void aJoinThatSendsTooMuchHaltsThoughItTriesFewEnoughPairs() {
    RelationId pairs = add(PAIRS);
    long halted = run(Map.of(LEFT, rows(1_100, 1), RIGHT, rows(1_100, 1)));
    assertThat(firstSigns).isEqualTo(Map.of(pairs, halted));
    assertThat(cluster.sentRows()).as("what it held is dropped").isLessThan(3_000);
  }

  @Test
  void theInputOfSeveralSecondsInOneEpochIsNoRunaway() {
    RelationId sums = add("SELECT t.a, sum(t.id * u.id) FROM t JOIN u ON u.a = t.a GROUP BY 1");
    run(Map.of(RIGHT, rows(800, 1)));
    long crowded = run(Map.of(LEFT, rows(4_000, 1)));

    assertThat(firstSigns).isEmpty();
    assertThat(size(sums, crowded)).isOne();
  }

  @Test
  void norIsItIfBothSidesChange() {
    RelationId sums = add("SELECT t.a, sum(t.id * u.id) FROM t JOIN u ON u.a = t.a GROUP BY 1");
    Batch left = rows(2_400, 4);
    Batch right = rows(2_400, 4);
    run(Map.of(LEFT, left));
    run(Map.of(RIGHT, right));
    long crowded =
        run(
            Map.of(
                LEFT, Batch.concat(List.of(left.negate(), rows(2_400, 4))),
                RIGHT, Batch.concat(List.of(right.negate(), rows(2_400, 4)))));

    assertThat(firstSigns).isEmpty();
    assertThat(size(sums, crowded)).isEqualTo(4);
  }

  @ParameterizedTest(name = "with {0} partners")
  @CsvSource({"600, false", "2400, true"})
  void aSelfJoinThatCatchesUpFallsBehindOnlyWithThousandsOfPartners(int partners, boolean halts) {
    add("SELECT t.a, sum(t.id * b.id) FROM t JOIN t AS b ON b.a = t.a GROUP BY 1");
    for (int loaded = 150; loaded < partners; loaded += 150) {
      run(Map.of(LEFT, rows(150, 1)));
    }
    Batch revised = rows(150, 1);
    run(Map.of(LEFT, revised));
    for (int epoch = 0; epoch < 24; epoch++) {
      Batch next = rows(150, 1);
      cluster.open(
          planner.plan(),
          Set.copyOf(watched),
          Map.of(LEFT, Batch.concat(List.of(revised.negate(), next))));
      revised = next;
    }
    assertThat(firstSigns).isEmpty();

    new MeterHost(MeterHost.current().statementMemory()) {
      @Override
      public long cpuNanos() {
        return PAIR_NANOS * cluster.pairsTried();
      }
    }.during(cluster::settle);

    assertThat(firstSigns).hasSize(halts ? 1 : 0);
  }

  @Test
  void anEpochWithMoreInputThanTheFuseAllowsForIsAFloodAndLeavesTheLastRows() {
    RelationId sums = add("SELECT t.a, sum(t.id * u.id) FROM t JOIN u ON u.a = t.a GROUP BY 1");
    long last = run(Map.of(RIGHT, rows(800, 1), LEFT, rows(1, 1)));
    long crowded = run(Map.of(LEFT, rows(60_000, 1)));

    assertThat(firstSigns).isEqualTo(Map.of(sums, crowded));
    assertThat(cluster.surveys()).allMatch(survey -> survey.halts().isEmpty());
    int tail = ((SharedPlan) planner.plan()).tailOf(sums);
    planner.suspend(tail, new Suspension(Suspension.FLOOD, last, crowded + 1, true));
    watched.clear();
    run(Map.of());
    assertThat(size(sums, last)).isOne();
  }

  @Test
  void aFilterGoesBelowALeftJoinWhoseConditionMayFail() {
    RelationId few =
        add("SELECT t.id, u.id AS y FROM t LEFT JOIN u ON t.id < u.id + 1 WHERE t.id < 1");
    long loaded = run(Map.of(LEFT, rows(3_000, 1), RIGHT, rows(3_000, 1)));

    assertThat(firstSigns).isEmpty();
    assertThat(size(few, loaded)).isEqualTo(3_000);
  }

  @Test
  void aViewThatOutgrowsMemoryTakesTheViewsOverItAndSparesTheOthersOnItsJoin() {
    RelationId pairs = add(PAIRS);
    RelationId above = add("SELECT count(*) FROM v" + pairs.number());
    RelationId few = add(PAIRS + " WHERE u.id = 100");
    long last = run(Map.of(LEFT, rows(100, 1), RIGHT, rows(100, 1)));
    assertThat(cluster.surveys()).anyMatch(survey -> !survey.swelling().isEmpty());

    int kept = ((SharedPlan) planner.plan()).tailOf(pairs);
    planner.suspend(kept, new Suspension("why", last, last + 1, false));
    watched.clear();
    long later = run(Map.of(LEFT, rows(1, 1)));

    assertThat(planner.plan().suspension(above)).isPresent();
    assertThat(((SharedPlan) planner.plan()).nodes().find(kept)).isNull();
    assertThatThrownBy(() -> size(pairs, last)).isInstanceOf(SqlException.class);
    assertThat(size(few, later)).isEqualTo(101);
  }

  @Test
  void oneRowWithVeryManyPartnersIsNoRunaway() {
    RelationId wide = add("SELECT t.id, t.a, t.b, u.id AS y, u.b AS z FROM t JOIN u ON u.a = t.a");
    int partners = (int) FanOutLimit.CELLS_MAX / 12;
    Batch one = rows(1, 1);
    run(Map.of(LEFT, rows(partners, 1), RIGHT, one));
    long replaced = run(Map.of(RIGHT, Batch.concat(List.of(one.negate(), rows(1, 1)))));

    assertThat(size(wide, replaced)).isEqualTo(partners);
    assertThat(cluster.surveys()).allMatch(survey -> survey.swelling().isEmpty());
  }

  @Test
  void rowsThatDifferOnlyInUnreadColumnsDoNotOverflowAChainOfJoins() {
    RelationId count =
        add(
            "SELECT count(*) FROM t, t b, t c, t d, t e WHERE b.a = t.a AND c.a = t.a AND d.a = t.a AND e.a = t.a");

    long halted = run(Map.of(LEFT, rows(10_000, 1)));

    assertThat(firstSigns).isEqualTo(Map.of(count, halted));
  }

  @Test
  void onlyJoinsWithNoKeyOnEitherSideCanMultiply() {
    add("SELECT t.s FROM t JOIN u ON u.id = t.a JOIN t AS again ON again.id = u.b");
    add("SELECT t.s FROM u JOIN t ON t.a = u.id WHERE t.b IN (SELECT b FROM u)");
    add("SELECT n FROM t JOIN (SELECT a, count(*) AS n FROM u GROUP BY a) g ON g.a = t.b");
    add("SELECT t.id FROM t WHERE b > (SELECT max(b) FROM u)");
    assertThat(planner.plan().hasAmplified()).isFalse();
    add(PAIRS);
    assertThat(planner.plan().hasAmplified()).isTrue();
  }

  @Override
  public void changed(RelationId view, long epoch, Batch changes) {
    if (Suspension.isSignIn(changes)) {
      firstSigns.putIfAbsent(view, epoch);
    } else {
      assertThat(firstSigns).doesNotContainKey(view);
    }
  }

  @Override
  public void stageFinished(int stage, long epoch) {}

  private RelationId add(String select) {
    Relation.View view = sql.view(select);
    planner.add(view);
    planner.plan().scans().forEach(scan -> planner.moveCursor(scan.operator(), scan.end()));
    planner.pass(view.id());
    watched.add(view.id());
    run(Map.of());
    return view.id();
  }

  private long run(Map<RelationId, Batch> changes) {
    long epoch = cluster.open(planner.plan(), Set.copyOf(watched), changes);
    cluster.settle();
    return epoch;
  }

  private Batch rows(int count, int keyCount) {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, count);
    for (int row = 0; row < count; row++) {
      rows.add(1, nextId++, (long) row % keyCount, 0L, "a");
    }
    return rows.build();
  }

  private long size(RelationId view, long version) {
    return cluster.scan(view, version).orElseThrow().stream()
        .flatMap(List::stream)
        .flatMapToLong(rows -> Arrays.stream(rows.weights()))
        .sum();
  }
}
