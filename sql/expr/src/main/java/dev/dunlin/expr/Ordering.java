package dev.dunlin.expr;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.Interval;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.JsonText;
import dev.dunlin.expr.value.Network;
import dev.dunlin.expr.value.Texts;
import java.math.BigDecimal;
import java.util.UUID;

/** The order of SQL values. Text is in the C collation. Marked cells are the caller's business. */
public final class Ordering {
  private Ordering() {}

  public static int compare(Type type, Column a, int rowA, Column b, int rowB) {
    if (a instanceof LongColumn longs) {
      return compareLongs(type, longs.values()[rowA], ((LongColumn) b).values()[rowB]);
    }
    return compareObjects(type, requireNonNull(a.cell(rowA)), requireNonNull(b.cell(rowB)));
  }

  public static int compareLongs(Type type, long a, long b) {
    return Floats.isFloat(type)
        ? Floats.compare(Floats.value(a), Floats.value(b))
        : Long.compare(a, b);
  }

  /** Compares two boxed cells, which may also be boxed longs. */
  public static int compareObjects(Type type, Object a, Object b) {
    if (a instanceof BigDecimal number) {
      return number.compareTo((BigDecimal) b);
    }
    if (a instanceof String text) {
      return switch (type.kind()) {
        case JSONB -> JsonText.compare(text, (String) b);
        case ARRAY -> ArrayCells.compare(type, text, (String) b);
        case INET, CIDR -> Network.of(text).compareTo(Network.of((String) b));
        case CHAR -> Texts.compare(Texts.unpadded(text), Texts.unpadded((String) b));
        default -> Texts.compare(text, (String) b);
      };
    }
    if (a instanceof UUID id) {
      UUID other = (UUID) b;
      int order = Long.compareUnsigned(id.getMostSignificantBits(), other.getMostSignificantBits());
      return order != 0
          ? order
          : Long.compareUnsigned(id.getLeastSignificantBits(), other.getLeastSignificantBits());
    }
    return a instanceof Interval span
        ? Intervals.compare(span, (Interval) b)
        : compareLongs(type, (Long) a, (Long) b);
  }
}
