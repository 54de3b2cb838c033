package dev.dunlin.expr.function;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.expr.value.Timestamps;
import java.util.List;
import java.util.Optional;

/**
 * What an expression does if it rounds a time down to the start of a window of one fixed length.
 */
public record FixedWindow(Expr time, Windows windows) {
  public static Optional<FixedWindow> of(Expr expression) {
    if (!(expression instanceof Expr.Call call)
        || call.arguments().size() < 2
        || !call.type().heldAsLong()) {
      return Optional.empty();
    }
    List<Expr> arguments = call.arguments();
    Windows windows =
        switch (call.function()) {
          // A third argument is a time zone, whose days differ in length.
          case "date_trunc" ->
              arguments.size() == 2 ? TimeFunctions.constantUnits(arguments) : null;
          case "date_bin" -> TimeFunctions.constantBins(arguments);
          default -> null;
        };
    return Optional.ofNullable(windows).map(found -> new FixedWindow(arguments.get(1), found));
  }

  /** An expression that rounds the time down so. */
  public Expr start() {
    return new Expr.Call(
        "date_bin",
        List.of(
            new Expr.Literal(Type.INTERVAL, new Interval(0, 0, windows.stride())),
            time,
            new Expr.Literal(time.type(), windows.origin())),
        time.type());
  }

  public long strideMicros() {
    return windows.stride();
  }

  /** Whether each of its windows is made of whole windows of another, over the same time. */
  public boolean contains(FixedWindow finer) {
    return time.equals(finer.time)
        && strideMicros() % finer.strideMicros() == 0
        && Timestamps.intoWindow(windows.origin(), finer.strideMicros(), finer.windows.origin())
            == 0;
  }
}
