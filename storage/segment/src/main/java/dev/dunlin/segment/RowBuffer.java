package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one store as <em>lanes</em> of numbers in one borrowed array: the weights, each column,
 * the marks of those that have any, and each row's key hash and position. Objects are codes of a
 * {@link CellDictionary}. It is filled from batches and blocks, and then {@link Sorting sorted}.
 */
final class RowBuffer implements AutoCloseable {
  // The places of lanes. The columns follow, and then the marks.
  static final int POSITIONS = 0;
  static final int KEY_HASHES = 1;
  static final int WEIGHTS = 2;
  static final int COLUMNS = 3;

  private static final int UNMARKED = -1;
  private static final int DECODED_FOR_EACH_PICKED_MAX = 8;

  /** What a cell counts for in the bound on a block's bytes, besides its text. */
  private static final int CELL_BYTES = 4;

  private final Workspace workspace = Workspace.borrow();
  private final long[] cells;
  private final boolean[] hasCodes;
  private final int[] markLanes;

  /** Where each lane starts among the cells. */
  private final int[] starts;

  private int spareAt;
  private int size;
  private @Nullable CellDictionary dictionary;
  private int[] blockCodes = {};
  private int[] plainBits = {};

  /** The arrays say of each column whether it has objects, and whether it may have marks. */
  RowBuffer(int capacity, boolean[] hasCodes, boolean[] hasMarks) {
    this.hasCodes = hasCodes;
    markLanes = new int[hasCodes.length];
    int laneCount = COLUMNS + hasCodes.length;
    for (int column = 0; column < markLanes.length; column++) {
      markLanes[column] = hasMarks[column] ? laneCount++ : UNMARKED;
    }
    cells = workspace.cells((laneCount + 1L) * capacity);
    starts = new int[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      starts[lane] = lane * capacity;
    }
    spareAt = laneCount * capacity;
  }

  @Override
  public void close() {
    workspace.giveBack();
  }

  int size() {
    return size;
  }

  int width() {
    return hasCodes.length;
  }

  long[] cells() {
    return cells;
  }

  int at(int lane) {
    return starts[lane];
  }

  int weightsAt() {
    return starts[WEIGHTS];
  }

  int valuesAt(int column) {
    return starts[COLUMNS + column];
  }

  /** -1 if no cell of the column is marked. */
  int marksAt(int column) {
    return markLanes[column] == UNMARKED ? -1 : starts[markLanes[column]];
  }

