package dev.dunlin.engine.control;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.LastRows;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Relation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells each replace whose {@link LastRows} are wanted, and frees those of past query versions once
 * no subscriber can want them. A disk that is short of room takes them sooner, and also those of
 * flooded views, whose rebuilds need that room. All of it takes orders, since a switch must not
 * depend on who subscribes.
 */
final class PastRows {
  private static final long ORDERED = Long.MAX_VALUE;
  private static final long ONLY_FOR_ROOM = ORDERED - 1;

  /** An order counts only in its own epoch, in which a later build may hold the replace up. */
  private static final long REPEAT_MILLIS = 500;

  private final Loop clock;
  private final long keepMillis;
  private final Consumer<BuildOrder> log;

  /** When each is to go. The time starts again with each routing term. */
  private final Map<RelationId, Long> dueMillis = new TreeMap<>();

  /** When each replace that waits is next told, by its first view. */
  private final Map<RelationId, Long> tellAtMillis = new HashMap<>();

  private List<ViewChange> waiting = List.of();
  private @Nullable EpochCatalog reviewed;

  PastRows(Loop clock, Duration keep, Consumer<BuildOrder> log) {
    this.clock = clock;
    this.log = log;
    keepMillis = keep.toMillis();
  }

  @SuppressWarnings("ReferenceEquality") // The rules are the same object until they change.
  void advance(EpochCatalog epochCatalog, boolean hasDiskRoom, Predicate<ViewChange> mayGoLive) {
    if (epochCatalog != reviewed) {
      reviewed = epochCatalog;
      review(epochCatalog);
      waiting =
          epochCatalog.building().stream()
              .filter(change -> change.isBuilt(epochCatalog.plan()))
              .toList();
      tellAtMillis.keySet().retainAll(waiting.stream().map(ViewChange::id).toList());
    }
    waiting.stream().filter(mayGoLive).forEach(change -> tell(change, epochCatalog));
    if (dueMillis.isEmpty()) {
      return;
    }
    long throughMillis = hasDiskRoom ? clock.nowMillis() : ONLY_FOR_ROOM;
    List<RelationId> due =
        dueMillis.keySet().stream()
            .filter(view -> dueMillis.getOrDefault(view, ORDERED) <= throughMillis)
            .toList();
    if (!due.isEmpty()) {
      due.forEach(view -> dueMillis.put(view, ORDERED));
      log.accept(new BuildOrder.ForgetRows(due));
    }
  }

  private void tell(ViewChange change, EpochCatalog epochCatalog) {
    if (clock.nowMillis() >= tellAtMillis.getOrDefault(change.id(), Long.MIN_VALUE)) {
      tellAtMillis.put(change.id(), clock.nowMillis() + REPEAT_MILLIS);
      List<RelationId> wanted =
          change.replaced().stream()
              .map(Relation::id)
              .filter(epochCatalog.watches().views()::contains)
              .toList();
      log.accept(new BuildOrder.KeepRows(change.id(), wanted));
    }
  }

  private void review(EpochCatalog epochCatalog) {
    Set<RelationId> kept = new HashSet<>(epochCatalog.plan().viewsWithLastRows());
    epochCatalog
        .building()
        .forEach(change -> change.views().forEach(view -> kept.remove(view.id())));
    // A view that has run away is not built again, and its users may read its rows.
    kept.removeIf(view ->
        epochCatalog.catalog().find(view).isPresent()
            && !epochCatalog.plan().suspension(view).orElseThrow().isPassing());
    dueMillis.keySet().retainAll(kept);
    if (kept.isEmpty()) {
      return;
    }
    Set<RelationId> wanted = new HashSet<>();
    for (RelationId origin : epochCatalog.watches().byRelation().keySet()) {
      LastRows.of(epochCatalog.catalog().findByOrigin(origin).orElseThrow(), epochCatalog)
          .forEach(rows -> wanted.add(rows.view()));
    }
    for (RelationId view : kept) {
      long atMillis =
          epochCatalog.catalog().find(view).isPresent()
              ? ONLY_FOR_ROOM
              : clock.nowMillis() + (wanted.contains(view) ? keepMillis : 0);
      dueMillis.merge(view, atMillis, (old, now) -> old == ORDERED ? old : Math.min(old, now));
    }
  }
}
