package dev.dunlin.checkpoint;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.disk.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads and checks the chunks of some stores in a run of deltas, a bounded step at a time. */
final class ChunkScan {
  private final Disk disk;
  private final List<Delta> deltas;
  private final LongPredicate stores;
  private int deltaAt;
  private @Nullable List<ChunkIndex.Entry> entries;
  private int entryAt;

  /** The first {@code skipped} chunks of the first delta are left out, whatever their stores. */
  ChunkScan(Disk disk, List<Delta> deltas, LongPredicate stores, int skipped) {
    this.disk = disk;
    this.deltas = deltas;
    this.stores = stores;
    entryAt = skipped;
  }

  static ChunkScan ofAll(Disk disk, Delta delta) {
    return new ChunkScan(disk, List.of(delta), _ -> true, 0);
  }

  boolean isDone() {
    return deltaAt == deltas.size();
  }

  /** How many chunks of the present delta are behind. */
  int passed() {
    return entryAt;
  }

  /** Reads about {@code budgetBytes}. What comes before any damage is still added to the list. */
  void next(long budgetBytes, List<Chunk> into) throws Delta.DamagedException {
    long left = budgetBytes;
    while (left > 0 && !isDone()) {
      Delta delta = deltas.get(deltaAt);
      List<ChunkIndex.Entry> index = entries;
      if (index == null) {
        entries = ChunkIndex.read(disk, delta);
        left -= Header.BYTES + delta.label().indexLength();
      } else if (entryAt == index.size()) {
        deltaAt++;
        entries = null;
        entryAt = 0;
      } else if (stores.test(index.get(entryAt).store())) {
        left -= readNeighbours(delta, index, left, into);
      } else {
        entryAt++;
      }
    }
  }

  /** Takes the wanted chunks that lie side by side in one read, and says how long that was. */
  private int readNeighbours(
      Delta delta, List<ChunkIndex.Entry> index, long budgetBytes, List<Chunk> into)
      throws Delta.DamagedException {
    long start = index.get(entryAt).offset();
    int length = index.get(entryAt).length();
    int end = entryAt + 1;
    while (end < index.size()
        && index.get(end).length() <= budgetBytes - length
        && stores.test(index.get(end).store())) {
      length += index.get(end++).length();
    }
    byte[] bytes = delta.read(disk, start, length);
    for (; entryAt < end; entryAt++) {
      ChunkIndex.Entry entry = index.get(entryAt);
      int from = (int) (entry.offset() - start);
      byte[] rows =
          entry.length() == length ? bytes : Arrays.copyOfRange(bytes, from, from + entry.length());
      if (Label.checksumOf(rows) != entry.checksum()) {
        throw new Delta.DamagedException(delta);
      }
      into.add(new Chunk(entry.store(), entry.sumCount(), new Bytes(rows)));
    }
    return length;
  }
}
