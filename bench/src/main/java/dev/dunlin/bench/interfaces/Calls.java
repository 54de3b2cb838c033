package dev.dunlin.bench.interfaces;

import static dev.dunlin.bench.interfaces.Interfaces.TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.JavaValues;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Subscriber;
import dev.dunlin.client.TableWriter;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Makes the calls of each way. A call's data is made beforehand, and its rows decoded later. */
record Calls(String address, Connection sql, DunlinClient client, Scripts scripts) {
  private static final int BATCH_ROWS = 8192;
  private static final int VALUES_ROWS = 1000;
  private static final int PIECE_BYTES = 64 << 10;

  /** The part that is timed. */
  interface Call {
    /** Gives the rows that came out, if any, as a lazy stream of their {@link #image}s. */
    Stream<String> run() throws IOException, SQLException, InterruptedException;
  }

  private interface Write {
    void run() throws IOException, SQLException;
  }

  /** A row as a way gives it, with one character for each byte. */
  static String image(Way way, List<@Nullable Object> row) {
    if (way == Way.HTTP_SELECT || way == Way.HTTP_SUBSCRIBE) {
      return HttpCalls.image(row);
    }
    Format format =
        switch (way) {
          case COPY_TO_CSV -> Format.CSV;
          case COPY_TO_BINARY, JAVA_SUBSCRIBE -> Format.BINARY;
          default -> Format.TEXT;
        };
    return new String(format.row(row), ISO_8859_1);
  }

  /** A way in writes {@code rows}, and a way out reads the whole table. */
  Call prepare(Way way, List<List<@Nullable Object>> rows) {
    return switch (way) {
      case JAVA_COLUMNS -> writeColumns(rows);
      case JAVA_ROWS -> writeRows(rows);
      case COPY_CSV -> copyIn(Format.CSV, rows);
      case COPY_TEXT -> copyIn(Format.TEXT, rows);
      case COPY_BINARY -> copyIn(Format.BINARY, rows);
      case HTTP_CSV -> new HttpCalls(address).sendCsv(rows);
      case HTTP_JSON -> new HttpCalls(address).sendJson(rows);
      case HTTP_SELECT -> new HttpCalls(address)::select;
      case HTTP_SUBSCRIBE -> new HttpCalls(address)::subscribe;
      case INSERT_VALUES -> execute(inserts(rows, VALUES_ROWS));
      case INSERT_SINGLE -> execute(inserts(rows, 1));
      case BATCH -> writing(() -> batch(rows, "DEFAULT"));
      case BATCH_ONE_BY_ONE -> writing(() -> batch(rows, "off"));
      case SCRIPT_COPY ->
          script("COPY " + TABLE + " FROM STDIN;\n" + new String(Format.TEXT.file(rows), UTF_8));
      case SCRIPT_VALUES -> script(String.join(";\n", inserts(rows, VALUES_ROWS)));
      case JAVA_SUBSCRIBE -> this::snapshot;
      case SUBSCRIBE -> this::subscribe;
      case SELECT -> this::select;
      case COPY_TO_CSV -> () -> copyOut(Format.CSV);
      case COPY_TO_TEXT -> () -> copyOut(Format.TEXT);
      case COPY_TO_BINARY -> () -> copyOut(Format.BINARY);
      case SCRIPT_COPY_TO -> script("COPY " + TABLE + " TO STDOUT");
    };
  }

  private static Call writing(Write write) {
    return () -> {
      write.run();
      return Stream.empty();
    };
  }

  private Call writeColumns(List<List<@Nullable Object>> rows) {
    RelationInfo table = client.describe(TABLE);
    List<Batch> batches =
        rows.stream()
            .gather(Gatherers.windowFixed(BATCH_ROWS))
            .map(part -> columns(table, part))
            .toList();
    return writing(() -> {
      for (Batch batch : batches) {
        var _ = client.write(table, batch);
      }
      client.flush();
    });
  }

  private static Batch columns(RelationInfo table, List<List<@Nullable Object>> rows) {
    BatchBuilder batch = new BatchBuilder(table.types(), rows.size());
    for (List<@Nullable Object> row : rows) {
      for (int c = 0; c < row.size(); c++) {
        Object value = row.get(c);
        batch.column(c).add(value == null ? null : JavaValues.toCell(table.fields().get(c), value));
      }
      batch.endRow(1);
    }
    return batch.build();
  }

