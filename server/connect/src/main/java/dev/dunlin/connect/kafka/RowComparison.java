package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.UpstreamRows;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.connect.Option;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for one row in which a Debezium source's table differs from the database's, for the causes
 * that neither the events nor the catalog show. It blocks, and pauses between pages.
 *
 * <p>Both tables keep changing, so a difference only makes a key a <em>suspect</em>. It is proven
 * if the source then saves all that the database had, and neither row has changed.
 */
final class RowComparison {

  private static final int SUSPECTS_MAX = 500;
  private static final long LOOK_MILLIS = 1_000;
  private static final long LOOK_MILLIS_MAX = 10_000;

  /** A pause is so many times as long as its page took. */
  private static final int PAUSE_FACTOR = 10;

  private final Shift shift;
  private final Relation.Table table;
  private final UpstreamRows upstream;
  private final String slot;
  private final SettledReads reads;
  private final KeyLookup lookup;
  private final Set<List<@Nullable Object>> suspects = new LinkedHashSet<>();

  RowComparison(Shift shift, Relation.Table table, UpstreamRows upstream, String slot) {
    this.shift = shift;
    this.table = table;
    this.upstream = upstream;
    this.slot = slot;
    reads = SettledReads.of(shift, table);
    lookup = new KeyLookup(reads);
  }

  /**
   * Goes once through the database's rows, and once through the table's. A row that is left over
   * can only be found once it is here, so the events of what made this due must come first.
   */
  Optional<Finding> compareAll() throws SQLException {
    awaitDatabase();
    List<@Nullable Object> last = List.of();
    while (true) {
      long startMillis = Shift.nowMillis();
      SequencedMap<List<@Nullable Object>, UpstreamRows.Row> theirs = upstream.after(last);
      Map<List<@Nullable Object>, List<@Nullable Object>> ours = ownRows(theirs.keySet());
      for (List<@Nullable Object> key : theirs.keySet()) {
        if (difference(theirs.get(key), ours.get(key)).isPresent()) {
          suspects.add(key);
        }
        last = key;
      }
      if (theirs.isEmpty()) {
        return findLeftOver();
      }
      Optional<Finding> found = endPage(startMillis);
      if (found.isPresent()) {
        return found;
      }
    }
  }

  /** Goes through the table's rows, and again whenever the database has lost any partition. */
  Finding watchPartitions() throws SQLException {
    for (String compared = ""; ; ) {
      shift.pause(LOOK_MILLIS_MAX);
      String lost = upstream.lostPartitions();
      if (!lost.equals(compared)) {
        awaitDatabase();
        Optional<Finding> found = findLeftOver();
        if (found.isPresent()) {
          return found.get();
        }
        compared = lost;
      }
    }
  }

  private Optional<Finding> findLeftOver() throws SQLException {
    List<@Nullable Object> last = List.of();
    while (true) {
      long startMillis = Shift.nowMillis();
      List<List<@Nullable Object>> keys = ownKeysAfter(last);
      Set<List<@Nullable Object>> theirs = upstream.of(keys, false).keySet();
      for (List<@Nullable Object> key : keys) {
        if (!theirs.contains(key)) {
          suspects.add(key);
        }
        last = key;
      }
      if (keys.size() < UpstreamRows.PAGE_ROWS) {
        return prove();
      }
      Optional<Finding> found = endPage(startMillis);
      if (found.isPresent()) {
        return found;
      }
    }
  }

  private Optional<Finding> endPage(long startMillis) throws SQLException {
    shift.pause(PAUSE_FACTOR * (Shift.nowMillis() - startMillis));
    return suspects.size() >= SUSPECTS_MAX ? prove() : Optional.empty();
  }

  private Optional<Finding> prove() throws SQLException {
    if (suspects.isEmpty()) {
      return Optional.empty();
    }
    Map<List<@Nullable Object>, UpstreamRows.Row> theirsBefore = upstream.of(suspects, true);
    Map<List<@Nullable Object>, List<@Nullable Object>> oursBefore = ownRows(suspects);
    awaitDatabase();
    Map<List<@Nullable Object>, List<@Nullable Object>> ours = ownRows(suspects);
    Map<List<@Nullable Object>, UpstreamRows.Row> theirs = upstream.of(suspects, true);
    for (List<@Nullable Object> key : suspects) {
      Optional<String> difference = difference(theirs.get(key), ours.get(key));
      if (difference.isPresent()
          && Objects.equals(theirs.get(key), theirsBefore.get(key))
          && Objects.equals(ours.get(key), oursBefore.get(key))) {
        return Optional.of(
            Check.ROWS.found(
                "the row with the key (%s) %s"
                    .formatted(String.join(", ", upstream.textsOf(key)), difference.get()),
                "Others may differ too, after a connector's earlier settings, a dropped partition or a reject. Compare the table with the database's."));
      }
    }
    suspects.clear();
    return Optional.empty();
  }

