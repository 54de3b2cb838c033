package dev.dunlin.expr.kernel;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.TextDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A test of one operand against constants, which passes its errors on. When the operand is an input
 * column, narrowing reads it in place, and copies nothing.
 */
abstract class ColumnTest implements Kernel {
  private final Kernel operand;

  ColumnTest(Kernel operand) {
    this.operand = operand;
  }

  /**
   * Writes {@code places[i]} to {@code kept} for each {@code i} below its length for which the cell
   * at {@code cells[i]} is a value that passes. Returns how many it wrote.
   */
  abstract int keep(Column column, int[] cells, int[] places, int[] kept);

  @Override
  public final Column evaluate(Rows rows) {
    Column column = operand.evaluate(rows);
    int[] counting = Rows.counting(rows.count());
    int[] kept = new int[rows.count()];
    int count = keep(column, counting, counting, kept);
    long[] truths = new long[rows.count()];
    for (int i = 0; i < count; i++) {
      truths[kept[i]] = 1;
    }
    return new LongColumn(truths, marksOf(column));
  }

  /** Whether it takes a row no longer than a {@link TextTest} would. */
  boolean isQuick() {
    return false;
  }

  final boolean readsInPlace() {
    return operand instanceof InputColumn;
  }

  /** The result's marks, given the operand. */
  byte @Nullable [] marksOf(Column column) {
    return column.marks();
  }

  @Override
  public final Rows narrow(Rows rows) {
    int[] kept = new int[rows.count()];
    int count =
        operand instanceof InputColumn input
            ? keep(rows.batch().column(input.index()), rows.places(), rows.places(), kept)
            : keep(operand.evaluate(rows), Rows.counting(rows.count()), rows.places(), kept);
    return rows.only(kept, count);
  }

  /** Whether a cell passes another test, or is an error. */
  static final class OrError extends ColumnTest {
    private final ColumnTest test;

    OrError(ColumnTest test) {
      super(test.operand);
      this.test = test;
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      int count = test.keep(column, cells, places, kept);
      byte[] marks = column.marks();
      if (marks == null) {
        return count;
      }
      int[] passed = Arrays.copyOf(kept, count);
      count = 0;
      for (int i = 0, next = 0; i < kept.length; i++) {
        boolean passes = next < passed.length && passed[next] == places[i];
        next += passes ? 1 : 0;
        kept[count] = places[i];
        count += passes || Marks.isError(marks[cells[i]]) ? 1 : 0;
      }
      return count;
    }

    @Override
    byte @Nullable [] marksOf(Column column) {
      byte[] marks = test.marksOf(column);
      return marks == null ? null : only(marks, mark -> mark == Marks.NULL);
    }
  }

  /** Whether a cell is NULL, or whether it is a value. */
  static final class IsNull extends ColumnTest {
    private final byte wanted;

    IsNull(Kernel operand, boolean wantsNull) {
      super(operand);
      wanted = wantsNull ? Marks.NULL : Marks.VALUE;
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      int count = 0;
      for (int i = 0; i < kept.length; i++) {
        kept[count] = places[i];
        count += column.mark(cells[i]) == wanted ? 1 : 0;
      }
      return count;
    }

    @Override
    byte @Nullable [] marksOf(Column column) {
      byte[] marks = column.marks();
      return marks == null ? null : only(marks, mark -> mark != Marks.NULL);
    }

    @Override
    boolean isQuick() {
      return readsInPlace();
    }
  }

  /** Some of these marks, or null if that leaves none. */
  private static byte @Nullable [] only(byte[] marks, IntPredicate isKept) {
    byte[] kept = new byte[marks.length];
    int any = Marks.VALUE;
    for (int row = 0; row < marks.length; row++) {
      kept[row] = isKept.test(marks[row]) ? marks[row] : Marks.VALUE;
      any |= kept[row];
    }
    return any == Marks.VALUE ? null : kept;
  }

  /** Whether a long is inside a closed range, or outside it. */
  static final class InRange extends ColumnTest {
    // Both are offset by the least long, which makes one signed comparison an unsigned one.
    private final long low;
    private final long width;
    private final int outside;

    InRange(Kernel operand, long low, long high, boolean inside) {
      super(operand);
      this.low = low + Long.MIN_VALUE;
      width = high - this.low;
      outside = inside ? 0 : 1;
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      long[] values = ((LongColumn) column).values();
      byte[] marks = column.marks();
      int count = 0;
      for (int i = 0; i < kept.length; i++) {
        int cell = cells[i];
        int passes = (values[cell] - low <= width ? 1 : 0) ^ outside;
        kept[count] = places[i];
        count += marks == null || marks[cell] == Marks.VALUE ? passes : 0;
      }
      return count;
    }
  }

