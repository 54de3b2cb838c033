package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Types;
import dev.dunlin.expr.value.Zones;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds, without reading a table, the only keys for which a condition can be true. */
public final class Pins {
  /** Above this many, the keys of several lists together are left to a query. */
  private static final int COMBINATIONS_MAX = 100_000;

  private static final int FEW_WAYS_MAX = 1024;

  /** One way to be true, which says nothing of any column. */
  private static final List<Map<Integer, Object>> ANY = List.of(Map.of());

  private Pins() {}

  /**
   * Rows of these types that hold those keys, each once, if the condition pins all these columns.
   */
  public static Optional<Batch> of(Expr condition, List<Integer> columns, List<Type> types) {
    List<Map<Integer, Object>> ways = ways(condition, columns, true);
    if (!ways.stream().allMatch(way -> way.size() == columns.size())) {
      return Optional.empty();
    }
    BatchBuilder rows = new BatchBuilder(types, ways.size());
    for (Map<Integer, Object> key : distinct(ways)) {
      for (int place = 0; place < types.size(); place++) {
        rows.column(place).add(key.get(place));
      }
      rows.endRow(1);
    }
    return Optional.of(rows.build());
  }

  /** A side of a comparison, without a cast that may only widen a column. */
  public static Expr column(Expr side) {
    return side instanceof Expr.Call cast
            && (cast.function().equals(Ops.CAST) || cast.function().equals(ZonedFunctions.CAST))
            && widens(cast.arguments().getFirst().type(), cast.type())
        ? cast.arguments().getFirst()
        : side;
  }

  private static boolean widens(Type from, Type to) {
    return switch (to.kind()) {
      case TEXT -> Types.isText(from);
      case BIGINT, NUMERIC, DOUBLE -> Integers.isInteger(from);
      case TIMESTAMP, TIMESTAMPTZ -> Types.preferred(from) == Type.Kind.TIMESTAMPTZ;
      default -> false;
    };
  }

