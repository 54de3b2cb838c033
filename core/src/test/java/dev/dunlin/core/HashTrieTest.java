package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HashTrieTest {
  @Test
  void eachVersionEqualsAHashMapAndKnowsHowItDiffersFromAnEarlierOne() {
    SplittableRandom random = new SplittableRandom(1);
    HashTrie<Long, Boolean> trie = new HashTrie<>();
    Map<Long, Boolean> map = new HashMap<>();
    for (int round = 0; round < 200; round++) {
      HashTrie<Long, Boolean> oldTrie = trie;
      Map<Long, Boolean> oldMap = new HashMap<>(map);
      for (int step = random.nextInt(20); step > 0; step--) {
        // The keys with one low half have one hash.
        long twin = random.nextInt(4);
        long key = twin << Integer.SIZE | (twin ^ random.nextInt(40));
        Boolean value = random.nextInt(3) == 0 ? null : random.nextBoolean();
        trie = trie.with(key, value);
        map.compute(key, (_, _) -> value);
      }
      Set<Long> changed = new HashSet<>(map.keySet());
      changed.addAll(oldMap.keySet());
      changed.removeIf(key -> Objects.equals(map.get(key), oldMap.get(key)));

      assertThat(trie).isEqualTo(map).hasSameSizeAs(map);
      assertThat(oldTrie).isEqualTo(oldMap);
      assertThat(trie.changedSince(oldTrie)).isEqualTo(changed);
    }
  }
}
