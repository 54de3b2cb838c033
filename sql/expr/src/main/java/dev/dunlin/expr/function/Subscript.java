package dev.dunlin.expr.function;

import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.value.ArrayCells;
import java.lang.ref.WeakReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code array[place]}. It remembers where some elements of the last array begin, since {@code
 * unnest} asks one for each of its elements in turn. No meter counts that, so it is held weakly.
 */
final class Subscript implements Boxed.Body {
  private static final int STRIDE = 8;

  private volatile WeakReference<Offsets> last = new WeakReference<>(new Offsets("{}"));

  private static final class Offsets {
    final String cell;
    final int[] byStride;

    Offsets(String cell) {
      this.cell = cell;
      IntStream.Builder offsets = IntStream.builder();
      for (ArrayText.Reader reader = new ArrayText.Reader(cell); reader.hasNext(); ) {
        offsets.add(reader.offset());
        skip(reader, STRIDE);
      }
      byStride = offsets.build().toArray();
    }
  }

  @Override
  public @Nullable Object apply(Arguments row) {
    if (row.whole(1) < 1) {
      return null;
    }
    long before = row.whole(1) - 1;
    ArrayText.Reader reader = new ArrayText.Reader(row.text(0));
    if (before >= STRIDE) {
      int[] offsets = offsetsOf(row.text(0));
      if (before / STRIDE >= offsets.length) {
        return null;
      }
      reader.moveTo(offsets[(int) (before / STRIDE)]);
    }
    skip(reader, before % STRIDE);
    return reader.hasNext() ? ArrayCells.next(row.type(0), reader) : null;
  }

  private int[] offsetsOf(String cell) {
    Offsets known = last.get();
    if (known == null || !known.cell.equals(cell)) {
      known = new Offsets(cell);
      last = new WeakReference<>(known);
    }
    return known.byStride;
  }

  private static void skip(ArrayText.Reader reader, long count) {
    for (long left = count; left > 0 && reader.hasNext(); left--) {
      reader.skip();
    }
  }
}
