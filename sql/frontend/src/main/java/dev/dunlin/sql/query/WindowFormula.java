package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** One window function as it was written, in terms of rankings and {@link WindowCall}s. */
final class WindowFormula {
  static final Set<String> NAMES =
      Set.of(
          """
          row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value
          nth_value\
          """
              .split("\\s+", -1));

  private static final String INVALID_NTILE = "22014";
  private static final Expr ONE = Literals.bigint(1);

  private final Binding binding;
  private final String name;
  private final Frame frame;
  private boolean ignoresNulls;
  private final Function<Rel.RankKind, Expr> places;
  private final Function<WindowCall, Expr> results;

  /** {@code places} and {@code results} give the symbols of one partition and order. */
  WindowFormula(
      Binding binding,
      String name,
      Frame frame,
      Function<Rel.RankKind, Expr> places,
      Function<WindowCall, Expr> results) {
    this.binding = binding;
    this.name = name;
    this.frame = frame;
    this.places = places;
    this.results = results;
  }

  /** For IGNORE NULLS. */
  void ignoreNulls() {
    ignoresNulls = true;
  }

  /** For any of {@link #NAMES}. */
  Expr of(List<Expr> arguments) {
    if (arguments.isEmpty()) {
      return ofPlace();
    }
    if (name.equals("nth_value") && arguments.size() == 2) {
      Expr value = binding.typed(arguments.getFirst());
      Optional<Long> place = constant(arguments, 1);
      if (place.orElse(1L) <= 0) {
        throw new SqlException("22016", "argument of nth_value must be greater than zero");
      }
      return place
          .map(known -> nth(value, frame, known))
          .orElse(new Expr.Literal(value.type(), null));
    }
    if ((name.equals("lag") || name.equals("lead")) && arguments.size() <= 3) {
      return shifted(arguments);
    }
    return switch (arguments.size() == 1 ? name : "") {
      case "first_value" -> pick(WindowCall.Kind.FIRST, arguments.getFirst(), frame);
      case "last_value" -> pick(WindowCall.Kind.LAST, arguments.getFirst(), frame);
      case "ntile" -> tile(arguments);
      default -> throw AggregateFormula.undefined(name, arguments);
    };
  }

  /** An aggregate over a frame that holds the current row, without that row. */
  Expr overOthers(AggregateCall call) {
    Expr before = over(call, new Frame(frame.start(), new Frame.Rows(-1)));
    Expr after = over(call, new Frame(new Frame.Rows(1), frame.end()));
    return switch (call.kind()) {
      case MIN -> apply(Ops.LEAST, before, after);
      case MAX -> apply(Ops.GREATEST, before, after);
      default -> apply(Ops.COALESCE, apply("+", before, after), before, after);
    };
  }

  /** An aggregate over the frame. */
  Expr over(AggregateCall call) {
    return over(call, frame);
  }

  private Expr over(AggregateCall call, Frame among) {
    Expr value =
        call.filter().equals(Ops.TRUE)
            ? call.argument()
            : apply(Ops.CASE, call.filter(), call.argument());
    WindowCall.Kind kind = WindowCall.Kind.valueOf(call.kind().name());
    return results.apply(new WindowCall(kind, value, among, call.type()));
  }

  private Expr ofPlace() {
    return switch (name) {
      case "row_number" -> places.apply(Rel.RankKind.ROW_NUMBER);
      case "rank" -> places.apply(Rel.RankKind.RANK);
      case "dense_rank" -> places.apply(Rel.RankKind.DENSE_RANK);
      case "percent_rank" ->
          share(
              apply("-", places.apply(Rel.RankKind.RANK), ONE),
              apply(Ops.GREATEST, apply("-", rowCount(Frame.WHOLE), ONE), ONE));
      case "cume_dist" ->
          share(rowCount(new Frame(Frame.UNBOUNDED, Frame.PEERS)), rowCount(Frame.WHOLE));
      default -> throw AggregateFormula.undefined(name, List.of());
    };
  }

