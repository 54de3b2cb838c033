package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A shard may run an epoch of one plan while its node knows later ones. */
class PlanVersionsTest {
  private final SqlViews sql = new SqlViews();
  private final SharedPlanner planner = new SharedPlanner();
  private final Relation.Table table =
      sql.table("CREATE TABLE t (id BIGINT PRIMARY KEY, card BIGINT, at TIMESTAMP, added BIGINT)");

  PlanVersionsTest() {
    planner.addTable(table.id(), table.primaryKey());
  }

  @Test
  void anEarlierPlanReadsNoColumnThatOnlyALaterOneHas() {
    for (int view = 0; view < 64; view++) {
      planner.add(sql.view("SELECT id FROM t WHERE card > " + view));
    }
    Node earlier = first(Step.Table.class);
    for (int view = 0; view < 3; view++) {
      planner.add(sql.view("SELECT id FROM t WHERE added = " + view));
    }
    var _ = first(Step.Table.class).fanoutWithout(new BitSet());

    Batch narrow =
        new BatchBuilder(List.of(Type.BIGINT, Type.BIGINT, Type.TIMESTAMP), 1)
            .add(1, 1L, 10L, 0L)
            .build();
    assertThat(earlier.fanoutWithout(new BitSet()).countMatches(narrow)).containsExactly(10);
  }

  @Test
  void aThresholdThatALaterPlanLacksIsAbandonedOnlyWithItsMembers() {
    List<Relation.View> rules = new ArrayList<>();
    for (int rule = 0; rule < 4; rule++) {
      rules.add(
          sql.view(
              "SELECT card, date_trunc('hour', at) FROM t WHERE added > %d GROUP BY 1, 2 HAVING count(*) >= 20"
                  .formatted(rule)));
      planner.add(rules.getLast());
    }
    planner.moveThreshold(first(Step.Aggregate.class).operator().number(), PrefilterOrder.IN);
    int threshold = first(Step.HavingPrefilter.class).operator().number();
    planner.moveThreshold(threshold, PrefilterOrder.OUT);
    SharedPlan drained = plan();
    planner.moveThreshold(threshold, PrefilterOrder.DROP);
    assertThat(plan().nodes().find(threshold)).isNull();

    assertThat(withLater(drained).isAbandoned(threshold, drained)).isFalse();
    rules.forEach(rule -> planner.remove(rule.id()));
    assertThat(withLater(drained).isAbandoned(threshold, drained)).isTrue();
  }

  @Test
  void anOlderJoinIsSharedAgainOnceItsTwinHasGoneAsItIsAfterACatalogSnapshot() {
    Relation.Table cards = sql.table("CREATE TABLE cards (card BIGINT PRIMARY KEY, n BIGINT)");
    planner.addTable(cards.id(), cards.primaryKey());
    String select = "SELECT sum(n + %d) FROM t JOIN cards USING (card)";
    planner.add(sql.view(select.formatted(1)));
    var _ = plan();
    Relation.View alone = sql.view(select.formatted(2));
    planner.addInSlices(alone);
    assertThat(all(Step.Join.class)).hasSize(2);
    planner.remove(alone.id());
    planner.add(sql.view(select.formatted(3)));

    assertThat(all(Step.Join.class)).hasSize(1);
  }

  @Test
  void aShadowReportsATargetThatItHasStopped() {
    planner.add(sql.view("SELECT id FROM t WHERE card > 0"));
    Overruns overruns = withLater(plan());
    overruns.stopTarget(first(Step.Materialize.class).operator().number(), Overrun.Kind.FLOOD);
    overruns.publish(plan());
    assertThat(overruns.found()).as("an owner waits for the halt").isEmpty();

    overruns.setShadow(true);
    overruns.publish(plan());
    assertThat(overruns.found()).hasSize(1);
  }

  private Overruns withLater(SharedPlan before) {
    Epoch later =
        new Epoch(2, before, plan(), new Watchers(plan(), Set.of()), Map.of(), 0, 0, Map.of());
    return new Overruns(new Halts(), List.of(later));
  }

  private SharedPlan plan() {
    return (SharedPlan) planner.plan();
  }

  private Node first(Class<? extends Step> kind) {
    return all(kind).getFirst();
  }

  private List<Node> all(Class<? extends Step> kind) {
    return plan().nodes().values().stream()
        .filter(node -> kind.isInstance(node.operator().step()))
        .toList();
  }
}
