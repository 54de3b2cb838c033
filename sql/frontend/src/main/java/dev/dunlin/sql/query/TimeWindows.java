package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.value.Types;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds TUMBLE, HOP and SESSION, which give each row of a table the bounds of its windows. */
final class TimeWindows {
  private static final Map<String, String> USAGE =
      Map.of(
          "tumble", "TUMBLE(table, time, size [, offset] [, zone])",
          "hop", "HOP(table, time, slide, size [, offset] [, zone])",
          "session", "SESSION(table [PARTITION BY key], time, gap)");
  private static final Interval NO_OFFSET = new Interval(0, 0, 0);

  /** Stands for a parameter while a statement is described. */
  private static final Interval ANY_SIZE = new Interval(0, 1, 0);

  private final TableFunctionContext node;
  private final String name;
  private final Binding binding;
  private final ExpressionBinder binder;
  private final Expr time;
  private final Expr start;
  private final Expr end;
  private boolean hasUnknownSize;

  /** {@code scope} has the columns of the first argument. */
  TimeWindows(TableFunctionContext node, Scope scope, Binding binding) {
    this.node = node;
    this.binding = binding;
    name = Names.of(node.name().getStop());
    binder = new ExpressionBinder(binding, scope, "functions in FROM");
    ExpressionContext written = node.expression(1);
    if (ExpressionBinder.bare(written) instanceof CallContext call
        && Names.function(call.functionName()).equals("descriptor")
        && call.expression().size() == 1) {
      written = call.expression(0);
    }
    Expr value = binder.value(written);
    time = value.type().equals(Type.DATE) ? Casts.implicit(value, Type.TIMESTAMP) : value;
    if (!Types.isTimestamp(time.type())) {
      throw Errors.at(
          written,
          SqlState.DATATYPE_MISMATCH,
          "the time of a window must be a date or a timestamp, not " + time.type().sqlName());
    }
    start = binding.symbols().fresh(time.type());
    end = binding.symbols().fresh(time.type());
  }

  static boolean isNamed(String function) {
    return USAGE.containsKey(function);
  }

  static SqlException misused(TableFunctionContext node) {
    return Errors.at(
        node,
        SqlState.UNDEFINED_FUNCTION,
        "expected " + USAGE.get(Names.of(node.name().getStop())));
  }

  List<Named> bounds() {
    return List.of(new Named("window_start", start), new Named("window_end", end));
  }

  /** The rows with their {@link #bounds}. A row with no time is in no window. */
  Flow assign(Flow rows) {
    Flow timed = rows.filter(List.of(apply(Ops.NOT, apply(Ops.IS_NULL, time))));
    if (name.equals("session")) {
      return sessions(timed);
    }
    TimeGrid grid = Errors.located(node, this::grid);
    // The grid does its own reckoning with zones.
    return SessionZone.within(
        ZoneOffset.UTC, () -> grid.assign(timed, time, start, end, binding.symbols()));
  }

  private TimeGrid grid() {
    List<ExpressionContext> arguments = node.expression();
    int sizeAt = name.equals("hop") ? 3 : 2;
    int count = arguments.size();
    if (count <= sizeAt || node.sessionKey() != null) {
      throw misused(node);
    }
    ZoneId zone = time.type().equals(Type.TIMESTAMPTZ) ? SessionZone.current() : ZoneOffset.UTC;
    if (count > sizeAt + 1 && !binder.bind(arguments.getLast()).type().equals(Type.INTERVAL)) {
      zone = zone(arguments.get(--count));
    }
    if (count > sizeAt + 2) {
      throw misused(node);
    }
    Interval slide = interval(arguments.get(2));
    Interval size = interval(arguments.get(sizeAt));
    Interval offset = count > sizeAt + 1 ? interval(arguments.get(sizeAt + 1)) : NO_OFFSET;
    if (hasUnknownSize) {
      return new TimeGrid(ANY_SIZE, ANY_SIZE, NO_OFFSET, null);
    }
    return new TimeGrid(
        slide, size, offset, zone.normalized().equals(ZoneOffset.UTC) ? null : Zones.name(zone));
  }

  private ZoneId zone(ExpressionContext written) {
    if (!time.type().equals(Type.TIMESTAMPTZ)) {
      throw Errors.at(
              written, SqlState.DATATYPE_MISMATCH, "a window in a time zone needs a timestamptz")
          .withDetail("For a timestamp in UTC, write column AT TIME ZONE 'UTC' as the time.");
    }
    return Errors.located(written, () -> Zones.named((String) constant(written, Type.TEXT, "UTC")));
  }

  private Flow sessions(Flow rows) {
    if (node.expression().size() != 3) {
      throw misused(node);
    }
    Interval written = interval(node.expression(2));
    if (written.months() != 0 || TimeGrid.length(written) <= 0) {
      throw Errors.at(
          node.expression(2),
          SqlState.INVALID_PARAMETER,
          "the gap of a session must be greater than zero, and have no months");
    }
    long gap = TimeGrid.length(written);
    List<Expr> partition =
        node.sessionKey() == null
            ? List.of()
            : ExpressionBinder.members(node.sessionKey().expression()).stream()
                .map(binder::value)
                .toList();
    Expr last = binding.symbols().fresh(time.type());
    Map<WindowCall, Expr> calls = new LinkedHashMap<>();
    Frame earlier = new Frame(Frame.UNBOUNDED, Frame.PEERS);
    Frame later = new Frame(Frame.PEERS, Frame.UNBOUNDED);
    calls.put(
        new WindowCall(WindowCall.Kind.SESSION_FIRST, time, earlier, time.type(), gap), start);
    calls.put(new WindowCall(WindowCall.Kind.SESSION_LAST, time, later, time.type(), gap), last);
    return rows.window(partition, List.of(new SortKey(time, false, false)), calls)
        .extend(end, apply("+", last, new Expr.Literal(Type.INTERVAL, new Interval(0, 0, gap))));
  }

  private Interval interval(ExpressionContext written) {
    return (Interval) constant(written, Type.INTERVAL, ANY_SIZE);
  }

  private Object constant(ExpressionContext written, Type type, Object ifUnknown) {
    Expr value = binding.made(written, () -> Casts.implicit(binder.bind(written), type));
    if (!Symbols.isConstant(value)) {
      throw Errors.unsupported(written, "a window whose size or zone is not constant");
    }
    Optional<Expr.Literal> known = binding.evaluate(value);
    hasUnknownSize |= known.isEmpty();
    Object cell = known.orElse(new Expr.Literal(type, ifUnknown)).cell();
    if (cell == null) {
      throw Errors.at(
          written, SqlState.INVALID_PARAMETER, "a window's size or zone must not be null");
    }
    return cell;
  }
}