  private Expr shifted(List<Expr> arguments) {
    List<Expr> values = new ArrayList<>(arguments.subList(0, 1));
    arguments.stream().skip(2).forEach(values::add);
    Type type = Casts.common(values);
    values.replaceAll(value -> binding.coerce(value, type));
    Optional<Long> offset = arguments.size() == 1 ? Optional.of(1L) : constant(arguments, 1);
    if (offset.isEmpty()) {
      return new Expr.Literal(type, null);
    }
    if (ignoresNulls && offset.get() != 0) {
      long place = name.equals("lag") ? -offset.get() : offset.get();
      Frame side =
          place < 0
              ? new Frame(Frame.UNBOUNDED, new Frame.Rows(-1))
              : new Frame(new Frame.Rows(1), Frame.UNBOUNDED);
      Expr found = nth(values.getFirst(), side, place);
      return values.size() == 1 ? found : apply(Ops.COALESCE, found, values.getLast());
    }
    Frame.Edge there = new Frame.Rows(name.equals("lag") ? -offset.get() : offset.get());
    Frame row = new Frame(there, there);
    Expr found = pick(WindowCall.Kind.FIRST, values.getFirst(), row);
    return values.size() == 1
        ? found
        : apply(Ops.CASE, apply(Ops.EQUAL, rowCount(row), ONE), found, values.getLast());
  }

  /** The first tiles have one row more than the others. */
  private Expr tile(List<Expr> arguments) {
    Optional<Long> wanted = constant(arguments, 0);
    if (wanted.isEmpty()) {
      return new Expr.Literal(Type.INTEGER, null);
    }
    if (wanted.get() <= 0) {
      throw new SqlException(INVALID_NTILE, "argument of ntile must be greater than zero");
    }
    Expr tiles = Literals.bigint(wanted.get());
    Expr before = apply("-", places.apply(Rel.RankKind.ROW_NUMBER), ONE);
    Expr size = apply("/", rowCount(Frame.WHOLE), tiles);
    Expr spare = apply("%", rowCount(Frame.WHOLE), tiles);
    Expr early = apply("/", before, apply("+", size, ONE));
    Expr tile =
        apply(
            Ops.CASE,
            apply(Ops.LESS, early, spare),
            early,
            apply("/", apply("-", before, spare), size));
    return Casts.explicit(apply("+", tile, ONE), Type.INTEGER);
  }

  /** An INTEGER argument, which is empty if it is NULL or not known yet. */
  private Optional<Long> constant(List<Expr> arguments, int place) {
    Expr value = arguments.get(place);
    if (!Types.convertsImplicitly(value.type(), Type.INTEGER)) {
      throw AggregateFormula.undefined(name, arguments);
    }
    if (!Symbols.isConstant(value)) {
      throw SqlException.notSupported(name + " with a count that is not constant");
    }
    return binding.evaluate(binding.coerce(value, Type.INTEGER)).map(known -> (Long) known.cell());
  }

  private Expr pick(WindowCall.Kind kind, Expr value, Frame among) {
    Expr typed = binding.typed(value);
    if (ignoresNulls) {
      return nth(typed, among, kind == WindowCall.Kind.FIRST ? 1 : -1);
    }
    return results.apply(new WindowCall(kind, typed, among, typed.type()));
  }

  private Expr nth(Expr value, Frame among, long place) {
    if (Math.abs(place) > WindowCall.Nth.PLACE_MAX) {
      throw SqlException.notSupported(
          name + " of a row that is over " + WindowCall.Nth.PLACE_MAX + " away");
    }
    return results.apply(
        new WindowCall(
            value,
            among,
            new WindowCall.Nth(ignoresNulls ? Ops.isNotNull(value) : Ops.TRUE, (int) place)));
  }

  private Expr rowCount(Frame among) {
    return results.apply(new WindowCall(WindowCall.Kind.COUNT, Ops.TRUE, among, Type.BIGINT));
  }

  private static Expr share(Expr part, Expr whole) {
    return apply("/", Casts.explicit(part, Type.DOUBLE), whole);
  }
}
