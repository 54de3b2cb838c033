package dev.dunlin.connect.kafka;

import dev.dunlin.connect.kafka.SourceWrites.Draft;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Settles the keys that several sources write in one commit, as when a transaction moves a row
 * between two tables that feed one. A commit's writes have no order, and each source must pass its
 * own places. So the other sources' rows of such a key become copies of the one that the database
 * wrote last. Within one transaction a row beats another table's delete, whichever came first.
 */
final class SharedKeys {
  private record Row(Draft draft, int at) {
    List<@Nullable Object> key() {
      List<@Nullable Object> key = new ArrayList<>();
      key.add(draft.table().id());
      draft.table().primaryKey().forEach(c -> key.add(draft.rows().rows().column(c).cell(at)));
      return key;
    }

    boolean isOfSourceOf(Row other) {
      return draft.source().id() == other.draft.source().id();
    }

    boolean losesTo(Row other) {
      TransactionMark own = mark().orElse(null);
      TransactionMark theirs = other.mark().orElse(null);
      if (own == null || theirs == null) {
        return false;
      }
      boolean isMove =
          deletes() != other.deletes()
              && !own.id().isEmpty()
              && own.id().equals(theirs.id())
              && !own.table().equals(theirs.table());
      return isMove ? deletes() : own.precedes(theirs);
    }

    /** At its own place, and with no guard. */
    Batch asCopyOf(Row other) {
      Batch copy = other.alone();
      List<Column> columns = new ArrayList<>(alone().columns());
      for (int c = 0; c < draft.rows().width(); c++) {
        columns.set(c, copy.column(c));
      }
      columns.set(columns.size() - 1, Batch.nulls(List.of(Type.TEXT), 1).getFirst());
      return copy.withColumns(columns);
    }

    private boolean deletes() {
      return draft.rows().rows().weights()[at] < 0;
    }

    private Batch alone() {
      return draft.rows().rows().slice(at, at + 1);
    }

    private Optional<TransactionMark> mark() {
      long offset = SourceRows.offset(draft.rows().places()[at]);
      return TransactionMark.of(
          new Envelope(draft.source()), draft.batch().recordAt(offset).value());
    }
  }

  private SharedKeys() {}

  /** Takes guarded drafts. Empty if a table was altered between the readings of two of them. */
  static Optional<List<Draft>> settle(List<Draft> drafts) {
    Map<List<@Nullable Object>, Row> latest = new HashMap<>();
    Set<List<@Nullable Object>> shared = new HashSet<>();
    for (Draft draft : drafts) {
      List<Draft> rivals =
          drafts.stream()
              .filter(other -> other.table().id().equals(draft.table().id()))
              .filter(other -> other.source().id() != draft.source().id())
              .toList();
      if (rivals.isEmpty() || draft.table().key().isEmpty()) {
        continue;
      }
      if (rivals.stream().anyMatch(other -> !other.table().equals(draft.table()))) {
        return Optional.empty();
      }
      lastRowsOf(draft)
          .forEach((key, row) -> {
            Row other = latest.get(key);
            if (other != null && !other.isOfSourceOf(row)) {
              shared.add(key);
            }
            if (other == null || !row.losesTo(other)) {
              latest.put(key, row);
            }
          });
    }
    latest.keySet().retainAll(shared);
    return Optional.of(
        latest.isEmpty() ? drafts : drafts.stream().map(each -> follow(each, latest)).toList());
  }

  private static Map<List<@Nullable Object>, Row> lastRowsOf(Draft draft) {
    Map<List<@Nullable Object>, Row> last = new HashMap<>();
    for (int at = 0; at < draft.rows().rows().size(); at++) {
      Row row = new Row(draft, at);
      last.put(row.key(), row);
    }
    return last;
  }

  private static Draft follow(Draft draft, Map<List<@Nullable Object>, Row> latest) {
    Batch rows = draft.rows().rows();
    List<Batch> runs = new ArrayList<>();
    int from = 0;
    for (int at = 0; at < rows.size() && draft.table().key().isPresent(); at++) {
      Row row = new Row(draft, at);
      Row winner = latest.get(row.key());
      if (winner != null && !winner.isOfSourceOf(row)) {
        // The winner may have begun anew with a lower revision than the row that is deleted.
        boolean stays = row.deletes() && draft.rows().beatsTombstones();
        runs.add(rows.slice(from, stays ? at + 1 : at));
        runs.add(row.asCopyOf(winner));
        from = at + 1;
      }
    }
    runs.add(rows.slice(from, rows.size()));
    return draft.with((Mutation.Sourced) draft.rows().withRows(Batch.concat(runs)));
  }
}
