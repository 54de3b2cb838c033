package dev.dunlin.segment;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Hashing;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Puts the rows of a {@link RowBuffer} in the order of their {@link Positions}, and folds them as
 * {@link dev.dunlin.core.Folding#fold} does. Rows that fold together have one position, so each is
 * compared only with its neighbours.
 */
final class Sorting {
  private final RowBuffer rows;
  private final long[] cells;
  private final Shape shape;

  /** Where the lanes start that tell rows apart, those that add up, and those of decimal sums. */
  private final int[] identities;

  private final int[] sums;
  private final int[] decimalSums;

  private Sorting(RowBuffer rows, Shape shape) {
    this.rows = rows;
    this.shape = shape;
    cells = rows.cells();
    int identityCount = rows.width() - shape.sumCount();
    int[] lanes = new int[2 * rows.width() + 1];
    int count = 0;
    for (int column = 0; column < identityCount; column++) {
      lanes[count++] = rows.valuesAt(column);
      lanes[count] = rows.marksAt(column);
      count += lanes[count] < 0 ? 0 : 1;
    }
    identities = Arrays.copyOf(lanes, count);
    lanes[0] = rows.weightsAt();
    int longCount = 1;
    int decimalsFrom = lanes.length;
    for (int column = identityCount; column < rows.width(); column++) {
      lanes[rows.hasCodes(column) ? --decimalsFrom : longCount++] = rows.valuesAt(column);
    }
    sums = Arrays.copyOf(lanes, longCount);
    decimalSums = Arrays.copyOfRange(lanes, decimalsFrom, lanes.length);
  }

  /** Leaves only the rows whose positions are at least {@code from}, and less than {@code to}. */
  static void sort(RowBuffer rows, Shape shape, long from, long to) {
    Sorting sorting = new Sorting(rows, shape);
    sorting.hash();
    int[] order = rows.sortPositions();
    rows.keep(order, sorting.fold(order, from, to));
  }

  private void hash() {
    int size = rows.size();
    int hashesAt = rows.at(RowBuffer.KEY_HASHES);
    int positionsAt = rows.at(RowBuffer.POSITIONS);
    Arrays.fill(cells, hashesAt, hashesAt + size, 0);
    Arrays.fill(cells, positionsAt, positionsAt + size, 0);
    for (int column : shape.key()) {
      CellDictionary words = rows.hasCodes(column) ? rows.dictionary() : null;
      for (int row = 0, at = rows.valuesAt(column); row < size; row++) {
        long word = words == null ? cells[at + row] : words.word((int) cells[at + row]);
        cells[hashesAt + row] = Hashing.combine(cells[hashesAt + row], word);
      }
    }
    for (int column = 0; column < rows.width() - shape.sumCount(); column++) {
      if (!shape.isKey(column)) {
        CellDictionary words = rows.hasCodes(column) ? rows.dictionary() : null;
        for (int row = 0, at = rows.valuesAt(column); row < size; row++) {
          long word = words == null ? cells[at + row] : words.word((int) cells[at + row]);
          cells[positionsAt + row] = Positions.extend(cells[positionsAt + row], word);
        }
      }
    }
    for (int row = 0; row < size; row++) {
      cells[positionsAt + row] = Positions.of(cells[hashesAt + row], cells[positionsAt + row]);
    }
  }

  /** Moves the rows that are left to the start of the order and the positions, and counts them. */
  private int fold(int[] order, long from, long to) {
    int at = rows.at(RowBuffer.POSITIONS);
    int start = 0;
    int end = rows.size();
    while (start < end && cells[at + start] < from) {
      start++;
    }
    while (start < end && cells[at + end - 1] >= to) {
      end--;
    }
    System.arraycopy(cells, at + start, cells, at, end - start);
    System.arraycopy(order, start, order, 0, end - start);

    int count = end - start;
    if (hasEqualNeighbours(at, count)) {
      int[] pairs = rows.spareInts(2 * count + 2);
      int pairsEnd = pairUp(order, at, count, pairs);
      count =
          areAlike(pairs, pairsEnd) && cannotOverflow()
              ? foldPairs(order, at, count, pairs, pairsEnd)
              : foldRowByRow(order, at, count);
    }
    return hasZeroWeight() ? dropZeros(order, at, count) : count;
  }

  private boolean hasEqualNeighbours(int at, int count) {
    for (int next = at + 1; next < at + count; next++) {
      if (cells[next] == cells[next - 1]) {
        return true;
      }
    }
    return false;
  }

  /**
   * Lists each row that has the position of an earlier one, followed by the first row of that
   * position, and says where the list ends. No processor could predict a branch for that.
   */
  private int pairUp(int[] order, int at, int count, int[] pairs) {
    int end = 0;
    int first = order[0];
    for (int next = 1; next < count; next++) {
      // Positions ascend, so this is all ones at a new one, and otherwise 0.
      int isNew = (int) ((cells[at + next - 1] - cells[at + next]) >> (Long.SIZE - 1));
      first ^= (first ^ order[next]) & isNew;
      pairs[end] = order[next];
      pairs[end + 1] = first;
      end += 2 & ~isNew;
    }
    return end;
  }

  /** False only if unlike rows have the same position. */
  private boolean areAlike(int[] pairs, int end) {
    long difference = 0;
    for (int at : identities) {
      for (int pair = rows.isConstant(at) ? end : 0; pair < end; pair += 2) {
        difference |= cells[at + pairs[pair]] ^ cells[at + pairs[pair + 1]];
      }
    }
    return difference == 0;
  }

  private boolean cannotOverflow() {
    long bits = 0;
    for (int at : sums) {
      for (int row = at, end = at + (rows.isConstant(at) ? 1 : rows.size()); row < end; row++) {
        bits |= cells[row] ^ (cells[row] >> (Long.SIZE - 1));
      }
    }
    return bits < Long.MAX_VALUE / (rows.size() + 1L);
  }

  /** It adds up one lane at a time, which then stays in the processor's cache. */
  private int foldPairs(int[] order, int at, int count, int[] pairs, int end) {
    for (int lane : sums) {
      boolean isZero = cells[lane] == 0 && rows.isConstant(lane);
      for (int pair = isZero ? end : 0; pair < end; pair += 2) {
        cells[lane + pairs[pair + 1]] += cells[lane + pairs[pair]];
      }
    }
    for (int pair = decimalSums.length == 0 ? end : 0; pair < end; pair += 2) {
      addDecimals(pairs[pair], pairs[pair + 1]);
    }
    int kept = 1;
    long last = cells[at];
    for (int next = 1; next < count; next++) {
      long position = cells[at + next];
      cells[at + kept] = position;
      order[kept] = order[next];
      kept += (int) ((last - position) >>> (Long.SIZE - 1));
      last = position;
    }
    return kept;
  }

  private int foldRowByRow(int[] order, int at, int count) {
    int kept = 0;
    long last = -1;
    for (int next = 0; next < count; next++) {
      long position = cells[at + next];
      int row = order[next];
      if (position != last || !tryFold(row, order, at, kept)) {
        cells[at + kept] = position;
        order[kept++] = row;
      }
      last = position;
    }
    return kept;
  }

  /** Adds a row to its like among the last of those kept so far, which have its position. */
  private boolean tryFold(int row, int[] order, int at, int count) {
    long position = cells[at + count - 1];
    for (int same = count - 1; same >= 0 && cells[at + same] == position; same--) {
      if (isSame(order[same], row)) {
        return tryAdd(row, order[same]);
      }
    }
    return false;
  }

  private boolean hasZeroWeight() {
    long allSigns = -1;
    for (int at = rows.weightsAt(), end = at + rows.size(); at < end; at++) {
      allSigns &= cells[at] | -cells[at];
    }
    return allSigns >= 0;
  }

  private int dropZeros(int[] order, int at, int count) {
    int kept = 0;
    for (int next = 0, weightsAt = rows.weightsAt(); next < count; next++) {
      int row = order[next];
      if (cells[weightsAt + row] != 0 || !isZero(row)) {
        cells[at + kept] = cells[at + next];
        order[kept++] = row;
      }
    }
    return kept;
  }

  private boolean isSame(int row, int other) {
    long difference = 0;
    for (int at : identities) {
      difference |= cells[at + row] ^ cells[at + other];
    }
    return difference == 0;
  }

  /** Rows whose sums would overflow stay apart. */
  private boolean tryAdd(int row, int into) {
    long overflows = 0;
    for (int at : sums) {
      long sum = cells[at + into] + cells[at + row];
      overflows |= (cells[at + into] ^ sum) & (cells[at + row] ^ sum);
      cells[at + into] = sum;
    }
    if (overflows < 0) {
      for (int at : sums) {
        cells[at + into] -= cells[at + row];
      }
      return false;
    }
    addDecimals(row, into);
    return true;
  }

  private void addDecimals(int row, int into) {
    for (int at : decimalSums) {
      cells[at + into] = rows.dictionary().codeOf(decimal(at + into).add(decimal(at + row)));
    }
  }

  private boolean isZero(int row) {
    for (int at : sums) {
      if (cells[at + row] != 0) {
        return false;
      }
    }
    for (int at : decimalSums) {
      if (decimal(at + row).signum() != 0) {
        return false;
      }
    }
    return true;
  }

  private BigDecimal decimal(int cell) {
    return (BigDecimal) requireNonNull(rows.dictionary().cell((int) cells[cell]));
  }
}