  boolean hasMarks(int column, int from, int to) {
    int at = marksAt(column);
    for (int row = from; at >= 0 && row < to; row++) {
      if (cells[at + row] != 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the lane that starts at a place has one number for all rows, as windows, weights and the
   * sums of idle calls often have. That takes a few cycles for 64 rows, and ends at the first change.
   */
  boolean isConstant(int at) {
    return size < 2 || Arrays.equals(cells, at, at + size - 1, cells, at + 1, at + size);
  }

  /** At least so many numbers of any value, until the next call. */
  int[] spareInts(int count) {
    return workspace.ints(count);
  }

  boolean hasCodes(int column) {
    return hasCodes[column];
  }

  CellDictionary dictionary() {
    if (dictionary == null) {
      dictionary = new CellDictionary();
    }
    return dictionary;
  }

  /** The least long for NULL. */
  long time(int column, int row) {
    int marksAt = marksAt(column);
    return marksAt >= 0 && cells[marksAt + row] != 0
        ? Long.MIN_VALUE
        : cells[valuesAt(column) + row];
  }

  void add(Batch rows) {
    int count = rows.size();
    System.arraycopy(rows.weights(), 0, cells, weightsAt() + size, count);
    for (int column = 0; column < width(); column++) {
      int at = valuesAt(column) + size;
      switch (rows.column(column)) {
        case LongColumn longs -> System.arraycopy(longs.values(), 0, cells, at, count);
        case ObjectColumn objects -> dictionary().codesOf(objects, cells, at);
      }
      byte[] marks = rows.column(column).marks();
      for (int row = 0, marksAt = marksAt(column); marksAt >= 0 && row < count; row++) {
        cells[marksAt + size + row] = marks == null ? 0 : marks[row];
      }
    }
    size += count;
  }

  void add(PackedRows rows) {
    rows.copyWeights(cells, weightsAt() + size);
    for (int column = 0; column < width(); column++) {
      if (hasCodes[column]) {
        rows.copyCodes(column, dictionary(), cells, valuesAt(column) + size);
      } else {
        rows.copyValues(column, cells, valuesAt(column) + size);
      }
      if (markLanes[column] != UNMARKED) {
        rows.copyMarks(column, cells, marksAt(column) + size);
      }
    }
    size += rows.size();
  }

  /** Adds a block's rows from one up to another. */
  void add(Block block, int from, int to) {
    int count = to - from;
    block.weights.copyTo(from, to, cells, weightsAt() + size);
    for (int column = 0; column < width(); column++) {
      Lane lane = block.column(column);
      int at = valuesAt(column) + size;
      int marksAt = marksAt(column) + size;
      lane.copyTo(from, to, cells, at);
      if (lane.hasCodes) {
        recode(block.dictionary(column), at, count);
      }
      if (lane.marks != null) {
        lane.marks.copyTo(from, to, cells, marksAt);
        for (int row = 0; lane.isCopy() && row < count; row++) {
          // Marks are small, so this is all ones for a value and otherwise 0.
          cells[at + row] &= (cells[marksAt + row] - 1) >> (Long.SIZE - 1);
        }
      } else if (markLanes[column] != UNMARKED) {
        Arrays.fill(cells, marksAt, marksAt + count, 0);
      }
    }
    size += count;
  }

  /** Adds some of a block's rows. */
  void add(Block block, int[] rows) {
    pick(block.weights, rows, weightsAt() + size);
    for (int column = 0; column < width(); column++) {
      Lane lane = block.column(column);
      int at = valuesAt(column) + size;
      pick(lane, rows, at);
      if (lane.hasCodes) {
        recode(block.dictionary(column), at, rows.length);
      }
      for (int i = 0, marksAt = marksAt(column); marksAt >= 0 && i < rows.length; i++) {
        cells[marksAt + size + i] = lane.mark(rows[i]);
      }
    }
    size += rows.length;
  }

  /** Unless the rows lie far apart, it is quicker to decode those between them too. */
  private void pick(Lane lane, int[] rows, int at) {
    int first = rows[0];
    int span = rows[rows.length - 1] + 1 - first;
    if (span > DECODED_FOR_EACH_PICKED_MAX * rows.length || (lane.isCopy() && lane.marks != null)) {
      for (int i = 0; i < rows.length; i++) {
        cells[at + i] = lane.get(rows[i]);
      }
      return;
    }
    long[] decoded = workspace.blockCells(span);
    lane.copyTo(first, first + span, decoded, 0);
    for (int i = 0; i < rows.length; i++) {
      cells[at + i] = decoded[rows[i] - first];
    }
  }

  /** Sorts the lane of positions alone. Returns an array that starts with their rows. */
  int[] sortPositions() {
    return workspace.sort.sort(cells, starts[POSITIONS], spareAt, size);
  }

  /** Their positions are lost. */
  void sortByTime(int column) {
    for (int row = 0, at = starts[POSITIONS]; row < size; row++) {
      cells[at + row] = time(column, row);
    }
    keep(sortPositions(), size);
  }

  /** Leaves only the first {@code count} of some rows, in that order, in all lanes but that one. */
  void keep(int[] rows, int count) {
    long[] all = cells;
    for (int lane = POSITIONS + 1; lane < starts.length; lane++) {
      int source = starts[lane];
      if (isConstant(source)) {
        continue;
      }
      int target = spareAt;
      for (int row = 0; row < count; row++) {
        all[target + row] = all[source + rows[row]];
      }
      starts[lane] = target;
      spareAt = source;
    }
    size = count;
  }

  /** Puts all rows in another order, with their positions. */
  void reorder(int[] rows) {
    int at = starts[POSITIONS];
    long[] positions = Arrays.copyOfRange(cells, at, at + size);
    for (int row = 0; row < size; row++) {
      cells[at + row] = positions[rows[row]];
    }
    keep(rows, size);
  }

  /** Where a block that starts at a row is to end. Blocks come out about equally long. */
  int endOfBlock(int from, int runEnd, int rowsMax, long bytesMax) {
    int left = runEnd - from;
    long fixedBytes = CELL_BYTES * (width() + 1L);
    int most = Math.clamp(bytesMax / fixedBytes, 1, rowsMax);
    int to = from + Math.ceilDiv(left, Math.ceilDiv(left, most));
    if (dictionary == null || dictionary.lengthMax() <= 2 * CELL_BYTES * CELL_BYTES) {
      return to;
    }
    int end = from;
    for (long bytes = 0; end < to && bytes < bytesMax; end++) {
      bytes += fixedBytes;
      for (int column = 0; column < width(); column++) {
        bytes += hasCodes[column] ? dictionary.length((int) cells[valuesAt(column) + end]) : 0;
      }
    }
    return end;
  }

  /** What {@link LaneWriter#write} has learned of each column from the blocks so far. */
  int[] plainBits() {
    if (plainBits.length < width()) {
      plainBits = new int[width()];
    }
    return plainBits;
  }

  void writeBlock(int from, int to, WireWriter out) {
    workspace.blockWriter(to - from).write(this, from, to, out);
  }

  Batch toBatch() {
    List<Column> columns = new ArrayList<>(width());
    for (int column = 0; column < width(); column++) {
      int at = valuesAt(column);
      byte[] marks = hasMarks(column, 0, size) ? new byte[size] : null;
      for (int row = 0; marks != null && row < size; row++) {
        marks[row] = (byte) cells[marksAt(column) + row];
      }
      if (hasCodes[column]) {
        columns.add(dictionary().column(cells, at, size, marks));
      } else {
        columns.add(new LongColumn(Arrays.copyOfRange(cells, at, at + size), marks));
      }
    }
    return new Batch(columns, Arrays.copyOfRange(cells, weightsAt(), weightsAt() + size));
  }

  /** Turns a block's codes into the buffer's. */
  private void recode(Block.Entries entries, int at, int count) {
    CellDictionary codes = dictionary();
    if (2 * count < entries.count) {
      for (int row = 0; row < count; row++) {
        cells[at + row] = codes.codeOf(entries.get((int) cells[at + row]));
      }
      return;
    }
    if (blockCodes.length < entries.count) {
      blockCodes = new int[2 * entries.count];
    }
    WireReader in = entries.reader();
    for (int entry = 0; entry < entries.count; entry++) {
      blockCodes[entry] = codes.codeOf(BatchCodec.readCell(in));
    }
    for (int row = 0; row < count; row++) {
      cells[at + row] = blockCodes[(int) cells[at + row]];
    }
  }
}
