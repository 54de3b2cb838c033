package dev.dunlin.serve.transaction;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The changes of retention that wait for a commit, since no ROLLBACK brings expired rows back. */
public final class PendingRetentions {
  private final List<Definition.ChangeTables.Altered> pending = new ArrayList<>();

  /** Throws what the ALTER would. Keeps the actions that must wait, and returns the others. */
  public List<Alteration> add(Definition.Alter alter, Relation.Table saved) {
    List<Alteration> waiting =
        pending.stream()
            .filter(earlier -> earlier.table().equals(saved.id()))
            .flatMap(earlier -> earlier.actions().stream())
            .toList();
    Relation.Table after =
        Alteration.applyAll(
            new Definition.Alter(alter.table(), false, Lists.concat(waiting, alter.actions())),
            saved);
    Map<Boolean, List<Alteration>> byAdding =
        alter.actions().stream()
            .collect(Collectors.partitioningBy(Alteration.AddColumn.class::isInstance));
    List<Alteration> retentions = requireNonNull(byAdding.get(false));
    if (retentions.isEmpty() || (waiting.isEmpty() && keepsAllRowsOf(saved, after))) {
      return alter.actions();
    }
    pending.add(new Definition.ChangeTables.Altered(saved.id(), retentions));
    return requireNonNull(byAdding.get(true));
  }

  public List<Definition.ChangeTables.Altered> all() {
    return List.copyOf(pending);
  }

  public int size() {
    return pending.size();
  }

  public void keepFirst(int count) {
    pending.subList(count, pending.size()).clear();
  }

  private static boolean keepsAllRowsOf(Relation.Table before, Relation.Table after) {
    return after.options().retention().stream()
        .allMatch(now ->
            before.options().retention().stream()
                .anyMatch(
                    was -> was.column() == now.column() && was.lagMicros() <= now.lagMicros()));
  }
}
