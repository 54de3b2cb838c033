package dev.dunlin.engine.shard;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The keys of the compare-and-sets that have passed their trial on a shard, and are on their way to
 * its log. Another that wants one of them fails its trial, and so saves nothing, where it would
 * otherwise pass too and then lose only some of its keys.
 *
 * <p>No row's safety rests on this, since the comparison is made again when the write is applied.
 * So it is neither logged nor checkpointed.
 */
final class Intents {
  /** A gateway may have stopped after the trial. */
  private static final long EPOCHS_MAX = 100;

  /** Past this many, further keys go unclaimed. */
  private static final int KEYS_MAX = 16_384;

  private record Key(RelationId table, long hash) {}

  private record Intent(long epoch, List<Key> keys) {}

  private final Map<Key, WriteId> holders = new HashMap<>();
  private final SequencedMap<WriteId, Intent> intents = new LinkedHashMap<>();
  private long epoch;

  /** Throws if another write holds one of the keys. */
  void claim(WriteId id, Mutation.CompareAndSet change, Relation.Table table) {
    long[] hashes = Hashing.hash(change.rows().columns(table.primaryKey()), change.rows().size());
    List<Key> keys = Arrays.stream(hashes).mapToObj(hash -> new Key(table.id(), hash)).toList();
    if (keys.stream().anyMatch(key -> !holders.getOrDefault(key, id).equals(id))) {
      throw Conflicts.in(table);
    }
    if (holders.size() + keys.size() <= KEYS_MAX) {
      Intent intent = intents.computeIfAbsent(id, _ -> new Intent(epoch, new ArrayList<>()));
      for (Key key : keys) {
        if (holders.put(key, id) == null) {
          intent.keys().add(key);
        }
      }
    }
  }

  void release(WriteId id) {
    Intent intent = intents.remove(id);
    if (intent != null) {
      intent.keys().forEach(holders::remove);
    }
  }

  void closed(long closedEpoch) {
    epoch = closedEpoch;
    while (!intents.isEmpty() && intents.firstEntry().getValue().epoch() < epoch - EPOCHS_MAX) {
      release(intents.firstEntry().getKey());
    }
  }
}
