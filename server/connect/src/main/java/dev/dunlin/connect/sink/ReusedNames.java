package dev.dunlin.connect.sink;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Judges a table's changes from before the name of one column passed to another, in their order.
 *
 * <p>A row can be sent under today's names if the column that has taken the name is the newer one
 * and has been filled, as in a change of type. The row must also have stayed so until the name
 * passed. An earlier state of it may have what a fill left before the old column was written again.
 */
final class ReusedNames {
  /** With more rows than this, any later version counts as changing one of them. */
  private static final int KEYS_MAX = 1 << 16;

  final Relation.Table table;

  private final ColumnHistory history;
  private final List<Integer> live;
  private final Set<Long> keyHashes = new HashSet<>();
  private long lastVersion;

  ReusedNames(Relation.Table table, ColumnHistory history) {
    this.table = table;
    this.history = history;
    live = DroppedColumns.livePlaces(table.fields());
  }

  /**
   * False if these changes, or earlier ones of their rows, cannot be sent. They have all columns.
   */
  boolean fit(Changes changes) {
    if (changes.rows().isEmpty()) {
      return true;
    }
    boolean hasReusedName = false;
    for (ColumnHistory.Former former : history.former()) {
      for (int place : live) {
        if (place != former.place() && table.fields().get(place).name().equals(former.name())) {
          boolean succeeds =
              place > former.place() || table.fields().get(former.place()).isDropped();
          if (!succeeds || !isFilled(place, changes.rows())) {
            return false;
          }
          hasReusedName = true;
        }
      }
    }
    return !hasReusedName || areFirstOfTheirRows(changes);
  }

  private boolean areFirstOfTheirRows(Changes changes) {
    if (changes.ops().stream().anyMatch(ChangeOp::removes)) {
      return false;
    }
    if (table.key().isEmpty()) {
      return true;
    }
    if (keyHashes.size() >= KEYS_MAX) {
      return changes.version() == lastVersion;
    }
    lastVersion = changes.version();
    List<Column> key = table.primaryKey().stream().map(changes.rows()::column).toList();
    return LongStream.of(Hashing.hash(key, changes.rows().size())).allMatch(keyHashes::add);
  }

  private boolean isFilled(int place, Batch rows) {
    List<Integer> newestFirst =
        history.former().stream()
            .filter(former -> former.name().equals(table.fields().get(place).name()))
            .map(ColumnHistory.Former::place)
            .filter(other -> other != place)
            .sorted()
            .toList()
            .reversed();
    return firstValue(place).isPresent()
        && IntStream.range(0, rows.size()).allMatch(row -> isFilled(place, newestFirst, rows, row));
  }

  /**
   * A cell that still has its column's first value may be from before that column, so the previous
   * column of the name must say the same. That holds for the previous column's cell too.
   */
  private boolean isFilled(int place, List<Integer> formerPlaces, Batch rows, int row) {
    int newer = place;
    for (int older : formerPlaces) {
      Object cell = rows.column(newer).cell(row);
      if (firstValue(newer).filter(first -> Objects.equals(cell, first.cell())).isEmpty()) {
        return true;
      }
      if (!valueOf(older, rows, row).equals(valueOf(newer, rows, row))) {
        return false;
      }
      newer = older;
    }
    return true;
  }

  /** What older rows got when the column was added. Empty if the table was created with it. */
  private Optional<Expr.Literal> firstValue(int place) {
    List<Expr.Literal> fills = table.options().fills();
    int added = place - (table.fields().size() - fills.size());
    return added < 0 ? Optional.empty() : Optional.of(fills.get(added));
  }

  /** In a form that does not depend on the type of a number. */
  private Optional<String> valueOf(int place, Batch rows, int row) {
    Type type = table.fields().get(place).type();
    return Optional.ofNullable(rows.column(place).cell(row))
        .map(cell -> TextFormat.format(type, cell, ZoneOffset.UTC))
        .map(text ->
            type.kind() == Type.Kind.NUMERIC && text.contains(".")
                ? text.replaceFirst("\\.?0*$", "")
                : text);
  }
}
