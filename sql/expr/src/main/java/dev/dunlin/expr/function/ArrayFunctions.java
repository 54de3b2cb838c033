package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BIGINT;
import static dev.dunlin.core.Type.BOOLEAN;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.UNKNOWN;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Operands;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Ordering;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that take or give arrays of any type. */
public final class ArrayFunctions {
  /** {@code ARRAY[...]}. */
  public static final String OF = "array_of";

  /** {@code array[place]}. */
  public static final String ELEMENT = "array_element";

  /** {@code array[first:last]}. */
  public static final String SLICE = "array_slice";

  /** For a value, an array and the name of a comparison: {@code value = ANY (array)}. */
  public static final String ANY = "array_any";

  /** A value as an array's text has it. That loses nothing, and is the same in every time zone. */
  public static final String ITEM = "array_item";

  private static final Map<String, String> OPERATORS =
      Map.of("@>", "arraycontains", "<@", "arraycontained", "&&", "arrayoverlap");

  /**
   * @param signature a letter for each argument, and then one for the result: an array, an element
   *     of that array, a whole number, a text or a boolean
   * @param takesNulls otherwise a NULL argument gives NULL
   */
  private record Generic(String signature, boolean takesNulls, Boxed.Body body) {}

  private static final Map<String, Generic> ALL =
      Map.ofEntries(
          strict("cardinality", "an", row -> (long) ArrayText.count(row.text(0))),
          strict("array_length", "ann", row -> ofDimension(row, ArrayText.count(row.text(0)))),
          strict("array_upper", "ann", row -> ofDimension(row, ArrayText.count(row.text(0)))),
          strict("array_lower", "ann", row -> ofDimension(row, 1)),
          strict(ELEMENT, "ane", new Subscript()),
          strict(SLICE, "anna", ArrayFunctions::slice),
          strict("arraycontains", "aab", row -> contains(row, 0, 1)),
          strict("arraycontained", "aab", row -> contains(row, 1, 0)),
          strict("arrayoverlap", "aab", ArrayFunctions::overlap),
          strict("array_to_string", "att", ArrayFunctions::joined),
          takingNulls("array_cat", "aaa", ArrayFunctions::concatenated),
          takingNulls("array_append", "aea", ArrayFunctions::concatenated),
          takingNulls("array_prepend", "eaa", ArrayFunctions::concatenated),
          takingNulls("array_position", "aen", ArrayFunctions::position),
          takingNulls("array_remove", "aea", ArrayFunctions::without),
          takingNulls(ANY, "eatb", ArrayFunctions::any),
          takingNulls(ITEM, "et", ArrayFunctions::item),
          takingNulls(OF, "ea", ArrayFunctions::concatenated));

  private ArrayFunctions() {}

  private static Map.Entry<String, Generic> strict(String name, String signature, Boxed.Body body) {
    return Map.entry(name, new Generic(signature, false, body));
  }

  private static Map.Entry<String, Generic> takingNulls(
      String name, String signature, Boxed.Body body) {
    return Map.entry(name, new Generic(signature, true, body));
  }

  static void addTo(FunctionTable table) {
    ALL.forEach((name, function) -> {
      Overload overload =
          table
              .define(name, UNKNOWN)
              .variadic()
              .compilesTo(
                  UNKNOWN,
                  call ->
                      function.takesNulls
                          ? Boxed.takingNulls(call, function.body)
                          : Boxed.strict(
                              call, name.equals(ELEMENT) ? new Subscript() : function.body));
      // Only what makes an array's text can pass the limit on its length.
      if (!function.signature.matches(".*[at]")) {
        overload.neverFails();
      }
    });
    Type texts = Type.arrayOf(TEXT);
    table
        .define("string_to_array", TEXT, TEXT)
        .compilesTo(
            texts,
            call ->
                Boxed.takingNulls(
                    call, row -> row.isNull(0) ? null : ArrayCells.of(texts, split(row))));
  }

