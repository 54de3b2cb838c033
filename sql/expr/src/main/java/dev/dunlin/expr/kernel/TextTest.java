package dev.dunlin.expr.kernel;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.TextDictionary;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Meaning;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one or two columns of text, such as {@code lower(currency) LIKE '%u%'}. While
 * those have {@linkplain TextDictionary codes}, it remembers whether each combination is true or
 * false, and a row costs one look into a small table. NULLs and errors are computed each time.
 */
final class TextTest implements Kernel {
  /** Bounds the search for the columns, which is made at each call of an expression. */
  private static final int CALLS_MAX = 32;

  /**
   * These make a value of an error. A call that a meter has stopped gives an error for one pass
   * only, and nothing that follows from that may be remembered.
   */
  private static final Set<String> HIDING_ERRORS =
      Set.of(Ops.IS_ERROR, Ops.KEY_HASH, Ops.KEY_AMONG);

  private static final int CODE_BITS = Integer.numberOfTrailingZeros(TextDictionary.CAPACITY);
  private static final int SLOT_BITS_MIN = 6;
  private static final int SLOT_BITS_MAX = 10;
  private static final int PROBES_MAX = 4;
  private static final int SCATTER = 0x9E3779B1;

  /** The key of a row that has a NULL or an error, and the outcome of one that is not known. */
  private static final int NONE = -1;

  private final Kernel kernel;

  /** The same twice, if it reads only one. */
  private final int firstColumn;

  private final int secondColumn;

  /** Any thread may replace it. */
  private @Nullable Outcomes known;

  /**
   * A slot is 0, or has a key and then a bit for its truth. Threads may race on the slots, since
   * each is right by itself, and a lost one is only computed again.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Outcomes(TextDictionary dictionary, Meaning meaning, int slotBits, int[] slots) {
    Outcomes(TextDictionary dictionary, Meaning meaning, int slotBits) {
      this(dictionary, meaning, slotBits, new int[(1 << slotBits) + PROBES_MAX]);
    }

    int get(int key) {
      for (int first = firstSlot(key), at = first; at < first + PROBES_MAX; at++) {
        int slot = slots[at];
        if (slot >>> 1 == key) {
          return slot & 1;
        }
      }
      return NONE;
    }

    boolean tryPut(int key, int truth) {
      for (int first = firstSlot(key), at = first; at < first + PROBES_MAX; at++) {
        if (slots[at] == 0 || slots[at] >>> 1 == key) {
          slots[at] = key << 1 | truth;
          return true;
        }
      }
      return false;
    }

    private int firstSlot(int key) {
      return (key * SCATTER) >>> (Integer.SIZE - slotBits);
    }
  }

  private TextTest(Kernel kernel, IntArrayList columns) {
    this.kernel = kernel;
    firstColumn = columns.get(0);
    secondColumn = columns.get(columns.size() - 1);
  }

  /** The call's kernel, behind such a table if that can serve it and saves anything. */
  static Kernel rememberIfOfTexts(Expr.Call call, Kernel kernel) {
    if (!call.type().equals(Type.BOOLEAN)
        || (kernel instanceof ColumnTest test && test.isQuick())) {
      return kernel;
    }
    IntArrayList columns = new IntArrayList(2);
    return findColumns(call, columns, CALLS_MAX) >= 0 && !columns.isEmpty()
        ? new TextTest(kernel, columns)
        : kernel;
  }

  @Override
  public Column evaluate(Rows rows) {
    if (!(rows.batch().column(firstColumn) instanceof ObjectColumn first
        && rows.batch().column(secondColumn) instanceof ObjectColumn second
        && first.dictionary() != null
        && first.dictionary().equals(second.dictionary()))) {
      return kernel.evaluate(rows);
    }
    Outcomes outcomes = outcomesFor(first.dictionary());
    int[] places = rows.places();
    long[] truths = new long[rows.count()];
    long any = 0;
    for (int i = 0; i < truths.length; i++) {
      truths[i] = outcomes.get(keyAt(first, second, places[i]));
      any |= truths[i];
    }
    return any == NONE ? complete(rows, first, second, truths, outcomes) : new LongColumn(truths);
  }

  /** Computes the rows whose truths are not known. */
  private Column complete(
      Rows rows, ObjectColumn first, ObjectColumn second, long[] truths, Outcomes outcomes) {
    int[] unknown = new int[truths.length];
    int count = 0;
    for (int i = 0; i < truths.length; i++) {
      unknown[count] = i;
      count += truths[i] == NONE ? 1 : 0;
    }
    LongColumn computed = kernel.longs(rows.pick(unknown, count));
    byte[] marks = computed.marks() == null ? null : new byte[truths.length];
    boolean fits = true;
    for (int i = 0; i < count; i++) {
      int row = unknown[i];
      int key = keyAt(first, second, rows.places()[row]);
      truths[row] = computed.values()[i];
      if (marks != null && computed.mark(i) != Marks.VALUE) {
        marks[row] = computed.mark(i);
      } else if (key != NONE) {
        fits &= outcomes.tryPut(key, (int) truths[row]);
      }
    }
    if (!fits && outcomes.slotBits < SLOT_BITS_MAX) {
      known = new Outcomes(outcomes.dictionary, outcomes.meaning, outcomes.slotBits + 1);
    }
    return new LongColumn(truths, marks);
  }

  private Outcomes outcomesFor(TextDictionary dictionary) {
    Outcomes outcomes = known;
    Meaning meaning = Meaning.current();
    if (outcomes == null
        || !outcomes.dictionary.equals(dictionary)
        || outcomes.meaning != meaning) {
      outcomes = new Outcomes(dictionary, meaning, SLOT_BITS_MIN);
      known = outcomes;
    }
    return outcomes;
  }

  /** Never 0. */
  private static int keyAt(ObjectColumn first, ObjectColumn second, int row) {
    int high = first.codes()[row];
    int low = second.codes()[row];
    return high == TextDictionary.NO_VALUE || low == TextDictionary.NO_VALUE
        ? NONE
        : high << CODE_BITS | low;
  }

  /**
   * Adds the columns that an expression reads, and says how many of so many calls are left. That is
   * negative if it has more, hides errors, or reads anything but two texts.
   */
  private static int findColumns(Expr expression, IntArrayList columns, int callsLeft) {
    if (expression instanceof Expr.Input(int index, Type type)) {
      if (!columns.contains(index)) {
        columns.add(index);
      }
      return type.heldAsString() && columns.size() <= 2 ? callsLeft : -1;
    }
    int left = callsLeft;
    if (expression instanceof Expr.Call call) {
      left = HIDING_ERRORS.contains(call.function()) ? -1 : left - 1;
      for (int at = 0; at < call.arguments().size() && left >= 0; at++) {
        left = findColumns(call.arguments().get(at), columns, left);
      }
    }
    return left;
  }
}
