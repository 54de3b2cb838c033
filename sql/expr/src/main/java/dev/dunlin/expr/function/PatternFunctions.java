package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BOOLEAN;
import static dev.dunlin.core.Type.TEXT;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.expr.value.LikePattern;
import dev.dunlin.expr.value.Regex;
import dev.dunlin.expr.value.RegexPattern;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. A constant pattern is compiled once. */
public final class PatternFunctions {
  /** Ends the names under which two functions do what they did in format 4. */
  private static final String ANY_GROUPS = "_of_any_groups";

  private static final String BACKSLASH = "\\";

  /** Makes a test from the arguments after the text: a pattern, and perhaps an escape. */
  private interface Compiler {
    Predicate<String> compile(String pattern, String escape);
  }

  private PatternFunctions() {}

  static void addTo(FunctionTable table) {
    matching(table.define("like", TEXT, TEXT), LikePattern::of);
    matching(table.define("like", TEXT, TEXT, TEXT), LikePattern::of);
    for (Ctype ctype : Ctype.values()) {
      addTo(table, ctype);
    }
  }

  private static void addTo(FunctionTable table, Ctype ctype) {
    for (Type[] parameters : new Type[][] {{TEXT, TEXT}, {TEXT, TEXT, TEXT}}) {
      matching(
          table.define(ctype.name("ilike"), parameters),
          (pattern, escape) -> LikePattern.ignoringCase(pattern, escape, ctype));
    }
    for (String name : List.of("~", "~*")) {
      matching(
          table.define(ctype.name(name), TEXT, TEXT),
          (pattern, _) -> RegexPattern.compile(pattern, name.equals("~*"), ctype));
    }
    finding(
        table.define(ctype.name("regexp_substr"), TEXT, TEXT),
        ctype,
        (regex, row) -> regex.part(row.text(0), 0));
    for (String groups : List.of("", ANY_GROUPS)) {
      UnaryOperator<Regex> reading = regex -> groups.isEmpty() ? regex : regex.readingAnyGroups();
      finding(
          table.define(ctype.name("substring" + groups), TEXT, TEXT),
          ctype,
          (regex, row) -> reading.apply(regex).firstGroup(row.text(0)));
      for (Type[] parameters : new Type[][] {{TEXT, TEXT, TEXT}, {TEXT, TEXT, TEXT, TEXT}}) {
        finding(
            table.define(ctype.name("regexp_replace" + groups), parameters),
            ctype,
            (regex, row) -> reading.apply(regex).replace(row.text(0), row.text(2)));
      }
    }
  }

  /** A stored expression, in which no constant pattern is refused for its groups. */
  public static Expr readingAnyGroups(Expr stored) {
    if (!(stored instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return stored;
    }
    String kept = function;
    for (String name : List.of("substring", "regexp_replace")) {
      for (Ctype ctype : Ctype.values()) {
        Regex regex = function.equals(ctype.name(name)) ? constantRegex(arguments, ctype) : null;
        if (regex != null && !regex.hasSureGroups()) {
          kept = ctype.name(name + ANY_GROUPS);
        }
      }
    }
    return new Expr.Call(
        kept, arguments.stream().map(PatternFunctions::readingAnyGroups).toList(), type);
  }

  /**
   * The error of a call that has to read a group which its constant pattern cannot give, or whose
   * LIKE pattern can only fail or be false.
   */
  public static Optional<SqlException> failureAtEveryMatch(Expr.Call call) {
    if (endsWithEscape(call)) {
      return Optional.of(LikePattern.endsWithEscape());
    }
    List<Expr> arguments = call.arguments();
    boolean readsGroup =
        switch (call.function()) {
          case "substring" -> true;
          case "regexp_replace" ->
              arguments.get(2) instanceof Expr.Literal(Type _, String replacement)
                  && Regex.readsGroup(replacement);
          default -> false;
        };
    Regex regex = readsGroup ? constantRegex(arguments, Ctype.UNICODE) : null;
    return regex == null || regex.hasSureGroups()
        ? Optional.empty()
        : Optional.of(Regex.unsureGroups());
  }

  /** For a function of a text and a pattern, whose fourth argument, if it has one, is the flags. */
  private static void finding(
      Overload overload, Ctype ctype, BiFunction<Regex, Arguments, @Nullable String> body) {
    overload
        .returns(
            TEXT,
            row ->
                body.apply(
                    RegexPattern.finding(row.text(1), row.count() > 3 ? row.text(3) : "", ctype),
                    row))
        .specialised(call -> {
          Regex regex = constantRegex(call.arguments(), ctype);
          return regex == null ? null : Boxed.strict(call, row -> body.apply(regex, row));
        });
  }

  private static @Nullable Regex constantRegex(List<Expr> arguments, Ctype ctype) {
    Expr last = arguments.size() > 3 ? arguments.get(3) : new Expr.Literal(TEXT, "");
    try {
      return arguments.get(1) instanceof Expr.Literal(Type _, String pattern)
              && last instanceof Expr.Literal(Type _, String flags)
          ? RegexPattern.finding(pattern, flags, ctype)
          : null;
    } catch (SqlException _) {
      // A bad pattern fails for each row that meets it.
      return null;
    }
  }

  private static void matching(Overload overload, Compiler compiler) {
    overload
        .returns(
            BOOLEAN,
            row ->
                compiler
                    .compile(row.text(1), row.count() > 2 ? row.text(2) : BACKSLASH)
                    .test(row.text(0)))
        .safeWhen(call -> constantTest(call, compiler) != null)
        .specialised(call -> {
          Predicate<String> test = constantTest(call, compiler);
          return test == null ? null : Boxed.strict(call, row -> test.test(row.text(0)));
        });
  }

  private static Expr escapeOf(Expr.Call call) {
    return call.arguments().size() > 2
        ? call.arguments().get(2)
        : new Expr.Literal(TEXT, BACKSLASH);
  }

  private static boolean endsWithEscape(Expr.Call call) {
    return call.function().contains("like")
        && call.arguments().get(1) instanceof Expr.Literal(Type _, String pattern)
        && escapeOf(call) instanceof Expr.Literal(Type _, String escape)
        && LikePattern.mayFail(pattern, escape);
  }

  /** Null unless the pattern is constant and sound. A bad one fails for each row that meets it. */
  private static @Nullable Predicate<String> constantTest(Expr.Call call, Compiler compiler) {
    if (call.arguments().get(1) instanceof Expr.Literal(Type _, String pattern)
        && escapeOf(call) instanceof Expr.Literal(Type _, String escape)) {
      try {
        return endsWithEscape(call) ? null : compiler.compile(pattern, escape);
      } catch (SqlException _) {
        return null;
      }
    }
    return null;
  }
}
