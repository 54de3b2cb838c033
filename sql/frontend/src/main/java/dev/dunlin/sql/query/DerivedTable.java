package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The plan of a subquery, a WITH query or a view, with the order of its rows.
 *
 * @param rows its columns, and after those any that are only sorted by
 * @param width the number of its own columns
 * @param order whose keys are columns of {@code rows}
 * @param declared of each of its own columns, or empty if nothing is
 */
public record DerivedTable(Rel rows, int width, SortOrder order, List<Declared> declared) {
  private DerivedTable(Rel rows, int width, SortOrder order) {
    this(rows, width, order, List.of());
  }

  static DerivedTable unordered(Rel rows) {
    return new DerivedTable(rows, rows.types().size(), SortOrder.NONE);
  }

  static DerivedTable of(Flow flow, List<Expr> outputs, SortOrder order) {
    List<Expr> columns = new ArrayList<>(outputs);
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : order.keys()) {
      if (!columns.contains(key.value())) {
        columns.add(key.value());
      }
      keys.add(key.map(value -> new Expr.Input(columns.indexOf(value), value.type())));
    }
    return new DerivedTable(
        flow.project(columns), outputs.size(), new SortOrder(List.copyOf(keys), order.isWritten()));
  }

  static DerivedTable of(Relation.View view) {
    return new DerivedTable(
        view.scanWithSortColumns(), view.fields().size(), SortOrder.written(view.order()));
  }

  /** The plan with only its own columns. */
  public Rel shown() {
    return Rels.firstColumns(rows, width);
  }

  List<Type> types() {
    return rows.types().subList(0, width);
  }

  /** The same, without an order that no ORDER BY asked for. */
  public DerivedTable withWrittenOrder() {
    DerivedTable kept = order.isWritten() ? this : unordered(shown());
    return kept.with(CopyNumbers.withoutUnread(kept.rows));
  }

  DerivedTable with(Rel other) {
    return new DerivedTable(other, width, order, declared);
  }

  DerivedTable declaring(List<Declared> columns) {
    return new DerivedTable(rows, width, order, columns);
  }

  /** The symbols of its own columns, and new ones for the rest. */
  List<Expr> withSortSymbols(List<Expr> own, Symbols symbols) {
    List<Type> all = rows.types();
    return Lists.concat(own, symbols.fresh(all.subList(width, all.size())));
  }

  /** The order over symbols for the columns of {@code rows}. */
  SortOrder orderOver(List<Expr> held) {
    return new SortOrder(
        order.keys().stream().map(key -> key.map(value -> value.through(held))).toList(),
        order.isWritten());
  }

  /** UNION ALL gives the rows of each part in their order, and the parts one after another. */
  static DerivedTable union(List<DerivedTable> parts) {
    boolean isWritten = parts.stream().anyMatch(part -> part.order.isWritten());
    // Keys of one place, type and direction share a column, so many parts need few of them.
    List<SortKey> slots =
        parts.stream()
            .flatMap(part -> part.keysBySlot().keySet().stream())
            .distinct()
            .sorted(Comparator.comparingInt(slot -> ((Expr.Input) slot.value()).index()))
            .toList();
    int width = parts.getFirst().width;
    List<Rel> inputs = new ArrayList<>();
    for (DerivedTable part : parts) {
      List<Expr> columns = new ArrayList<>(Ops.identity(part.types()));
      columns.add(Literals.bigint(inputs.size()));
      Map<SortKey, Expr> own = part.keysBySlot();
      slots.forEach(
          slot -> columns.add(own.getOrDefault(slot, new Expr.Literal(slot.value().type(), null))));
      inputs.add(new Rel.Project(part.rows, List.copyOf(columns)));
    }
    List<SortKey> keys = new ArrayList<>();
    keys.add(new SortKey(new Expr.Input(width, Type.BIGINT), false, false));
    for (SortKey slot : slots) {
      keys.add(slot.map(value -> new Expr.Input(width + keys.size(), value.type())));
    }
    return new DerivedTable(
        new Rel.Union(inputs), width, new SortOrder(List.copyOf(keys), isWritten));
  }

  /** Each key's column, by that key with its place in the order for a value. */
  private Map<SortKey, Expr> keysBySlot() {
    Map<SortKey, Expr> columns = new LinkedHashMap<>();
    for (SortKey key : order.keys()) {
      columns.put(key.map(value -> new Expr.Input(columns.size(), value.type())), key.value());
    }
    return columns;
  }
}
