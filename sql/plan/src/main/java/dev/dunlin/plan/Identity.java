package dev.dunlin.plan;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * How a serial or identity column numbers its rows. The catalog keeps it as the column's default,
 * and {@link HiddenTables#IDENTITIES} counts the numbers that have been taken.
 *
 * @param start what RESTART with no number goes back to
 * @param first the first number since the last RESTART
 * @param counter each RESTART has a counter of its own, and so is only a change of the catalog
 */
public record Identity(Form form, long start, long increment, long first, long counter) {
  private static final String FUNCTION = "identity";

  /** Their order is stored. */
  public enum Form {
    SERIAL,
    BY_DEFAULT,
    ALWAYS
  }

  public Identity(Form form, long start, long increment) {
    this(form, start, increment, start, 0);
  }

  public static Optional<Identity> of(Relation relation, int column) {
    return relation instanceof Relation.Table table && column < table.defaults().size()
        ? of(table.defaults().get(column))
        : Optional.empty();
  }

  public static Optional<Identity> of(Expr initial) {
    if (!(initial instanceof Expr.Call call && call.function().equals(FUNCTION))) {
      return Optional.empty();
    }
    long[] parts =
        call.arguments().stream()
            .mapToLong(part -> (Long) Objects.requireNonNull(((Expr.Literal) part).cell()))
            .toArray();
    return Optional.of(
        new Identity(Form.values()[(int) parts[0]], parts[1], parts[2], parts[3], parts[4]));
  }

  public Expr asDefault(Type type) {
    List<Expr> parts =
        LongStream.of(List.of(Form.values()).indexOf(form), start, increment, first, counter)
            .<Expr>mapToObj(part -> new Expr.Literal(Type.BIGINT, part))
            .toList();
    return new Expr.Call(FUNCTION, parts, type);
  }

  public Identity restartedAt(long number, long unusedCounter) {
    return new Identity(form, start, increment, number, unusedCounter);
  }

  /** The number that follows so many others. It throws an ArithmeticException past a long. */
  public long numberAfter(long taken) {
    return Math.addExact(first, Math.multiplyExact(taken, increment));
  }
}
