package dev.dunlin.expr.kernel;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Some rows of a batch, by their ascending places in it. */
public final class Rows {
  /** Shared by all, and never written, so that choosing every row costs nothing. */
  private static final int[] COUNTING = IntStream.range(0, 1 << 15).toArray();

  private final Batch batch;
  private final int[] places;
  private final int count;

  private Rows(Batch batch, int[] places, int count) {
    this.batch = batch;
    this.places = places;
    this.count = count;
  }

  public static Rows all(Batch batch) {
    return new Rows(batch, counting(batch.size()), batch.size());
  }

  /** The rows at some ascending places. The array is not copied. */
  public static Rows some(Batch batch, int[] places) {
    return new Rows(batch, places, places.length);
  }

  /** An array that starts 0, 1, 2 and is at least this long. It must not be changed. */
  static int[] counting(int length) {
    return length <= COUNTING.length ? COUNTING : IntStream.range(0, length).toArray();
  }

  public int[] toArray() {
    return Arrays.copyOf(places, count);
  }

  public Batch toBatch() {
    return count == batch.size() ? batch : batch.gather(places, 0, count);
  }

  Batch batch() {
    return batch;
  }

  /** The places are the first {@link #count} of these. */
  int[] places() {
    return places;
  }

  int count() {
    return count;
  }

  /** These rows' cells in one column of the batch. */
  Column column(int index) {
    Column whole = batch.column(index);
    return count == batch.size() ? whole : whole.gather(places, 0, count);
  }

  /** The rows at some other places in the batch. */
  Rows only(int[] kept, int keptCount) {
    return new Rows(batch, kept, keptCount);
  }

  /** Those for which a BOOLEAN with a cell for each is true. A marked cell holds 0. */
  Rows where(LongColumn condition) {
    long[] truths = condition.values();
    int[] kept = new int[truths.length];
    int keptCount = 0;
    for (int i = 0; i < truths.length; i++) {
      kept[keptCount] = places[i];
      keptCount += (int) truths[i];
    }
    return only(kept, keptCount);
  }

  /** These rows, less some of them. */
  Rows without(Rows some) {
    if (some.count == 0) {
      return this;
    }
    int[] rest = new int[count];
    int restCount = 0;
    for (int i = 0; i < count; i++) {
      rest[restCount] = places[i];
      // Each row so far that is not in the rest was one of those.
      restCount += places[i] != some.places[Math.min(i - restCount, some.count - 1)] ? 1 : 0;
    }
    return only(rest, restCount);
  }

  /** Some of these rows, by their ascending indexes among them. */
  Rows pick(int[] indexes, int pickedCount) {
    if (pickedCount == count) {
      return this;
    }
    int[] picked = new int[pickedCount];
    for (int i = 0; i < pickedCount; i++) {
      picked[i] = places[indexes[i]];
    }
    return only(picked, pickedCount);
  }
}
