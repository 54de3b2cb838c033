package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BOOLEAN;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.NUMERIC;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.UNKNOWN;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.NumberPattern;
import dev.dunlin.expr.value.Texts;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Functions of text. */
final class TextFunctions {
  private TextFunctions() {}

  static void addTo(FunctionTable table) {
    addInspecting(table);
    addCutting(table);
    addMaking(table);
  }

  private static void addInspecting(FunctionTable table) {
    table.define("length", TEXT).returns(INTEGER, row -> Texts.length(row.text(0))).neverFails();
    table
        .define("octet_length", TEXT)
        .returns(INTEGER, row -> row.text(0).getBytes(StandardCharsets.UTF_8).length)
        .neverFails();
    table
        .define("strpos", TEXT, TEXT)
        .returns(INTEGER, row -> Texts.position(row.text(0), row.text(1)))
        .neverFails();
    table
        .define("starts_with", TEXT, TEXT)
        .returns(BOOLEAN, row -> row.text(0).startsWith(row.text(1)))
        .neverFails();
    table
        .define("ascii", TEXT)
        .returns(INTEGER, row -> row.text(0).isEmpty() ? 0 : row.text(0).codePointAt(0))
        .neverFails();
    table.define(Casts.PADDED_TEXT, Type.CHAR).returns(TEXT, row -> row.text(0)).neverFails();
    table.define("md5", TEXT).returns(TEXT, row -> Texts.md5(row.text(0))).neverFails();
  }

  private static void addCutting(FunctionTable table) {
    table
        .define("substr", TEXT, INTEGER)
        .returns(TEXT, row -> Texts.substring(row.text(0), row.whole(1), 1L << Integer.SIZE))
        .neverFails();
    table
        .define("substr", TEXT, INTEGER, INTEGER)
        .returns(TEXT, row -> Texts.substring(row.text(0), row.whole(1), row.whole(2)))
        .safeWhen(call ->
            call.arguments().get(2) instanceof Expr.Literal(Type _, Long count) && count >= 0);
    table
        .define("left", TEXT, INTEGER)
        .returns(TEXT, row -> Texts.left(row.text(0), row.whole(1)))
        .neverFails();
    table
        .define("right", TEXT, INTEGER)
        .returns(TEXT, row -> Texts.right(row.text(0), row.whole(1)))
        .neverFails();
    table
        .define("split_part", TEXT, TEXT, INTEGER)
        .returns(TEXT, row -> Texts.splitPart(row.text(0), row.text(1), row.whole(2)))
        .safeWhen(call ->
            call.arguments().get(2) instanceof Expr.Literal(Type _, Long place) && place != 0);
    trimming(table, "ltrim", Texts::trimStart);
    trimming(table, "rtrim", Texts::trimEnd);
    trimming(
        table,
        "btrim",
        (text, characters) -> Texts.trimEnd(Texts.trimStart(text, characters), characters));
  }

  private static void addMaking(FunctionTable table) {
    for (Ctype ctype : Ctype.values()) {
      Map.<String, UnaryOperator<String>>of(
              "lower", ctype::lower, "upper", ctype::upper, "initcap", ctype::capitalise)
          .forEach((name, change) ->
              table
                  .define(ctype.name(name), TEXT)
                  .returns(TEXT, row -> change.apply(row.text(0)))
                  .neverFails());
    }
    table
        .define("reverse", TEXT)
        .returns(TEXT, row -> new StringBuilder(row.text(0)).reverse().toString())
        .neverFails();
    table
        .define("translate", TEXT, TEXT, TEXT)
        .returns(TEXT, row -> Texts.translate(row.text(0), row.text(1), row.text(2)))
        .neverFails();
    table.define("chr", INTEGER).returns(TEXT, row -> Texts.character(row.whole(0)));
    table
        .define("||", TEXT, TEXT)
        .returns(TEXT, row -> Texts.concatenate(row.text(0), row.text(1)));
    table
        .define("replace", TEXT, TEXT, TEXT)
        .returns(TEXT, row -> Texts.replace(row.text(0), row.text(1), row.text(2)));
    table
        .define("repeat", TEXT, INTEGER)
        .returns(
            TEXT,
            row -> {
              row.checkLength(row.text(0).length() * row.whole(1));
              return Texts.repeat(row.text(0), row.whole(1));
            });
    table
        .define("lpad", TEXT, INTEGER)
        .returns(TEXT, row -> Texts.padStart(row.text(0), row.whole(1), " "));
    table
        .define("lpad", TEXT, INTEGER, TEXT)
        .returns(TEXT, row -> Texts.padStart(row.text(0), row.whole(1), row.text(2)));
    table
        .define("rpad", TEXT, INTEGER)
        .returns(TEXT, row -> Texts.padEnd(row.text(0), row.whole(1), " "));
    table
        .define("rpad", TEXT, INTEGER, TEXT)
        .returns(TEXT, row -> Texts.padEnd(row.text(0), row.whole(1), row.text(2)));
    table
        .define("to_char", NUMERIC, TEXT)
        .returns(TEXT, row -> NumberPattern.format(row.decimal(0), row.text(1)));
    for (Type type : List.of(Type.REAL, Type.DOUBLE)) {
      table
          .define("to_char", type, TEXT)
          .returns(TEXT, row -> NumberPattern.format(type, row.real(0), row.text(1)));
    }
    table
        .define("format", TEXT)
        .compilesTo(TEXT, call -> Boxed.strict(call, TextFunctions::format));
    table
        .define("format", TEXT, UNKNOWN)
        .variadic()
        .compilesTo(
            TEXT, call -> Boxed.takingNulls(call, row -> row.isNull(0) ? null : format(row)));
    table
        .define("concat", UNKNOWN)
        .variadic()
        .compilesTo(TEXT, call -> Boxed.takingNulls(call, row -> join(row, 0, "")));
    table
        .define("concat_ws", TEXT, UNKNOWN)
        .variadic()
        .compilesTo(
            TEXT,
            call ->
                Boxed.takingNulls(call, row -> row.isNull(0) ? null : join(row, 1, row.text(0))));
  }

  private static void trimming(FunctionTable table, String name, BinaryOperator<String> trim) {
    table.define(name, TEXT).returns(TEXT, row -> trim.apply(row.text(0), " ")).neverFails();
    table
        .define(name, TEXT, TEXT)
        .returns(TEXT, row -> trim.apply(row.text(0), row.text(1)))
        .neverFails();
  }

  private static String format(Arguments row) {
    String pattern = row.text(0);
    StringBuilder out = new StringBuilder();
    int next = 1;
    for (int at = 0; at < pattern.length(); at++) {
      if (pattern.charAt(at) != '%' || pattern.startsWith("%", ++at)) {
        out.append(pattern.charAt(at));
      } else if (at < pattern.length() && pattern.charAt(at) != 's') {
        throw SqlException.notSupported("a specifier of format other than %s and %%");
      } else if (at == pattern.length() || next == row.count()) {
        throw Errors.invalidParameter("too few arguments for format()");
      } else {
        out.append(row.isNull(next) ? "" : TextFormat.format(row.type(next), row.cell(next)));
        Texts.checkMadeLength(out.length());
        next++;
      }
    }
    return out.toString();
  }

  private static String join(Arguments row, int first, String separator) {
    StringJoiner joined = new StringJoiner(separator);
    for (int i = first; i < row.count(); i++) {
      if (!row.isNull(i)) {
        Texts.checkMadeLength(joined.add(TextFormat.format(row.type(i), row.cell(i))).length());
      }
    }
    return joined.toString();
  }
}
