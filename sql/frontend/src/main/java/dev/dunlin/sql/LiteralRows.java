package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.value.PlainText;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CommonToken;

/**
 * The VALUES of a long INSERT, if they are only numbers, strings, NULL, TRUE and FALSE. The parser
 * and the binder take many times longer for a value than its conversion does, so they get only the
 * first row, and the rest are read here. This gives no errors: it declines, and they get it all.
 */
final class LiteralRows {
  private static final String NAME = "(?:\\w++|\"[^\"]++\")";
  private static final Pattern HEAD =
      Pattern.compile(
          "\\s*+insert\\s++into\\s++%1$s(?:\\.%1$s)?(?:\\s*+\\((?:[\\s,]++|%1$s)++\\)\\s*+|\\s++)values"
              .formatted(NAME),
          Pattern.CASE_INSENSITIVE);
  private static final List<String> WORDS = List.of("null", "true", "false");
  private static final int ROWS_MIN = 4;
  private static final int PLAIN_CHARACTERS_MAX = 64;
  private static final int DECLINED = -1;

  final String text;

  /** Each value's start, and then its end. */
  private int[] bounds = new int[64];

  private int cellCount;
  private int width;
  private int firstRowEnd;
  private int lastRowEnd;

  private LiteralRows(String text) {
    this.text = text;
  }

  static Optional<LiteralRows> find(String text) {
    Matcher head = HEAD.matcher(text);
    if (!head.lookingAt() || text.indexOf(0) >= 0) {
      return Optional.empty();
    }
    LiteralRows rows = new LiteralRows(text);
    return Optional.of(rows).filter(_ -> rows.scan(head.end()));
  }

  /** The text with only its first row. */
  String shortened() {
    return text.substring(0, firstRowEnd) + text.substring(lastRowEnd);
  }

  /** The statement's own text, from that of the shortened one. */
  String within(String shortStatement) {
    int start = text.length() - text.stripLeading().length();
    return text.substring(start, lastRowEnd) + shortStatement.substring(firstRowEnd - start);
  }

  long heapBytes() {
    return 2L * text.length() + (long) Integer.BYTES * bounds.length;
  }

  /** All rows, given the first as it was bound, and the columns that the values are for. */
  Optional<Batch> bind(Batch first, Relation.Table table, List<Integer> places) {
    List<Type> types = table.types();
    int count = cellCount / width;
    if ((long) count * types.size() > Limits.PLAN_SIZE_MAX) {
      return Optional.empty();
    }
    BatchBuilder rows = new BatchBuilder(types, count);
    byte[] ascii = new byte[PLAIN_CHARACTERS_MAX];
    ZoneId zone = SessionZone.current();
    for (int c = 0; c < types.size(); c++) {
      int given = places.indexOf(c);
      for (int row = 0; row < count; row++) {
        if (given < 0 || given >= width) {
          rows.column(c).addFrom(first.column(c), 0);
        } else if (!add(row * width + given, table, c, rows.column(c), ascii, zone)) {
          return Optional.empty();
        }
      }
    }
    for (int row = 0; row < count; row++) {
      rows.endRow(1);
    }
    return Optional.of(rows.build());
  }

  private boolean add(
      int cell, Relation.Table table, int place, ColumnBuilder column, byte[] ascii, ZoneId zone) {
    Type type = table.fields().get(place).type();
    int from = bounds[2 * cell];
    int to = bounds[2 * cell + 1];
    long plain = plain(from, to, type, ascii, zone);
    if (plain != PlainText.NOT_PLAIN) {
      column.addLong(plain);
      return true;
    }
    // Padding could make the rows far larger than their text, and only the binder bounds that.
    if (TableColumns.fit(literal(from, to), table, place)
            instanceof Expr.Literal(Type _, Object value)
        && !(value instanceof String padded
            && padded.length() > 2 * (to - from) + PLAIN_CHARACTERS_MAX)) {
      column.add(value);
      return true;
    }
    return false;
  }

