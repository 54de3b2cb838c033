package dev.dunlin.operators;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Ordering;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Recomputes window functions by testing every row of a partition against every frame. */
final class WindowReference {
  private final Reference reference;
  private final Rel.Window window;
  private final List<Type> types;
  private final List<List<Object>> rows;

  private WindowReference(Reference reference, Rel.Window window, Rows partition) {
    this.reference = reference;
    this.window = window;
    types = window.input().types();
    rows = reference.sorted(partition, types, window.order());
  }

  static void add(Reference reference, Rel.Window window, Rows partition, Rows out) {
    WindowReference sorted = new WindowReference(reference, window, partition);
    for (int at = 0; at < sorted.rows.size(); at++) {
      List<Object> row = new ArrayList<>(sorted.rows.get(at));
      for (WindowCall call : window.calls()) {
        row.add(sorted.result(call, at));
      }
      out.add(row, 1);
    }
  }

  private Object result(WindowCall call, int current) {
    if (!window.order().isEmpty()
        && value(window.order().getFirst().value(), 0) instanceof Rows.Failed failed) {
      return failed;
    }
    List<Integer> frame =
        IntStream.range(0, rows.size())
            .filter(at -> side(call.frame().start(), at, current) >= 0)
            .filter(at -> side(call.frame().end(), at, current) <= 0)
            .boxed()
            .toList();
    List<Object> values = frame.stream().map(at -> value(call.argument(), at)).toList();
    return switch (call.kind()) {
      case FIRST -> values.isEmpty() ? null : values.getFirst();
      case LAST -> values.isEmpty() ? null : values.getLast();
      case NTH -> {
        int place = call.nth().place();
        List<Integer> counted =
            (place < 0 ? frame.reversed() : frame)
                .stream()
                    .filter(
                        at -> Objects.equals(value(Ops.trueOrError(call.nth().counts()), at), 1L))
                    .toList();
        yield counted.size() < Math.abs(place)
            ? null
            : value(call.argument(), counted.get(Math.abs(place) - 1));
      }
      case SESSION_FIRST -> beforeGap(values.reversed(), call.gap());
      case SESSION_LAST -> beforeGap(values, call.gap());
      case COUNT, SUM, MIN, MAX -> {
        Rows group = new Rows();
        frame.forEach(at -> group.add(rows.get(at), 1));
        AggregateCall.Kind kind = AggregateCall.Kind.valueOf(call.kind().name());
        yield reference.call(Plans.aggregate(kind, call.argument(), call.type()), types, group);
      }
    };
  }

  private static Object beforeGap(List<Object> times, long gap) {
    Long reached = null;
    for (Object cell : times) {
      if (cell instanceof Long time) {
        if (reached != null && Math.abs(time - reached) >= gap) {
          break;
        }
        reached = time;
      }
    }
    return reached;
  }

  /** Whether a row is before, at or after an edge of the current row's frame. */
  private int side(Frame.Edge edge, int at, int current) {
    return switch (edge) {
      case Frame.Unbounded _ -> 0;
      case Frame.Rows moved -> Long.compare(at - current, moved.offset());
      case Frame.Range range
          when value(range.key(), at) != null && value(range.key(), current) != null -> {
        Object limit = value(range.limit(), current);
        if (limit instanceof Rows.Failed) {
          yield range.following() ? -1 : 1;
        }
        int order = Ordering.compareObjects(range.key().type(), value(range.key(), at), limit);
        yield window.order().getLast().descending() ? -order : order;
      }
      case Frame.Peers _, Frame.Range _ ->
          reference.byTerms(types, window.order()).compare(rows.get(at), rows.get(current));
    };
  }

  private Object value(Expr expr, int at) {
    return reference.evaluate(expr, types, rows.get(at));
  }
}
