package dev.dunlin.expr;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.meter.Meter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Kernels fuse ranges and remainders, narrow in place, flatten nests of errors and remember tests
 * of texts. This compares them with an interpreter that does none of that, a row at a time.
 */
class RandomConditionsTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.TEXT, Type.TEXT);
  private static final List<Long> EDGES =
      List.of(Long.MIN_VALUE, Long.MIN_VALUE / 2, 1L << 32, Long.MAX_VALUE / 2, Long.MAX_VALUE);

  /** Their pairs are more than a table of outcomes holds. */
  private static final int TEXT_COUNT = 40;

  private static final Mark NULL = new Mark(Marks.NULL);
  private static final Mark OVERFLOW = new Mark(overflow());
  private static final List<Mark> MARKS =
      List.of(
          NULL,
          NULL,
          new Mark(Marks.error(SqlState.DIVISION_BY_ZERO)),
          new Mark(Marks.error(SqlState.INVALID_TEXT)));

  /** In place of a cell. */
  private record Mark(byte mark) {}

  private Random random = new Random(0);

  @Test
  void kernelsAgreeWithAnInterpreter() {
    int codedBatches = 0;
    for (int seed = 0; seed < 1500; seed++) {
      random = new Random(seed);
      Expr condition = condition(3);
      Evaluator evaluator = Evaluator.compile(condition);
      for (int round = 0; round < 6; round++) {
        Batch batch = batch();
        codedBatches += ((ObjectColumn) batch.column(2)).dictionary() == null ? 0 : 1;
        compare(evaluator, condition, batch, "seed " + seed);
      }
    }
    assertThat(codedBatches).isGreaterThan(3000);
  }

  /** Views share their kernels, so what one pass never computed must not count for another. */
  @Test
  void aMeterThatStopsACallLeavesNoTrace() {
    Meter stopping =
        new Meter() {
          @Override
          public boolean admits(Object call) {
            return false;
          }
        };
    for (int seed = 0; seed < 1500; seed++) {
      random = new Random(seed);
      Expr condition = condition(2);
      Evaluator evaluator = Evaluator.compile(condition);
      Batch batch = batch();
      var _ = stopping.during(() -> evaluator.evaluate(batch));
      compare(evaluator, condition, batch, "seed " + seed);
    }
  }

  private void compare(Evaluator evaluator, Expr condition, Batch batch, String seed) {
    List<Object> right =
        IntStream.range(0, batch.size()).mapToObj(row -> interpret(condition, batch, row)).toList();
    int[] all = IntStream.range(0, batch.size()).toArray();
    int[] some = Arrays.stream(all).filter(_ -> random.nextBoolean()).toArray();
    for (int[] rows : List.of(some, all)) {
      Column column = evaluator.evaluate(batch, rows);
      assertThat(IntStream.range(0, rows.length).mapToObj(at -> cellOf(column, at)).toList())
          .as(seed)
          .isEqualTo(Arrays.stream(rows).mapToObj(right::get).toList());
      assertThat(evaluator.select(batch, rows))
          .as(seed)
          .isEqualTo(Arrays.stream(rows).filter(row -> right.get(row).equals(1L)).toArray());
    }
  }

  private Expr condition(int depth) {
    Supplier<Expr> part = () -> condition(depth - 1);
    return switch (random.nextInt(depth == 0 ? 6 : 13)) {
      case 0 -> comparison(number(2));
      case 1 -> {
        Expr value = number(2);
        yield test(Ops.AND, comparison(value), comparison(value));
      }
      case 2 -> Ops.isNull(random.nextBoolean() ? number(1) : text());
      case 3 -> test(pick(List.of(Ops.EQUAL, Ops.NOT_EQUAL)), text(), literal(anyText()));
      case 4 -> test(Ops.IN, text(), literal(anyText()), literal("t1"), literal("t0T1"));
      case 5 -> test(Ops.EQUAL, text(), text());
      case 6, 7 -> test(Ops.AND, part.get(), part.get());
      case 8 -> test(Ops.OR, part.get(), part.get(), part.get());
      case 9 -> Ops.not(part.get());
      case 10 -> Ops.trueOrError(test(Ops.AND, part.get(), part.get()));
      case 11 -> Ops.trueOrError(part.get());
      default -> test(Ops.UNLESS_ERROR, part.get(), part.get(), number(2));
    };
  }

  private Expr comparison(Expr value) {
    return test(pick(List.of("=", "<>", "<", "<=", ">", ">=")), value, literal(anyLong(10)));
  }

  private Expr number(int depth) {
    Supplier<Expr> part = () -> number(depth - 1);
    return switch (depth == 0 ? 0 : random.nextInt(6)) {
      case 0 -> new Expr.Input(random.nextInt(2), Type.BIGINT);
      case 1, 2 ->
          ofLongs("%", part.get(), literal(pick(List.of(1L, 2L, 7L, -3L, Long.MAX_VALUE))));
      case 3 -> ofLongs(pick(List.of("+", "-")), part.get(), part.get());
      case 4 -> ofLongs(Ops.COALESCE, part.get(), part.get(), part.get());
      default -> ofLongs(Ops.UNLESS_ERROR, part.get(), part.get(), text());
    };
  }

  private Expr text() {
    Expr column = new Expr.Input(2 + random.nextInt(2), Type.TEXT);
    return switch (random.nextInt(4)) {
      case 0 -> Functions.call("lower", List.of(column));
      case 1 -> Functions.call("||", List.of(column, new Expr.Input(3, Type.TEXT)));
      default -> column;
    };
  }

  /** Some have no marks or no extreme numbers, which is when most of the shortcuts apply. */
  private Batch batch() {
    int size = pick(List.of(1, 90, 90, 200));
    int textCount = pick(List.of(4, 4, TEXT_COUNT));
    int edgeOdds = pick(List.of(10, Integer.MAX_VALUE));
    List<Column> columns = new ArrayList<>();
    for (Type type : TYPES) {
      ColumnBuilder column = new ColumnBuilder(type, size);
      boolean hasMarks = random.nextBoolean();
      for (int row = 0; row < size; row++) {
        if (hasMarks && random.nextInt(8) == 0) {
          column.addMark(pick(MARKS).mark());
        } else {
          column.add(type.heldAsLong() ? anyLong(edgeOdds) : text(random.nextInt(textCount)));
        }
      }
      columns.add(column.build());
    }
    // Texts get their codes when they are read.
    return BatchCodec.read(new WireReader(BatchCodec.encode(Batch.inserts(columns, size)).array()));
  }

  private Long anyLong(int edgeOdds) {
    return random.nextInt(edgeOdds) == 0 ? pick(EDGES) : random.nextLong(-4, 9);
  }

  private String anyText() {
    return text(random.nextInt(6));
  }

  private static String text(int number) {
    return (number % 2 == 0 ? "t" : "T") + number / 2;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Expr literal(Object cell) {
    return new Expr.Literal(cell instanceof Long ? Type.BIGINT : Type.TEXT, cell);
  }

  private static Expr test(String function, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), Type.BOOLEAN);
  }

  private static Expr ofLongs(String function, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), Type.BIGINT);
  }

  private static Object interpret(Expr expression, Batch batch, int row) {
    if (!(expression instanceof Expr.Call call)) {
      return expression instanceof Expr.Input input
          ? cellOf(batch.column(input.index()), row)
          : requireNonNull(((Expr.Literal) expression).cell());
    }
    List<Object> cells =
        call.arguments().stream().map(each -> interpret(each, batch, row)).toList();
    Object first = cells.getFirst();
    return switch (call.function()) {
      case Ops.AND -> cells.contains(0L) ? 0L : worstOr(cells.stream(), 1L);
      case Ops.OR -> cells.contains(1L) ? 1L : worstOr(cells.stream(), 0L);
      case Ops.IS_NULL -> isError(first) ? first : truth(first.equals(NULL));
      case Ops.IS_ERROR -> truth(isError(first));
      case Ops.COALESCE ->
          cells.stream().filter(cell -> !cell.equals(NULL)).findFirst().orElse(NULL);
      case Ops.UNLESS_ERROR ->
          worstOr(cells.stream().skip(1).filter(RandomConditionsTest::isError), first);
      default ->
          cells.stream().anyMatch(Mark.class::isInstance)
              ? worstOr(cells.stream(), NULL)
              : strict(call.function(), cells);
    };
  }

  private static Object strict(String function, List<Object> cells) {
    Object first = cells.getFirst();
    Object last = cells.getLast();
    return switch (function) {
      case Ops.NOT -> truth(first.equals(0L));
      case Ops.IN -> truth(cells.subList(1, cells.size()).contains(first));
      case "=" -> truth(first.equals(last));
      case "<>" -> truth(!first.equals(last));
      case "<" -> truth((Long) first < (Long) last);
      case "<=" -> truth((Long) first <= (Long) last);
      case ">" -> truth((Long) first > (Long) last);
      case ">=" -> truth((Long) first >= (Long) last);
      case "%" -> (Long) first % (Long) last;
      case "+" -> fitted(exact(first).add(exact(last)));
      case "-" -> fitted(exact(first).subtract(exact(last)));
      case "lower" -> ((String) first).toLowerCase(Locale.ROOT);
      case "||" -> (String) first + last;
      default -> throw new IllegalArgumentException(function);
    };
  }

  private static Object worstOr(Stream<Object> cells, Object otherwise) {
    return cells
        .filter(Mark.class::isInstance)
        .max(Comparator.comparingInt(cell -> ((Mark) cell).mark()))
        .orElse(otherwise);
  }

  private static boolean isError(Object cell) {
    return cell instanceof Mark(byte mark) && Marks.isError(mark);
  }

  private static Object truth(boolean holds) {
    return holds ? 1L : 0L;
  }

  private static BigInteger exact(Object cell) {
    return BigInteger.valueOf((Long) cell);
  }

  private static Object fitted(BigInteger number) {
    return number.bitLength() < Long.SIZE ? number.longValue() : OVERFLOW;
  }

  private static Object cellOf(Column column, int row) {
    return column.mark(row) == Marks.VALUE
        ? requireNonNull(column.cell(row))
        : new Mark(column.mark(row));
  }

  private static byte overflow() {
    return Marks.error(new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "bigint out of range"));
  }
}
