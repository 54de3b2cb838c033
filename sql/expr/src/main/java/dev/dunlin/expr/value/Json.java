package dev.dunlin.expr.value;

import dev.dunlin.core.Lists;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A JSONB value. Its cell is its normal text: keys sorted and unique, numbers and spaces regular.
 */
public sealed interface Json {
  /** PostgreSQL keeps an object's keys by their length in bytes, and then by those bytes. */
  Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(key -> key.getBytes(StandardCharsets.UTF_8).length)
          .thenComparing(Texts::compare);

  /** JSON's null, which is not SQL's. */
  record Null() implements Json {}

  /** A string. */
  record Text(String value) implements Json {}

  /** A number, which keeps its scale. */
  record Decimal(BigDecimal value) implements Json {}

  /** True or false. */
  record Truth(boolean value) implements Json {}

  /** An array. */
  record Items(List<Json> values) implements Json {}

  /** An object, in {@link #KEY_ORDER}. */
  record Members(SortedMap<String, Json> values) implements Json {}

  default String typeName() {
    return switch (this) {
      case Null _ -> "null";
      case Text _ -> "string";
      case Decimal _ -> "number";
      case Truth _ -> "boolean";
      case Items _ -> "array";
      case Members _ -> "object";
    };
  }

  /** The value as {@code ->>} gives it. */
  default @Nullable String asText() {
    return switch (this) {
      case Null _ -> null;
      case Text text -> text.value();
      default -> JsonText.format(this);
    };
  }

  default @Nullable Json member(String key) {
    return this instanceof Members members ? members.values().get(key) : null;
  }

  /** An item from 0, or from the end if negative. A scalar acts as an array of itself. */
  default @Nullable Json item(long index) {
    List<Json> items = this instanceof Members ? List.of() : asItems();
    long place = index < 0 ? items.size() + index : index;
    return place >= 0 && place < items.size() ? items.get((int) place) : null;
  }

  /** Whether an object has this key, an array has this string, or a string is this one. */
  default boolean has(String key) {
    return this instanceof Members members
        ? members.values().containsKey(key)
        : asItems().contains(new Text(key));
  }

  /** Containment, as {@code @>} has it. At the top, an array also contains each of its scalars. */
  default boolean contains(Json other) {
    return containsNested(
        this,
        this instanceof Items && other.isScalar() ? new Items(List.of(other)) : other,
        new Effort());
  }

  /** An object without a key, or an array without a string. */
  default Json without(String key) {
    if (this instanceof Members members) {
      SortedMap<String, Json> rest = new TreeMap<>(members.values());
      rest.remove(key);
      return new Members(rest);
    }
    return new Items(
        itemsToDeleteFrom().stream().filter(item -> !item.equals(new Text(key))).toList());
  }

  default Json without(long index) {
    List<Json> rest = new ArrayList<>(itemsToDeleteFrom());
    if (item(index) != null) {
      rest.remove(Math.floorMod(index, rest.size()));
    }
    return new Items(rest);
  }

  default Json concatenate(Json other) {
    if (this instanceof Members left && other instanceof Members right) {
      SortedMap<String, Json> merged = new TreeMap<>(left.values());
      merged.putAll(right.values());
      return new Members(merged);
    }
    return new Items(Lists.concat(asItems(), other.asItems()));
  }

  /** PostgreSQL's order, without a look into arrays and objects. */
  static int compareTops(Json a, Json b) {
    if (a.rank() != b.rank()) {
      return Integer.compare(a.rank(), b.rank());
    }
    return switch (a) {
      case Null _, Items _, Members _ -> 0;
      case Text text -> Texts.compare(text.value(), ((Text) b).value());
      case Decimal number -> number.value().compareTo(((Decimal) b).value());
      case Truth truth -> Boolean.compare(truth.value(), ((Truth) b).value());
    };
  }

  private static boolean containsNested(@Nullable Json whole, Json part, Effort effort) {
    // Comparing two items costs about as much as this many characters.
    effort.add(32);
    return switch (part) {
      case Members members ->
          whole instanceof Members
              && members.values().entrySet().stream()
                  .allMatch(wanted ->
                      containsNested(whole.member(wanted.getKey()), wanted.getValue(), effort));
      case Items items ->
          whole instanceof Items held
              && items.values().stream()
                  .allMatch(wanted ->
                      held.values().stream()
                          .anyMatch(found -> containsNested(found, wanted, effort)));
      default -> whole != null && compareTops(whole, part) == 0;
    };
  }

  private boolean isScalar() {
    return !(this instanceof Items || this instanceof Members);
  }

  private List<Json> itemsToDeleteFrom() {
    if (this instanceof Items items) {
      return items.values();
    }
    throw Errors.invalidParameter(
        isScalar() ? "cannot delete from scalar" : "cannot delete from object using integer index");
  }

  /** The place of its kind in PostgreSQL's order, as one digit. */
  default int rank() {
    return switch (this) {
      case Null _ -> 0;
      case Text _ -> 1;
      case Decimal _ -> 2;
      case Truth _ -> 3;
      case Items _ -> 4;
      case Members _ -> 5;
    };
  }

  private List<Json> asItems() {
    return this instanceof Items items ? items.values() : List.of(this);
  }
}
