package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.LazyBatch;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.Relation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a relation, in the parts that its shards have sent. All of the relation's
 * subscribers on a node share it, and the first that reads it decodes it for all.
 */
final class EncodedChanges {
  private final List<Tagged> parts;
  private final long heapBytes;
  private @Nullable List<Batch> decoded;

  EncodedChanges(List<Tagged> parts) {
    this.parts = parts;
    long bytes = 0;
    for (int part = 0; part < parts.size(); part++) {
      bytes += parts.get(part).heapBytes();
    }
    heapBytes = bytes;
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** About how much memory it takes together with its decoded rows. */
  long heapBytes() {
    return heapBytes;
  }

  /** A view's rows are one batch. A table's parts stay apart, since their widths may differ. */
  synchronized List<Batch> decode(Relation relation) {
    if (decoded == null) {
      decoded =
          relation instanceof Relation.Table || parts.isEmpty()
              ? parts.stream().map(Tagged::rows).toList()
              : List.of(joined());
    }
    return decoded;
  }

  private Batch joined() {
    LazyBatch[] batches = new LazyBatch[parts.size()];
    int[] sizes = new int[batches.length];
    for (int part = 0; part < batches.length; part++) {
      batches[part] = BatchCodec.readLazily(new WireReader(parts.get(part).encodedRows().array()));
      sizes[part] = batches[part].size();
    }
    return LazyBatch.concat(batches, new int[batches.length], sizes);
  }
}
