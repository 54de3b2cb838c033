package dev.dunlin.checkpoint;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.RunInfo;
import dev.dunlin.segment.RunStream;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/**
 * Reads the deltas of data format 4, and turns them into segments. Such a delta is unsorted
 * <em>chunks</em>, each a batch of one store, and then their index.
 *
 * <p>A shard converts them when it is opened, some at a time. Each outcome replaces its inputs as a
 * merge's does, only once it is synced, so a crash loses nothing.
 */
final class Format4 implements RunStream {
  /** How long the indexes of the deltas that are converted together may be, to bound the memory. */
  private static final int INDEX_BYTES_MAX = 1 << 20;

  private record Chunk(
      Delta delta, long store, int sumCount, long offset, int length, int checksum) {}

  private final Host host;
  private final Sieve sieve;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private final List<RunInfo> runs = new ArrayList<>();

  Format4(Host host, List<Delta> deltas, Sieve sieve) {
    this.host = host;
    this.sieve = sieve;
    deltas.stream()
        .flatMap(delta -> index(host, delta).stream())
        .filter(chunk -> sieve.isConverted(chunk.store()))
        .sorted(Comparator.comparingLong(chunk -> sieve.storeFor(chunk.store())))
        .forEach(chunks::add);
  }

  /** The neighbours in a tiling that are to be converted next, if any. */
  static List<Delta> nextInputs(List<Delta> tiling) {
    List<Delta> inputs = new ArrayList<>();
    long indexBytes = 0;
    for (Delta delta : tiling) {
      if (delta.span().isFormat4() && indexBytes < INDEX_BYTES_MAX) {
        inputs.add(delta);
        indexBytes += delta.label().indexLength();
      } else if (!inputs.isEmpty()) {
        break;
      }
    }
    return inputs;
  }

  static void read(Host host, Delta delta, LongPredicate stores, BiConsumer<Long, Batch> out) {
    for (Chunk chunk : index(host, delta)) {
      if (stores.test(chunk.store())) {
        out.accept(chunk.store(), rows(host, chunk));
      }
    }
  }

  @Override
  public boolean isDone() {
    return chunks.isEmpty();
  }

  /** Makes one run, of as many rows as a memtable has. A merge joins a store's runs afterwards. */
  @Override
  public List<byte[]> advance() {
    SegmentSettings settings = host.settings.segments();
    Chunk first = chunks.getFirst();
    long store = sieve.storeFor(first.store());
    Layout layout = sieve.layoutOf(store).withSums(Math.max(0, first.sumCount()));
    List<Batch> parts = new ArrayList<>();
    long bytes = 0;
    while (!isDone()
        && sieve.storeFor(chunks.getFirst().store()) == store
        && bytes < settings.memtableBytes()) {
      Chunk chunk = chunks.removeFirst();
      parts.add(
          layout.placement().select(sieve.convert(chunk.store(), rows(host, chunk)), sieve::holds));
      bytes += RowBytes.onHeap(parts.getLast());
    }
    EncodedRun run = EncodedRun.of(store, layout, Batch.concat(parts), settings);
    runs.add(run.info());
    return List.of(run.bytes().array());
  }

  @Override
  public List<RunInfo> runs() {
    return runs;
  }

  private static List<Chunk> index(Host host, Delta delta) {
    Label label = delta.label();
    WireReader in =
        checked(
            host,
            delta,
            label.length() - label.indexLength(),
            label.indexLength(),
            label.indexChecksum());
    List<Chunk> chunks = new ArrayList<>();
    for (long offset = 0; in.remaining() > 0; offset += chunks.getLast().length()) {
      chunks.add(new Chunk(delta, in.readLong(), in.readInt(), offset, in.readInt(), in.readInt()));
    }
    return chunks;
  }

  private static Batch rows(Host host, Chunk chunk) {
    return BatchCodec.read(
        checked(host, chunk.delta(), chunk.offset(), chunk.length(), chunk.checksum()));
  }

  private static WireReader checked(Host host, Delta delta, long offset, int length, int checksum) {
    byte[] bytes = delta.read(host, offset, length).orElse(null);
    if (bytes == null || Label.checksumOf(bytes) != checksum) {
      host.damaged.accept(delta);
      throw new DamagedSegmentError(delta.file() + " is damaged");
    }
    return new WireReader(bytes);
  }
}
