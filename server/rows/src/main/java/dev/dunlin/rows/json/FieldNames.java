package dev.dunlin.rows.json;

import dev.dunlin.core.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds the column of a JSON field whose producer spells names in another style. */
public final class FieldNames {
  static final int NONE = -1;

  /** Leading underscores mark a field as metadata, so {@code __deleted} is not {@code deleted}. */
  private static final Pattern SEPARATORS = Pattern.compile("(?<=[^_])[-_. ]+");

  /** Shorter names, such as {@code at} and {@code ts}, are too often one letter apart. */
  private static final int SIMILAR_LENGTH_MIN = 4;

  private static final int CACHED_NAMES_MAX = 1024;
  private static final int CACHED_LENGTH_MAX = 256;

  private final Map<String, Integer> byName = new HashMap<>();
  private final Map<String, Integer> byFoldedName = new HashMap<>();
  private final Map<String, Integer> cached = new HashMap<>();

  public FieldNames(List<Field> columns) {
    for (int c = 0; c < columns.size(); c++) {
      byName.putIfAbsent(columns.get(c).name(), c);
      // Columns that fold to one name can only be told apart by their exact names.
      byFoldedName.merge(fold(columns.get(c).name()), c, (_, _) -> NONE);
    }
  }

  /** The same for {@code merchant_id}, {@code merchantId} and {@code MERCHANT-ID}. */
  public static String fold(String name) {
    return SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /**
   * Whether one of two {@linkplain #fold folded} names begins the other, or is one typo from it.
   */
  public static boolean areSimilar(String one, String other) {
    int shorter = Math.min(one.length(), other.length());
    if (Math.max(one.length(), other.length()) < SIMILAR_LENGTH_MIN) {
      return false;
    }
    int head = 0;
    while (head < shorter && one.charAt(head) == other.charAt(head)) {
      head++;
    }
    int tail = 0;
    while (head + tail < shorter
        && one.charAt(one.length() - 1 - tail) == other.charAt(other.length() - 1 - tail)) {
      tail++;
    }
    String left = one.substring(head, one.length() - tail);
    String right = other.substring(head, other.length() - tail);
    return (head == shorter && head >= SIMILAR_LENGTH_MIN)
        || (left.length() <= 1 && right.length() <= 1)
        || (left.length() == 2 && new StringBuilder(left).reverse().toString().equals(right));
  }

  /** The column that a field goes to if no path is in the way, or -1. */
  public int columnOf(String name) {
    return byName.getOrDefault(name, inAnotherStyle(name));
  }

  int exact(String name) {
    return byName.getOrDefault(name, NONE);
  }

  int inAnotherStyle(String name) {
    Integer column = cached.get(name);
    if (column == null) {
      column =
          byName.getOrDefault(
              name.toLowerCase(Locale.ROOT), byFoldedName.getOrDefault(fold(name), NONE));
      if (cached.size() < CACHED_NAMES_MAX && name.length() <= CACHED_LENGTH_MAX) {
        cached.put(name, column);
      }
    }
    return column;
  }
}
