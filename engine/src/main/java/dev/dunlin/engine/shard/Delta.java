package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.Intake;
import dev.dunlin.engine.rules.Rules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What entered one shard's state between two cuts. Rows are encoded as they pile up, so few of them
 * stay on the heap as objects, and little is left to do at the cut.
 */
final class Delta {
  private static final int PILE_ROWS_MAX = 4096;
  private static final long PILE_BYTES_MAX = 1 << 20;
  private static final int TURN_ROWS = 4096;

  /** What a step costs before its first row, counted in rows. */
  private static final int STEP_COST_ROWS = 16;

  private static final class Pile {
    final List<Batch> batches = new ArrayList<>();
    long rowCount;
    long bytes;
  }

  final long after;
  final Intake intake;

  /** The cut, once its epoch is closed. */
  long through = Long.MAX_VALUE;

  private final Chunker chunker = new Chunker();
  private final Map<Long, Pile> piles = new LinkedHashMap<>();
  private final List<History.Entry> watched = new ArrayList<>();

  /** Of the piles and the watched changes. */
  private long heldBytes;

  private @Nullable Rules rulesOfCut;

  Delta(long after) {
    this.after = after;
    intake =
        new Intake(
            (store, sumCount, rows) -> chunker.add(Store.OPERATOR.number(store), sumCount, rows));
  }

  /** Adds weighted rows, which keep their order. */
  void add(long store, Batch rows) {
    Pile pile = piles.computeIfAbsent(store, _ -> new Pile());
    pile.batches.add(rows);
    pile.rowCount += rows.size();
    long bytes = RowBytes.onHeap(rows);
    pile.bytes += bytes;
    heldBytes += bytes;
    if (pile.rowCount >= PILE_ROWS_MAX || pile.bytes >= PILE_BYTES_MAX) {
      empty(store, pile);
    }
  }

  void add(History.Entry changes) {
    watched.add(changes);
    heldBytes += changes.changes().sizeBytes();
  }

  /** The cut's epoch has finished, so nothing more will be added. */
  void end(Rules rules) {
    rulesOfCut = rules;
    intake.end();
    piles.forEach(this::empty);
    // Nobody can resume from before an epoch in which nothing was watched.
    if (!rules.watches().byRelation().isEmpty()) {
      chunker.add(Store.HISTORY.number(through), Section.NO_FOLD, History.rows(after, watched));
    }
  }

  long bytes() {
    return chunker.bytes() + intake.bytes() + heldBytes;
  }

  boolean hasWork() {
    return chunker.hasWork() || intake.hasWork();
  }

  /** Does about a millisecond of the work that is due. */
  void advance() {
    long workRows = 0;
    while (workRows < TURN_ROWS && hasWork()) {
      workRows += STEP_COST_ROWS + (chunker.hasWork() ? chunker.advance() : intake.advance());
    }
  }

  /** All its chunks, once it has ended and has no work left. */
  List<Chunk> chunks() {
    Rules rules = requireNonNull(rulesOfCut);
    return chunker.chunks().stream()
        .filter(chunk -> Store.isLive(chunk.store(), rules, after))
        .toList();
  }

  private void empty(long store, Pile pile) {
    if (pile.rowCount > 0) {
      chunker.add(store, 0, Batch.concat(pile.batches));
      pile.batches.clear();
      pile.rowCount = 0;
      heldBytes -= pile.bytes;
      pile.bytes = 0;
    }
  }
}
