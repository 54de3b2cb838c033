package dev.dunlin.operators.aggregate;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.state.KeyCache;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.segment.Layout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The totals and bags that some aggregate calls need, each once, and where a group holds them. Part
 * 0 of the partials carries the row count, as its weight, and all the totals. Each bag is a part of
 * its own. Parts are stored under their numbers, so the order of the bags must stay as it is.
 * Immutable once constructed.
 */
public final class AggregateLayout {
  static final int ROW_COUNT = KeyCache.FIRST_NUMBER;
  static final int NEVER_STALE = -1;

  final List<Type> keyTypes;
  final int keyCount;
  final List<Total> totals = new ArrayList<>();
  final List<Bag> bags = new ArrayList<>();
  final List<Bag> countedBags;
  final Bag[] valueBags;

  /** How many columns the totals take in part 0. */
  final int sumCount;

  final List<CallReader> readers = new ArrayList<>();

  /** Null if no call needs a group's values one by one. */
  final @Nullable Summaries summaries;

  /**
   * The number that is 1 in a group whose picks are out of date, or {@link #NEVER_STALE}. Only
   * extremes can be left so, since they hold nothing but what a read of their bag gives again.
   */
  final int isStale;

  private final boolean isPlain;

  int numberCount = ROW_COUNT + 1;
  int rareCount;
  int objectCount;

  /** The places of what follows from the bags of values. */
  private final IntArrayList summaryNumbers = new IntArrayList();

  private final IntArrayList summaryObjects = new IntArrayList();
  final List<Operand> operands = new ArrayList<>();
  private final Map<List<Expr>, Integer> operandIndexes = new HashMap<>();

  /** Takes one part of the partials. */
  public interface PartConsumer {
    void accept(int number, int sumCount, Batch rows);
  }

  public AggregateLayout(List<Type> keyTypes, List<AggregateCall> calls) {
    keyCount = keyTypes.size();
    this.keyTypes = keyTypes;
    for (AggregateCall call : calls) {
      readers.add(reader(call));
    }
    isPlain =
        operands.stream().allMatch(Operand::isPlain)
            && totals.stream()
                .allMatch(total ->
                    total.term() == AdditiveTerm.COUNT || total.term() == AdditiveTerm.LONG)
            && bags.stream()
                .allMatch(bag ->
                    bag.content == Bag.Content.ERRORS
                        || (bag.content == Bag.Content.VALUES
                            && operands.get(bag.operand).argumentPlace >= 0));
    valueBags = bags.stream().filter(bag -> bag.content == Bag.Content.VALUES).toArray(Bag[]::new);
    sumCount = totals.stream().mapToInt(each -> each.term().columnCount()).sum();
    countedBags = bags.stream().filter(Bag::isOnlyCounted).toList();
    isStale =
        !summaryNumbers.isEmpty() && bags.stream().allMatch(Bag::hasOnlyExtremes)
            ? numberCount++
            : NEVER_STALE;
    summaries =
        summaryNumbers.isEmpty()
            ? null
            : new Summaries(
                partCount(),
                keyCount,
                numberCount++,
                summaryNumbers.toArray(),
                summaryObjects.toArray());
  }

  /** Whether a {@link SelectionFolder} can make its partials. */
  public boolean isPlain() {
    return isPlain;
  }

  /** Of the partials. The summaries are stored as one more. */
  public int partCount() {
    return 1 + bags.size() + countedBags.size();
  }

  /** The parts that travel, and then any summaries. */
  public int storeCount() {
    return partCount() + (summaries == null ? 0 : 1);
  }

  /** The part that carries only the number of a bag's values, or -1 if more is needed of them. */
  public int countPartOf(int bagPart) {
    int place = countedBags.indexOf(bags.get(bagPart - 1));
    return place < 0 ? -1 : 1 + bags.size() + place;
  }

  /** How a part is stored, given a layout that finds rows by the group's key. */
  public Layout layout(int part, Layout byKey) {
    Bag bag = bagOf(part);
    if (bag != null && !bag.distinctTotals.isEmpty()) {
      return byKey.withLookups(Layout.Lookups.ROWS);
    }
    return part == 0 ? byKey.withSums(sumCount) : byKey;
  }

  /** Gives the parts that these rows add to, unfolded. */
  public void partials(Batch rows, PartConsumer out) {
    List<Column> key = rows.columns().subList(0, keyCount);
    Operand.Cells[] selections = select(rows);
    Batch summed = totals(rows, selections);
    out.accept(0, summed.width() - keyCount, summed);
    for (Bag bag : bags) {
      Batch additions = bag.additions(key, selections[bag.operand], rows.weights());
      Batch changes = additions == null ? null : Bag.withWeight(additions);
      if (changes != null) {
        out.accept(bag.part(), 0, changes);
      }
    }
  }

  private Operand.Cells[] select(Batch rows) {
    Operand.Cells[] selections = new Operand.Cells[operands.size()];
    for (int operand = 0; operand < selections.length; operand++) {
      selections[operand] = operands.get(operand).select(rows);
    }
    return selections;
  }

  /** Part 0 of these rows' partials. */
  private Batch totals(Batch rows, Operand.Cells[] selections) {
    List<Column> columns = new ArrayList<>(keyCount + 2 * totals.size());
    columns.addAll(rows.columns().subList(0, keyCount));
    for (Total total : totals) {
      Operand.Cells selection = selections[total.operand()];
      total.term().contribute(selection.values, selection.weights, columns);
    }
    return rows.withColumns(columns);
  }

