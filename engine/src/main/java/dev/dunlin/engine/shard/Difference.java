package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import dev.dunlin.engine.message.Tagged;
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
  private static final int BUCKETS = 64;

  private final List<Type> types;
  private final List<Batch> pile = new ArrayList<>();
  private final List<List<Tagged>> buckets =
      Stream.<List<Tagged>>generate(ArrayList::new).limit(BUCKETS).toList();
  private int pileRows;

  Difference(List<Type> types) {
    this.types = types;
  }

  void add(Batch rows) {
    pile.add(rows);
    pileRows += rows.size();
    if (pileRows >= PILE_ROWS_MAX) {
      encodePile();
    }
  }

  /**
   * Gives up the rows that do not cancel in one of so many parts, by hash. All must have been
   * added.
   */
  Batch take(int part, int parts) {
    encodePile();
    List<Batch> left = new ArrayList<>(List.of(Batch.empty(types)));
    for (List<Tagged> bucket :
        buckets.subList(part * BUCKETS / parts, (part + 1) * BUCKETS / parts)) {
      if (!bucket.isEmpty()) {
        left.add(Folding.consolidate(Batch.concat(bucket.stream().map(Tagged::rows).toList())));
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
          buckets.get(bucket).add(Tagged.of(0, places.take(rows, bucket)));
        }
      }
    }
    pile.clear();
    pileRows = 0;
  }
}
