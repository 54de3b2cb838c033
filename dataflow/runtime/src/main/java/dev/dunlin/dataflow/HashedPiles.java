package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Folds more rows than one turn may. Rows that fold together have one hash, and so come into one
 * pile, and each pile is folded by itself.
 */
final class HashedPiles {
  private static final int PILE_BITS = 7;

  /** A pile is folded when it has grown by this factor, so few rows are folded many times. */
  private static final int GROWTH = 4;

  private static final int SMALL_PILE_ROWS = 256;

  private static final class Pile {
    final List<Batch> batches = new ArrayList<>();
    long rowCount;
    long foldedRowCount;
  }

  private final List<Pile> piles = Stream.generate(Pile::new).limit(1 << PILE_BITS).toList();
  private final int sumCount;

  HashedPiles(int sumCount) {
    this.sumCount = sumCount;
  }

  /** Also folds up to about twice as many rows as it is given, which keeps up with their growth. */
  void add(Batch rows) {
    long[] hashes = Hashing.hash(rows.columns().subList(0, rows.width() - sumCount), rows.size());
    int[] pileOfRow = new int[hashes.length];
    Arrays.setAll(pileOfRow, row -> (int) (hashes[row] >>> (Long.SIZE - PILE_BITS)));
    Buckets buckets = new Buckets(pileOfRow, piles.size());
    long budgetRows = 2L * rows.size();
    for (int number = 0; number < piles.size(); number++) {
      Pile pile = piles.get(number);
      if (buckets.size(number) > 0) {
        pile.batches.add(buckets.take(rows, number));
        pile.rowCount += buckets.size(number);
      }
      if (budgetRows > 0 && pile.rowCount > GROWTH * (pile.foldedRowCount + SMALL_PILE_ROWS)) {
        budgetRows -= fold(pile);
      }
    }
  }

  /** Folds a pile that needs it, and says how many rows that had. Gives 0 if all are folded. */
  long foldNext() {
    for (Pile pile : piles) {
      if (pile.rowCount > pile.foldedRowCount) {
        return fold(pile);
      }
    }
    return 0;
  }

  /** All the rows, with no two that fold together. */
  List<Batch> folded() {
    piles.stream().filter(pile -> pile.rowCount > pile.foldedRowCount).forEach(this::fold);
    return piles.stream().flatMap(pile -> pile.batches.stream()).toList();
  }

  private long fold(Pile pile) {
    long rowCount = pile.rowCount;
    Batch folded = Folding.fold(Batch.concat(pile.batches), sumCount);
    pile.batches.clear();
    pile.batches.add(folded);
    pile.rowCount = folded.size();
    pile.foldedRowCount = folded.size();
    return rowCount;
  }
}
