package dev.dunlin.operators.join;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pairs some rows of one side of a join with rows of the other, a slice at a time. */
final class Probe {
  static final int PAIRS_MAX = 2048;

  private static final int[] NO_ROWS = {};

  final Batch rows;

  /** For each row, the weight of the rows that it has matched so far. */
  final long[] matches;

  private final JoinSpec spec;
  private final JoinSide own;
  private final Iterator<Partners> sets;
  private long @Nullable [] enough;
  private @Nullable Partners partners;

  /** For each row, the partner to try it with next. */
  private int[] cursors = NO_ROWS;

  /** Rows that may stop early take turns that start short, so that they try few pairs too many. */
  private int turnPairs = PAIRS_MAX;

  private int row;
  private int[] pairedRows = NO_ROWS;
  private int[] pairedIds = NO_ROWS;
  private long pairsGained;

  Probe(JoinSpec spec, JoinSide own, Batch rows, Iterator<Partners> sets) {
    this.spec = spec;
    this.own = own;
    this.rows = rows;
    this.sets = sets;
    matches = new long[own.standsAlone() ? rows.size() : 0];
  }

  /** Lets a row stop once it has matched its weight here. The partners' weights are above zero. */
  Probe stoppingAt(long[] weights) {
    enough = weights;
    turnPairs = 1;
    return this;
  }

  /** Whether more may be left. It ends the current slice. */
  boolean hasMore() {
    while (!hasMoreInSet()) {
      if (allHaveEnough() || !sets.hasNext()) {
        return false;
      }
      partners = sets.next();
      cursors = own.headsIn(partners, rows);
      row = 0;
      if (partners.isPause()) {
        break;
      }
    }
    return true;
  }

  /**
   * Tries up to {@link #PAIRS_MAX} more pairs, and says how many. Those that match become the
   * current slice.
   */
  int nextSlice() {
    Partners others = requireNonNull(partners);
    IntArrayList tried = new IntArrayList(cursors.length - row);
    IntArrayList ids = new IntArrayList(cursors.length - row);

    for (int next = row; next < cursors.length && ids.size() < PAIRS_MAX; next++) {
      int end = hasEnough(next) ? 0 : Math.min(PAIRS_MAX, ids.size() + turnPairs);
      while (cursors[next] != Partners.NONE && ids.size() < end) {
        pairsGained += (rows.weights()[next] ^ others.weight(cursors[next])) < 0 ? -1 : 1;
        tried.add(next);
        ids.add(cursors[next]);
        cursors[next] = others.next(cursors[next]);
      }
    }
    turnPairs = Math.min(PAIRS_MAX, 2 * turnPairs);
    pairedRows = exactly(tried);
    pairedIds = exactly(ids);
    if (spec.condition != null) {
      int[] matched = spec.condition.select(conditionInput(others));
      pairedRows = pick(pairedRows, matched);
      pairedIds = pick(pairedIds, matched);
    }
    for (int pair = 0; pair < pairedRows.length && own.standsAlone(); pair++) {
      matches[pairedRows[pair]] += others.weight(pairedIds[pair]);
    }
    return ids.size();
  }

  /** The pairs that it has tried, of which those with a deleted row count as minus one. */
  long pairsGained() {
    return pairsGained;
  }

  /** Adds to each partner in the current slice the weight of the rows that it is paired with. */
  void countPartners(IntLongHashMap matchesById) {
    for (int pair = 0; pair < pairedIds.length; pair++) {
      matchesById.addTo(pairedIds[pair], rows.weights()[pairedRows[pair]]);
    }
  }

  /** Gives the current slice as joined rows. */
  void emitPairs(Consumer<Batch> out) {
    int size = pairedRows.length;
    if (size == 0) {
      return;
    }
    Batch others = requireNonNull(partners).read(pairedIds);
    long[] weights = new long[size];
    try {
      for (int pair = 0; pair < size; pair++) {
        weights[pair] =
            Math.multiplyExact(rows.weights()[pairedRows[pair]], others.weights()[pair]);
      }
    } catch (ArithmeticException _) {
      // This fails a one-off query. A view's plan caps its weights before they can get here.
      throw Marks.exception(Marks.tooManyCopies());
    }
    boolean eachRowOnce = pairsEachRowOnce();
    List<Column> columns = new ArrayList<>(rows.width() + others.width());
    for (Column column : rows.columns()) {
      columns.add(eachRowOnce ? column : column.gather(pairedRows, 0, size));
    }
    columns.addAll(own.isLeft() ? columns.size() : 0, others.columns());
    out.accept(new Batch(columns, weights));
  }

  private boolean hasMoreInSet() {
    while (row < cursors.length && (cursors[row] == Partners.NONE || hasEnough(row))) {
      row++;
    }
    return row < cursors.length;
  }

  private boolean hasEnough(int at) {
    return enough != null && matches[at] >= enough[at];
  }

  private boolean allHaveEnough() {
    return enough != null && IntStream.range(0, rows.size()).allMatch(this::hasEnough);
  }

  private boolean pairsEachRowOnce() {
    int pair = 0;
    while (pair < pairedRows.length && pairedRows[pair] == pair) {
      pair++;
    }
    return pair == pairedRows.length && pair == rows.size();
  }

  private Batch conditionInput(Partners others) {
    List<Column> columns = new ArrayList<>();
    for (int column : own.conditionColumns()) {
      columns.add(rows.column(column).gather(pairedRows, 0, pairedRows.length));
    }
    int at = own.isLeft() ? columns.size() : 0;
    for (int column : spec.other(own).conditionColumns()) {
      columns.add(at++, others.column(pairedIds, column));
    }
    return Batch.inserts(columns, pairedRows.length);
  }

  private static int[] exactly(IntArrayList values) {
    return values.size() == values.buffer.length ? values.buffer : values.toArray();
  }

  private static int[] pick(int[] values, int[] places) {
    int[] picked = new int[places.length];
    for (int i = 0; i < places.length; i++) {
      picked[i] = values[places[i]];
    }
    return picked;
  }
}
