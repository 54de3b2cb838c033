package dev.dunlin.cli.shell;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.sql.SQLWarning;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Field;
import org.postgresql.core.Oid;
import org.postgresql.core.Query;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;

/**
 * Prints what one text gives. It sits below JDBC, which hides command tags and holds notices back
 * until the statement ends.
 */
final class Printer extends ResultHandlerBase {
  private static final Set<Integer> NUMBERS =
      Set.of(Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC, Oid.FLOAT4, Oid.FLOAT8, Oid.OID);

  private final PrintWriter out;
  private final PrintWriter errors;
  private boolean gaveRows;
  private int doneCount;

  Printer(PrintWriter out, PrintWriter errors) {
    this.out = out;
    this.errors = errors;
  }

  /** How many statements have succeeded. */
  int doneCount() {
    return doneCount;
  }

  @Override
  public void handleResultRows(
      Query query, Field[] fields, List<Tuple> tuples, @Nullable ResultCursor cursor) {
    gaveRows = true;
    List<Table.Heading> headings =
        Arrays.stream(fields)
            .map(field ->
                new Table.Heading(field.getColumnLabel(), NUMBERS.contains(field.getOID())))
            .toList();
    new Table(headings, tuples.stream().map(Printer::cells).toList()).print(out);
  }

  @Override
  public void handleCommandStatus(String status, long updateCount, long insertOid) {
    doneCount++;
    if (!gaveRows || status.matches("(INSERT|UPDATE|DELETE) .*")) {
      out.println(status);
    }
  }

  @Override
  public void handleWarning(SQLWarning warning) {
    errors.println(warning.getMessage());
    errors.flush();
  }

  private static List<String> cells(Tuple tuple) {
    return IntStream.range(0, tuple.fieldCount())
        .mapToObj(tuple::get)
        .map(bytes -> bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8))
        .toList();
  }
}
