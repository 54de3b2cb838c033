package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Cuts a workspace's changes into parts that each fit in one epoch. */
final class CommitParts {
  /** A part of a large commit takes less memory than the largest whole one. */
  private static final int PARTS_FOR_EACH_WHOLE = 8;

  private final List<Draft> drafts;
  private final Memory memory;

  CommitParts(List<Draft> drafts, Memory memory) {
    this.drafts = drafts;
    this.memory = memory;
  }

  private static Database.Write write(Relation.Table table, Mutation change) {
    return new Database.Write(Optional.empty(), table, change, false, Optional.empty(), true);
  }

  /** All the changes as one part, unless there are too many. The share pays for what is held. */
  Optional<List<Database.Write>> whole(ClientMemory.Share share) {
    Part all = new Part();
    for (Draft draft : drafts) {
      draft.scan(change -> {
        if (all.isWithin(1)) {
          share.grow(RowBytes.of(change.rows()));
          all.add(draft, change.rows());
        }
      });
    }
    return all.isWithin(1) ? Optional.of(all.take()) : Optional.empty();
  }

  void forEach(Consumer<List<Database.Write>> action) {
    Part part = new Part();
    for (Draft draft : drafts) {
      draft.scan(change -> {
        Batch rows = change.rows();
        for (int from = 0; from < rows.size(); ) {
          int to =
              RowBytes.endOfRun(rows, from, memory.wholeWriteBytesMax() / PARTS_FOR_EACH_WHOLE);
          part.add(draft, rows.slice(from, to));
          from = to;
          if (!part.isWithin(PARTS_FOR_EACH_WHOLE)) {
            action.accept(part.take());
          }
        }
      });
    }
    if (part.rowCount > 0) {
      action.accept(part.take());
    }
  }

  private final class Part {
    private final Map<Draft, List<Batch>> rows = new LinkedHashMap<>();
    private long rowCount;
    private long bytes;

    void add(Draft draft, Batch more) {
      rows.computeIfAbsent(draft, _ -> new ArrayList<>()).add(more);
      rowCount += more.size();
      bytes += RowBytes.of(more);
    }

    boolean isWithin(int divisor) {
      return rowCount <= memory.wholeWriteRowsMax() / divisor
          && bytes <= memory.wholeWriteBytesMax() / divisor;
    }

    List<Database.Write> take() {
      List<Database.Write> writes = new ArrayList<>();
      rows.forEach(
          (draft, all) -> writes.add(write(draft.table(), new CompareAndSet(Batch.concat(all)))));
      rows.clear();
      rowCount = 0;
      bytes = 0;
      return writes;
    }
  }
}
