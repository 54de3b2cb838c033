package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A view as a filter and a projection of one operator's state. */
final class ViewPlan {
  private final RelationId id;
  private final List<Arm> arms;
  private final Arm tail;
  private final @Nullable Evaluator filter;
  private final Projection projection;
  private final Optional<Suspension> suspension;

  ViewPlan(RelationId id, List<Arm> arms, Arm tail, Optional<Suspension> suspension) {
    this.id = id;
    this.suspension = suspension;
    this.arms = arms;
    this.tail = tail;
    filter =
        tail.conditions().isEmpty()
            ? null
            : Evaluator.compile(Ops.and(List.copyOf(tail.conditions())));
    projection = Projection.compile(tail.columns());
  }

  RelationId id() {
    return id;
  }

  /** What a view that reads this one reads. */
  List<Arm> arms() {
    return arms;
  }

  Optional<Suspension> suspension() {
    return suspension;
  }

  Arm tail() {
    return tail;
  }

  /** Gives the view's rows among those of its operator, if there are any. */
  void derive(Batch rows, Consumer<Batch> out) {
    Batch kept = filter == null ? rows : filter.filter(rows);
    if (!kept.isEmpty()) {
      out.accept(projection.apply(kept));
    }
  }
}
