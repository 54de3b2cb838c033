package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** One version of the plan. It shares all that did not change with the version before. */
record SharedPlan(
    IntTrie<Node> nodes,
    IntTrie<ViewPlan> views,
    IntTrie<Inlet> inletsByLane,
    List<Stage> stages,
    int nextOperator)
    implements Plan {
  @Override
  public int stageOf(RelationId view) {
    return nodes.get(views.get(view.number()).tail().source()).operator().stage();
  }

  @Override
  public List<String> explain(RelationId view, Function<RelationId, String> tableName) {
    return new Explanation(nodes, views.get(view.number()), tableName).lines();
  }

  @Override
  public boolean isDropped(long store) {
    int operator = Intake.operatorOf(store);
    return operator < nextOperator && nodes.find(operator) == null;
  }

  @Override
  public Batch within(long store, Batch rows, LongPredicate holds) {
    Operator operator = nodes.get(Intake.operatorOf(store)).operator();
    Inlet inlet = operator.inlets().getFirst();
    List<Column> travelled = new ArrayList<>(rows.columns());
    if (inlet instanceof Inlet.JoinSide) {
      inlet = operator.inlets().get(Intake.partOf(store));
    } else {
      long[] tags = new long[rows.size()];
      Arrays.fill(tags, operator.number());
      travelled.addFirst(new LongColumn(tags));
    }
    return inlet.target() instanceof Section.ByKey(List<Integer> key)
        ? Hashing.within(rows, rows.withColumns(travelled).columns(key), holds)
        : rows;
  }

  @Override
  public ShardFlow newFlow(ShardFlow.Shard shard) {
    return new Flow(shard);
  }

  /** One more than the highest stage number. */
  int stageLimit() {
    return stages.getLast().number() + 1;
  }
}
