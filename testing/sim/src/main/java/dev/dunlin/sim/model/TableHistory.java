package dev.dunlin.sim.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/** The saved inputs of one table. A key has one writer, so its inputs are added in their order. */
public final class TableHistory {
  private record Input(long position, Row key, Optional<Row> row) {}

  private final List<Input> inputs = new ArrayList<>();
  private final Map<Row, Input> latest = new HashMap<>();
  private final TreeSet<Long> positions = new TreeSet<>(List.of(0L));
  private final Map<Long, List<Row>> recomputed = new HashMap<>();
  private long knownThrough = Long.MAX_VALUE;

  /** The key's row after all of its saved inputs. */
  public Optional<Row> row(Row key) {
    Input input = latest.get(key);
    return input == null ? Optional.empty() : input.row();
  }

  public long lastPosition(Row key) {
    Input input = latest.get(key);
    return input == null ? 0 : input.position();
  }

  /** From this position on, the key has this row, or none. */
  public void add(long position, Row key, Optional<Row> row) {
    inputs.add(new Input(position, key, row));
    latest.put(key, inputs.getLast());
    positions.add(position);
    recomputed.clear();
  }

  /** The table was dropped before a write got its answer. It may have landed after this version. */
  public void doubtAfter(long version) {
    knownThrough = Math.min(knownThrough, version);
  }

  public boolean isKnownAt(long version) {
    return version <= knownThrough;
  }

  public List<Row> rowsAt(long version) {
    return recomputed.computeIfAbsent(requireNonNull(positions.floor(version)), this::replay);
  }

  private List<Row> replay(long version) {
    Map<Row, Optional<Row>> rows = new LinkedHashMap<>();
    for (Input input : inputs) {
      if (input.position() <= version) {
        rows.put(input.key(), input.row());
      }
    }
    return rows.values().stream().flatMap(Optional::stream).toList();
  }
}