  /** As {@link InRange}, for a remainder by a positive constant. */
  static final class RemainderInRange extends ColumnTest {
    private final long divisor;
    private final long reciprocal;
    private final long low;
    private final long width;
    private final int outside;

    RemainderInRange(Kernel operand, long divisor, long low, long high, boolean inside) {
      super(operand);
      this.divisor = divisor;
      reciprocal = IntegerArithmetic.reciprocalOf(divisor);
      this.low = low + Long.MIN_VALUE;
      width = high - this.low;
      outside = inside ? 0 : 1;
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      long[] values = ((LongColumn) column).values();
      byte[] marks = column.marks();
      int count = 0;
      if (marks == null && kept.length == values.length) {
        long[] remainders = IntegerArithmetic.remainders(values, divisor);
        for (int i = 0; i < kept.length; i++) {
          kept[count] = places[i];
          count += (remainders[i] - low <= width ? 1 : 0) ^ outside;
        }
        return count;
      }
      for (int i = 0; i < kept.length; i++) {
        int cell = cells[i];
        long remainder = IntegerArithmetic.remainder(values[cell], divisor, reciprocal);
        int passes = (remainder - low <= width ? 1 : 0) ^ outside;
        kept[count] = places[i];
        count += marks == null || marks[cell] == Marks.VALUE ? passes : 0;
      }
      return count;
    }
  }

  /** Whether a long is one of a set. */
  static final class InSet extends ColumnTest {
    private final LongHashSet members = new LongHashSet();

    InSet(Kernel operand, List<Object> cells) {
      super(operand);
      cells.forEach(cell -> members.add((Long) cell));
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      long[] values = ((LongColumn) column).values();
      int count = 0;
      for (int i = 0; i < kept.length; i++) {
        if (members.contains(values[cells[i]]) && column.mark(cells[i]) == Marks.VALUE) {
          kept[count++] = places[i];
        }
      }
      return count;
    }
  }

  /** Whether a text is a given one, or is not. */
  static final class IsText extends ColumnTest {
    private final String text;
    private final int hash;
    private final boolean equal;

    // The text's last code, and a dictionary's own copy of it. Threads may race on these, since the
    // code is used only if it stands for that very copy.
    private int lastCode;
    private String lastCopy;

    IsText(Kernel operand, String text, boolean equal) {
      super(operand);
      this.text = text;
      lastCopy = text;
      hash = text.hashCode();
      this.equal = equal;
    }

    @Override
    boolean isQuick() {
      return readsInPlace();
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      ObjectColumn texts = (ObjectColumn) column;
      TextDictionary dictionary = texts.dictionary();
      int count = 0;
      if (dictionary != null) {
        char[] codes = texts.codes();
        int wanted = codeIn(dictionary);
        for (int i = 0; i < kept.length; i++) {
          int code = codes[cells[i]];
          kept[count] = places[i];
          count += code != TextDictionary.NO_VALUE && (code == wanted) == equal ? 1 : 0;
        }
        return count;
      }
      @Nullable Object[] values = texts.values();
      for (int i = 0; i < kept.length; i++) {
        // Cells repeat, and a string remembers its hash, so most mismatches read no characters.
        String value = (String) values[cells[i]];
        kept[count] = places[i];
        count += value != null && (value.hashCode() == hash && value.equals(text)) == equal ? 1 : 0;
      }
      return count;
    }

    @SuppressWarnings("ReferenceEquality") // To compare the characters would cost cache misses.
    private int codeIn(TextDictionary dictionary) {
      int code = lastCode;
      if (dictionary.text(code) != lastCopy) {
        code = dictionary.codeOf(text);
        if (code != TextDictionary.ABSENT) {
          lastCode = code;
          lastCopy = requireNonNull(dictionary.text(code));
        }
      }
      return code;
    }
  }

  /** Any test of a boxed cell. */
  static final class Satisfies extends ColumnTest {
    private final Predicate<Object> test;

    Satisfies(Kernel operand, Predicate<Object> test) {
      super(operand);
      this.test = test;
    }

    @Override
    int keep(Column column, int[] cells, int[] places, int[] kept) {
      int count = 0;
      for (int i = 0; i < kept.length; i++) {
        Object cell = column.cell(cells[i]);
        if (cell != null && test.test(cell)) {
          kept[count++] = places[i];
        }
      }
      return count;
    }
  }
}
