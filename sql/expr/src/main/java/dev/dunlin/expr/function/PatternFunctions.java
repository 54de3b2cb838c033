package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BOOLEAN;
import static dev.dunlin.core.Type.TEXT;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.value.LikePattern;
import dev.dunlin.expr.value.Regex;
import dev.dunlin.expr.value.RegexPattern;
import dev.dunlin.expr.value.Texts;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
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
    Compiler ignoringCase =
        (pattern, escape) -> {
          LikePattern lower = new LikePattern(pattern, escape, true);
          return text -> lower.test(Texts.lower(text));
        };
    for (Type[] parameters : new Type[][] {{TEXT, TEXT}, {TEXT, TEXT, TEXT}}) {
      matching(
          table.define("like", parameters),
          (pattern, escape) -> new LikePattern(pattern, escape, false));
      matching(table.define("ilike", parameters), ignoringCase);
    }
    matching(table.define("~", TEXT, TEXT), (pattern, _) -> RegexPattern.compile(pattern, false));
    matching(table.define("~*", TEXT, TEXT), (pattern, _) -> RegexPattern.compile(pattern, true));
    finding(table.define("substring", TEXT, TEXT), (regex, row) -> regex.firstGroup(row.text(0)));
    finding(
        table.define("substring" + ANY_GROUPS, TEXT, TEXT),
        (regex, row) -> regex.readingAnyGroups().firstGroup(row.text(0)));
    finding(table.define("regexp_substr", TEXT, TEXT), (regex, row) -> regex.part(row.text(0), 0));
    for (Type[] parameters : new Type[][] {{TEXT, TEXT, TEXT}, {TEXT, TEXT, TEXT, TEXT}}) {
      finding(
          table.define("regexp_replace", parameters),
          (regex, row) -> regex.replace(row.text(0), row.text(2)));
      finding(
          table.define("regexp_replace" + ANY_GROUPS, parameters),
          (regex, row) -> regex.readingAnyGroups().replace(row.text(0), row.text(2)));
    }
  }

  /** A stored expression, in which no constant pattern is refused for its groups. */
  public static Expr readingAnyGroups(Expr stored) {
    if (!(stored instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return stored;
    }
    Regex regex =
        List.of("substring", "regexp_replace").contains(function) ? constantRegex(arguments) : null;
    boolean isRefused = regex != null && !regex.hasSureGroups();
    return new Expr.Call(
        isRefused ? function + ANY_GROUPS : function,
        arguments.stream().map(PatternFunctions::readingAnyGroups).toList(),
        type);
  }

  /** The error of a call that has to read a group which its constant pattern cannot give. */
  public static Optional<SqlException> failureAtEveryMatch(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    boolean readsGroup =
        switch (call.function()) {
          case "substring" -> true;
          case "regexp_replace" ->
              arguments.get(2) instanceof Expr.Literal(Type _, String replacement)
                  && Regex.readsGroup(replacement);
          default -> false;
        };
    Regex regex = readsGroup ? constantRegex(arguments) : null;
    return regex == null || regex.hasSureGroups()
        ? Optional.empty()
        : Optional.of(Regex.unsureGroups());
  }

  /** For a function of a text and a pattern, whose fourth argument, if it has one, is the flags. */
  private static void finding(
      Overload overload, BiFunction<Regex, Arguments, @Nullable String> body) {
    overload
        .returns(
            TEXT,
            row ->
                body.apply(
                    RegexPattern.finding(row.text(1), row.count() > 3 ? row.text(3) : ""), row))
        .specialised(call -> {
          Regex regex = constantRegex(call.arguments());
          return regex == null ? null : Boxed.strict(call, row -> body.apply(regex, row));
        });
  }

  private static @Nullable Regex constantRegex(List<Expr> arguments) {
    Expr last = arguments.size() > 3 ? arguments.get(3) : new Expr.Literal(TEXT, "");
    try {
      return arguments.get(1) instanceof Expr.Literal(Type _, String pattern)
              && last instanceof Expr.Literal(Type _, String flags)
          ? RegexPattern.finding(pattern, flags)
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

  /** Null unless the pattern is constant and sound. A bad one fails for each row that meets it. */
  private static @Nullable Predicate<String> constantTest(Expr.Call call, Compiler compiler) {
    Expr last =
        call.arguments().size() > 2 ? call.arguments().get(2) : new Expr.Literal(TEXT, BACKSLASH);
    if (call.arguments().get(1) instanceof Expr.Literal(Type _, String pattern)
        && last instanceof Expr.Literal(Type _, String escape)) {
      try {
        return compiler.compile(pattern, escape);
      } catch (SqlException _) {
        return null;
      }
    }
    return null;
  }
}
