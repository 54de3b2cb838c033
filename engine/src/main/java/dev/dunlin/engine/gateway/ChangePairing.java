package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Replaces;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Turns one version's weighted rows into what a subscriber is told: the pair for a key becomes one
 * replace.
 */
final class ChangePairing {
  private static final int PART_ROWS_MAX = 16_384;

  private final int queryVersion;
  private final long version;
  private final ChangeCause cause;
  private final boolean endsVersion;
  private final Batch rows;
  private final List<ChangeOp> ops;
  private final int[] picked;

  /** How many of the picked rows have been given in full. */
  private int done;

  private long copiesGiven;

  /** Whether each of the rows is given once, in their own order. */
  private boolean isInOrder;

  /** Unless it {@code endsVersion}, more rows follow. */
  ChangePairing(
      Relation relation,
      long version,
      int queryVersion,
      List<Batch> parts,
      ChangeCause cause,
      boolean endsVersion,
      boolean hidesFailedRows) {
    this.endsVersion = endsVersion;
    this.queryVersion = queryVersion;
    this.version = version;
    this.cause = cause;
    Batch all = parts.isEmpty() ? Batch.empty(relation.types()) : Batch.concat(parts);
    ops = new ArrayList<>(all.size());
    if (!all.hasDeletes() && !all.hasErrors()) {
      // The usual case: the shards have found every replace, so nothing is left to cancel or pair.
      picked = new int[all.size()];
      rows = sayAsMarked(all);
      return;
    }
    Batch replaces = all.where(row -> all.weights()[row] == Replaces.WEIGHT);
    Batch net = Folding.consolidate(all.where(row -> all.weights()[row] != Replaces.WEIGHT));
    Batch others = hidesFailedRows ? blanked(net, relation.types()) : net;
    picked = new int[others.size() + replaces.size()];
    pair(others, relation.key(), cause == ChangeCause.EXPIRY ? ChangeOp.EXPIRE : ChangeOp.DELETE);
    for (int row = others.size(); row < picked.length; row++) {
      say(ChangeOp.REPLACE, row);
    }
    rows =
        replaces.isEmpty()
            ? others
            : Batch.concat(List.of(others, Batch.inserts(replaces.columns(), replaces.size())));
  }

  /**
   * The next part, until one is complete. Deletes come first. Parts are made as they are read,
   * because one row may stand for billions of copies.
   */
  Changes next() {
    if (isInOrder && ops.size() <= PART_ROWS_MAX && done == 0) {
      done = ops.size();
      return new Changes(version, queryVersion, ops, cause, rows, endsVersion);
    }
    List<ChangeOp> partOps = new ArrayList<>();
    int[] part = new int[Math.min(PART_ROWS_MAX, ops.size() - done)];
    while (done < ops.size() && partOps.size() < PART_ROWS_MAX) {
      if (partOps.size() == part.length) {
        part = Arrays.copyOf(part, part.length * 2);
      }
      part[partOps.size()] = picked[done];
      partOps.add(ops.get(done));
      if (++copiesGiven == Math.abs(rows.weights()[picked[done]])) {
        copiesGiven = 0;
        done++;
      }
    }
    return new Changes(
        version,
        queryVersion,
        partOps,
        cause,
        rows.gather(part, 0, partOps.size()),
        endsVersion && isDone());
  }

  boolean isDone() {
    return done == ops.size();
  }

  /** Gives the rows with the number of copies of each as its weight. */
  private Batch sayAsMarked(Batch all) {
    long[] copies = all.weights().clone();
    for (int row = 0; row < copies.length; row++) {
      if (copies[row] != Replaces.WEIGHT) {
        say(ChangeOp.INSERT, row);
      }
    }
    isInOrder = ops.isEmpty() || ops.size() == copies.length;
    for (int row = 0; row < copies.length; row++) {
      if (copies[row] == Replaces.WEIGHT) {
        say(ChangeOp.REPLACE, row);
        copies[row] = 1;
      }
      isInOrder &= copies[row] == 1;
    }
    return all.withWeights(copies);
  }

  /** Every cell of a row in error becomes that error. */
  private static Batch blanked(Batch rows, List<Type> types) {
    if (IntStream.range(0, rows.size()).noneMatch(row -> Marks.isError(rows.worstMark(row)))) {
      return rows;
    }
    BatchBuilder blanked = new BatchBuilder(types, rows.size());
    for (int row = 0; row < rows.size(); row++) {
      byte mark = rows.worstMark(row);
      if (Marks.isError(mark)) {
        IntStream.range(0, types.size()).forEach(c -> blanked.column(c).addMark(mark));
        blanked.endRow(rows.weights()[row]);
      } else {
        blanked.addFrom(rows, row, rows.weights()[row]);
      }
    }
    return blanked.build();
  }

  private void pair(Batch rows, Optional<List<Integer>> key, ChangeOp removal) {
    long[] weights = rows.weights();
    int size = weights.length;
    Batch keys = rows.withColumns(key.map(rows::columns).orElse(rows.columns()));
    int[] first = Grouping.firstRows(keys.columns(), size);
    long[] removed = new long[size];
    long[] added = new long[size];
    boolean[] standsAlone = new boolean[size];
    for (int row = 0; row < size; row++) {
      // A subscriber sees a failed cell as NULL, so a NULL in the key names no row to replace.
      standsAlone[row] =
          Marks.isError(rows.worstMark(row))
              && (key.isEmpty() || keys.worstMark(row) != Marks.VALUE);
      if (!standsAlone[row]) {
        (weights[row] < 0 ? removed : added)[first[row]] += Math.abs(weights[row]);
      }
    }
    IntPredicate isPaired =
        row -> !standsAlone[row] && removed[first[row]] == 1 && added[first[row]] == 1;
    for (int row = 0; row < size; row++) {
      if (weights[row] < 0 && !isPaired.test(row)) {
        say(standsAlone[row] ? ChangeOp.CLEAR : removal, row);
      }
    }
    for (int row = 0; row < size; row++) {
      if (weights[row] > 0) {
        say(
            Marks.isError(rows.worstMark(row))
                ? ChangeOp.ERROR
                : isPaired.test(row) ? ChangeOp.REPLACE : ChangeOp.INSERT,
            row);
      }
    }
  }

  private void say(ChangeOp op, int row) {
    picked[ops.size()] = row;
    ops.add(op);
  }
}
