package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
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
  private final Map<String, T> byName = new HashMap<>();

  Registry(String kind, String missingState, String duplicateState, Consumer<T> release) {
    this.kind = kind;
    this.missingState = missingState;
    this.duplicateState = duplicateState;
    this.release = release;
  }

  List<String> names() {
    return byName.keySet().stream().filter(name -> !name.isEmpty()).sorted().toList();
  }

  Optional<T> find(String name) {
    return Optional.ofNullable(byName.get(name));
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

  public void put(String name, T item) {
    makeRoomFor(name);
    byName.put(name, item);
  }

  public void remove(String name) {
    T item = byName.remove(name);
    if (item != null) {
      release.accept(item);
    }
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
}
