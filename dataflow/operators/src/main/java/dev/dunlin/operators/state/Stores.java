package dev.dunlin.operators.state;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * One operator's stores in its shard's LSM tree, one for each part. Reads are folded, and see what
 * has been added here.
 */
public interface Stores {
  /** A part's rows, apart from those of a {@link Draft}. */
  Snapshot saved(int part);

  void add(int part, Batch rows);

  /** The epoch whose rows it takes. */
  long epoch();

  /** For reading keys that no epoch after this one has changed, which costs less. */
  Stores unchangedAfter(long epoch);

  /** Gives the rows of some keys, which are distinct. */
  default void get(int part, List<Column> keys, int size, Consumer<Batch> out) {
    if (size > 0) {
      saved(part).get(keys, size, out);
    }
  }

  /** The stores as they are now, which take more rows as those of an epoch. */
  record Live(IntFunction<RowSet> parts, long epoch, long lastChange) implements Stores {
    public Live(IntFunction<RowSet> parts, long epoch) {
      this(parts, epoch, Long.MAX_VALUE);
    }

    @Override
    public Stores unchangedAfter(long other) {
      return new Live(parts, epoch, other);
    }

    @Override
    public Snapshot saved(int part) {
      return parts.apply(part).at(epoch).unchangedAfter(lastChange);
    }

    @Override
    public void add(int part, Batch rows) {
      parts.apply(part).add(epoch, rows);
    }
  }

  /**
   * The stores at some version. Rows that are added stay in the draft, and only a get sees them.
   */
  final class Draft implements Stores {
    private final IntFunction<RowSet> parts;
    private final long version;
    private final List<InputPart> added = new ArrayList<>(0);

    public Draft(IntFunction<RowSet> parts, long version) {
      this.parts = parts;
      this.version = version;
    }

    @Override
    public long epoch() {
      return version;
    }

    @Override
    public Stores unchangedAfter(long epoch) {
      return this;
    }

    @Override
    public Snapshot saved(int part) {
      return parts.apply(part).at(version);
    }

    @Override
    public void add(int part, Batch rows) {
      added.add(new InputPart(part, rows));
    }

    @Override
    public void get(int part, List<Column> keys, int size, Consumer<Batch> out) {
      List<Batch> found = new ArrayList<>();
      for (InputPart some : added) {
        if (some.number() == part && size > 0) {
          found.add(withKeys(some, keys, size));
        }
      }
      Stores.super.get(part, keys, size, found.isEmpty() ? out : found::add);
      if (!found.isEmpty()) {
        Batch rows = Folding.fold(Batch.concat(found), parts.apply(part).layout().sumCount());
        if (!rows.isEmpty()) {
          out.accept(rows);
        }
      }
    }

    private static Batch withKeys(InputPart some, List<Column> keys, int size) {
      List<Column> both = new ArrayList<>();
      for (Column key : keys) {
        both.add(Column.concat(List.of(key, some.rows().column(both.size()))));
      }
      int[] first = Grouping.firstRows(both, size + some.rows().size());
      return some.rows().where(row -> first[size + row] < size);
    }
  }

  /** Stores that ignore what is added, since their owner will store those rows later. */
  record WriteBehind(Stores stored) implements Stores {
    @Override
    public Snapshot saved(int part) {
      return stored.saved(part);
    }

    @Override
    public void add(int part, Batch rows) {}

    @Override
    public long epoch() {
      return stored.epoch();
    }

    @Override
    public Stores unchangedAfter(long epoch) {
      return new WriteBehind(stored.unchangedAfter(epoch));
    }
  }

  /** The stores before an epoch, but part 0 has only the keys that expire in it. */
  record Expiring(IntFunction<RowSet> parts, long epoch) implements Stores {
    @Override
    public Snapshot saved(int part) {
      return part == 0 ? parts.apply(part).expiringIn(epoch) : parts.apply(part).at(epoch - 1);
    }

    @Override
    public void add(int part, Batch rows) {
      throw new UnsupportedOperationException("expiring rows are only read");
    }

    @Override
    public Stores unchangedAfter(long other) {
      return this;
    }
  }
}
