package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.PackedLongs;
import dev.dunlin.core.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring rows of a run, read where they lie. Only the headers of its {@link Lane lanes}
 * are parsed, so a lookup decodes a few keys and then its own row.
 */
final class Block {
  /** A binary search for a key costs as much as to hash so many rows a lane at a time. */
  private static final int ROWS_FOR_EACH_SEARCH = 32;

  final int rowCount;
  final Lane weights;
  private final Shape shape;
  private final Lane[] columns;
  private final @Nullable Entries[] dictionaries;
  private long @Nullable [] allKeyHashes;

  /** The distinct cells of a column of objects. Each is decoded when it is first asked for. */
  static final class Entries {
    final int count;
    private final PackedLongs lengths;
    private final WireReader bytes;
    private int @Nullable [] starts;
    private @Nullable Object[] cells = {};

    Entries(WireReader in) {
      count = in.readInt();
      lengths = in.viewPacked(count);
      bytes = in.readPart(in.readInt());
    }

    /** All of them, one after another. */
    WireReader reader() {
      return bytes.fork();
    }

    @Nullable Object get(int code) {
      if (starts == null) {
        starts = new int[count];
        cells = new Object[count];
        for (int entry = 1; entry < count; entry++) {
          starts[entry] = starts[entry - 1] + (int) lengths.get(entry - 1);
        }
      }
      if (cells[code] == null) {
        cells[code] = BatchCodec.readCell(bytes.fork().skip(starts[code]));
      }
      return cells[code];
    }
  }

  Block(WireReader in, Shape shape) {
    this.shape = shape;
    rowCount = in.readInt();
    columns = new Lane[in.readCount()];
    dictionaries = new Entries[columns.length];
    weights = new Lane(in, rowCount, columns);
    for (int column = 0; column < columns.length; column++) {
      columns[column] = new Lane(in, rowCount, columns);
      dictionaries[column] = columns[column].hasCodes ? new Entries(in) : null;
    }
  }

  private Block(Block whole, List<Integer> places) {
    shape = whole.shape;
    rowCount = whole.rowCount;
    weights = whole.weights;
    columns = new Lane[places.size()];
    dictionaries = new Entries[columns.length];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = whole.columns[places.get(column)];
      dictionaries[column] = whole.dictionaries[places.get(column)];
    }
  }

  /** Only some of its columns, to be decoded. The result knows no keys or positions. */
  Block withColumns(List<Integer> places) {
    return new Block(this, places);
  }

  /** Gives the rows from one up to another whose weights are negative. */
  void forEachRetraction(int from, int to, IntConsumer out) {
    long[] decoded = new long[to - from];
    weights.copyTo(from, to, decoded, 0);
    for (int row = from; row < to; row++) {
      if (decoded[row - from] < 0) {
        out.accept(row);
      }
    }
  }

  int width() {
    return columns.length;
  }

  Lane column(int place) {
    return columns[place];
  }

  Entries dictionary(int column) {
    return requireNonNull(dictionaries[column]);
  }

  /** So many keys will be searched for. If they are many, it hashes all of its own at once. */
  void expectSearches(int count) {
    if (count > 1 + rowCount / ROWS_FOR_EACH_SEARCH) {
      allKeyHashes = keyHashes(0, rowCount);
    }
  }

  long keyHash(int row) {
    return allKeyHashes == null ? hash(0, shape.key(), row) : allKeyHashes[row];
  }

  /** Those of the rows from one up to another. It decodes a lane at a time. */
  long[] keyHashes(int from, int to) {
    long[] hashes = new long[to - from];
    long[] words = new long[to - from];
    for (int column : shape.key()) {
      Lane lane = columns[column];
      if (lane.isCopy() && lane.marks != null) {
        Arrays.setAll(words, row -> lane.get(from + row));
      } else {
        lane.copyTo(from, to, words, 0);
      }
      if (lane.hasCodes) {
        Entries entries = dictionary(column);
        for (int row = 0; row < words.length; row++) {
          words[row] = Hashing.word(entries.get((int) words[row]));
        }
      }
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = Hashing.combine(hashes[row], words[row]);
      }
    }
    return hashes;
  }

  /** Extends a hash with some of a row's cells, as {@link Hashing#hash} does. */
  long hash(long seed, int[] places, int row) {
    long hash = seed;
    for (int column : places) {
      hash = Hashing.combine(hash, word(column, row));
    }
    return hash;
  }

  long position(int row) {
    long others = 0;
    for (int column = 0; column < columns.length - shape.sumCount(); column++) {
      others = shape.isKey(column) ? others : Positions.extend(others, word(column, row));
    }
    return Positions.of(keyHash(row), others);
  }

  /** The first row from {@code from} on whose position is at least this one, or the row count. */
  int firstAtOrAfter(long position, int from) {
    int low = from;
    for (int high = rowCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore(middle, position)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Most rows are told by their keys alone. */
  boolean isBefore(int row, long position) {
    long first = Positions.first(keyHash(row));
    return first < position && (first + Positions.KEY_SPAN <= position || position(row) < position);
  }

  boolean sameCell(int column, int row, Column other, int otherRow) {
    Lane lane = columns[column];
    boolean isSameValue =
        other instanceof LongColumn longs
            ? lane.get(row) == longs.values()[otherRow]
            : Objects.equals(dictionary(column).get((int) lane.get(row)), other.cell(otherRow));
    return isSameValue && lane.mark(row) == other.mark(otherRow);
  }

  /** Decodes a column of times, with the least long for NULL, to the start of an array. */
  void copyTimes(int column, int from, int to, long[] into) {
    Lane lane = columns[column];
    lane.copyTo(from, to, into, 0);
    for (int row = from; lane.marks != null && row < to; row++) {
      into[row - from] = lane.mark(row) == 0 ? into[row - from] : Long.MIN_VALUE;
    }
  }

  private long word(int column, int row) {
    long number = columns[column].get(row);
    return columns[column].hasCodes ? Hashing.word(dictionary(column).get((int) number)) : number;
  }
}
