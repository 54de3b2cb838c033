package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.operators.state.InputPart;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** A shard's part of a view at one version: what its operator has stored, and what still waits. */
final class ViewRead {
  private final ViewPlan view;
  private final StateHolder holder;
  private final long version;
  private final List<Integer> key;

  /** What the waiting input changes. */
  private final List<Batch> changes;

  /** {@code select} keeps the rows of the keys that will be read, given the key's columns. */
  ViewRead(
      ViewPlan view,
      Running operator,
      long version,
      List<InputPart> unstored,
      BiFunction<Batch, List<Integer>, Batch> select) {
    this.view = view;
    this.version = version;
    holder = (StateHolder) operator.holder;
    key = Lineage.places(0, operator.node.operator().step().keyTypes().size());
    changes =
        holder.changesOf(
            unstored.stream()
                .map(part -> new InputPart(part.number(), select.apply(part.rows(), key)))
                .filter(part -> !part.rows().isEmpty())
                .toList(),
            version);
  }

  /** Gives rows whose weights add up to those of the keys on an arc. */
  void scan(Arc arc, Consumer<Batch> out) {
    holder.read(version, arc, rows -> view.derive(rows, out));
    changes.forEach(rows -> view.derive(arc.select(rows, key), out));
  }

  /** About how many stored rows a scan of all keys reads. A wide row counts as several. */
  long scanCostRows() {
    return holder.scanCostRows(version);
  }
}
