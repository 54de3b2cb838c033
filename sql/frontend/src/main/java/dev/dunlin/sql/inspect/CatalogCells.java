package dev.dunlin.sql.inspect;

import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Texts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts and compares the cells of a {@link SystemCatalog}. */
public final class CatalogCells {
  private CatalogCells() {}

  public static @Nullable Object as(Sort sort, @Nullable Object cell) {
    if (cell == null || sort.equals(Sort.UNKNOWN) || sort.equals(Sort.REFERENCE)) {
      return cell;
    }
    if (sort.isArray()) {
      List<@Nullable Object> elements = new ArrayList<>();
      list(cell).forEach(element -> elements.add(as(sort.element(), element)));
      return elements;
    }
    if (Integers.isInteger(sort.type())) {
      return number(cell);
    }
    if (sort.equals(Sort.BOOLEAN)) {
      return cell instanceof Boolean ? cell : TextFormat.parse(Type.BOOLEAN, text(cell)).equals(1L);
    }
    return cell instanceof Boolean truth ? truth.toString() : text(cell);
  }

  public static long number(Object cell) {
    return switch (cell) {
      case Long number -> number;
      case SystemCatalog.Reference reference -> reference.oid();
      case Boolean truth -> truth ? 1 : 0;
      default -> (Long) TextFormat.parse(Type.BIGINT, text(cell));
    };
  }

  public static String text(Object cell) {
    return switch (cell) {
      case Boolean truth -> truth ? "t" : "f";
      case SystemCatalog.Reference reference -> reference.name();
      case List<?> elements ->
          ArrayText.format(
              elements.stream()
                  .<@Nullable String>map(element -> element == null ? null : text(element))
                  .toList());
      default -> cell.toString();
    };
  }

  /** An array's elements, of which NULL has none. */
  static List<@Nullable Object> list(@Nullable Object cell) {
    return switch (cell) {
      case null -> new ArrayList<>();
      case List<?> elements -> new ArrayList<>(elements);
      default -> new ArrayList<>(ArrayText.parse(text(cell)));
    };
  }

  /** Text is read as whatever it is compared with. */
  static int compare(Object left, Object right) {
    if (left instanceof Long
        || right instanceof Long
        || (left instanceof SystemCatalog.Reference && right instanceof SystemCatalog.Reference)) {
      return Long.compare(number(left), number(right));
    }
    if (left instanceof Boolean || right instanceof Boolean) {
      return Boolean.compare(
          Boolean.TRUE.equals(as(Sort.BOOLEAN, left)),
          Boolean.TRUE.equals(as(Sort.BOOLEAN, right)));
    }
    return Texts.compare(text(left), text(right));
  }

  /** The cell that a table's column of this type would hold. */
  public static @Nullable Object stored(Type type, @Nullable Object cell) {
    if (cell == null) {
      return null;
    }
    return Integers.isInteger(type)
        ? Integers.fit(type, number(cell))
        : TextFormat.parse(type, text(cell));
  }

  static @Nullable Object ofStored(Type type, @Nullable Object cell) {
    return cell == null || Integers.isInteger(type)
        ? cell
        : as(Sort.of(type), TextFormat.format(type, cell));
  }
}
