package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IntTrieTest {
  @Test
  void negativeKeysComeAfterTheOthers() {
    List<Integer> keys = List.of(0, 15, Integer.MAX_VALUE, Integer.MIN_VALUE, -17, -1);
    IntTrie<Integer> trie = new IntTrie<>();
    for (int key : keys.reversed()) {
      assertThat(trie.find(key)).isNull();
      trie = trie.with(key, key);
      assertThat(trie.find(key)).isEqualTo(key);
    }
    assertThat(trie.values()).isEqualTo(keys);
    assertThat(trie.without(-1).values()).isEqualTo(keys.subList(0, keys.size() - 1));
  }
}
