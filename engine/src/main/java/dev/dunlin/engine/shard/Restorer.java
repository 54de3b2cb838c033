package dev.dunlin.engine.shard;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.rules.Rules;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;

/** Puts a checkpoint's chunks back into a shard's state, a slice at a time. */
final class Restorer {
  private static final int TURN_ROWS = 16_384;

  /** What a chunk costs before its first row, counted in rows. */
  private static final int CHUNK_COST_ROWS = 16;

  private final Tables tables;
  private final ShardFlow flow;
  private final History history;
  private final Rules rules;
  private final ShardSieve sieve;
  private final Iterator<Chunk> chunks;
  private long store;
  private Batch rows = Batch.empty(List.of());
  private int done;

  /** The sieve is that of the cut that is being loaded. */
  Restorer(Tables tables, ShardFlow flow, History history, ShardSieve sieve, List<Chunk> chunks) {
    this.tables = tables;
    this.flow = flow;
    this.history = history;
    this.sieve = sieve;
    rules = sieve.rules();
    this.chunks = chunks.iterator();
  }

  /** Loads a few milliseconds' worth of rows, and says whether any may be left. */
  boolean advance(LongConsumer loadedBytes) {
    int budgetRows = TURN_ROWS;
    while (budgetRows > 0) {
      if (done < rows.size()) {
        Batch slice = rows.slice(done, Math.min(rows.size(), done + TURN_ROWS));
        load(sieve.keep(store, slice));
        loadedBytes.accept(RowBytes.onHeap(slice));
        done += slice.size();
        budgetRows -= slice.size();
      } else if (chunks.hasNext()) {
        begin(chunks.next());
        budgetRows -= CHUNK_COST_ROWS;
      } else {
        return false;
      }
    }
    return true;
  }

  private void begin(Chunk chunk) {
    store = chunk.store();
    if (Store.of(store) == Store.HISTORY) {
      history.load(chunk);
    } else if (sieve.isLive(store)) {
      rows = chunk.rows();
      done = 0;
    }
  }

  private void load(Batch slice) {
    switch (Store.of(store)) {
      case OUTCOMES -> tables.producers.loadOutcomes(slice);
      case FORGOTTEN -> tables.producers.loadForgotten(slice);
      case TABLE, TOMBSTONES, CLOCK, SOURCE_PLACES -> tables.load(store, slice, rules.catalog());
      case OPERATOR -> flow.load(rules.plan(), Store.idOf(store), slice);
      case HISTORY -> throw new IllegalStateException("history is loaded by whole chunks");
    }
  }
}
