package dev.dunlin.engine.control;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.RebuildScope;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.UnmaskedRead;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored plan of an earlier release may hold a mistake of that release's binder, so such a view
 * is rebuilt from its text. So is one that needs a mask since a revoke. A live one whose answers a
 * level has changed is replaced from its text.
 */
final class OldViews {
  private final Environment environment;
  private final Consumer<BuildOrder> log;
  private final Renewals renewals = new Renewals();
  private @Nullable EpochCatalog reviewed;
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
  void pass(BuildOrder order, EpochCatalog epochCatalog) {
    List<Relation.View> scope =
        order instanceof BuildOrder.Rebuild(List<RelationId> views)
            ? RebuildScope.of(views, epochCatalog.catalog(), epochCatalog.plan()::suspension)
            : List.of();
    if (scope.stream()
        .allMatch(view ->
            view.planVersion() == epochCatalog.catalog().level().planVersion()
                && !UnmaskedRead.lacksMask(view, epochCatalog.catalog()))) {
      log.accept(order);
    } else if (!isBinding) {
      bind(() ->
          List.of(new BuildOrder.Rebind(Rebinder.load().bindAgain(scope, epochCatalog.catalog()))));
    }
  }

  /** Goes on with the replaces that were under way at the upgrade. */
  @SuppressWarnings("ReferenceEquality") // The rules are the same object until they change.
  void resumeReplaces(EpochCatalog epochCatalog) {
    if (epochCatalog != reviewed && !isBinding) {
      reviewed = epochCatalog;
      if (Resumptions.areDue(epochCatalog)) {
        bind(() -> Resumptions.orders(epochCatalog));
      }
    }
  }

  /** Replaces the next of the {@link Renewals}, if it is time. */
  void renew(EpochCatalog epochCatalog) {
    if (!isBinding) {
      renewals
          .next(epochCatalog, environment.eventLoop().nowMillis())
          .ifPresent(view -> bind(() -> Resumptions.renewal(view, epochCatalog)));
    }
  }

  /** Thousands of views take seconds to bind. */
  private void bind(Supplier<List<BuildOrder>> binding) {
    isBinding = true;
    environment
        .queries()
        .execute(() -> {
          List<BuildOrder> orders = binding.get();
          environment
              .eventLoop()
              .execute(() -> {
                isBinding = false;
                if (!isAbandoned) {
                  orders.forEach(log);
                }
              });
        });
  }
}
