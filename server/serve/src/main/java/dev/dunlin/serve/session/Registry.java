package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.room.ClientMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A session's prepared statements, or its portals. The one with no name may be replaced. */
public final class Registry<T> {
  private static final int COUNT_MAX = 10_000;

  private final String kind;
  private final String missingState;
  private final String duplicateState;
  private final Consumer<T> release;
  private final ClientMemory.Share share;

  /** The one with no name cannot pile up, so it may be as large as any statement. */
  private final ClientMemory.Share unnamedShare;

  private final Map<String, Entry<T>> byName = new HashMap<>();

  private record Entry<T>(T item, long bytes) {}

  Registry(
      ClientMemory memory,
      String kind,
      String missingState,
      String duplicateState,
      Consumer<T> release) {
    share = memory.openLasting("keeping this session's " + kind + "s");
    unnamedShare = memory.open("this " + kind);
    this.kind = kind;
    this.missingState = missingState;
    this.duplicateState = duplicateState;
    this.release = release;
  }

  List<String> names() {
    return byName.keySet().stream().filter(name -> !name.isEmpty()).sorted().toList();
  }

  Optional<T> find(String name) {
    return Optional.ofNullable(byName.get(name)).map(Entry::item);
  }

  public T get(String name) {
    return find(name)
        .orElseThrow(
            () -> new SqlException(missingState, kind + " \"" + name + "\" does not exist"));
  }

  public void makeRoomFor(String name) {
    if (name.isEmpty()) {
      remove(name);
    } else if (byName.containsKey(name)) {
      throw new SqlException(duplicateState, kind + " \"" + name + "\" already exists");
    } else if (byName.size() >= COUNT_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "a session may have at most " + COUNT_MAX + " " + kind + "s");
    }
  }

  /** Releases an item for which there is no room. */
  public void put(String name, T item, long itemBytes) {
    long bytes = itemBytes + 2L * name.length();
    try {
      makeRoomFor(name);
      if (bytes > 0) {
        shareOf(name).grow(bytes);
      }
    } catch (SqlException noRoom) {
      release.accept(item);
      throw noRoom;
    }
    byName.put(name, new Entry<>(item, bytes));
  }

  public void remove(String name) {
    Entry<T> entry = byName.remove(name);
    if (entry != null) {
      shareOf(name).shrink(entry.bytes());
      release.accept(entry.item());
    }
  }

  private ClientMemory.Share shareOf(String name) {
    return name.isEmpty() ? unnamedShare : share;
  }

  void removeIf(Predicate<T> condition) {
    for (String name : List.copyOf(byName.keySet())) {
      if (condition.test(get(name))) {
        remove(name);
      }
    }
  }

  void clear() {
    removeIf(_ -> true);
  }

  void forEach(Consumer<T> action) {
    byName.values().forEach(entry -> action.accept(entry.item()));
  }
}
