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

  /** Small batches are written together, or each of their rows would take a place in a bucket. */
  private static final long PILE_BYTES_MAX = 2 << 20;

  private static final long BATCH_BYTES = 256;

  private final Relation view;
  private final Spool spool;
  private final long bucketBytesMax;

  /** The places of each bucket's batches in the spool. */
  private final List<List<Long>> buckets =
      Stream.<List<Long>>generate(ArrayList::new).limit(BUCKETS).toList();

  private final List<Batch> pile = new ArrayList<>();
  private long pileBytes;
  private volatile boolean isClosed;

  SpooledDifference(Relation view, Spool spool, long bucketBytesMax) {
    this.view = view;
    this.spool = spool;
    this.bucketBytesMax = bucketBytesMax;
  }

  /** Adds weighted rows. Throws an error for the client if the disk has no room. */
  synchronized void add(Batch rows) {
    pile.add(rows);
    pileBytes += RowBytes.of(rows) + BATCH_BYTES;
    if (pileBytes >= Math.min(PILE_BYTES_MAX, bucketBytesMax)) {
      writePile();
    }
  }

  private void writePile() {
    if (pile.isEmpty()) {
      return;
    }
    Batch rows = Folding.consolidate(Batch.concat(pile));
    pile.clear();
    pileBytes = 0;
    long[] hashes = Hashing.hash(view.key().map(rows::columns).orElse(rows.columns()), rows.size());
    // A scan goes by a hash's lowest bits, and the ring by its highest.
    Buckets places =
        new Buckets(
            Arrays.stream(hashes).mapToInt(hash -> (int) (hash >>> 32) & (BUCKETS - 1)).toArray(),
            BUCKETS);
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      if (places.size(bucket) > 0) {
        buckets.get(bucket).add(spool.end());
        spool.add(BatchCodec.encode(places.take(rows, bucket)));
      }
    }
  }

  /** The rows that do not cancel in one bucket. Throws an error for the client. */
  synchronized Batch read(int bucket) {
    if (isClosed) {
      throw new SqlException(SqlState.CANCELED, "the subscription is closed");
    }
    List<Batch> parts = new ArrayList<>(List.of(Batch.empty(view.types())));
    writePile();
    long bytes = 0;
    for (long place : buckets.get(bucket)) {
      spool.seek(place);
      Batch rows = spool.next();
      parts.add(rows);
      bytes += RowBytes.of(rows);
      if (bytes > bucketBytesMax) {
        throw new SqlException(
                SqlState.VERSION_TOO_OLD,
                "\"%s\" has a new query version, and the difference is too large to send"
                    .formatted(view.name()))
            .withDetail("Subscribe again, and start from the new snapshot.");
      }
    }
    return Folding.consolidate(Batch.concat(parts));
  }

  @Override
  public void close() {
    isClosed = true;
    spool.close();
  }
}
