package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.store.SortedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The totals and bags that some aggregate calls need, each once, and where a group holds them. Part
 * 0 of the partials carries the row count, as its weight, and all the totals. Each bag is a part of
 * its own. Immutable once constructed.
 */
public final class AggregateLayout {
  /** The number that says a group has changed in this epoch. */
  static final int TOUCHED = 0;

  static final int ROW_COUNT = 1;

  final int keyCount;

  /** A group's cells: its key, and then its decimal totals. */
  final List<Type> cellTypes;

  final List<Total> totals = new ArrayList<>();
  final List<Bag> bags = new ArrayList<>();
  final List<Bag> countedBags;
  final List<CallReader> readers = new ArrayList<>();
  int numberCount = ROW_COUNT + 1;

  private final List<Operand> operands = new ArrayList<>();
  private final Map<List<Expr>, Integer> operandIndexes = new HashMap<>();

  /** Takes one part of the partials. */
  public interface PartConsumer {
    void accept(int number, int sumCount, Batch rows);
  }

  public AggregateLayout(List<Type> keyTypes, List<AggregateCall> calls) {
    keyCount = keyTypes.size();
    cellTypes = new ArrayList<>(keyTypes);
    for (AggregateCall call : calls) {
      readers.add(reader(call));
    }
    countedBags = bags.stream().filter(Bag::isOnlyCounted).toList();
  }

  public int partCount() {
    return 1 + bags.size() + countedBags.size();
  }

  /** The part that carries only the number of a bag's values, or -1 if more is needed of them. */
  public int countPartOf(int bagPart) {
    int place = countedBags.indexOf(bags.get(bagPart - 1));
    return place < 0 ? -1 : 1 + bags.size() + place;
  }

  /** Gives the parts that these rows add to, unfolded. */
  public void partials(Batch rows, PartConsumer out) {
    List<Column> key = rows.columns().subList(0, keyCount);
    Operand.Selection[] selections = new Operand.Selection[operands.size()];
    for (int operand = 0; operand < selections.length; operand++) {
      selections[operand] = operands.get(operand).select(rows);
    }
    List<Column> columns = new ArrayList<>(keyCount + 2 * totals.size());
    columns.addAll(key);
    for (Total total : totals) {
      Operand.Selection selection = selections[total.operand()];
      total.term().contribute(selection.values, selection.weights, columns);
    }
    out.accept(0, columns.size() - keyCount, rows.withColumns(columns));
    for (Bag bag : bags) {
      Batch changes = bag.changes(key, selections[bag.operand], rows.weights());
      if (changes != null) {
        out.accept(1 + bag.index, 0, changes);
      }
    }
  }

  private CallReader reader(AggregateCall call) {
    if (call.kind() == AggregateCall.Kind.COUNT
        && !call.distinct()
        && call.argument().equals(Ops.TRUE)
        && call.filter().equals(Ops.TRUE)) {
      return CallReader.counter(ROW_COUNT);
    }
    int operand = operand(call);
    Type argumentType = call.argument().type();
    CallReader value =
        switch (call.kind()) {
          case COUNT -> CallReader.counter(total(call, Term.COUNT).place());
          case SUM -> sumReader(call);
          case ORDERED -> orderedReader(call);
          case MIN, MAX ->
              CallReader.extreme(
                  sortedBag(operand, Bag.Content.VALUES, argumentType),
                  call.kind() == AggregateCall.Kind.MAX);
        };
    return new CallReader.UnlessError(value, sortedBag(operand, Bag.Content.ERRORS, Type.BIGINT));
  }

  private CallReader orderedReader(AggregateCall call) {
    Bag values = sortedBag(operand(call), Bag.Content.VALUES, call.argument().type());
    values.counted = true;
    return new OrderedReader(values, requireNonNull(call.reading()), call.distinct());
  }

  private CallReader sumReader(AggregateCall call) {
    Type argumentType = call.argument().type();
    boolean variesInScale =
        argumentType.kind() == Type.Kind.NUMERIC && argumentType.scale() == Type.ANY;
    return new SumReader(
        argumentType,
        call.type(),
        total(call, Term.COUNT),
        SumReader.terms(argumentType).stream().map(term -> total(call, term)).toList(),
        variesInScale ? sortedBag(operand(call), Bag.Content.SCALES, Type.BIGINT) : null);
  }

  private int operand(AggregateCall call) {
    List<Expr> identity = List.of(call.argument(), call.filter());
    Integer known = operandIndexes.putIfAbsent(identity, operands.size());
    if (known != null) {
      return known;
    }
    operands.add(new Operand(call.argument(), call.filter()));
    return operands.size() - 1;
  }

  private Total total(AggregateCall call, Term term) {
    int operand = operand(call);
    List<Total> home =
        call.distinct()
            ? bag(operand, Bag.Content.VALUES, call.argument().type()).distinctTotals
            : totals;
    for (Total total : home) {
      if (total.operand() == operand && total.term() == term) {
        return total;
      }
    }
    if (term.form == Term.Form.DECIMAL) {
      home.add(new Total(operand, term, cellTypes.size()));
      cellTypes.add(Type.NUMERIC);
    } else {
      home.add(new Total(operand, term, numberCount));
      numberCount += term.form == Term.Form.WIDE ? 2 : 1;
    }
    return home.getLast();
  }

  private Bag sortedBag(int operand, Bag.Content content, Type type) {
    Bag bag = bag(operand, content, type);
    bag.sorted = true;
    return bag;
  }

  private Bag bag(int operand, Bag.Content content, Type type) {
    for (Bag bag : bags) {
      if (bag.operand == operand && bag.content == content) {
        return bag;
      }
    }
    bags.add(new Bag(bags.size(), operand, content, type, numberCount));
    numberCount += SortedRows.OWNER_NUMBERS;
    return bags.getLast();
  }
}
