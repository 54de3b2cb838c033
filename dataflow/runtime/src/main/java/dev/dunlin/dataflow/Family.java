package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.CallShape;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.Aggregation;
import dev.dunlin.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of rows on the way to the operators of one stage. Operators of one family share lanes,
 * so what an epoch costs on the links follows the families, not the queries.
 *
 * @param keyTypes the columns by which an operator finds its state
 * @param otherTypes the columns after those, if the rows travel as they are
 * @param calls the aggregates, if partials travel instead
 * @param placedBy the places in the key whose hash chooses the shard, or {@link
 *     GroupPlacement#SCATTERED}
 */
record Family(
    int stage,
    Kind kind,
    List<Type> keyTypes,
    List<Type> otherTypes,
    List<CallShape> calls,
    List<Integer> placedBy) {
  /** On their way, rows start with their operator's number. */
  static final int TAG_COLUMNS = 1;

  private static final int COUNT_BLOCK = 4;

  /** How the rows travel. */
  enum Kind {
    PARTIALS,
    /** Partials that add values to a group, but no rows: those from the helpers of a split. */
    VALUES,
    /** The same, where a value that is only counted is known to be distinct, and stays behind. */
    COUNTS,
    ROWS
  }

  static int[] operators(Batch tagged) {
    long[] tags = ((LongColumn) tagged.column(0)).values();
    int[] operators = new int[tags.length];
    for (int row = 0; row < tags.length; row++) {
      operators[row] = (int) tags[row];
    }
    return operators;
  }

  static Family ofRows(int stage, List<Type> types, int keyCount) {
    List<Type> held = types.stream().map(Step::heldAs).toList();
    return new Family(
        stage,
        Kind.ROWS,
        held.subList(0, keyCount),
        held.subList(keyCount, held.size()),
        List.of(),
        GroupPlacement.SCATTERED);
  }

  /**
   * The narrowest family for an aggregate. Every group knows its row count anyway. Filtered counts
   * are so cheap that they come in blocks, which leaves room for those of later queries.
   */
  static Family ofPartials(int stage, Step.Aggregate aggregate, List<Integer> placedBy) {
    List<Type> keyTypes = aggregate.keyTypes().stream().map(Step::heldAs).toList();
    List<CallShape> calls = new ArrayList<>(aggregate.calls());
    if (!calls.contains(CallShape.ROW_COUNT)) {
      calls.add(CallShape.ROW_COUNT);
    }
    while (Collections.frequency(calls, CallShape.FILTERED_COUNT) % COUNT_BLOCK != 0) {
      calls.add(CallShape.FILTERED_COUNT);
    }
    return new Family(stage, Kind.PARTIALS, keyTypes, List.of(), sorted(calls), placedBy);
  }

  /** That of an aggregate's partials. */
  static Family of(Operator aggregate) {
    return ((ExchangeInput.Partials) aggregate.exchangeInputs().getFirst()).family();
  }

  Family placedBy(List<Integer> places) {
    return new Family(stage, kind, keyTypes, otherTypes, calls, places);
  }

  Family as(Kind other) {
    return new Family(stage, other, keyTypes, otherTypes, calls, placedBy);
  }

  /** Of the operators that take plain rows, only a threshold is placed by less than its key. */
  boolean isOfThresholds() {
    return kind == Kind.ROWS && !isScattered() && placedBy.size() < keyTypes.size();
  }

  boolean isScattered() {
    return placedBy.equals(GroupPlacement.SCATTERED);
  }

  /** Where its rows go. Each starts with its operator's number, which the key follows. */
  Section.Target target() {
    return new Section.ByKey(
        isScattered()
            ? Lineage.places(0, 1 + keyTypes.size())
            : placedBy.stream().map(place -> 1 + place).toList());
  }

  /** Whether this family has all the calls of another, and is otherwise the same. */
  boolean covers(Family other) {
    return stage == other.stage
        && kind == other.kind
        && hasKeyOf(other)
        && otherTypes.equals(other.otherTypes)
        && hasRoomFor(other.calls);
  }

  boolean hasKeyOf(Family other) {
    return keyTypes.equals(other.keyTypes) && placedBy.equals(other.placedBy);
  }

  boolean hasRoomFor(List<CallShape> wanted) {
    return !places(wanted).contains(-1);
  }

  /** A place among this family's calls for each of these, or -1. Wanting more moves none. */
  private List<Integer> places(List<CallShape> wanted) {
    List<@Nullable CallShape> free = new ArrayList<>(calls);
    List<Integer> places = new ArrayList<>();
    for (CallShape call : wanted) {
      int place = free.indexOf(call);
      if (place >= 0) {
        free.set(place, null);
      }
      places.add(place);
    }
    return places;
  }

  /** This family with the calls of another too. */
  Family merge(Family other) {
    List<CallShape> lacking = new ArrayList<>(other.calls);
    calls.forEach(lacking::remove);
    return new Family(
        stage, kind, keyTypes, otherTypes, sorted(Step.concat(calls, lacking)), placedBy);
  }

  /** A member's input in this family's columns: the calls that it lacks stay idle. */
  List<FilterProject> input(Step.Aggregate member) {
    List<Integer> places = places(member.calls());
    List<FilterProject> filterProjects = new ArrayList<>();
    for (FilterProject filterProject : member.input()) {
      List<Expr> columns = new ArrayList<>(filterProject.columns());
      for (int place = 0; place < calls.size(); place++) {
        int measure = places.indexOf(place);
        columns.addAll(
            measure < 0
                ? calls.get(place).idleOperands()
                : member.measures().get(measure).operands().get(filterProjects.size()));
      }
      filterProjects.add(
          new FilterProject(filterProject.source(), filterProject.conditions(), columns));
    }
    return filterProjects;
  }

  /** Where the state of a member has its keys, and these of its measures. */
  List<Expr> output(Step.Aggregate member, List<Measure> measures) {
    List<Expr> columns = new ArrayList<>(Ops.identity(member.keyTypes()));
    List<Integer> places = places(member.calls());
    for (Measure measure : measures) {
      int place = places.get(member.measures().indexOf(measure));
      columns.add(new Expr.Input(keyTypes.size() + place, measure.shape().type()));
    }
    return columns;
  }

  /** Which of this family's calls computes a member's measure. */
  int placeOf(Step.Aggregate member, Measure measure) {
    return places(member.calls()).get(member.measures().indexOf(measure));
  }

  /** This family's calls, grouped by its key after some leading columns. */
  Aggregation aggregation(List<Type> leading) {
    List<Type> types = new ArrayList<>(Step.concat(leading, keyTypes));
    List<AggregateCall> bound = new ArrayList<>();
    for (CallShape call : calls) {
      bound.add(call.callAt(types.size()));
      types.addAll(Ops.types(call.idleOperands()));
    }
    return new Aggregation(types, leading.size() + keyTypes.size(), bound);
  }

  private static List<CallShape> sorted(List<CallShape> calls) {
    return calls.stream().sorted(Comparator.comparing(CallShape::toString)).toList();
  }
}
