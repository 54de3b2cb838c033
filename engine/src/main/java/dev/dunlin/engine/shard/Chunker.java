package dev.dunlin.engine.shard;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Encodes rows as chunks of about a megabyte at most, one chunk at a time. */
final class Chunker {
  private static final long CHUNK_BYTES_MAX = 1 << 20;

  private record Rows(long store, int sumCount, Batch batch) {}

  private final Deque<Rows> waiting = new ArrayDeque<>();
  private final List<Chunk> chunks = new ArrayList<>();

  /** How many rows of the first waiting batch are encoded. */
  private int done;

  private long bytes;

  void add(long store, int sumCount, Batch rows) {
    if (!rows.isEmpty()) {
      waiting.addLast(new Rows(store, sumCount, rows));
    }
  }

  boolean hasWork() {
    return !waiting.isEmpty();
  }

  /** Encodes one chunk, and says how many rows it has. */
  int advance() {
    Rows rows = waiting.getFirst();
    Batch slice = rows.batch().slice(done, RowBytes.endOfRun(rows.batch(), done, CHUNK_BYTES_MAX));
    chunks.add(Chunk.of(rows.store(), rows.sumCount(), slice));
    bytes += chunks.getLast().encodedRows().array().length;
    done += slice.size();
    if (done == rows.batch().size()) {
      waiting.removeFirst();
      done = 0;
    }
    return slice.size();
  }

  /** Of the chunks. */
  long bytes() {
    return bytes;
  }

  List<Chunk> chunks() {
    return chunks;
  }
}