  private long plain(int from, int to, Type type, byte[] ascii, ZoneId zone) {
    int quote = text.charAt(from) == '\'' ? 1 : 0;
    int length = to - from - 2 * quote;
    // A bare number is no date or truth value, and minus zero is not a double's.
    boolean fits = quote == 1 || Types.isExact(type);
    if (!fits || !type.heldAsLong() || length > ascii.length) {
      return PlainText.NOT_PLAIN;
    }
    for (int at = 0; at < length; at++) {
      ascii[at] = (byte) Math.min(text.charAt(from + quote + at), Byte.MAX_VALUE);
    }
    return PlainText.parse(type, ascii, 0, length, zone);
  }

  private Expr literal(int from, int to) {
    return switch (Character.toLowerCase(text.charAt(from))) {
      case '\'' ->
          new Expr.Literal(Type.UNKNOWN, text.substring(from + 1, to - 1).replace("''", "'"));
      case 'n' -> new Expr.Literal(Type.UNKNOWN, null);
      case 't' -> Ops.TRUE;
      case 'f' -> Ops.FALSE;
      default -> {
        boolean negative = text.charAt(from) == '-';
        String digits = text.substring(negative ? from + 1 : from, to);
        int kind = digits.indexOf('.') < 0 ? SqlLexer.INTEGER : SqlLexer.DECIMAL;
        yield Literals.number(new CommonToken(kind, digits), negative);
      }
    };
  }

  private boolean scan(int start) {
    int at = start;
    do {
      int before = cellCount;
      lastRowEnd = scanRow(skipSpace(at));
      if (lastRowEnd == DECLINED || (width > 0 && cellCount - before != width)) {
        return false;
      }
      if (width == 0) {
        width = cellCount;
        firstRowEnd = lastRowEnd;
      }
      at = skipSpace(lastRowEnd) + 1;
    } while (charAt(at - 1) == ',');
    return cellCount / width >= ROWS_MIN && text.length() <= Limits.TEXT_CHARACTERS_MAX;
  }

  /** Gives the end of the row that starts here. */
  private int scanRow(int start) {
    if (charAt(start) != '(') {
      return DECLINED;
    }
    int at = start;
    do {
      int from = skipSpace(at + 1);
      int to = scanValue(from);
      // A value counts as up to four tokens, so that no text passes here and not there.
      if (to == DECLINED || cellCount > Limits.TOKENS_MAX / 4) {
        return DECLINED;
      }
      if (2 * cellCount == bounds.length) {
        bounds = Arrays.copyOf(bounds, 2 * bounds.length);
      }
      bounds[2 * cellCount] = from;
      bounds[2 * cellCount++ + 1] = to;
      at = skipSpace(to);
    } while (charAt(at) == ',');
    return charAt(at) == ')' ? at + 1 : DECLINED;
  }

  private int scanValue(int from) {
    if (charAt(from) == '\'') {
      int end = from;
      do {
        end = text.indexOf('\'', end + 1) + 1;
      } while (end > 0 && charAt(end) == '\'');
      return end == 0 ? DECLINED : end;
    }
    int digits = charAt(from) == '-' ? from + 1 : from;
    int end = skipDigits(digits);
    if (end > digits) {
      return charAt(end) == '.' ? skipDigits(end + 1) : end;
    }
    for (String word : WORDS) {
      if (text.regionMatches(true, from, word, 0, word.length()) && isAscii(from, word.length())) {
        return from + word.length();
      }
    }
    return DECLINED;
  }

  private boolean isAscii(int from, int length) {
    return IntStream.range(from, from + length).allMatch(at -> text.charAt(at) <= Byte.MAX_VALUE);
  }

  private int skipDigits(int from) {
    int at = from;
    while (charAt(at) >= '0' && charAt(at) <= '9') {
      at++;
    }
    return at;
  }

  private int skipSpace(int from) {
    int at = from;
    while (charAt(at) == ' ' || charAt(at) == '\n' || charAt(at) == '\t' || charAt(at) == '\r') {
      at++;
    }
    return at;
  }

  /** Zero past the end. */
  private char charAt(int at) {
    return at < text.length() ? text.charAt(at) : 0;
  }
}
