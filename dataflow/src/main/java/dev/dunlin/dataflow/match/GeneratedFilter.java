package dev.dunlin.dataflow.match;

import dev.dunlin.core.GeneratedFolds;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.Map;
import java.util.Optional;

/** Turns a whole filter into one generated loop over its candidate rows. */
public final class GeneratedFilter {
  static final boolean IS_ON = Boolean.getBoolean("dunlin.generate.filters");

  /** Clears the rows that fail, and says whether any are left. */
  public interface Loop {
    boolean narrow(dev.dunlin.core.Batch batch, long[] rows);
  }

  private final Map<Integer, Type> inputs = new TreeMap<>();
  private boolean isKnown = true;

  private GeneratedFilter() {}

  /** Nothing if a condition uses a function that it does not know. */
  static Optional<Loop> of(List<Term> conditions) {
    GeneratedFilter writer = new GeneratedFilter();
    String test = writer.join("&&", conditions.stream().map(Term::expression).toList());
    StringBuilder columns = new StringBuilder();
    writer.inputs.forEach((index, type) ->
        columns.append(
            (type.heldAsLong()
                    ? "long[] c# = ((dev.dunlin.core.LongColumn) b.column(#)).values();"
                    : "Object[] c# = ((dev.dunlin.core.ObjectColumn) b.column(#)).values();")
                .concat("byte[] m# = b.column(#).marks();")
                .replace("#", index.toString())));
    String body =
        """
        public boolean narrow(dev.dunlin.core.Batch b, long[] rows) {
          %s long left = 0;
          for (int w = 0; w < rows.length; w++) {
            long met = 0;
            for (long rest = rows[w]; rest != 0; rest &= rest - 1) {
              int r = w * 64 + Long.numberOfTrailingZeros(rest);
              if (%s) { met |= 1L << r; }
            }
            rows[w] = met; left |= met;
          }
          return left != 0;
        }
        """
            .formatted(columns, test);
    return writer.isKnown && !conditions.isEmpty()
        ? Optional.of(GeneratedFolds.compile(Loop.class, body))
        : Optional.empty();
  }

  private String join(String operator, List<Expr> conditions) {
    StringJoiner text = new StringJoiner(operator, "(", ")");
    conditions.forEach(condition -> text.add(isTrue(condition)));
    return text.toString();
  }

  private String isTrue(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, Type _))) {
      return unknown();
    }
    return switch (function) {
      case Ops.AND -> join("&&", arguments);
      case Ops.OR -> join("||", arguments);
      case Ops.IS_NULL ->
          arguments.getFirst() instanceof Expr.Input input ? "!" + hasValue(input) : unknown();
      case Ops.IN, Ops.EQUAL, Ops.NOT_EQUAL, "<", "<=", ">", ">=" -> compare(function, arguments);
      default -> unknown();
    };
  }

  private String compare(String function, List<Expr> arguments) {
    Expr left = arguments.getFirst();
    boolean equality = function.equals(Ops.IN) || function.equals(Ops.EQUAL);
    List<String> tests = new ArrayList<>();
    for (Expr right : arguments.subList(1, arguments.size())) {
      if (left.type().heldAsLong()) {
        String operator = equality ? "==" : function.replace("<>", "!=");
        tests.add(hasValue(right) + "&&" + value(left) + operator + value(right));
      } else if (equality || function.equals(Ops.NOT_EQUAL)) {
        tests.add(
            "%s && %s%s.equals(%s)"
                .formatted(hasValue(right), equality ? "" : "!", value(right), value(left)));
      } else {
        return unknown();
      }
    }
    return "(%s && (%s))".formatted(hasValue(left), String.join("||", tests));
  }

  private String hasValue(Expr value) {
    return switch (value) {
      case Expr.Input(int index, Type type) -> {
        inputs.put(index, type);
        yield "(m%d == null || m%d[r] == 0)".formatted(index, index);
      }
      case Expr.Call call -> hasValue(call.arguments().getFirst());
      default -> "true";
    };
  }

  private String value(Expr value) {
    if (value.type().kind() == Type.Kind.REAL || value.type().kind() == Type.Kind.DOUBLE) {
      return unknown();
    }
    return switch (value) {
      case Expr.Input input -> "c" + input.index() + "[r]";
      case Expr.Literal(Type _, Long number) -> "(" + number + "L)";
      case Expr.Literal(Type _, String text) when text.matches("[\\w-]*") -> '"' + text + '"';
      case Expr.Call(String function, List<Expr> arguments, Type _)
          when function.equals("%")
              && arguments.getLast() instanceof Expr.Literal(Type _, Long divisor)
              && divisor > 0 ->
          "(" + value(arguments.getFirst()) + " % " + divisor + "L)";
      default -> unknown();
    };
  }

  private String unknown() {
    isKnown = false;
    return "false";
  }
}
