package dev.dunlin.serve.fanout;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.IntCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the taps that a change concerns. A row goes to those whose selection it meets.
 *
 * <p>A replace lacks its old values, so it may take a row out of a selection on columns outside the
 * key and show no sign of that. Such a tap therefore <em>watches</em> the key of each row that it
 * has been given, and gets all replaces of those keys.
 */
final class TapIndex {
  /** The taps that select by one list of columns. */
  private record Group(Set<Tap> all, IntObjectHashMap<List<Tap>> byHash) {}

  /** Empty if the relation has none. */
  private final List<Integer> key;

  private final Map<List<Integer>, Group> groups = new HashMap<>();
  private final IntObjectHashMap<List<Tap>> byWatchedKey = new IntObjectHashMap<>();

  TapIndex(List<Integer> key) {
    this.key = key;
  }

  void add(Tap tap) {
    Group group =
        groups.computeIfAbsent(
            tap.selection.columns(),
            _ -> new Group(new LinkedHashSet<>(), new IntObjectHashMap<>()));
    group.all().add(tap);
    tap.selection.hashes().forEach(hash -> put(group.byHash(), hash, tap));
    for (IntCursor hash : tap.watchedKeys) {
      put(byWatchedKey, hash.value, tap);
    }
  }

  void remove(Tap tap) {
    Group group = groups.get(tap.selection.columns());
    if (group == null || !group.all().remove(tap)) {
      return;
    }
    tap.selection.hashes().forEach(hash -> take(group.byHash(), hash, tap));
    for (IntCursor hash : tap.watchedKeys) {
      take(byWatchedKey, hash.value, tap);
    }
    tap.watchedKeys.release();
    if (group.all().isEmpty()) {
      groups.remove(tap.selection.columns());
    }
  }

  List<Tap> all() {
    return groups.values().stream().flatMap(group -> group.all().stream()).toList();
  }

  /** The rows for each tap that gets any. A row may be named twice. */
  Map<Tap, IntArrayList> route(IndexedChanges part) {
    Map<Tap, IntArrayList> routed = new LinkedHashMap<>();
    int size = part.changes.rows().size();
    groups.forEach((columns, group) -> {
      for (int row = 0; row < size; row++) {
        send(row, group.byHash().getOrDefault(part.hashOf(row, columns), List.of()), routed);
      }
      for (int row : part.undecided(columns)) {
        send(row, group.all(), routed);
      }
    });
    for (int row = 0; row < size && !byWatchedKey.isEmpty(); row++) {
      if (part.replaces(row)) {
        send(row, byWatchedKey.getOrDefault(part.hashOf(row, key), List.of()), routed);
      }
    }
    return routed;
  }

  /** The same for one tap that has missed the part, without a look at all its rows. */
  IntArrayList routeTo(Tap tap, IndexedChanges part) {
    IntArrayList rows = part.selectedBy(tap.selection);
    for (int row = 0; !tap.watchedKeys.isEmpty() && row < part.changes.rows().size(); row++) {
      if (part.replaces(row) && tap.watchedKeys.contains(part.hashOf(row, key))) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** Call it for all rows that a tap is given. */
  void watch(Tap tap, IndexedChanges part, IntArrayList rows) {
    if (needsWatch(tap.selection)) {
      for (IntCursor row : rows) {
        int hash = part.hashOf(row.value, key);
        if (tap.watchedKeys.add(hash)) {
          put(byWatchedKey, hash, tap);
        }
      }
    }
  }

  boolean needsWatch(Selection selection) {
    return !key.isEmpty() && !key.containsAll(selection.columns());
  }

  private static void send(int row, Iterable<Tap> taps, Map<Tap, IntArrayList> routed) {
    for (Tap tap : taps) {
      routed.computeIfAbsent(tap, _ -> new IntArrayList()).add(row);
    }
  }

  private static void put(IntObjectHashMap<List<Tap>> taps, int hash, Tap tap) {
    if (!taps.containsKey(hash)) {
      taps.put(hash, new ArrayList<>(1));
    }
    taps.get(hash).add(tap);
  }

  private static void take(IntObjectHashMap<List<Tap>> taps, int hash, Tap tap) {
    List<Tap> same = taps.get(hash);
    same.remove(tap);
    if (same.isEmpty()) {
      taps.remove(hash);
    }
  }
}
