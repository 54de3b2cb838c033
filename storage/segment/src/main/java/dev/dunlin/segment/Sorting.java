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
    int count = 0;
    long last = -1;
    for (int next = start; next < end; next++) {
      long position = cells[at + next];
      int row = order[next];
      if (position != last || !tryFold(row, order, at, count)) {
        cells[at + count] = position;
        order[count++] = row;
      }
      last = position;
    }
    return hasZeroWeight() ? dropZeros(order, at, count) : count;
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
    for (int at : decimalSums) {
      cells[at + into] = rows.dictionary().codeOf(decimal(at + into).add(decimal(at + row)));
    }
    return true;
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