  /**
   * The ways in which a condition may be true, each as the cells that key columns then have. The
   * meter may give way to other plans, so it is asked only while few ways are held.
   */
  private static List<Map<Integer, Object>> ways(
      Expr condition, List<Integer> key, boolean holdsFew) {
    if (holdsFew) {
      Meter.current().check();
    }
    if (condition instanceof Expr.Literal) {
      return condition.equals(Ops.TRUE) ? ANY : List.of();
    }
    if (condition instanceof Expr.Input) {
      return oneOf(List.of(condition, Ops.TRUE), key);
    }
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, Type _))) {
      return ANY;
    }
    return switch (function) {
      case Ops.OR -> either(arguments, key, holdsFew);
      case Ops.AND -> all(arguments, key, holdsFew);
      case Ops.EQUAL ->
          oneOf(
              arguments.getFirst() instanceof Expr.Literal ? arguments.reversed() : arguments, key);
      case Ops.IN -> oneOf(arguments, key);
      case Ops.NOT -> oneOf(List.of(arguments.getFirst(), Ops.FALSE), key);
      default -> ANY;
    };
  }

  private static List<Map<Integer, Object>> either(
      List<Expr> conditions, List<Integer> key, boolean holdsFew) {
    List<Map<Integer, Object>> ways = new ArrayList<>();
    for (Expr condition : conditions) {
      List<Map<Integer, Object>> more =
          ways(condition, key, holdsFew && ways.size() <= FEW_WAYS_MAX);
      ways.addAll(more);
      if (more.equals(ANY) || ways.size() > 2 * COMBINATIONS_MAX) {
        return ANY;
      }
    }
    return distinct(ways);
  }

  /** A map's own hash is a sum, which takes few values for pairs of small numbers. */
  private static List<Map<Integer, Object>> distinct(List<Map<Integer, Object>> ways) {
    record Hashed(long hash, Map<Integer, Object> way) {}
    Set<Hashed> seen = new HashSet<>();
    List<Map<Integer, Object>> distinct = new ArrayList<>();
    for (Map<Integer, Object> way : ways) {
      long hash = 0;
      for (Map.Entry<Integer, Object> cell : way.entrySet()) {
        hash += Hashing.combine(Hashing.combine(0, cell.getKey()), cell.getValue().hashCode());
      }
      if (seen.add(new Hashed(hash, way))) {
        distinct.add(way);
      }
    }
    return distinct;
  }

  /** The ways so far are copied only for a condition that says something of a further column. */
  private static List<Map<Integer, Object>> all(
      List<Expr> conditions, List<Integer> key, boolean holdsFew) {
    List<Map<Integer, Object>> ways = ANY;
    Set<Integer> pinned = new HashSet<>();
    for (Expr condition : conditions) {
      List<Map<Integer, Object>> more =
          ways(condition, key, holdsFew && ways.size() <= FEW_WAYS_MAX);
      if (more.isEmpty()) {
        return more;
      }
      boolean areFew =
          ways.size() == 1
              || more.size() == 1
              || (long) ways.size() * more.size() <= COMBINATIONS_MAX;
      if (areFew && !more.stream().allMatch(way -> pinned.containsAll(way.keySet()))) {
        List<Map<Integer, Object>> combined = both(ways, more);
        key.stream()
            .filter(column -> combined.stream().allMatch(way -> way.containsKey(column)))
            .forEach(pinned::add);
        ways = combined;
      }
    }
    return ways;
  }

  private static List<Map<Integer, Object>> both(
      List<Map<Integer, Object>> first, List<Map<Integer, Object>> second) {

    List<Map<Integer, Object>> ways = new ArrayList<>();
    for (Map<Integer, Object> one : first) {
      for (Map<Integer, Object> other : second) {
        // Where the two disagree no row passes, and the owner's own check sees to that.
        Map<Integer, Object> cells = new HashMap<>(other);
        cells.putAll(one);
        ways.add(cells);
      }
    }
    return ways;
  }

  /** The ways for a value to equal one of the values after it. */
  private static List<Map<Integer, Object>> oneOf(List<Expr> values, List<Integer> key) {
    Expr value = column(values.getFirst());
    // Keys are found by their cells, and equal values such as 1.0 and 1.00 may differ in those.
    if (!(value instanceof Expr.Input column
        && key.contains(column.index())
        && Casts.canonical(column).equals(column))) {
      return ANY;
    }
    List<Map<Integer, Object>> ways = new ArrayList<>();
    for (Expr choice : values.subList(1, values.size())) {
      List<Object> cells =
          choice instanceof Expr.Literal literal
              ? cellsThatMayEqual(literal, values.getFirst(), column.type())
              : null;
      if (cells == null) {
        return ANY;
      }
      cells.forEach(cell -> ways.add(Map.of(column.index(), cell)));
    }
    return ways;
  }

  /**
   * Some cells of a column, among which are all that make {@code side} equal to a constant. Null if
   * they cannot be listed.
   */
  private static @Nullable List<Object> cellsThatMayEqual(
      Expr.Literal constant, Expr side, Type column) {
    Object cell = constant.cell();
    Type type = side instanceof Expr.Input ? constant.type() : side.type();
    if (cell == null || column.hasCellsOf(type)) {
      return cell == null ? List.of() : List.of(cell);
    }
    // From here on, several integers are one double.
    if (!widens(column, type)
        || (type.equals(Type.DOUBLE) && !(Math.abs(Floats.value((Long) cell)) < 0x1p53))) {
      return null;
    }
    try {
      if (side instanceof Expr.Call(String function, List<Expr> arguments, Type _)
          && function.equals(ZonedFunctions.CAST)) {
        if (!type.equals(Type.TIMESTAMPTZ)
            || !(arguments.getLast() instanceof Expr.Literal(Type _, String name))) {
          return null;
        }
        // A reading that the clocks skip counts with the offset of the day before.
        long instant = (Long) cell;
        ZoneId zone = Zones.named(name);
        return Stream.of(
                Zones.toLocal(zone, instant),
                Zones.toLocal(zone, instant - Timestamps.DAY) + Timestamps.DAY)
            .map(reading -> Conversions.convert(Type.TIMESTAMP, column, reading))
            .distinct()
            .toList();
      }
      return List.of(Conversions.convert(type, column, cell));
    } catch (SqlException _) {
      return null;
    }
  }
}
