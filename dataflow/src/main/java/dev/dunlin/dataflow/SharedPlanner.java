package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Normaliser;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the shared plan: each view is a stateless tail on a graph of shared operators. */
public final class SharedPlanner implements Planner {
  private final Graph graph = new Graph();
  private final Normaliser normaliser = new Normaliser(graph);
  private @Nullable Plan plan;

  @Override
  public void add(Relation.View view) {
    List<Arm> arms = normaliser.arms(view.query());
    Arm tail =
        arms.size() == 1 && graph.step(arms.getFirst().source()).canBeScanned()
            ? arms.getFirst()
            : graph.share(new Step.Keep(arms));
    graph.addView(new ViewPlan(view.id(), arms, tail));
    plan = null;
  }

  @Override
  public void remove(RelationId view) {
    graph.removeView(view);
    plan = null;
  }

  @Override
  public Plan plan() {
    if (plan == null) {
      plan = graph.plan();
    }
    return plan;
  }
}
