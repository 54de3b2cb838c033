package dev.dunlin.engine.control;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.JoinLayout;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.PrefilterOrder;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Spreads a join that has a small side, and a hot key or a busy other side, and gathers it again if
 * that side grows. Splits an aggregate that has a hot group of values. Moves aggregates behind a
 * threshold, and out again.
 */
public final class HotRoots {
  /** Copies that have been made may grow to this many times the limit. */
  private static final int GROWTH_MAX = 2;

  /** Copies may bring a shard this many times the rows of the other side, or of their limit. */
  private static final int CHANGES_FACTOR = 8;

  private final BuildSettings settings;
  private final int shardCount;

  public HotRoots(BuildSettings settings, int shardCount) {
    this.settings = settings;
    this.shardCount = shardCount;
  }

  /**
   * The orders that one node's surveys call for, each after those that have its tables move in
   * slices. A hot key has the rows of all shards, so a table need not be large on any for that.
   *
   * @param tableRows those of one shard
   */
  public List<BuildOrder> orders(List<Survey> surveys, Plan plan, Map<RelationId, Long> tableRows) {
    Set<BuildOrder> orders = new LinkedHashSet<>();
    for (BuildOrder.OfMove move : moves(surveys)) {
      if (isOptional(move) && plan.readsCoarseJoin(move.operator())) {
        continue;
      }
      plan.tablesOf(move.operator()).stream()
          .filter(table -> !plan.isLarge(table))
          // One shard's count is only a sample, so it errs on the side of slices.
          .filter(
              table -> tableRows.getOrDefault(table, 0L) * shardCount * 2 >= settings.sliceRows())
          .sorted()
          .forEach(table -> orders.add(new BuildOrder.Large(table)));
      orders.add(move);
    }
    return List.copyOf(orders);
  }

  /** The others free what has outgrown its place, and cannot be left out. */
  private static boolean isOptional(BuildOrder.OfMove move) {
    return move instanceof BuildOrder.Spread
        || (move instanceof BuildOrder.MovePrefilter step && step.order() == PrefilterOrder.IN);
  }

  private Set<BuildOrder.OfMove> moves(List<Survey> surveys) {
    Set<BuildOrder.OfMove> orders = new LinkedHashSet<>();
    for (Survey survey : surveys) {
      survey.thresholds().stream()
          .filter(step -> step.leadRows() >= settings.hotLeadRows())
          .forEach(step -> orders.add(new BuildOrder.MovePrefilter(step.operator(), step.order())));
      survey.joins().forEach(join -> order(join).ifPresent(orders::add));
      survey
          .values()
          .filter(values -> isHot(values.leadRows()))
          .ifPresent(values -> orders.add(new BuildOrder.Spread(values.operator())));
    }
    return orders;
  }

  private boolean isHot(long leadRows) {
    return shardCount > 1 && leadRows >= settings.hotLeadRows();
  }

  /**
   * Whether the many side brings a shard more rows than a copy of the other would. The sooner the
   * join is spread then, the fewer rows must move.
   */
  private boolean copiesPay(Survey.Join join) {
    // A side that is still growing would soon outgrow its copies, and all rows would move back.
    return isHot(Math.min(join.manySideChanges(), join.settledChanges()))
        && join.oneSideRows() > 0
        && join.manySideChanges() > shardCount * join.oneSideChanges();
  }

  /** Every shard takes each change of a copied side. */
  private boolean changesTooOften(Survey.Join join) {
    return join.oneSideChanges()
        > CHANGES_FACTOR * Math.max(settings.copyRowsMax(), join.manySideChanges());
  }

  /** Whether a table of which one shard has this many rows is small enough to be copied. */
  boolean canCopy(long shardRows) {
    return shardRows * shardCount <= settings.copyRowsMax();
  }

  private Optional<BuildOrder.OfMove> order(Survey.Join join) {
    if (join.layout() != JoinLayout.BY_KEY
        && (join.oneSideRows() > GROWTH_MAX * settings.copyRowsMax() || changesTooOften(join))) {
      return Optional.of(new BuildOrder.Gather(join.operator()));
    }
    boolean spreads =
        switch (join.layout()) {
          case BY_KEY -> (isHot(join.leadRows()) || copiesPay(join)) && canCopy(join.oneSideRows());
          case COPIED -> true;
          case SPREAD -> false;
        };
    return spreads ? Optional.of(new BuildOrder.Spread(join.operator())) : Optional.empty();
  }
}
