package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Reads one shard's part of the views, from its operators' stores and their deferred input. See
 * {@link ShardFlow}.
 */
final class ViewReader {
  private final ShardOperators operators;
  private final DeferredInput deferredInput;
  private final Halts halts;

  ViewReader(ShardOperators operators) {
    this.operators = operators;
    deferredInput = operators.deferredInput;
    halts = operators.halts;
  }

  boolean scan(
      RelationId view, int width, long version, Optional<Probe> keys, Consumer<Batch> rows) {
    if (!isLive(view) && !isSuspended(view)) {
      return false;
    }
    ViewPlan viewPlan = operators.plan().views().get(view.number()).forScanOf(width);
    if (keys.isPresent()) {
      ViewRead read = read(viewPlan, version, keys.get()::select);
      keys.get().forEachArc(arc -> read.scan(arc, rows));
    } else {
      read(viewPlan, version, (all, _) -> all).scan(Arc.WHOLE, rows);
    }
    return true;
  }

  SlicedScan scanInSlices(RelationId view, int width, long version) {
    ViewPlan viewPlan = operators.plan().views().get(view.number()).forScanOf(width);
    return read(viewPlan, version, (all, _) -> all).pinned(ViewRead::inSteps);
  }

  Optional<SlicedScan> lookUpInSlices(
      RelationId view, int width, long version, Probe keys, boolean isIndex) {
    ViewPlan viewPlan = operators.plan().views().get(view.number()).forScanOf(width);
    Operator holder = operators.plan().nodes().get(viewPlan.tail().source()).operator();
    // One key of an index may have millions of rows.
    boolean hasLargeKeys = isIndex && holder.step() instanceof Step.Materialize;
    if (!hasLargeKeys && !StatefulInstance.readsWholePartitions(holder)) {
      return Optional.empty();
    }
    List<Arc> arcs = new ArrayList<>();
    keys.forEachArc(arcs::add);
    return Optional.of(
        read(viewPlan, version, keys::select)
            .pinned(read ->
                hasLargeKeys ? read.keptRowsInSteps(keys.hashes()) : read.partitionsInSteps(arcs)));
  }

  boolean isSuspended(RelationId view) {
    return operators
        .plan()
        .suspension(view)
        .filter(why -> !why.reason().equals(Suspension.REPLACED))
        .isPresent();
  }

  boolean endsAt(RelationId view, long version) {
    return operators
        .plan()
        .suspension(view)
        .filter(why -> why.lastVersion() == version)
        .isPresent();
  }

  boolean isLive(RelationId view) {
    return operators.plan().views().find(view.number()) != null
        && operators.plan().suspension(view).isEmpty();
  }

  private ViewRead read(
      ViewPlan view, long version, BiFunction<Batch, List<Integer>, Batch> select) {
    checkReadable(view, version);
    Running operator = operators.get(view.tail().source());
    // A suspended view's last version may be long past, but nothing has been added since.
    long stored = endsAt(view.id(), version) ? Long.MAX_VALUE : version;
    List<InputPart> unstored = deferredInput.unstoredAt(operator, stored);
    // An expression may only now have failed on deferred input.
    checkReadable(view, version);
    if (DeferredBatch.hasFailed(unstored)) {
      throw Marks.exception(Marks.halted());
    }
    return new ViewRead(view, operator, stored, unstored, select);
  }

  /**
   * Shards that ran one epoch before and after a split may have halted differently in it. Then no
   * version that they all have is known.
   */
  private void checkReadable(ViewPlan view, long version) {
    long lacking = halts.firstEpochOf(view.tail().source());
    Suspension suspension = view.suspension().orElse(null);
    if (suspension != null) {
      lacking = Math.min(lacking, suspension.since());
      boolean isWhole =
          suspension.keepsRows()
              && lacking == suspension.lastVersion() + 1
              && (!suspension.isPassing()
                  || suspension.reason().equals(Suspension.RETENTION)
                  || halts.isFlooded(view.tail().source()));
      lacking = isWhole ? lacking : 0;
    }
    if (version >= lacking) {
      throw Marks.exception(Marks.halted());
    }
  }
}
