package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Tagged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One shard's rows of a new query version, less those of the last. As objects, both results could
 * outgrow the heap that their state fits in. So they wait encoded, in buckets by hash, and are
 * added up one bucket at a time.
 */
final class Difference {
  private static final int PILE_ROWS_MAX = 32_768;
  private static final long PILE_BYTES_MAX = 4 << 20;
  private static final int BUCKETS = 64;

  private final List<Type> types;
  private final List<Batch> pile = new ArrayList<>();
  private final List<List<Tagged>> buckets =
      Stream.<List<Tagged>>generate(ArrayList::new).limit(BUCKETS).toList();
  private long pileBytes;
  private long encodedBytes;
  private int pileRows;

  /** The next bucket to add up, in a round of {@link #compactSome}. */
  private int compacted;

  Difference(List<Type> types) {
    this.types = types;
  }

  void add(Batch rows) {
    pile.add(rows);
    pileRows += rows.size();
    pileBytes += RowBytes.of(rows);
    if (pileRows >= PILE_ROWS_MAX || pileBytes >= PILE_BYTES_MAX) {
      encodePile();
    }
  }

  long bytes() {
    return encodedBytes + pileBytes;
  }

  boolean isCompacting() {
    return compacted > 0;
  }

  /** Lets go of the rows that have cancelled in one bucket, and the next time in the next. */
  void compactSome() {
    Batch left = take(compacted, BUCKETS);
    if (!left.isEmpty()) {
      put(compacted, left);
    }
    compacted = (compacted + 1) % BUCKETS;
  }

  void clear() {
    buckets.forEach(List::clear);
    pile.clear();
    pileRows = 0;
    pileBytes = 0;
    encodedBytes = 0;
  }

  /** Gives up the rows that have not cancelled in one of so many parts, by hash. */
  Batch take(int part, int parts) {
    encodePile();
    List<Batch> left = new ArrayList<>(List.of(Batch.empty(types)));
    for (List<Tagged> bucket :
        buckets.subList(part * BUCKETS / parts, (part + 1) * BUCKETS / parts)) {
      if (!bucket.isEmpty()) {
        left.add(Folding.consolidate(Batch.concat(bucket.stream().map(Tagged::rows).toList())));
        encodedBytes -= bucket.stream().mapToLong(Tagged::sizeBytes).sum();
        bucket.clear();
      }
    }
    return Batch.concat(left);
  }

  private void encodePile() {
    if (pileRows > 0) {
      Batch rows = Batch.concat(pile);
      // The ring takes a hash's highest bits, and a consolidation its lowest.
      Buckets places =
          new Buckets(
              Arrays.stream(Hashing.hash(rows.columns(), rows.size()))
                  .mapToInt(hash -> (int) (hash >>> 32) & (BUCKETS - 1))
                  .toArray(),
              BUCKETS);
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        if (places.size(bucket) > 0) {
          put(bucket, places.take(rows, bucket));
        }
      }
    }
    pile.clear();
    pileRows = 0;
    pileBytes = 0;
  }

  private void put(int bucket, Batch rows) {
    Tagged encoded = Tagged.of(0, rows);
    buckets.get(bucket).add(encoded);
    encodedBytes += encoded.sizeBytes();
  }
}
