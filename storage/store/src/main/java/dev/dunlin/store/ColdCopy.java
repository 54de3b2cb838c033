package dev.dunlin.store;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.Positions;
import java.util.stream.IntStream;

/**
 * A second copy of some cold rows, in the order of the hash of all their cells, which is how a
 * build asks for a join's rows. It is made a step at a time, and follows the changes behind that.
 */
final class ColdCopy {
  final ColdStore store;
  private final Form original;
  private long cursor;

  ColdCopy(Shelf shelf, Form original, int width) {
    this.original = original;
    store = new ColdStore(shelf, new Form(Form.firstColumns(width), Form.Keys.SCANNED));
  }

  /** Copies some more, and says if more is left. */
  boolean advance(ColdStore source) {
    if (cursor < Positions.END && !(store.isUntidy() && store.tidy())) {
      long end = source.reach(cursor);
      Batch rows = source.read(cursor, end);
      if (rows != null) {
        store.add(rows);
      }
      cursor = end;
    }
    return cursor < Positions.END;
  }

  void follow(Batch changes) {
    long[] positions = original.positions(changes);
    int[] copied =
        IntStream.range(0, positions.length).filter(row -> positions[row] < cursor).toArray();
    store.add(changes.gather(copied, 0, copied.length));
  }
}
