package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.inspect.Sort;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How a row's values are written.
 *
 * @param codes which are in binary, not text. One code stands for all, and none for text
 * @param arrays the element type of each column that is an array, by its place
 */
public record Formats(List<Boolean> codes, Map<Integer, PgType> arrays) {
  public static final Formats TEXT = new Formats(List.of(), Map.of());
  public static final Formats BINARY = new Formats(List.of(true), Map.of());

  public static Formats read(Message message) {
    List<Boolean> codes = new ArrayList<>();
    for (int left = message.readShort(); left > 0; left--) {
      int code = message.readShort();
      if (code > 1) {
        throw new SqlException(SqlState.INVALID_PARAMETER, "unsupported format code: " + code);
      }
      codes.add(code == 1);
    }
    return new Formats(codes, Map.of());
  }

  /** These formats for a statement's rows. Only a query of the catalog gives arrays. */
  public Formats of(Statement statement) {
    Map<Integer, PgType> elements = new HashMap<>();
    if (statement instanceof Statement.Inspect inspect) {
      for (int c = 0; c < inspect.columns().size(); c++) {
        Sort sort = inspect.columns().get(c).sort();
        if (sort.isArray()) {
          elements.put(
              c,
              switch (sort.alias()) {
                case OID -> PgType.OID;
                case NAME -> PgType.NAME;
                case NONE -> PgType.of(sort.type());
              });
        }
      }
    }
    return new Formats(codes, elements);
  }

  public boolean isBinary(int place) {
    return !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : place);
  }

  /** Checks that there is a format for each of {@code count} parameters or columns. */
  public void checkCount(int count, String what) {
    if (codes.size() > 1 && codes.size() != count) {
      throw Message.violation(
          "bind message has " + codes.size() + " formats but there are " + count + " " + what);
    }
  }
}
