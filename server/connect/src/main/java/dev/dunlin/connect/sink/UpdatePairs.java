package dev.dunlin.connect.sink;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Pairs each deleted row with an inserted one that is the same by its {@link ReferredColumns}. */
record UpdatePairs(Map<Integer, Integer> byDeleted, Set<Integer> successors) {
  static final UpdatePairs NONE = new UpdatePairs(Map.of(), Set.of());

  static UpdatePairs in(Changes changes, ReferredColumns referred) {
    List<Integer> columns = referred.all();
    Map<List<Object>, Deque<Integer>> inserted = new HashMap<>();
    for (int row = 0; row < changes.rows().size(); row++) {
      int at = row;
      if (changes.ops().get(row) == ChangeOp.INSERT
          && referred.canBeReferredTo(c -> changes.rows().column(c).cell(at) == null)) {
        inserted.computeIfAbsent(cells(changes, row, columns), _ -> new ArrayDeque<>()).add(row);
      }
    }
    Map<Integer, Integer> byDeleted = new LinkedHashMap<>();
    for (int row = 0; row < changes.rows().size(); row++) {
      ChangeOp op = changes.ops().get(row);
      if (op == ChangeOp.DELETE || op == ChangeOp.EXPIRE) {
        Deque<Integer> alike = inserted.get(cells(changes, row, columns));
        if (alike != null && !alike.isEmpty()) {
          byDeleted.put(row, alike.remove());
        }
      }
    }
    return new UpdatePairs(byDeleted, new HashSet<>(byDeleted.values()));
  }

  boolean isSuccessor(int inserted) {
    return successors.contains(inserted);
  }

  private static List<Object> cells(Changes changes, int row, List<Integer> columns) {
    return columns.stream().map(c -> changes.rows().column(c).cell(row)).toList();
  }
}