  /** The call, with its arguments converted, if it is of one of these functions or operators. */
  public static Optional<Expr> call(String written, List<Expr> arguments) {
    List<Type> types = Ops.types(arguments);
    String name =
        types.size() == 2 && types.stream().anyMatch(Type::isArray)
            ? ofOperator(written, types)
            : written;
    Generic function = ALL.get(name);
    if (function == null) {
      return Optional.empty();
    }
    String signature =
        name.equals(OF) ? "e".repeat(Math.max(1, types.size())) + "a" : function.signature;
    if (signature.length() != types.size() + 1) {
      throw Resolution.undefined(written, types);
    }
    Type element =
        name.equals(ANY)
            ? Operands.pairComparedAs(Ops.EQUAL, types.getFirst(), types.get(1).element())
            : commonElement(signature, arguments)
                .orElseThrow(() -> Resolution.undefined(written, types));
    List<Expr> converted = new ArrayList<>();
    for (Expr argument : arguments) {
      char letter = signature.charAt(converted.size());
      Type wanted = letter == 'n' ? BIGINT : typeOf(letter, element);
      if (!Types.convertsImplicitly(argument.type(), wanted)) {
        throw Resolution.undefined(written, types);
      }
      converted.add(Casts.implicit(argument, wanted));
    }
    if (name.equals("array_to_string") && element.kind() == Type.Kind.TIMESTAMPTZ) {
      // The cast shows them in the session's zone.
      converted.set(0, Casts.explicit(converted.getFirst(), Type.arrayOf(TEXT)));
    }
    return Optional.of(
        new Expr.Call(
            name, List.copyOf(converted), typeOf(signature.charAt(types.size()), element)));
  }

  private static String ofOperator(String operator, List<Type> sides) {
    if (!operator.equals("||")) {
      return OPERATORS.getOrDefault(operator, operator);
    } else if (sides.stream().allMatch(side -> side.isArray() || Types.isUnknown(side))) {
      return "array_cat";
    }
    return sides.getFirst().isArray() ? "array_append" : "array_prepend";
  }

  private static Optional<Type> commonElement(String signature, List<Expr> arguments) {
    List<Expr> elements = new ArrayList<>();
    for (int at = 0; at < arguments.size(); at++) {
      Expr argument = arguments.get(at);
      if (signature.charAt(at) == 'e' || signature.charAt(at) == 'a') {
        elements.add(
            signature.charAt(at) == 'e' ? argument : new Expr.Input(0, argument.type().element()));
      }
    }
    boolean areAlike =
        elements.stream()
                .map(Expr::type)
                .filter(type -> !Types.isUnknown(type))
                .map(Types::preferred)
                .distinct()
                .count()
            <= 1;
    // A list of elements alone fails as any other list does.
    return areAlike || signature.matches("e+a")
        ? Optional.of(Casts.common(elements))
        : Optional.empty();
  }

  private static Type typeOf(char letter, Type element) {
    return switch (letter) {
      case 'a' -> Type.arrayOf(element);
      case 'e' -> element;
      case 'n' -> INTEGER;
      case 't' -> TEXT;
      default -> BOOLEAN;
    };
  }

  private static Stream<@Nullable Object> elements(Arguments row, int at) {
    return ArrayCells.elements(row.type(at), row.text(at));
  }

  /** Cells that are the same for equal elements. */
  private static Stream<@Nullable Object> keys(Arguments row, int at) {
    return elements(row, at)
        .<@Nullable Object>map(
            each -> each == null ? null : Conversions.canonical(row.type(at).element(), each));
  }

  private static Set<@Nullable Object> knownKeys(Arguments row, int at) {
    Set<@Nullable Object> known = new HashSet<>();
    keys(row, at).forEach(known::add);
    known.remove(null);
    return known;
  }

  private static @Nullable Object key(Arguments row, int at) {
    return row.isNull(at) ? null : Conversions.canonical(row.type(at), row.cell(at));
  }

