package dev.dunlin.node.postgres;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What a statement gave: rows in a fixed order, or else the SQLSTATE of an error. */
record Answer(List<String> types, List<List<String>> rows, String error) {
  private static final Pattern NEEDLESS_ZEROS = Pattern.compile("(\\.\\d*[1-9])0+\\b|\\.0+\\b");

  Answer {
    rows = sorted(rows);
  }

  /** Throws unless an error's SQLSTATE matches {@code expected}. */
  static Answer of(Connection connection, String sql, Pattern expected) throws SQLException {
    List<String> types = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        ResultSet results = statement.getResultSet();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          types.add(results.getMetaData().getColumnTypeName(column));
        }
        while (results.next()) {
          rows.add(SqlCluster.cells(results));
        }
      }
      return new Answer(types, rows, "");
    } catch (SQLException e) {
      if (expected.matcher(e.getSQLState()).matches()) {
        return new Answer(List.of(), List.of(), e.getSQLState());
      }
      throw new SQLException(e.getMessage() + " in " + sql, e.getSQLState(), e);
    }
  }

  static List<List<String>> sorted(List<List<String>> rows) {
    return rows.stream()
        .sorted(
            Comparator.comparing(row -> row.toArray(String[]::new), (a, b) -> Arrays.compare(a, b)))
        .toList();
  }

  boolean failed() {
    return !error.isEmpty();
  }

  /** With one spelling for values that are equal, such as 1.5 and 1.50. */
  Answer byValue() {
    return new Answer(
        types,
        rows.stream()
            .map(row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        at -> row.get(at) == null ? null : plainest(types.get(at), row.get(at)))
                    .toList())
            .toList(),
        error);
  }

  private static String plainest(String type, String cell) {
    return switch (type) {
      case "numeric", "jsonb" -> NEEDLESS_ZEROS.matcher(cell).replaceAll("$1");
      case "float4", "float8" -> cell.equals("-0") ? "0" : cell;
      case "interval" -> seconds(cell);
      default -> cell;
    };
  }

  /** Intervals compare as if a month had 30 days. */
  private static String seconds(String interval) {
    BigDecimal total = BigDecimal.ZERO;
    String[] words = interval.split(" ", -1);
    for (int at = 0; at + 1 < words.length; at += 2) {
      long days = words[at + 1].startsWith("year") ? 360 : words[at + 1].startsWith("mon") ? 30 : 1;
      total = total.add(BigDecimal.valueOf(Long.parseLong(words[at]) * days * 86_400));
    }
    if (words.length % 2 == 1) {
      String clock = words[words.length - 1];
      BigDecimal time = BigDecimal.ZERO;
      for (String part : clock.split(":", -1)) {
        time = time.multiply(BigDecimal.valueOf(60)).add(new BigDecimal(part).abs());
      }
      total = total.add(clock.startsWith("-") ? time.negate() : time);
    }
    return total.stripTrailingZeros().toPlainString() + " seconds";
  }
}
