package dev.dunlin.engine.shard;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.RelationId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The keys that large commits hold on a shard, from their trial until their last part is saved.
 * Other writes of those keys stop at their own trials, and so do not split such a commit.
 *
 * <p>No row's safety rests on this, since each part compares its rows again. So holds are not
 * logged. They end with the routing term, as any gateway that could have died does.
 */
final class Holds {
  /** This only keeps a lost release from stopping writes for good. */
  private static final long KEPT_MILLIS_MAX = 600_000;

  /** Past this many keys in a table, a commit holds all the rows that the table has instead. */
  private static final int KEYS_MAX = 1 << 17;

  private static final int ENDED_MAX = 1024;

  private static final class Hold {
    final Map<RelationId, LongHashSet> keys = new HashMap<>();
    final Set<RelationId> wholeTables = new HashSet<>();
    long usedAtMillis;
  }

  private final Map<Long, Hold> byHolder = new HashMap<>();

  /** A copy of a trial may come after its release. */
  private final SequencedSet<Long> ended = new LinkedHashSet<>();

  private volatile Set<RelationId> tables = Set.of();

  /** Any thread may call. */
  boolean isAnyOn(RelationId table) {
    return tables.contains(table);
  }

  /** Whether another than {@code own} holds one of these keys, of which some may have rows. */
  boolean standInWayOf(
      OptionalLong own, RelationId table, long[] keyHashes, boolean haveRows, long nowMillis) {
    own.ifPresent(holder ->
        Optional.ofNullable(byHolder.get(holder)).ifPresent(hold -> hold.usedAtMillis = nowMillis));
    if (byHolder.values().removeIf(hold -> nowMillis - hold.usedAtMillis > KEPT_MILLIS_MAX)) {
      publish();
    }
    return byHolder.entrySet().stream()
        .filter(entry -> !own.equals(OptionalLong.of(entry.getKey())))
        .map(Map.Entry::getValue)
        .anyMatch(hold ->
            (haveRows && hold.wholeTables.contains(table))
                || (hold.keys.containsKey(table)
                    && Arrays.stream(keyHashes).anyMatch(hold.keys.get(table)::contains)));
  }

  void take(long holder, RelationId table, long[] keyHashes, boolean haveRows, long nowMillis) {
    if (ended.contains(holder)) {
      return;
    }
    Hold hold = byHolder.computeIfAbsent(holder, _ -> new Hold());
    hold.usedAtMillis = nowMillis;
    LongHashSet keys = hold.keys.computeIfAbsent(table, _ -> new LongHashSet());
    if (keys.size() < KEYS_MAX) {
      keys.addAll(keyHashes);
    } else if (haveRows) {
      hold.wholeTables.add(table);
    }
    publish();
  }

  void release(long holder) {
    byHolder.remove(holder);
    ended.add(holder);
    if (ended.size() > ENDED_MAX) {
      ended.removeFirst();
    }
    publish();
  }

  void clear() {
    byHolder.clear();
    publish();
  }

  private void publish() {
    tables =
        byHolder.values().stream()
            .flatMap(hold -> hold.keys.keySet().stream())
            .collect(Collectors.toUnmodifiableSet());
  }
}
