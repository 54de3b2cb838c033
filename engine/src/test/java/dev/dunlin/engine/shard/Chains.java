package dev.dunlin.engine.shard;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives a range of a shard's deltas in the forms that reading a checkpoint may give them. */
final class Chains {
  private Chains() {}

  /** As saved, or with each store's rows shuffled and cut up anew, and perhaps folded first. */
  static List<Chunk> disturb(List<Chunk> chunks, Random random) {
    int form = random.nextInt(3);
    if (form == 0) {
      return chunks;
    }
    List<List<Chunk>> stores = new ArrayList<>(byStore(chunks).values());
    Collections.shuffle(stores, random);
    List<Chunk> disturbed = new ArrayList<>();
    for (List<Chunk> same : stores) {
      Chunk first = same.getFirst();
      if (first.sumCount() == Section.NO_FOLD) {
        disturbed.addAll(same);
        continue;
      }
      Batch all = Batch.concat(same.stream().map(Chunk::rows).toList());
      Batch rows = form == 1 ? all : Folding.fold(all, first.sumCount());
      List<Integer> order = new ArrayList<>(IntStream.range(0, rows.size()).boxed().toList());
      Collections.shuffle(order, random);
      int[] places = order.stream().mapToInt(place -> place).toArray();
      for (int from = 0; from < places.length; ) {
        int to = random.nextInt(from, places.length) + 1;
        disturbed.add(Chunk.of(first.store(), first.sumCount(), rows.gather(places, from, to)));
        from = to;
      }
    }
    return disturbed;
  }

  /** What each store but the history adds up to, unless that is nothing. */
  static Map<Long, Object> sum(List<Chunk> chunks) {
    Map<Long, Object> sums = new TreeMap<>();
    byStore(chunks)
        .forEach((store, same) -> {
          if (Store.of(store) != Store.HISTORY) {
            sums.put(
                store,
                Observations.sum(
                    same.stream().map(Chunk::rows).toList(), same.getFirst().sumCount()));
          }
        });
    sums.values().removeIf(Map.of()::equals);
    return sums;
  }

  private static Map<Long, List<Chunk>> byStore(List<Chunk> chunks) {
    return chunks.stream()
        .collect(Collectors.groupingBy(Chunk::store, TreeMap::new, Collectors.toList()));
  }
}
