package dev.dunlin.checkpoint;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The rows of one store during a compaction. If they outgrow memory, they are spilled in partitions
 * by hash, so that rows which fold together meet, and each partition is folded by itself.
 */
final class Pile {
  private static final int CHUNK_ROWS_MAX = 16_384;

  private record Extent(long offset, int length, int checksum) {}

  private final long store;
  private final int sumCount;
  private final List<Batch> held = new ArrayList<>();
  private long heldBytes;
  private long storedBytes;

  /** Empty if nothing was spilled. */
  private final List<Deque<Extent>> partitions = new ArrayList<>();

  Pile(long store, int sumCount) {
    this.store = store;
    this.sumCount = sumCount;
  }

  /** All the store's chunks are counted before the first is added. */
  void count(int chunkBytes) {
    storedBytes += chunkBytes;
  }

  long heldBytes() {
    return heldBytes;
  }

  boolean hasSpilled() {
    return !partitions.isEmpty();
  }

  void add(Batch rows, int encodedBytes) {
    if (!rows.isEmpty()) {
      held.add(rows);
      // The estimate leaves out what text takes.
      heldBytes += rows.estimatedBytes() + encodedBytes;
    }
  }

  void spill(Disk disk, String file, long partitionBytes) {
    Batch rows = takeHeld();
    while (partitions.size() < Math.ceilDiv(storedBytes, partitionBytes)) {
      partitions.add(new ArrayDeque<>());
    }
    long[] hashes = Hashing.hash(rows.columns().subList(0, rows.width() - sumCount), rows.size());
    int[] places = new int[rows.size()];
    for (int row = 0; row < places.length; row++) {
      // Mixed again, since a shard's keys all hash to one range, and folding uses the hash too.
      places[row] = (int) (((Hashing.combine(hashes[row], 1) >>> 32) * partitions.size()) >>> 32);
    }
    Buckets buckets = new Buckets(places, partitions.size());
    WireWriter out = new WireWriter();
    int[] starts = new int[partitions.size() + 1];
    for (int partition = 0; partition < partitions.size(); partition++) {
      if (buckets.size(partition) > 0) {
        BatchCodec.write(buckets.take(rows, partition), out);
      }
      starts[partition + 1] = out.size();
    }
    byte[] bytes = out.toBytes();
    long offset = disk.size(file);
    for (int partition = 0; partition < partitions.size(); partition++) {
      int start = starts[partition];
      int length = starts[partition + 1] - start;
      if (length > 0) {
        partitions
            .get(partition)
            .add(new Extent(offset + start, length, Label.checksumOf(bytes, start, length)));
      }
    }
    disk.append(file, bytes);
  }

  /**
   * Reads back about {@code budgetBytes} of the last partition. Writes it out if that was the
   * whole, and otherwise folds what has come, so that one row repeated often takes little room.
   *
   * @return false if the spill is damaged
   */
  boolean foldSpilled(Disk disk, String file, long budgetBytes, DeltaWriter out) {
    Deque<Extent> extents = partitions.getLast();
    long limit = heldBytes + Math.max(heldBytes, budgetBytes);
    while (!extents.isEmpty() && heldBytes < limit) {
      Extent extent = extents.removeFirst();
      byte[] bytes = disk.read(file, extent.offset(), extent.length());
      if (Label.checksumOf(bytes) != extent.checksum()) {
        return false;
      }
      add(BatchCodec.read(new WireReader(bytes)), bytes.length);
    }
    if (extents.isEmpty()) {
      partitions.removeLast();
      foldHeld(out);
    } else {
      held.add(Folding.fold(takeHeld(), sumCount));
      heldBytes = held.getFirst().estimatedBytes();
    }
    return true;
  }

  void foldHeld(DeltaWriter out) {
    if (!held.isEmpty()) {
      Batch rows = Folding.fold(takeHeld(), sumCount);
      for (int from = 0; from < rows.size(); from += CHUNK_ROWS_MAX) {
        out.add(
            Chunk.of(
                store, sumCount, rows.slice(from, Math.min(rows.size(), from + CHUNK_ROWS_MAX))));
      }
    }
  }

  private Batch takeHeld() {
    Batch rows = Batch.concat(List.copyOf(held));
    held.clear();
    heldBytes = 0;
    return rows;
  }
}
