package dev.dunlin.core;

import static java.util.Objects.requireNonNullElse;

import java.util.AbstractMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map with the costs of an {@link IntTrie}, for any keys. Its order means nothing.
 *
 * <p>The libraries of such maps cannot tell cheaply in which keys two versions differ.
 */
public final class HashTrie<K, V> extends AbstractMap<K, V> {
  /** More bits would give each key several levels of the trie to itself. */
  private static final int BUCKET_BITS = 16;

  private final IntTrie<Map<K, V>> buckets;
  private final int size;

  public HashTrie() {
    this(new IntTrie<>(), 0);
  }

  private HashTrie(IntTrie<Map<K, V>> buckets, int size) {
    this.buckets = buckets;
    this.size = size;
  }

  public static <K, V> HashTrie<K, V> copyOf(Map<K, V> map) {
    HashTrie<K, V> copy = new HashTrie<>();
    for (Map.Entry<K, V> entry : map.entrySet()) {
      copy = copy.with(entry.getKey(), entry.getValue());
    }
    return copy;
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    return orEmpty(buckets.find(bucketOf(key))).get(key);
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public int size() {
    return size;
  }

  /** A copy. */
  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return buckets.values().stream()
        .flatMap(bucket -> bucket.entrySet().stream())
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .collect(Collectors.toSet());
  }

  /** Without the key, if the value is null. */
  public HashTrie<K, V> with(K key, @Nullable V value) {
    int number = bucketOf(key);
    Map<K, V> before = orEmpty(buckets.find(number));
    Map<K, V> after = new HashMap<>(before);
    after.compute(key, (_, _) -> value);
    return new HashTrie<>(
        switch (after.size()) {
          case 0 -> buckets.without(number);
          // That takes far less memory, but only a HashMap copes with keys that all collide.
          case 1 -> buckets.with(number, Map.copyOf(after));
          default -> buckets.with(number, after);
        },
        size + after.size() - before.size());
  }

  public HashTrie<K, V> without(K key) {
    return with(key, null);
  }

  /** The keys whose value is not the very object that it is in another version. */
  @SuppressWarnings("ReferenceEquality") // What has not changed is the very same object.
  public Set<K> changedSince(HashTrie<K, V> older) {
    Set<K> changed = new HashSet<>();
    buckets.compareWith(
        older.buckets,
        (before, after) -> {
          changed.addAll(orEmpty(before).keySet());
          changed.addAll(orEmpty(after).keySet());
        });
    changed.removeIf(key -> get(key) == older.get(key));
    return changed;
  }

  private Map<K, V> orEmpty(@Nullable Map<K, V> bucket) {
    return requireNonNullElse(bucket, Map.of());
  }

  private static int bucketOf(@Nullable Object key) {
    int hash = Objects.hashCode(key);
    return (hash ^ (hash >>> BUCKET_BITS)) & ((1 << BUCKET_BITS) - 1);
  }
}
