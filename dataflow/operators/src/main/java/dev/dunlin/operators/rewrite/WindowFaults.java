package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Carries errors through window functions and series. */
final class WindowFaults {
  private WindowFaults() {}

  /**
   * An error in an argument spoils only the frames that hold it. A row that is in doubt, or has no
   * place in the order, might be in any frame of its partition, and spoils them all.
   */
  static Carried window(Carried input, Rel.Window window) {
    List<Expr> partitionCauses = input.risky(window.partition());
    List<Expr> causes = new ArrayList<>(partitionCauses);
    causes.addAll(input.risky(window.order().stream().map(SortKey::value).toList()));
    for (WindowCall call : window.calls()) {
      for (Frame.Edge edge : List.of(call.frame().start(), call.frame().end())) {
        if (edge instanceof Frame.Range range && input.risks(range.key())) {
          causes.add(range.key());
        }
      }
    }
    Carried rows = causes.isEmpty() ? input : input.project(input.visibleColumns(), causes);
    List<SortKey> order = new ArrayList<>(window.order());
    boolean inDoubt = !rows.faults().isEmpty();
    if (inDoubt) {
      order.addFirst(new SortKey(ErrorExprs.unless(Ops.FALSE, rows.faultColumns()), false, false));
    }
    int first = rows.rel().types().size();
    BitSet fallible = (BitSet) rows.fallible().clone();
    for (int at = 0; at < window.calls().size(); at++) {
      WindowCall call = window.calls().get(at);
      boolean mayOverflow =
          call.kind() == WindowCall.Kind.SUM && call.type().kind() != Type.Kind.NUMERIC;
      fallible.set(first + at, inDoubt || mayOverflow || input.risks(call.argument()));
    }
    Rel computed = new Rel.Window(rows.rel(), window.partition(), order, window.calls());
    Carried all = new Carried(computed, rows.width(), rows.faults(), fallible, rows.groupKeys());
    if (!inDoubt) {
      return new Carried(
          computed, computed.types().size(), rows.faults(), fallible, rows.groupKeys());
    }
    // A row whose partition is unknown might be in a frame of any. Its cells become errors, so that
    // no read can filter it out.
    List<Expr> columns = new ArrayList<>(all.visibleColumns());
    columns.replaceAll(column ->
        window.partition().contains(column) ? column : ErrorExprs.unless(column, partitionCauses));
    columns.addAll(all.columns().subList(first, computed.types().size()));
    return all.project(columns, List.of());
  }

  /** A row whose count is an error comes once, and is in doubt. */
  static Carried repeat(Carried input, Rel.Repeat repeat) {
    return numbered(input, repeat, input.risks(repeat.count()));
  }

  /** They need only differ, so a row in doubt spoils no other's. */
  static Carried copyNumbers(Carried input, Rel.Rank rank) {
    return numbered(input, rank, false);
  }

  private static Carried numbered(Carried input, Rel step, boolean mayFail) {
    int number = input.rel().types().size();
    Carried all =
        new Carried(
            Rels.map(step, _ -> input.rel(), expr -> expr),
            number + 1,
            mayFail ? FaultCarrier.with(input.faults(), number) : input.faults(),
            mayFail ? FaultCarrier.with(input.fallible(), number) : input.fallible(),
            input.groupKeys());
    return number == input.width()
        ? all
        : all.project(
            Lists.concat(input.visibleColumns(), List.of(all.columns().get(number))), List.of());
  }
}
