package dev.dunlin.expr;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.expr.function.CalendarFunctions;
import dev.dunlin.expr.function.FunctionTable;
import dev.dunlin.expr.function.NumericTypes;
import dev.dunlin.expr.function.Resolution;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.expr.legacy.OldTypes;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Makes typed calls of SQL's functions, operators and conditional forms. */
public final class Functions {
  /** Other names for a function. Calls are stored under the one name, so that equal ones match. */
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "!=",
          Ops.NOT_EQUAL,
          "~~",
          "like",
          "~~*",
          "ilike",
          "ceiling",
          "ceil",
          "pow",
          "power",
          "char_length",
          "length",
          "character_length",
          "length",
          "position",
          "strpos",
          "trim",
          "btrim");

  private static final Map<String, String> NEGATIONS =
      Map.of("!~", "~", "!~*", "~*", "!~~", "like", "!~~*", "ilike");

  /** What PostgreSQL has and users may well try. They are told that it is missing, not misspelt. */
  private static final Set<String> UNSUPPORTED =
      Set.of(
          """
          jsonb_set justify_days justify_hours now overlay quote_nullable random regexp_count
          regexp_instr regexp_match regexp_matches regexp_split_to_array to_number
          acosd acosh asind asinh atan2d atand atanh cosd cosh cot cotd sind sinh tand tanh factorial gcd lcm
          min_scale setseed bit_length is_normalized normalize parse_ident regexp_split_to_table
          string_to_table to_ascii to_hex unistr isfinite num_nonnulls num_nulls
          json_build_array json_build_object to_json jsonb_array_elements jsonb_array_elements_text
          jsonb_each jsonb_each_text jsonb_insert jsonb_object_keys jsonb_pretty jsonb_strip_nulls
          daterange int4range int8range numrange tsrange tstzrange plainto_tsquery to_tsquery to_tsvector
          bool int2 int4 int8 float4 float8 text timestamptz
          ?| ?& #- @? @@ @ ^@ |/ ||/ ~<~ ~<=~ ~>=~ ~>~\
          """
              .split("\\s+", -1));

  private static final Expr NULL = new Expr.Literal(Type.UNKNOWN, null);

  /** Each function that is resolved here, and not by the table, can do with this many. */
  private static final int FORM_ARGUMENTS_MAX = 6;

  private Functions() {}

  /**
   * A call by PostgreSQL's name for it, or by a name in {@link Ops}. This picks the overload, types
   * untyped literals and parameters, adds casts and folds constants.
   *
   * @throws SqlException if there is no such call, or a literal is not of the type that it needs
   */
  public static Expr call(String name, List<Expr> arguments) {
    return call(name, arguments, Ctype.UNICODE);
  }

  /** The same, for arguments whose collation has these rules. */
  public static Expr call(String name, List<Expr> arguments, Ctype ctype) {
    String function = SYNONYMS.getOrDefault(name, name);
    if (NEGATIONS.containsKey(function)) {
      return call(Ops.NOT, List.of(call(NEGATIONS.get(function), arguments, ctype)));
    }
    if (function.equals(ZonedFunctions.CAST)) {
      // Only a cast knows the type of its result.
      throw Resolution.undefined(name, Ops.types(arguments));
    }
    if (function.startsWith("jsonb_path_")) {
      throw SqlException.notSupported("function " + function)
          .withDetail(
              "Join the rows to jsonb_array_elements(value -> 'key'), and test those with -> and ->>.");
    }
    if (UNSUPPORTED.contains(function)) {
      throw SqlException.notSupported(
          (Resolution.isOperator(function) ? "operator " : "function ") + function);
    }
    if (hasUnsupportedArguments(function, arguments)) {
      throw SqlException.notSupported(
          (Resolution.isOperator(function) ? "operator " : "function ")
              + function
              + " with these arguments");
    }
    Expr resolved = resolve(function, arguments);
    if (ctype == Ctype.C && resolved instanceof Expr.Call made) {
      resolved =
          new Expr.Call(
              FunctionTable.inC(made.function(), made.arguments()), made.arguments(), made.type());
    }
    Expr call = resolved instanceof Expr.Call made ? Zoned.call(made) : resolved;
    return call instanceof Expr.Call made ? Constants.fold(made) : call;
  }

  /** Whether a name is that of a function which takes some arguments. */
  public static boolean exists(String name) {
    return FunctionTable.has(name)
        || IntStream.rangeClosed(1, FORM_ARGUMENTS_MAX)
            .anyMatch(count -> {
              try {
                var _ = call(name, Collections.nCopies(count, NULL));
                return true;
              } catch (SqlException error) {
                return !error.state().equals(SqlState.UNDEFINED_FUNCTION);
              }
            });
  }

  /** Whether a function takes values of these types with no conversion. */
  public static boolean takesExactly(String name, List<Type> types) {
    List<Expr> values = Ops.identity(types);
    try {
      return call(name, values) instanceof Expr.Call made && made.arguments().containsAll(values);
    } catch (SqlException _) {
      return false;
    }
  }

  /** The forms that PostgreSQL has of a function, beside those that are here. */
  private static boolean hasUnsupportedArguments(String function, List<Expr> arguments) {
    List<Type> types = Ops.types(arguments);
    boolean hasAddress = types.contains(Type.INET) || types.contains(Type.CIDR);
    return switch (function) {
      case "+", "&", "|" -> hasAddress;
      case "~" -> hasAddress && types.size() == 1;
      case "like", "btrim", "ltrim", "rtrim" -> types.size() > 1 && types.contains(Type.BYTEA);
      case "array_position", "array_to_string", "string_to_array" -> types.size() == 3;
      case "width_bucket" -> types.size() == 2;
      case "<<", ">>" -> !arguments.isEmpty() && Integers.isInteger(arguments.getFirst().type());
      case "-" -> hasAddress || (types.contains(Type.JSONB) && types.getLast().isArray());
      case "regexp_like", "regexp_substr" -> arguments.size() > 2;
      case "regexp_replace" -> arguments.size() > 3 && Integers.isInteger(arguments.get(3).type());
      default -> false;
    };
  }

  private static Expr resolve(String name, List<Expr> arguments) {
    Optional<Expr> ofArrays = ArrayFunctions.call(name, arguments);
    if (ofArrays.isPresent()) {
      return ofArrays.get();
    }
    if (name.startsWith("#>") && arguments.size() == 2 && mayBeArray(arguments.getLast())) {
      Expr path = Casts.explicit(arguments.getLast(), Type.arrayOf(Type.TEXT));
      return resolve(name, List.of(arguments.getFirst(), Casts.explicit(path, Type.TEXT)));
    }
    Comparison comparison = Comparison.named(name);
    if (comparison != null) {
      return compare(comparison, counted(name, arguments, 2, 2));
    }
    return switch (name) {
      case Ops.AND, Ops.OR -> junction(name, counted(name, arguments, 1, Integer.MAX_VALUE));
      case Ops.NOT ->
          test(name, List.of(condition("NOT", counted(name, arguments, 1, 1).getFirst())));
      case Ops.IS_NULL, Ops.IS_ERROR -> test(name, unified(counted(name, arguments, 1, 1)));
      case Ops.UNLESS_ERROR -> firstOf(name, counted(name, arguments, 1, Integer.MAX_VALUE));
      case Ops.NOT_DISTINCT ->
          arguments.size() == 2
                  && Ops.types(arguments).contains(Type.JSON)
                  && arguments.contains(NULL)
              ? test(Ops.IS_NULL, List.of(arguments.get(1 - arguments.indexOf(NULL))))
              : test(name, Operands.align(Ops.EQUAL, counted(name, arguments, 2, 2)));
      case Ops.IN ->
          arguments.size() == 2
              ? compare(Comparison.EQUAL, arguments)
              : test(
                  name, Operands.align(Ops.EQUAL, counted(name, arguments, 2, Integer.MAX_VALUE)));
      case Ops.CASE -> choice(counted(name, arguments, 2, Integer.MAX_VALUE));
      case Ops.COALESCE, Ops.GREATEST, Ops.LEAST ->
          firstOf(name, unified(counted(name, arguments, 1, Integer.MAX_VALUE)));
      case Ops.NULLIF -> nullIf(counted(name, arguments, 2, 2));
      case "like", "ilike", "~", "~*", "octet_length" ->
          Resolution.call(
              name,
              Lists.concat(
                  List.of(Casts.keepingPadding(counted(name, arguments, 1, 3).getFirst())),
                  arguments.subList(1, arguments.size())));
      case "||" -> concatenation(counted(name, arguments, 2, 2));
      case "substring" -> substring(counted(name, arguments, 2, 3));
      case "to_char" -> formatting(counted(name, arguments, 2, 2));
      case "to_date" ->
          Casts.explicit(call(CalendarFunctions.READ, counted(name, arguments, 2, 2)), Type.DATE);
      case "to_timestamp" ->
          arguments.size() == 2
              ? Casts.implicit(call(CalendarFunctions.READ, arguments), Type.TIMESTAMPTZ)
              : Resolution.call(name, arguments);
      case "make_timestamptz" -> timestampInZone(counted(name, arguments, 6, 7));
      case "regexp_like" -> Resolution.call("~", counted(name, arguments, 2, 2));
      case "age" -> age(counted(name, arguments, 1, 2));
      case "date" -> Casts.explicit(counted(name, arguments, 1, 1).getFirst(), Type.DATE);
      default -> Resolution.call(name, arguments);
    };
  }

  private static boolean mayBeArray(Expr value) {
    return value.type().isArray()
        || (value instanceof Expr.Parameter && Types.isUnknown(value.type()));
  }

  /** A constant goes on the right, where planners and kernels look for it. */
  private static Expr compare(Comparison comparison, List<Expr> sides) {
    if (sides.getFirst() instanceof Expr.Literal && !(sides.getLast() instanceof Expr.Literal)) {
      Type base = Operands.comparedAs(comparison.operator(), sides);
      return compare(
          comparison.mirrored(), List.of(sides.getLast(), typed(sides.getFirst(), base)));
    }
    return test(comparison.operator(), Operands.align(comparison.operator(), sides));
  }

  private static Expr junction(String name, List<Expr> arguments) {
    List<Expr> parts = new ArrayList<>();
    for (Expr argument : arguments) {
      if (argument instanceof Expr.Call inner && inner.function().equals(name)) {
        parts.addAll(inner.arguments());
      } else {
        parts.add(condition(Texts.upper(name), argument));
      }
    }
    return parts.size() == 1 ? parts.getFirst() : test(name, parts);
  }

  /** Pairs of a condition and its result, and last an ELSE, which is NULL if it is left out. */
  private static Expr choice(List<Expr> arguments) {
    List<Expr> parts = new ArrayList<>(arguments);
    if (parts.size() % 2 == 0) {
      parts.add(new Expr.Literal(Type.UNKNOWN, null));
    }
    // PostgreSQL looks at the ELSE first, which decides between TEXT and VARCHAR.
    List<Expr> results = new ArrayList<>(List.of(parts.getLast()));
    for (int i = 1; i < parts.size(); i += 2) {
      results.add(parts.get(i));
    }
    Type type = Casts.common(results);
    for (int i = 0; i < parts.size(); i++) {
      boolean isCondition = i % 2 == 0 && i + 1 < parts.size();
      parts.set(
          i,
          isCondition ? condition("CASE/WHEN", parts.get(i)) : Casts.implicit(parts.get(i), type));
    }
    return new Expr.Call(Ops.CASE, List.copyOf(parts), type);
  }

  /**
   * The result has the type that the first argument takes in PostgreSQL's own equality operator.
   */
  private static Expr nullIf(List<Expr> sides) {
    Type base = Operands.comparedAs(Ops.EQUAL, sides);
    Expr value = typed(sides.getFirst(), base);
    Expr other = typed(sides.getLast(), base);
    if (Zoned.affects(value.type(), other.type())) {
      // NULLIF compares its sides when it runs, where there is no session.
      return choice(
          List.of(
              call(Ops.EQUAL, List.of(value, other)), new Expr.Literal(value.type(), null), value));
    }
    if (Types.isText(base)) {
      value = Casts.implicit(value, Type.TEXT);
    } else if (value.type().kind() != base.kind()
        && (List.of(Type.CHAR, Type.INTERVAL, Type.JSONB).contains(base)
            || (base.equals(Type.INET) && !OldTypes.apply()))) {
      value = Casts.implicit(value, base);
    } else if (Types.isExact(value.type()) && !Integers.isInteger(base)) {
      value =
          Floats.isFloat(base) ? Casts.implicit(value, Type.DOUBLE) : NumericTypes.operand(value);
    }
    return firstOf(Ops.NULLIF, List.of(value, other));
  }

  /** Text joins with a value of any type, which is cast to text for it. */
  private static Expr concatenation(List<Expr> sides) {
    List<Type> types = Ops.types(sides);
    boolean textual =
        types.stream().anyMatch(Types::isString)
            || (types.stream().anyMatch(Types::isUnknown)
                && !types.contains(Type.JSONB)
                && !types.contains(Type.BYTEA));
    return Resolution.call(
        "||",
        textual ? sides.stream().map(side -> Casts.explicit(side, Type.TEXT)).toList() : sides);
  }

  private static Expr substring(List<Expr> arguments) {
    if (arguments.stream()
        .skip(1)
        .allMatch(
            argument -> Types.isString(argument.type()) || Types.isUnknown(argument.type()))) {
      if (arguments.size() > 2) {
        throw SqlException.notSupported("substring with a SIMILAR pattern");
      }
      return Resolution.call("substring", arguments);
    }
    return Resolution.call("substr", arguments);
  }

  private static Expr formatting(List<Expr> arguments) {
    Expr value = arguments.getFirst();
    if (Types.isExact(value.type())) {
      return Resolution.call(
          "to_char", List.of(Casts.explicit(value, Type.NUMERIC), arguments.getLast()));
    }
    if (!Floats.isFloat(value.type()) && Types.preferred(value.type()) != Type.Kind.TIMESTAMPTZ) {
      throw SqlException.notSupported("to_char of " + value.type().sqlName());
    }
    return Resolution.call("to_char", arguments);
  }

  private static Expr timestampInZone(List<Expr> arguments) {
    Expr reading = call("make_timestamp", arguments.subList(0, 6));
    return arguments.size() == 6
        ? Casts.implicit(reading, Type.TIMESTAMPTZ)
        : call(CalendarFunctions.IN_ZONE, List.of(arguments.getLast(), reading));
  }

  private static Expr age(List<Expr> arguments) {
    if (arguments.size() == 1) {
      throw SqlException.notSupported("age with one argument");
    }
    return Resolution.call("age", arguments);
  }

  private static Expr condition(String construct, Expr value) {
    if (!Types.convertsImplicitly(value.type(), Type.BOOLEAN)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of " + construct + " must be type boolean, not type " + value.type().sqlName());
    }
    return Casts.implicit(value, Type.BOOLEAN);
  }

  private static Expr typed(Expr value, Type ifUnknown) {
    return Types.isUnknown(value.type()) ? Casts.implicit(value, ifUnknown) : value;
  }

  private static List<Expr> unified(List<Expr> values) {
    Type type = Casts.common(values);
    return values.stream().map(value -> Casts.implicit(value, type)).toList();
  }

  private static Expr test(String name, List<Expr> arguments) {
    return new Expr.Call(name, List.copyOf(arguments), Type.BOOLEAN);
  }

  /** A call that has the type of its first argument. */
  private static Expr firstOf(String name, List<Expr> arguments) {
    return new Expr.Call(name, List.copyOf(arguments), arguments.getFirst().type());
  }

  private static List<Expr> counted(String name, List<Expr> arguments, int least, int most) {
    if (arguments.size() < least || arguments.size() > most) {
      throw Resolution.undefined(name, Ops.types(arguments));
    }
    return arguments;
  }
}