  /** An empty array has no dimension. */
  private static @Nullable Object ofDimension(Arguments row, long value) {
    return row.whole(1) != 1 || row.text(0).equals("{}") ? null : value;
  }

  private static Object slice(Arguments row) {
    int end = Math.clamp(row.whole(2), 0, row.text(0).length());
    return ArrayCells.of(
        row.type(0), elements(row, 0).limit(end).skip(Math.clamp(row.whole(1), 1, end + 1) - 1L));
  }

  private static Object contains(Arguments row, int whole, int part) {
    return keys(row, part).allMatch(knownKeys(row, whole)::contains);
  }

  private static Object overlap(Arguments row) {
    return keys(row, 0).anyMatch(knownKeys(row, 1)::contains);
  }

  private static Object joined(Arguments row) {
    StringBuilder text = new StringBuilder();
    long count = 0;
    for (ArrayText.Reader reader = new ArrayText.Reader(row.text(0)); reader.hasNext(); ) {
      String element = reader.next();
      if (element != null) {
        row.checkLength(row.text(0).length() + ++count * row.text(1).length());
        text.append(count == 1 ? "" : row.text(1)).append(element);
      }
    }
    return text.toString();
  }

  /** The arguments in turn, of which an array gives all its elements. */
  private static @Nullable Object concatenated(Arguments row) {
    if (IntStream.range(0, row.count()).allMatch(at -> row.type(at).isArray() && row.isNull(at))) {
      return null;
    }
    return ArrayCells.of(Type.arrayOf(row.type(0).element()), elementsBetween(row, 0, row.count()));
  }

  /** The iterator of a {@code flatMap} would make all elements of an argument at once. */
  private static Stream<@Nullable Object> elementsBetween(Arguments row, int from, int to) {
    if (to - from > 1) {
      int middle = (from + to) / 2;
      return Stream.concat(elementsBetween(row, from, middle), elementsBetween(row, middle, to));
    } else if (row.type(from).isArray()) {
      return row.isNull(from) ? Stream.empty() : elements(row, from);
    }
    return Stream.<@Nullable Object>of(row.isNull(from) ? null : row.cell(from));
  }

  private static Object item(Arguments row) {
    String array = (String) requireNonNull(concatenated(row));
    return array.substring(1, array.length() - 1);
  }

  private static @Nullable Object position(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    Object wanted = key(row, 1);
    long before = keys(row, 0).takeWhile(each -> !Objects.equals(each, wanted)).count();
    return before == ArrayText.count(row.text(0)) ? null : before + 1;
  }

  private static @Nullable Object without(Arguments row) {
    if (row.isNull(0)) {
      return null;
    }
    Object unwanted = key(row, 1);
    return ArrayCells.of(
        row.type(0),
        elements(row, 0)
            .filter(element ->
                !Objects.equals(
                    element == null ? null : Conversions.canonical(row.type(1), element),
                    unwanted)));
  }

  private static @Nullable Object any(Arguments row) {
    Comparison comparison = row.isNull(2) ? null : Comparison.named(row.text(2));
    if (row.isNull(1) || comparison == null) {
      return null;
    }
    Long outcome = 0L;
    for (ArrayText.Reader reader = new ArrayText.Reader(row.text(1)); reader.hasNext(); ) {
      Object element = ArrayCells.next(row.type(1), reader);
      if (element == null || row.isNull(0)) {
        outcome = null;
      } else if (comparison.holds(Ordering.compareObjects(row.type(0), row.cell(0), element))) {
        return 1L;
      }
    }
    return outcome;
  }

  private static Stream<String> split(Arguments row) {
    String text = row.text(0);
    if (text.isEmpty() || row.isNull(1)) {
      return text.codePoints().mapToObj(Character::toString);
    }
    return row.text(1).isEmpty() ? Stream.of(text) : Texts.parts(text, row.text(1));
  }
}