  @Nullable Bag bagOf(int part) {
    return part > 0 && part <= bags.size() ? bags.get(part - 1) : null;
  }

  /** The tests for some calls' floors, or none if one of those calls has no cheap test. */
  List<Floor> floors(Map<Integer, BigDecimal> byCall) {
    List<Floor> floors = new ArrayList<>();
    byCall.forEach((call, least) -> readers.get(call).floor(least).ifPresent(floors::add));
    return floors.size() == byCall.size() ? List.copyOf(floors) : List.of();
  }

  /** Looser tests that need only part 0. A group has no more distinct values than rows. */
  List<Floor> withoutBags(List<Floor> floors) {
    List<Floor> looser = new ArrayList<>();
    for (Floor floor : floors) {
      if (!summaryNumbers.contains(floor.number())) {
        looser.add(floor);
      } else if (floor.high() != Floor.NARROW) {
        return List.of();
      } else {
        looser.add(new Floor(ROW_COUNT, Floor.NARROW, floor.least()));
      }
    }
    return looser;
  }

  private CallReader reader(AggregateCall call) {
    if (call.kind() == AggregateCall.Kind.COUNT
        && !call.distinct()
        && call.argument().equals(Ops.TRUE)
        && call.filter().equals(Ops.TRUE)) {
      return new CallReader.Counter(ROW_COUNT);
    }
    int operand = operand(call);
    Type argumentType = call.argument().type();
    CallReader value =
        switch (call.kind()) {
          case COUNT -> new CallReader.Counter(total(call, AdditiveTerm.COUNT).place());
          case SUM -> sumReader(call);
          case ORDERED -> orderedReader(call);
          case MIN, MAX ->
              extreme(
                  operand, Bag.Content.VALUES, argumentType, call.kind() == AggregateCall.Kind.MAX);
        };
    return new CallReader.UnlessError(
        value, extreme(operand, Bag.Content.ERRORS, Type.BIGINT, true));
  }

  private CallReader orderedReader(AggregateCall call) {
    Bag bag = bag(operand(call), Bag.Content.VALUES, call.argument().type());
    OrderedValues values = null;
    for (Picker picker : bag.pickers) {
      values = picker instanceof OrderedValues known ? known : values;
    }
    if (values == null) {
      values = new OrderedValues(bag.type, objectCount++);
      bag.pickers.add(values);
    }
    Pick pick = newPick(bag);
    values.addCall(requireNonNull(call.reading()), call.distinct(), pick);
    return pick;
  }

  private CallReader sumReader(AggregateCall call) {
    Type argumentType = call.argument().type();
    boolean variesInScale =
        argumentType.kind() == Type.Kind.NUMERIC && argumentType.scale() == Type.ANY;
    return new SumReader(
        argumentType,
        call.type(),
        total(call, AdditiveTerm.COUNT),
        SumReader.terms(argumentType).stream().map(term -> total(call, term)).toList(),
        variesInScale ? extreme(operand(call), Bag.Content.SCALES, Type.BIGINT, true) : null);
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

  private Total total(AggregateCall call, AdditiveTerm term) {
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
    int place =
        term.form == AdditiveTerm.Form.DECIMAL
            ? newObject(call.distinct())
            : newNumber(call.distinct());
    int high = term.form == AdditiveTerm.Form.WIDE ? newRare(call.distinct()) : Floor.NARROW;
    home.add(new Total(operand, term, place, high));
    return home.getLast();
  }

  private Pick extreme(int operand, Bag.Content content, Type type, boolean isHighest) {
    Bag bag = bag(operand, content, type);
    for (Picker picker : bag.pickers) {
      if (picker instanceof Extreme known && known.isHighest == isHighest) {
        return known.pick;
      }
    }
    Pick pick = newPick(bag);
    int runnersUp = content == Bag.Content.VALUES ? objectCount++ : Extreme.NO_RUNNERS_UP;
    bag.pickers.add(new Extreme(pick, isHighest, runnersUp));
    return pick;
  }

  /** A group has few kinds of error and few scales, so those are not worth a summary. */
  private Pick newPick(Bag bag) {
    if (bag.content == Bag.Content.ERRORS) {
      return new Pick(bag.type, newRare(false), newRare(false));
    }
    boolean isInSummary = bag.content == Bag.Content.VALUES;
    return new Pick(
        bag.type,
        newNumber(isInSummary),
        bag.type.heldAsLong() ? newNumber(isInSummary) : newObject(isInSummary));
  }

  private int newNumber(boolean isInSummary) {
    if (isInSummary) {
      summaryNumbers.add(numberCount);
    }
    return numberCount++;
  }

  private int newRare(boolean isInSummary) {
    int number = KeyTable.FIRST_RARE + rareCount++;
    if (isInSummary) {
      summaryNumbers.add(number);
    }
    return number;
  }

  private int newObject(boolean isInSummary) {
    if (isInSummary) {
      summaryObjects.add(objectCount);
    }
    return objectCount++;
  }

  private Bag bag(int operand, Bag.Content content, Type type) {
    for (Bag bag : bags) {
      if (bag.operand == operand && bag.content == content) {
        return bag;
      }
    }
    bags.add(new Bag(bags.size(), operand, content, type));
    return bags.getLast();
  }
}
