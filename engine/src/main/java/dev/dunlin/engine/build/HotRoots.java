package dev.dunlin.engine.build;

import dev.dunlin.dataflow.JoinLayout;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.message.BuildOrder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Spreads a join that has a hot key and a small side, and gathers it again if that side grows.
 * Splits an aggregate that has a hot group of values.
 */
final class HotRoots {
  /** Copies that have been made may grow to this many times the limit. */
  private static final int GROWTH_MAX = 2;

  private final BuildSettings settings;
  private final int shardCount;

  HotRoots(BuildSettings settings, int shardCount) {
    this.settings = settings;
    this.shardCount = shardCount;
  }

  List<BuildOrder> orders(List<Survey> surveys) {
    Set<BuildOrder> orders = new LinkedHashSet<>();
    for (Survey survey : surveys) {
      survey.joins().forEach(join -> order(join).ifPresent(orders::add));
      survey
          .values()
          .filter(values -> isHot(values.leadRows()))
          .ifPresent(values -> orders.add(new BuildOrder.Spread(values.operator())));
    }
    return List.copyOf(orders);
  }

  private boolean isHot(long leadRows) {
    return shardCount > 1 && leadRows >= settings.hotLeadRows();
  }

  private Optional<BuildOrder> order(Survey.Join join) {
    if (join.layout() != JoinLayout.BY_KEY
        && join.oneSideRows() > GROWTH_MAX * settings.copyRowsMax()) {
      return Optional.of(new BuildOrder.Gather(join.operator()));
    }
    boolean spreads =
        switch (join.layout()) {
          case BY_KEY ->
              isHot(join.leadRows()) && join.oneSideRows() * shardCount <= settings.copyRowsMax();
          case COPIED -> true;
          case SPREAD -> false;
        };
    return spreads ? Optional.of(new BuildOrder.Spread(join.operator())) : Optional.empty();
  }
}
