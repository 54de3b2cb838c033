package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Makes whole rows of a partial {@link Mutation.Put}. Each row lies over the one before it of its
 * key, which is the stored row or an earlier one of the same mutation.
 */
final class PartialRows {
  private static final int NONE = -1;

  private final Mutation.Put partial;
  private final Relation.Table table;

  /** The mutation's rows, and then the stored rows of their keys. */
  private final Batch rows;

  /** By column and row: the place in {@link #rows} that the cell is taken from. */
  private final int[][] sources;

  private PartialRows(Mutation.Put partial, Relation.Table table, Batch rows) {
    this.partial = partial;
    this.table = table;
    this.rows = rows;
    sources = new int[rows.width()][];
    Arrays.setAll(sources, _ -> IntStream.range(0, rows.size()).toArray());
  }

  /**
   * Returns one whole row for each. Throws if one must be rejected.
   *
   * @param tombstones present if a row that loses to one must not lie under the next
   */
  static Batch complete(
      Mutation.Put partial,
      Relation.Table table,
      KnownRows stored,
      Optional<KnownRows> tombstones) {
    Batch sent = AddedColumns.first(partial.rows(), partial.width());
    KnownRows.Found found = stored.lookup(sent);
    int[] first = Grouping.firstRows(sent.columns(table.primaryKey()), sent.size());
    // By each key's first row: the row that the key has so far.
    int[] current = new int[sent.size()];
    Arrays.fill(current, NONE);
    for (int i = 0; i < found.places().length; i++) {
      current[first[found.places()[i]]] = sent.size() + i;
    }
    PartialRows all = new PartialRows(partial, table, Batch.concat(List.of(sent, found.stored())));
    // By each key's first row: the revision up to which it is deleted so far.
    Map<Integer, Long> buried = new HashMap<>();
    tombstones.ifPresent(graves -> {
      KnownRows.Found old = graves.lookup(sent.withColumns(sent.columns(table.primaryKey())));
      long[] revisions = ((LongColumn) old.stored().column(table.primaryKey().size())).values();
      for (int i = 0; i < old.places().length; i++) {
        buried.put(first[old.places()[i]], revisions[i]);
      }
    });
    for (int row = 0; row < sent.size(); row++) {
      int key = first[row];
      int below = current[key];
      if (below != NONE
          && (partial.hasGeneratedKey(row)
              || (below < sent.size() && partial.hasGeneratedKey(below)))) {
        throw Violations.duplicateKey(table, sent, row);
      }
      current[key] = all.layOver(row, below);
      if (tombstones.isEmpty()) {
        continue;
      }
      if (current[key] == NONE) {
        // A delete that names no revision has that of the row which it finds.
        OptionalLong revision = all.revisionOf(row);
        (revision.isEmpty() && below != NONE ? all.revisionOf(below) : revision)
            .ifPresent(highest -> buried.merge(key, highest, Math::max));
      } else if (below == NONE
          && buried.containsKey(key)
          && all.revisionOf(row).orElse(Long.MIN_VALUE) <= buried.get(key)) {
        current[key] = NONE;
      }
    }
    Batch whole =
        sent.withColumns(
            IntStream.range(0, sent.width())
                .<Column>mapToObj(c -> all.rows.column(c).gather(all.sources[c], 0, sent.size()))
                .toList());
    Violations.checkCells(table, whole, false);
    return whole;
  }

  /** Returns the row that the key has afterwards. */
  private int layOver(int row, int below) {
    if (below == NONE) {
      return rows.weights()[row] > 0 ? row : NONE;
    }
    if (rows.weights()[row] < 0) {
      return hasLowerRevision(row, below) ? below : NONE;
    }
    if (partial.omissions() == Mutation.Put.Omissions.MERGED) {
      omitted(row).forEach(c -> sources[c][row] = sources[c][below]);
    }
    if (hasLowerRevision(row, below)) {
      return below;
    }
    List<Integer> wiped =
        omitted(row)
            .filter(
                c -> !rows.column(c).sameCell(sources[c][row], rows.column(c), sources[c][below]))
            .boxed()
            .toList();
    if (!wiped.isEmpty()) {
      throw Violations.wouldWipe(table, rows, row, wiped);
    }
    return row;
  }

  private OptionalLong revisionOf(int row) {
    int c = table.options().revision().orElseThrow();
    LongColumn revisions = (LongColumn) rows.column(c);
    return revisions.mark(sources[c][row]) == Marks.NULL
        ? OptionalLong.empty()
        : OptionalLong.of(revisions.values()[sources[c][row]]);
  }

  private IntStream omitted(int row) {
    return IntStream.range(0, rows.width()).filter(c -> partial.omits(row, c));
  }

  /** Such a row will lose, so it changes nothing. */
  private boolean hasLowerRevision(int row, int below) {
    return table.options().revision().stream()
        .anyMatch(c -> {
          LongColumn revisions = (LongColumn) rows.column(c);
          return revisions.mark(sources[c][row]) != Marks.NULL
              && revisions.values()[sources[c][row]] < revisions.values()[sources[c][below]];
        });
  }
}