  private Optional<String> difference(
      UpstreamRows.@Nullable Row theirs, @Nullable List<@Nullable Object> ours) {
    if (theirs == null) {
      return ours == null ? Optional.empty() : Optional.of("is not in the database");
    }
    return ours == null
        ? Optional.of("is only in the database").filter(_ -> !mayLack(theirs))
        : upstream
            .difference(theirs, ours)
            .map("has another value of \"%s\" in the database"::formatted);
  }

  /** The user has asked for fewer rows if the source began late, or the table has a retention. */
  private boolean mayLack(UpstreamRows.Row row) {
    return shift
            .connector
            .option(Option.START)
            .filter(start -> !start.equalsIgnoreCase("earliest"))
            .isPresent()
        || table.options().retention().stream()
            .anyMatch(
                kept -> kept.isTooOld(row.cells().toArray(), shift.database.clockMicrosFor(table)));
  }

  /** Connect confirms a place to the slot only once Kafka has all events before it. */
  private void awaitDatabase() throws SQLException {
    String end = upstream.walEnd();
    long startMillis = Shift.nowMillis();
    while (!upstream.hasConfirmed(slot, end)) {
      shift.pause(Math.clamp((Shift.nowMillis() - startMillis) / 10, LOOK_MILLIS, LOOK_MILLIS_MAX));
    }
    Map<Integer, Long> ends;
    try (Topic topic = new Topic(shift.connector)) {
      ends = topic.ends(topic.shape().partitions());
    }
    while (!shift.hasSaved(ends)) {
      shift.pause(LOOK_MILLIS);
    }
  }

  private Map<List<@Nullable Object>, List<@Nullable Object>> ownRows(
      Collection<List<@Nullable Object>> keys) {
    Map<List<@Nullable Object>, List<@Nullable Object>> rows = new HashMap<>();
    List<List<@Nullable Object>> left = new ArrayList<>(keys);
    while (!left.isEmpty()) {
      StoredRows.Found found = lookup.find(count -> left.subList(0, Math.min(count, left.size())));
      left.subList(0, found.keys().size()).clear();
      for (int row = 0; row < found.rows().size(); row++) {
        List<@Nullable Object> cells = upstream.comparedCells(found.rows().row(row));
        rows.put(upstream.keyOf(cells), cells);
      }
    }
    return rows;
  }

  /** Each page scans the table. An empty key is before all. */
  private List<List<@Nullable Object>> ownKeysAfter(List<@Nullable Object> last) {
    List<Expr> columns = new ArrayList<>();
    List<SortKey> order = new ArrayList<>();
    List<Expr> equal = new ArrayList<>();
    List<Expr> choices = new ArrayList<>();
    for (int c : table.primaryKey()) {
      Type type = table.types().get(c);
      order.add(new SortKey(new Expr.Input(columns.size(), type), false, false));
      columns.add(new Expr.Input(c, type));
      if (!last.isEmpty()) {
        List<Expr> sides =
            List.of(columns.getLast(), new Expr.Literal(type, last.get(equal.size())));
        List<Expr> terms = new ArrayList<>(equal);
        terms.add(new Expr.Call(Ops.GREATER, sides, Type.BOOLEAN));
        choices.add(Ops.and(terms));
        equal.add(new Expr.Call(Ops.EQUAL, sides, Type.BOOLEAN));
      }
    }
    Rel later =
        choices.isEmpty() ? table.scan() : new Rel.Filter(table.scan(), KeyLookup.anyOf(choices));
    Batch keys =
        reads.scan(
            new Query(
                new Rel.Project(later, columns),
                table.primaryKey().stream().map(table.fields()::get).toList(),
                order,
                0,
                UpstreamRows.PAGE_ROWS));
    List<List<@Nullable Object>> page = new ArrayList<>();
    for (int row = 0; row < keys.size(); row++) {
      page.add(keys.row(row));
    }
    return page;
  }
}
