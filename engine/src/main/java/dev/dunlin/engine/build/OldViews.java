package dev.dunlin.engine.build;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.message.BuildOrder;
import dev.dunlin.engine.rules.RebuildScope;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.function.Consumer;

/**
 * The stored plan of an earlier release may hold a mistake of that release's binder, so such a view
 * is rebuilt from its text.
 */
final class OldViews {
  private final Environment environment;
  private final Consumer<BuildOrder> log;
  private boolean isBinding;
  private boolean isAbandoned;

  OldViews(Environment environment, Consumer<BuildOrder> log) {
    this.environment = environment;
    this.log = log;
  }

  void abandon() {
    isAbandoned = true;
  }

  /** Logs an order of {@link Rebuilds}, which gives it again if nothing comes of it. */
  void pass(BuildOrder order, Rules rules) {
    List<Relation.View> scope =
        order instanceof BuildOrder.Rebuild(List<RelationId> views)
            ? RebuildScope.of(views, rules.catalog(), rules.plan()::suspension)
            : List.of();
    if (scope.stream().allMatch(view -> view.planVersion() == Relation.View.PLAN_VERSION)) {
      log.accept(order);
    } else if (!isBinding) {
      rebind(scope, rules);
    }
  }

  /** Thousands of views take seconds to bind. */
  private void rebind(List<Relation.View> scope, Rules rules) {
    isBinding = true;
    environment
        .queries()
        .execute(() -> {
          List<Rebinder.Rebound> rebound = Rebinder.load().bindAgain(scope, rules.catalog());
          environment
              .hub()
              .execute(() -> {
                isBinding = false;
                if (!isAbandoned) {
                  log.accept(new BuildOrder.Rebind(rebound));
                }
              });
        });
  }
}
