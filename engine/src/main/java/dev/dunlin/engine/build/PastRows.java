package dev.dunlin.engine.build;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.message.BuildOrder;
import dev.dunlin.engine.rules.LastRows;
import dev.dunlin.engine.rules.Rules;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees the {@link LastRows} of past query versions once no subscriber can want them, or a disk is
 * short of room. That takes an order, since a switch must not depend on who subscribes.
 */
final class PastRows {
  private static final long ORDERED = Long.MAX_VALUE;

  private final Loop clock;
  private final long keepMillis;
  private final Consumer<BuildOrder> log;

  /** When each is to go. The time starts again with each routing term. */
  private final Map<RelationId, Long> dueMillis = new TreeMap<>();

  private @Nullable Rules reviewed;

  PastRows(Loop clock, Duration keep, Consumer<BuildOrder> log) {
    this.clock = clock;
    this.log = log;
    keepMillis = keep.toMillis();
  }

  @SuppressWarnings("ReferenceEquality") // The rules are the same object until they change.
  void advance(Rules rules, boolean hasDiskRoom) {
    if (rules != reviewed) {
      reviewed = rules;
      review(rules);
    }
    if (dueMillis.isEmpty()) {
      return;
    }
    long throughMillis = hasDiskRoom ? clock.nowMillis() : ORDERED - 1;
    List<RelationId> due =
        dueMillis.keySet().stream()
            .filter(view -> dueMillis.getOrDefault(view, ORDERED) <= throughMillis)
            .toList();
    if (!due.isEmpty()) {
      due.forEach(view -> dueMillis.put(view, ORDERED));
      log.accept(new BuildOrder.ForgetRows(due));
    }
  }

  private void review(Rules rules) {
    Set<RelationId> past = new HashSet<>(rules.plan().viewsWithLastRows());
    past.removeIf(view -> rules.catalog().find(view).isPresent());
    rules.building().forEach(change -> change.views().forEach(view -> past.remove(view.id())));
    dueMillis.keySet().retainAll(past);
    if (past.isEmpty()) {
      return;
    }
    Set<RelationId> wanted = new HashSet<>();
    for (RelationId origin : rules.watches().byRelation().keySet()) {
      LastRows.of(rules.catalog().findByOrigin(origin).orElseThrow(), rules)
          .forEach(rows -> wanted.add(rows.view()));
    }
    for (RelationId view : past) {
      long atMillis = clock.nowMillis() + (wanted.contains(view) ? keepMillis : 0);
      dueMillis.merge(view, atMillis, (old, now) -> old == ORDERED ? old : Math.min(old, now));
    }
  }
}