  private Call writeRows(List<List<@Nullable Object>> rows) {
    TableWriter writer = client.table(TABLE);
    return writing(() -> {
      for (List<@Nullable Object> row : rows) {
        var _ = writer.upsert(row.toArray());
      }
      client.flush();
    });
  }

  private Call copyIn(Format format, List<List<@Nullable Object>> rows) {
    byte[] file = format.file(rows);
    String copy = "COPY " + TABLE + " FROM STDIN (FORMAT " + format + ")";
    return writing(() -> copies(sql).copyIn(copy, new ByteArrayInputStream(file), PIECE_BYTES));
  }

  private static List<String> inserts(List<List<@Nullable Object>> rows, int rowsEach) {
    return rows.stream()
        .map(Format::literals)
        .gather(Gatherers.windowFixed(rowsEach))
        .map(part -> "INSERT INTO " + TABLE + " VALUES " + String.join(", ", part))
        .toList();
  }

  private Call execute(List<String> statements) {
    return writing(() -> {
      for (String statement : statements) {
        Jdbc.execute(sql, statement);
      }
    });
  }

  private void batch(List<List<@Nullable Object>> rows, String asOne) throws SQLException {
    Jdbc.execute(sql, "SET batch_inserts = " + asOne);
    String marks = rows.getFirst().stream().map(_ -> "?").collect(joining(", ", "(", ")"));
    try (PreparedStatement insert =
        sql.prepareStatement("INSERT INTO " + TABLE + " VALUES " + marks)) {
      for (List<@Nullable Object> row : rows) {
        for (int c = 0; c < row.size(); c++) {
          Object value = row.get(c);
          insert.setObject(
              c + 1, value instanceof Instant at ? at.atOffset(ZoneOffset.UTC) : value);
        }
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private Call script(String text) {
    byte[] script = text.getBytes(UTF_8);
    return () -> {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      if (!scripts.run(address, script, output)) {
        throw new BenchException("a script failed");
      }
      return Stream.of(output)
          .flatMap(all -> all.toString(ISO_8859_1).lines())
          .map(it -> it + "\n");
    };
  }

  private Stream<String> snapshot() throws InterruptedException {
    try (Subscriber subscriber = client.subscribe(TABLE)) {
      Batch rows = subscriber.next().rows();
      return IntStream.range(0, rows.size())
          .mapToObj(
              at -> image(Way.JAVA_SUBSCRIBE, JavaValues.row(subscriber.relation(), rows, at)));
    }
  }

  /** The snapshot, on a connection of its own, since a subscription has no end. */
  private Stream<String> subscribe() throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection own = Interfaces.connect(address)) {
      CopyOut copy = copies(own).copyOut("COPY (SUBSCRIBE " + TABLE + ") TO STDOUT");
      while (true) {
        String[] fields = new String(copy.readFromCopy(), ISO_8859_1).split("\t", 4);
        if (!fields[2].equals("insert")) {
          own.abort(Runnable::run);
          return rows.stream();
        }
        rows.add(fields[3]);
      }
    }
  }

  private Stream<String> select() throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Statement statement = sql.createStatement();
        ResultSet result = statement.executeQuery("SELECT * FROM " + TABLE)) {
      int width = result.getMetaData().getColumnCount();
      while (result.next()) {
        List<@Nullable Object> row = new ArrayList<>(width);
        for (int c = 1; c <= width; c++) {
          row.add(result.getString(c));
        }
        rows.add(row);
      }
    }
    return rows.stream().map(row -> image(Way.SELECT, row));
  }

  private Stream<String> copyOut(Format format) throws SQLException {
    List<byte[]> rows = new ArrayList<>();
    CopyOut copy = copies(sql).copyOut("COPY " + TABLE + " TO STDOUT (FORMAT " + format + ")");
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      rows.add(row);
    }
    // In binary, the first message also has the header, and the last has only the trailer.
    return rows.stream()
        .limit(format == Format.BINARY ? rows.size() - 1 : rows.size())
        .map(row -> new String(row, ISO_8859_1).replace(Format.BINARY_HEADER, ""));
  }

  private static CopyManager copies(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }
}
