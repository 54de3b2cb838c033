package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What views that nobody follows cost. No answer shows whether their input really waits. */
class DeferredInputTest implements FakeCluster.Observer {
  private static final int ROWS = 100;
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);

  private final SqlViews sql = new SqlViews();
  private final RelationId table =
      sql.table("CREATE TABLE t (id BIGINT PRIMARY KEY, shop BIGINT)").id();
  private final SharedPlanner planner = new SharedPlanner();
  private final FakeCluster cluster =
      new FakeCluster(1, new Random(1), this, SegmentSettings.DEFAULT);
  private final List<Batch> changes = new ArrayList<>();
  private Set<RelationId> watched = Set.of();
  private long nextId;

  DeferredInputTest() {
    planner.addTable(table, List.of(0));
  }

  @Test
  void inputWaitsUntilTheCutBesideKeptRows() {
    RelationId counts = add("SELECT shop, count(*) FROM t GROUP BY 1");
    RelationId kept = add("SELECT id, shop FROM t");
    run(0);
    for (int epoch = 2; epoch < FakeCluster.CUT_EPOCHS; epoch++) {
      run(ROWS);
    }
    assertThat(List.of(rowsOf(counts), rowsOf(kept))).containsOnly(0L);
    run(ROWS);
    assertThat(rowsOf(counts)).isPositive();
    assertThat(rowsOf(kept)).isEqualTo(nextId);
  }

  @Test
  void aFollowedSumChangesInEachEpochAndIsStoredAtTheCut() {
    RelationId counts = add("SELECT shop, count(*) FROM t GROUP BY 1");
    int operator = ((SharedPlan) planner.plan()).tailOf(counts);
    watched = Set.of(counts);
    run(ROWS);
    for (int epoch = 2; epoch < FakeCluster.CUT_EPOCHS; epoch++) {
      changes.clear();
      run(ROWS);
      assertThat(Batch.concat(changes).row(1)).last().isEqualTo(nextId / 2);
    }
    assertThat(cluster.storedRows(planner.plan(), operator)).as("the first epoch's").isEqualTo(2);
    run(ROWS);
    cluster.forgetBefore(FakeCluster.CUT_EPOCHS);
    assertThat(cluster.recentBytes()).isZero();
    assertThat(
            cluster.scan(counts, FakeCluster.CUT_EPOCHS).orElseThrow().getFirst().getFirst().row(0))
        .last()
        .isEqualTo(nextId / 2);
  }

  @Test
  void aLookupGivesRowsOnceThoughTheyAreStoredBetweenItsSteps() {
    RelationId kept = add("SELECT id, shop FROM t");
    while (cluster.finishedEverywhere() < FakeCluster.CUT_EPOCHS) {
      run(ROWS);
    }
    run(ROWS);
    long[] ids = LongStream.range(0, nextId).toArray();
    Probe all = new Probe(Arrays.stream(Hashing.hash(List.of(new LongColumn(ids)), ids.length)));
    List<Batch> found = new ArrayList<>();
    SlicedScan lookup = cluster.lookUp(kept, 2, cluster.finishedEverywhere(), all);
    // A view that gets a subscriber stores its waiting input.
    watched = Set.of(kept);
    run(ROWS);
    while (!lookup.isDone()) {
      lookup.advance(found::add);
    }
    assertThat(Arrays.stream(Batch.concat(found).weights()).sum()).isEqualTo(ids.length);
  }

  @Test
  void equalKeptRowsFoldOnTheirWay() {
    add("SELECT shop FROM t");
    run(0);
    run(ROWS);
    assertThat(cluster.sentRows()).isEqualTo(2);
  }

  /** A stage that a switch has overtaken opens a stretch after the switch has closed them all. */
  @Test
  void waitingInputOfTwoPlansIsNotMixed() {
    RelationId counts =
        add("SELECT n, count(*) FROM (SELECT count(*) AS n FROM t GROUP BY shop) s GROUP BY 1");
    run(0);
    SharedPlan before = (SharedPlan) planner.plan();
    add("SELECT id, shop FROM t");
    SharedPlan after = (SharedPlan) planner.plan();
    Node waiting = before.nodes().get(before.tailOf(counts));
    int stage = waiting.operator().stage();
    assertThat(Overtaking.unchangedStages(before, after).get(stage)).isTrue();

    LsmTree state = new LsmTree(_ -> true, SegmentSettings.DEFAULT);
    DeferredInput deferredInput =
        new DeferredInput(new IntObjectHashMap<>(), () -> state, new Halts());
    deferredInput.review(null, waiting);
    DeferredBatch first = deferredInput.stretchFor(epoch(2, before, before), stage, 1, Set.of());
    assertThat(first).isNotNull();
    assertThat(deferredInput.stretchFor(epoch(3, before, before), stage, 1, Set.of()))
        .isSameAs(first);
    assertThat(deferredInput.stretchFor(epoch(4, before, after), stage, 1, Set.of()))
        .isNotNull()
        .isNotSameAs(first);
  }

  private static Epoch epoch(long number, SharedPlan before, SharedPlan plan) {
    return new Epoch(number, before, plan, new Watchers(plan, Set.of()), Map.of(), 0, 0, Map.of());
  }

  @Override
  public void changed(RelationId view, long epoch, Batch rows) {
    changes.add(rows);
  }

  @Override
  public void stageFinished(int stage, long epoch) {}

  private RelationId add(String select) {
    Relation.View view = sql.view(select);
    planner.add(view);
    return view.id();
  }

  private void run(int rowCount) {
    BatchBuilder rows = new BatchBuilder(TYPES, rowCount);
    for (int row = 0; row < rowCount; row++) {
      rows.add(1, nextId++, row % 2L);
    }
    cluster.open(planner.plan(), watched, Map.of(table, rows.build()));
    cluster.settle();
  }

  private long rowsOf(RelationId view) {
    return cluster.rowsOf(((SharedPlan) planner.plan()).tailOf(view));
  }
}
