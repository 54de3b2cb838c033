package dev.dunlin.bench.check;

import dev.dunlin.core.ChangeOp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A view as a subscriber builds it from its changes. It notes the first change that makes no sense.
 */
public final class HeldRows {
  private final Optional<List<Integer>> keyPlaces;

  /** The rows under each key. A view without a key may hold one row several times. */
  private final Map<List<@Nullable Object>, List<List<@Nullable Object>>> byKey = new HashMap<>();

  private @Nullable String nonsense;

  public HeldRows(Optional<List<Integer>> keyPlaces) {
    this.keyPlaces = keyPlaces;
  }

  public void apply(long version, ChangeOp op, List<@Nullable Object> row) {
    List<List<@Nullable Object>> held = byKey.computeIfAbsent(key(row), _ -> new ArrayList<>(1));
    boolean makesSense =
        switch (op) {
          case INSERT -> held.isEmpty() || keyPlaces.isEmpty();
          case REPLACE -> held.size() == 1;
          case DELETE, EXPIRE -> held.contains(row);
          case ERROR, CLEAR -> false;
        };
    if (!makesSense && nonsense == null) {
      nonsense =
          "version " + version + " gave " + op + " " + row + " to a subscriber that held " + held;
    }
    if (op != ChangeOp.INSERT && !held.isEmpty()) {
      held.removeLast();
    }
    if (!op.removes()) {
      held.add(row);
    }
  }

  public Optional<String> nonsense() {
    return Optional.ofNullable(nonsense);
  }

  public List<List<@Nullable Object>> rows() {
    return byKey.values().stream().flatMap(List::stream).toList();
  }

  private List<@Nullable Object> key(List<@Nullable Object> row) {
    if (keyPlaces.isEmpty()) {
      return row;
    }
    List<@Nullable Object> key = new ArrayList<>();
    keyPlaces.get().forEach(place -> key.add(row.get(place)));
    return key;
  }
}
