package dev.dunlin.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from numbers. A change copies one path and shares the rest, so making the next
 * version, and finding what changed in it, cost only the change.
 */
@SuppressWarnings("ReferenceEquality") // What has not changed is the very same object.
public final class IntTrie<V> {
  private static final int BITS = 4;
  private static final int WIDTH = 1 << BITS;
  private static final int TOP_SHIFT = Integer.SIZE - BITS;
  private static final @Nullable Object[] NOTHING = new Object[WIDTH];

  private final @Nullable Object[] root;
  private final int size;

  /** Told of one key whose value differs. A side that lacks the key is null. */
  public interface Difference<V> {
    void accept(@Nullable V before, @Nullable V after);
  }

  public IntTrie() {
    this(NOTHING, 0);
  }

  private IntTrie(@Nullable Object[] root, int size) {
    this.root = root;
    this.size = size;
  }

  public @Nullable V find(int key) {
    Object at = root;
    for (int shift = TOP_SHIFT; shift >= 0; shift -= BITS) {
      at = children(at)[digitOf(key, shift)];
    }
    return value(at);
  }

  private static int digitOf(int key, int shift) {
    return (key >>> shift) & (WIDTH - 1);
  }

  public V get(int key) {
    return requireNonNull(find(key));
  }

  public IntTrie<V> with(int key, V value) {
    return new IntTrie<>(
        children(put(root, TOP_SHIFT, key, value)), find(key) == null ? size + 1 : size);
  }

  public IntTrie<V> without(int key) {
    return new IntTrie<>(
        children(put(root, TOP_SHIFT, key, null)), find(key) == null ? size : size - 1);
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return root == NOTHING;
  }

  /** In the order of their keys, which count as unsigned. */
  public List<V> values() {
    return notIn(new IntTrie<>());
  }

  /** The values of the keys that another version lacks, in the order of their keys. */
  public List<V> notIn(IntTrie<V> other) {
    List<V> added = new ArrayList<>();
    compareWith(
        other,
        (before, after) -> {
          if (before == null && after != null) {
            added.add(after);
          }
        });
    return added;
  }

  /** Reports, in order, the keys whose value is not the very object that it is in {@code older}. */
  public void compareWith(IntTrie<V> older, Difference<V> difference) {
    compare(older.root, root, TOP_SHIFT, difference);
  }

  private void compare(
      @Nullable Object before, @Nullable Object after, int shift, Difference<V> difference) {
    if (before == after) {
      return;
    }
    if (shift < 0) {
      difference.accept(value(before), value(after));
      return;
    }
    for (int digit = 0; digit < WIDTH; digit++) {
      compare(children(before)[digit], children(after)[digit], shift - BITS, difference);
    }
  }

  private static @Nullable Object put(
      @Nullable Object at, int shift, int key, @Nullable Object value) {
    if (shift < 0) {
      return value;
    }
    @Nullable Object[] copy = children(at).clone();
    int digit = digitOf(key, shift);
    copy[digit] = put(copy[digit], shift - BITS, key, value);
    return Arrays.equals(copy, NOTHING) ? null : copy;
  }

  private static @Nullable Object[] children(@Nullable Object at) {
    return at == null ? NOTHING : (@Nullable Object[]) at;
  }

  @SuppressWarnings("unchecked") // Only values are stored at the last level.
  private @Nullable V value(@Nullable Object leaf) {
    return (V) leaf;
  }
}
