package dev.dunlin.engine.gateway;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.cursors.LongCursor;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * The sum of a relation's weighted rows, which need not fit in memory. They wait on disk in buckets
 * by the hash of the key, and are added up one bucket at a time. Any thread may call.
 */
final class SpooledDifference implements AutoCloseable {
  private static final int BUCKETS = 256;

  /** Small batches are written together, or each of their rows would take a place in a bucket. */
  private static final long PILE_BYTES_MAX = 2 << 20;

  private static final long PILE_BYTES_MIN = 32 << 10;
  private static final long PART_BYTES_MIN = 512 << 10;
  private static final long BATCH_BYTES = 256;

  /** Adding rows up holds a few copies of them. */
  private static final int ANSWER_PART = 8;

  private static final class Bucket {
    /** Those of its batches in the spool. */
    final LongArrayList places = new LongArrayList(0);

    long bytes;
  }

  final Relation relation;
  private final GatewayContext gatewayContext;
  private final Spool spool;
  private final List<Batch> pile = new ArrayList<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private long pileBytes;

  /** Empty while all rows are in the pile. */
  private List<Bucket> buckets = List.of();

  /** How many buckets have been given. One that is too large is read in several passes. */
  private int givenBuckets;

  private int pass;
  private int passCount;

  SpooledDifference(Relation relation, GatewayContext gatewayContext) {
    this.relation = relation;
    this.gatewayContext = gatewayContext;
    spool = gatewayContext.newSpool();
    gatewayContext.differenceCount.incrementAndGet();
  }

  /** Throws an error for the client if the disk has no room. */
  synchronized void add(Batch rows) {
    pile.add(rows);
    pileBytes += RowBytes.of(rows) + BATCH_BYTES;
    long bytesMax = Math.clamp(shareBytes(), PILE_BYTES_MIN, PILE_BYTES_MAX);
    if (pileBytes < bytesMax) {
      return;
    }
    Batch sum = takePile();
    if (RowBytes.of(sum) > bytesMax / 2) {
      write(sum);
    } else {
      pile.add(sum);
      pileBytes = RowBytes.of(sum);
    }
  }

  synchronized boolean isOnDisk() {
    return !buckets.isEmpty();
  }

  /** It is true at first, even if all rows cancel. */
  synchronized boolean hasNext() {
    return givenBuckets < Math.max(1, buckets.size());
  }

  /** All that does not cancel for some keys. Throws an error for the client. */
  synchronized Batch next() {
    if (isClosed.get()) {
      throw new SqlException(SqlState.CANCELED, "the subscription is closed");
    }
    if (!isOnDisk()) {
      givenBuckets++;
      return takePile();
    }
    if (!pile.isEmpty()) {
      write(takePile());
    }
    Bucket bucket = buckets.get(givenBuckets);
    if (pass == 0) {
      passCount = (int) (1 + bucket.bytes / Math.max(PART_BYTES_MIN, shareBytes()));
    }
    for (LongCursor place : bucket.places) {
      spool.seek(place.value);
      pile.add(inPass(spool.next()));
    }
    if (++pass == passCount) {
      pass = 0;
      givenBuckets++;
    }
    return takePile();
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      gatewayContext.differenceCount.decrementAndGet();
      spool.close();
    }
  }

  /** One large write may start a difference for each of thousands of subscribers. */
  private long shareBytes() {
    return gatewayContext.memory.answerBytesMax()
        / ANSWER_PART
        / Math.max(1, gatewayContext.differenceCount.get());
  }

  private Batch takePile() {
    Batch all = pile.isEmpty() ? Batch.empty(relation.types()) : Batch.concat(List.copyOf(pile));
    pile.clear();
    pileBytes = 0;
    return Folding.consolidate(all);
  }

  private void write(Batch rows) {
    if (!isOnDisk()) {
      buckets = Stream.generate(Bucket::new).limit(BUCKETS).toList();
    }
    // A scan goes by a hash's lowest bits, and the ring by its highest.
    Buckets places =
        new Buckets(
            Arrays.stream(hashes(rows))
                .mapToInt(hash -> (int) (hash >>> 32) & (BUCKETS - 1))
                .toArray(),
            BUCKETS);
    for (int number = 0; number < BUCKETS; number++) {
      if (places.size(number) > 0) {
        Batch some = places.take(rows, number);
        Bucket bucket = buckets.get(number);
        bucket.places.add(spool.end());
        bucket.bytes += RowBytes.of(some);
        spool.add(BatchCodec.encode(some));
      }
    }
  }

  private Batch inPass(Batch rows) {
    if (passCount == 1) {
      return rows;
    }
    long[] hashes = hashes(rows);
    return rows.where(row -> (hashes[row] >>> 40) % passCount == pass);
  }

  private long[] hashes(Batch rows) {
    return Hashing.hash(relation.key().map(rows::columns).orElse(rows.columns()), rows.size());
  }
}
