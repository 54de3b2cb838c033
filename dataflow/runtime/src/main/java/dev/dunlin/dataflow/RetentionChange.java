package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TableOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a change of the tables' retentions does to the views that are running. */
record RetentionChange(RowLifetimes before, RowLifetimes after, Set<RelationId> restarted) {
  static Map<RelationId, RowLifetimes.Retained> describe(List<Relation.Table> tables) {
    Map<RelationId, RowLifetimes.Retained> all = new HashMap<>();
    for (Relation.Table table : tables) {
      Relation.Table stored = RowIds.stored(table);
      TableOptions.Retention kept = stored.options().retention().orElseThrow();
      all.put(
          table.id(),
          new RowLifetimes.Retained(
              kept.column(), stored.types().get(kept.column()), kept.micros()));
    }
    return all;
  }

  /** The operators that may have dropped windows which they must now have. */
  List<Integer> lackingWindows(IntTrie<Node> nodes) {
    List<Integer> lacking = new ArrayList<>();
    for (Node node : nodes.values()) {
      Operator operator = node.operator();
      Lifetime old = before.of(operator, nodes);
      Lifetime next = after.of(operator, nodes);
      if (old != null
          && (old.kind() != Lifetime.Kind.FOLLOWS_INPUT || !old.roundings().isEmpty())
          && (restarted.contains(old.table()) || !old.equals(next))) {
        lacking.add(operator.number());
      } else if (next != null && !next.roundings().isEmpty()) {
        // Its rows will leave too early for these readers. Their rebuild makes its times exact.
        node.allFeeds().stream()
            .filter(edge -> after.needsRetractions(edge, nodes))
            .forEach(edge -> lacking.add(edge.target()));
      }
    }
    return lacking;
  }

  /** Whether one of some tables has a retention that it did not have. */
  boolean beginsFor(Set<RelationId> tables) {
    return tables.stream()
        .anyMatch(
            table -> after.tables().containsKey(table) && !before.tables().containsKey(table));
  }
}
