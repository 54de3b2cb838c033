package dev.dunlin.operators.aggregate;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RowBytes;
import dev.dunlin.operators.state.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An aggregate that is computed once, in memory. */
public final class AggregateRun {
  private static final int FOLDED_ROWS_MIN = 4096;

  /** A bag's rows so far. They are folded whenever they have doubled. */
  private static final class Pile {
    final List<Batch> batches = new ArrayList<>();
    long rowCount;
    long foldedRowCount;
    long bytes;

    void add(Batch rows) {
      batches.add(rows);
      rowCount += rows.size();
      bytes += RowBytes.onHeap(rows);
      if (rowCount > 2 * foldedRowCount + FOLDED_ROWS_MIN) {
        Batch folded = take();
        foldedRowCount = folded.size();
        add(folded);
      }
    }

    Batch take() {
      Batch folded = Folding.consolidate(Batch.concat(batches));
      batches.clear();
      rowCount = 0;
      bytes = 0;
      return folded;
    }
  }

  private final AggregateLayout layout;
  private final boolean mayHaveDeletes;
  private final Groups groups;
  private final Map<Integer, Pile> piles = new TreeMap<>();

  /** With no deletes to come, an extreme needs none of the other values. */
  public AggregateRun(AggregateLayout layout, boolean mayHaveDeletes) {
    this.mayHaveDeletes = mayHaveDeletes;
    this.layout = layout;
    groups = new Groups(layout);
    if (layout.keyCount == 0) {
      groups.table.findOrAdd(Batch.inserts(List.of(), 1));
    }
  }

  /** Takes rows of the aggregate's input. */
  public void add(Batch rows) {
    check(mayHaveDeletes || !rows.hasDeletes(), "an aggregate of inserts was given a delete");
    layout.partials(
        rows,
        (part, _, partials) -> {
          Bag bag = layout.bagOf(part);
          if (bag == null) {
            groups.addTotals(part, partials, groups.table.findOrAdd(partials));
          } else if (!mayHaveDeletes && bag.hasOnlyExtremes()) {
            int[] ids = groups.table.findOrAdd(partials);
            for (Picker picker : bag.pickers) {
              picker.change(
                  groups.table, ids, partials.column(layout.keyCount), partials.weights());
            }
          } else {
            piles.computeIfAbsent(part, _ -> new Pile()).add(partials);
          }
        });
  }

  /** Gives the result. Nothing may be added afterwards. */
  public void finish(Consumer<Batch> out) {
    int[] ids =
        Ids.where(
            Ids.range(0, groups.table.size()), id -> layout.keyCount == 0 || groups.hasRows(id));
    piles.forEach((part, pile) ->
        groups.readBag(layout.bags.get(part - 1), ids, rows -> rows.accept(pile.take())));
    groups.emit(ids, out);
  }

  /** About how much memory it holds. */
  public long bytes() {
    return groups.table.bytes() + piles.values().stream().mapToLong(pile -> pile.bytes).sum();
  }
}
