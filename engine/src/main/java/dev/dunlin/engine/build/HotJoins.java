package dev.dunlin.engine.build;

import dev.dunlin.dataflow.JoinLayout;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.message.BuildOrder;
import java.util.List;
import java.util.Optional;

/** Spreads a join that has a hot key and a small side, and gathers it again if that side grows. */
final class HotJoins {
  /** Copies that have been made may grow to this many times the limit. */
  private static final int GROWTH_MAX = 2;

  private final BuildSettings settings;
  private final int shardCount;

  HotJoins(BuildSettings settings, int shardCount) {
    this.settings = settings;
    this.shardCount = shardCount;
  }

  List<BuildOrder> orders(List<Survey> surveys) {
    return surveys.stream()
        .flatMap(survey -> survey.joins().stream())
        .flatMap(join -> order(join).stream())
        .distinct()
        .toList();
  }

  private Optional<BuildOrder> order(Survey.Join join) {
    if (join.layout() != JoinLayout.BY_KEY
        && join.oneSideRows() > GROWTH_MAX * settings.copyRowsMax()) {
      return Optional.of(new BuildOrder.Gather(join.operator()));
    }
    boolean spreads =
        switch (join.layout()) {
          case BY_KEY ->
              shardCount > 1
                  && join.leadRows() >= settings.hotLeadRows()
                  && join.oneSideRows() * shardCount <= settings.copyRowsMax();
          case COPIED -> true;
          case SPREAD -> false;
        };
    return spreads ? Optional.of(new BuildOrder.Spread(join.operator())) : Optional.empty();
  }
}
