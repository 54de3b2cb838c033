package dev.dunlin.engine.control;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.ViewFix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next live view to replace because a {@link ViewFix} has changed its answers. They go
 * one at a time, since a replace doubles a view's state. One whose replace fails goes on serving,
 * and is tried again after ever longer pauses.
 *
 * <p>Nothing here is stored. A view's plan version says whether it is still due, so the next
 * routing term goes on where this one has stopped.
 */
final class Renewals {
  private static final long FIRST_PAUSE_MILLIS = 5_000;
  private static final long PAUSE_MILLIS_MAX = 3_600_000;

  private record Try(long atMillis, long pauseMillis) {}

  private final SortedMap<RelationId, Relation.View> outdated = new TreeMap<>();
  private final Map<RelationId, Try> tries = new HashMap<>();
  private @Nullable EpochCatalog reviewed;
  private List<Relation.View> due = List.of();
  private boolean isAnyBuilding;
  private Relation.@Nullable View last;
  private long lastAtMillis;

  /** The caller must order the replace of the view that this gives. */
  @SuppressWarnings("ReferenceEquality") // The rules are the same object until they change.
  Optional<Relation.View> next(EpochCatalog rules, long nowMillis) {
    if (rules != reviewed) {
      review(rules);
    }
    boolean isOrderOnItsWay =
        nowMillis < lastAtMillis + FIRST_PAUSE_MILLIS
            && last != null
            && rules.catalog().find(last.id()).isPresent();
    if (isAnyBuilding || isOrderOnItsWay) {
      return Optional.empty();
    }
    Optional<Relation.View> chosen =
        due.stream().filter(view -> hasWaited(view, nowMillis)).findFirst();
    chosen.ifPresent(view -> {
      last = view;
      lastAtMillis = nowMillis;
      tries.merge(
          view.id(),
          new Try(nowMillis, FIRST_PAUSE_MILLIS),
          (before, _) -> new Try(nowMillis, Math.min(PAUSE_MILLIS_MAX, 2 * before.pauseMillis())));
    });
    return chosen;
  }

  private boolean hasWaited(Relation.View view, long nowMillis) {
    Try before = tries.get(view.id());
    return before == null || before.atMillis() + before.pauseMillis() <= nowMillis;
  }

  /** A view has a lower id than its readers, which its replace binds again too. */
  private void review(EpochCatalog rules) {
    Level governing = rules.catalog().level();
    if (reviewed == null || governing != reviewed.catalog().level()) {
      outdated.clear();
      reviewed = null;
    }
    CatalogChange change =
        rules.catalog().changeSince(reviewed == null ? CatalogVersion.EMPTY : reviewed.catalog());
    reviewed = rules;
    change.gone().forEach(relation -> outdated.remove(relation.id()));
    for (Relation relation : change.come()) {
      if (relation instanceof Relation.View view && ViewFix.isOutdated(view, governing)) {
        outdated.put(view.id(), view);
      }
    }
    due =
        outdated.values().stream()
            .filter(view -> rules.plan().suspension(view.id()).isEmpty())
            .toList();
    isAnyBuilding =
        rules.building().stream()
            .map(ViewChange::replaced)
            .flatMap(List::stream)
            .anyMatch(view -> outdated.containsKey(view.id()));
  }
}
