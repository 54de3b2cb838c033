package dev.dunlin.sim.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What a table with a retention should hold. Its rows are (k, rev, at, v) and any added columns.
 * With a key, k, the highest rev of each wins. When a row expires is the cluster's choice, so the
 * model is told.
 */
public final class ExpiringTable {
  public static final int KEY = 0;
  public static final int REVISION = 1;
  public static final int TIME = 2;
  public static final int VALUE = 3;
  public static final int FIRST_WIDTH = 4;

  /**
   * A row, or the delete of its key at its revision.
   *
   * @param width the columns that it sets. The row that it replaces keeps any later ones
   */
  public record Input(Row row, boolean deletes, int width) {}

  private record Saved(Input input, long logIndex) {}

  private final boolean hasKey;
  private final NavigableMap<Long, List<Saved>> inputs = new TreeMap<>();
  private final NavigableMap<Long, List<Row>> expired = new TreeMap<>();

  public ExpiringTable(boolean hasKey) {
    this.hasKey = hasKey;
  }

  /** The default of an added column. */
  public static int fill(int column) {
    return 100 * column;
  }

  /** A key's inputs of one position take effect in the order of their shard's log. */
  public void saved(long position, long logIndex, Input input) {
    List<Saved> together = inputs.computeIfAbsent(position, _ -> new ArrayList<>());
    together.add(new Saved(input, logIndex));
    together.sort(Comparator.comparingLong(Saved::logIndex));
  }

  public void expired(long position, List<Row> rows) {
    expired.put(position, rows);
  }

  public boolean hasInputAt(long position) {
    return inputs.containsKey(position);
  }

  /** The rows at a version, with this many columns. */
  public List<Row> rows(long version, int width) {
    NavigableSet<Long> positions = new TreeSet<>(inputs.keySet());
    positions.addAll(expired.keySet());
    List<Input> standing = new ArrayList<>();
    for (long position : positions.headSet(version, true)) {
      inputs.getOrDefault(position, List.of()).forEach(saved -> take(standing, saved.input()));
      for (Row gone : expired.getOrDefault(position, List.of())) {
        standing.stream()
            .filter(input -> fit(input.row(), FIRST_WIDTH).equals(gone))
            .findFirst()
            .ifPresent(standing::remove);
      }
    }
    return standing.stream()
        .filter(input -> !input.deletes())
        .map(input -> fit(input.row(), width))
        .toList();
  }

  /** For each v, the number of rows and the sum of their revisions. */
  public List<Row> totals(long version) {
    return Rows.group(
        rows(version, FIRST_WIDTH),
        row -> row.pick(VALUE),
        group -> Row.of(group.size(), Rows.sum(group, REVISION)));
  }

  private void take(List<Input> standing, Input input) {
    Optional<Input> rival =
        standing.stream()
            .filter(other -> hasKey && other.row().get(KEY).equals(input.row().get(KEY)))
            .findFirst();
    if (rival.isEmpty()
        || input.row().exceeds(REVISION, rival.get().row().number(REVISION).longValueExact())) {
      rival.ifPresent(standing::remove);
      standing.add(
          rival.filter(old -> !old.deletes()).map(old -> over(old.row(), input)).orElse(input));
    }
  }

  private static Input over(Row old, Input input) {
    Row given = fit(input.row(), input.width());
    Object[] kept = old.values().stream().skip(input.width()).toArray();
    return new Input(given.plus(kept), input.deletes(), input.width());
  }

  private static Row fit(Row row, int width) {
    return Row.of(
        IntStream.range(0, width)
            .mapToObj(c -> c < row.values().size() ? row.get(c) : fill(c))
            .toArray());
  }
}
