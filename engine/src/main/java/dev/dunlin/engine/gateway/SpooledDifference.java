package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A view's new rows less its old ones, where neither need fit in memory. They wait on disk in
 * buckets by the hash of the key, and are added up one bucket at a time. Any thread may call.
 */
final class SpooledDifference implements AutoCloseable {
  static final int BUCKETS = 256;

  private record Chunk(long place, boolean isOld) {}

  private final Relation view;
  private final Spool spool;
  private final long bucketBytesMax;
  private final List<List<Chunk>> buckets =
      Stream.<List<Chunk>>generate(ArrayList::new).limit(BUCKETS).toList();

  SpooledDifference(Relation view, Spool spool, long bucketBytesMax) {
    this.view = view;
    this.spool = spool;
    this.bucketBytesMax = bucketBytesMax;
  }

  /** Throws an error for the client if the disk has no room. */
  synchronized void add(Batch rows, boolean isOld) {
    long[] hashes = Hashing.hash(view.key().map(rows::columns).orElse(rows.columns()), rows.size());
    // A scan goes by a hash's lowest bits, and the ring by its highest.
    Buckets places =
        new Buckets(
            Arrays.stream(hashes).mapToInt(hash -> (int) (hash >>> 32) & (BUCKETS - 1)).toArray(),
            BUCKETS);
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      if (places.size(bucket) > 0) {
        buckets.get(bucket).add(new Chunk(spool.end(), isOld));
        spool.add(BatchCodec.encode(places.take(rows, bucket)));
      }
    }
  }

  synchronized void forgetNewRows() {
    buckets.forEach(bucket -> bucket.removeIf(chunk -> !chunk.isOld()));
  }

  /** The rows that do not cancel in one bucket. Throws an error for the client. */
  synchronized Batch read(int bucket) {
    List<Batch> parts = new ArrayList<>(List.of(Batch.empty(view.types())));
    long bytes = 0;
    for (Chunk chunk : buckets.get(bucket)) {
      spool.seek(chunk.place());
      Batch rows = spool.next();
      parts.add(chunk.isOld() ? rows.negate() : rows);
      bytes += RowBytes.of(rows);
      if (bytes > bucketBytesMax) {
        throw new SqlException(
                SqlState.VERSION_TOO_OLD,
                "\"%s\" was built again, and the difference is too large to send"
                    .formatted(view.name()))
            .withDetail("Subscribe again, and start from the new snapshot.");
      }
    }
    return Folding.consolidate(Batch.concat(parts));
  }

  @Override
  public void close() {
    spool.close();
  }
}
