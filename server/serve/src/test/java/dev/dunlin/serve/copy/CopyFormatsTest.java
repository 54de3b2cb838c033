package dev.dunlin.serve.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.Statement.CopyOption;
import dev.dunlin.testkit.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Reads and writes random COPY data, good and bad, beside PostgreSQL. */
class CopyFormatsTest {
  private static final List<Field> FIELDS =
      List.of(new Field("a", Type.TEXT, true), new Field("b", Type.TEXT, true));
  private static final Expr NULL = new Expr.Literal(Type.TEXT, null);
  private static final Relation.Table TABLE =
      new Relation.Table(new RelationId(1), "t", FIELDS, List.of(), List.of(NULL, NULL));
  private static final String[] PIECES = {
    "a", "N", "n", "x", "4", "1", "é", " ", "\\", "\\", "\"", "\"\"", "'", ",", "\t", "\n", "\\N"
  };

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format=text",
        "delimiter=,;null=a",
        "null=",
        "format=csv",
        "format=csv;header=true",
        "format=csv;null=N;escape=\\",
        "format=csv;quote=';escape=\"",
        "format=binary"
      })
  void agreesWithPostgres(String settings) throws Exception {
    List<CopyOption> options =
        Stream.of(settings.split(";"))
            .map(setting -> setting.split("=", 2))
            .map(parts -> new CopyOption(parts[0], List.of(parts[1])))
            .toList();
    String sql =
        options.stream()
            .map(option -> option.name() + " $$" + option.values().getFirst() + "$$")
            .collect(Collectors.joining(", ", "(", ")"));
    long seed = Long.getLong("seed", new Random().nextLong());
    Random random = new Random(seed);
    int accepted = 0;
    try (Connection postgres = PostgresServer.shared().connect()) {
      CopyManager copies = postgres.unwrap(PGConnection.class).getCopyAPI();
      postgres.createStatement().execute("CREATE TABLE t (n SERIAL, a TEXT, b TEXT)");
      for (int round = 0; round < 600; round++) {
        byte[] data =
            settings.contains("binary") ? binaryData(random, options) : textData(random, settings);
        String description = "seed " + seed + ": " + new String(data, StandardCharsets.UTF_8);
        postgres.createStatement().execute("DELETE FROM t");
        Optional<byte[]> meant =
            settings.contains("csv") ? wellQuoted(data, options) : Optional.of(data);
        try {
          copies.copyIn(
              "COPY t (a, b) FROM STDIN " + sql,
              new ByteArrayInputStream(meant.orElseThrow(SQLException::new)));
        } catch (SQLException refused) {
          assertThatThrownBy(() -> load(data, options, Long.MAX_VALUE), description)
              .isInstanceOf(SqlException.class);
          continue;
        }
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        copies.copyOut("COPY (SELECT a, b FROM t ORDER BY n) TO STDOUT " + sql, expected);
        assertThat(write(load(data, options, Long.MAX_VALUE), options))
            .as(description)
            .isEqualTo(expected.toByteArray());
        accepted++;
      }
    }
    assertThat(accepted).isGreaterThan(50);
  }

  @Test
  void memoryIsLimitedAndGivenBack() throws Exception {
    byte[] data = "a\tb\n".repeat(10_000).getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> load(data, List.of(), 100_000))
        .hasMessageContaining("needs more than");

    ClientMemory memory = new ClientMemory(100);
    try (ClientMemory.Share first = memory.open("this COPY");
        ClientMemory.Share second = memory.open("this COPY")) {
      first.take(60);
      assertThatThrownBy(() -> second.take(60)).hasMessageContaining("others hold the memory");
    }
    memory.open("this COPY").take(100);
  }

  @Test
  void aRowIsPaidForAsItIsRead() {
    AtomicInteger pieces = new AtomicInteger();
    CopyInput endless =
        new CopyInput(() -> {
          pieces.incrementAndGet();
          return "x".repeat(1 << 16).getBytes(StandardCharsets.UTF_8);
        });
    CopyLoader loader =
        new CopyLoader(
            new Statement.CopyIn(TABLE, List.of(0, 1), List.of()), ZoneOffset.UTC, _ -> {});
    assertThatThrownBy(() -> loader.load(endless, new ClientMemory(1 << 20).open("this COPY")))
        .hasMessageContaining("needs more than");
    assertThat(pieces).hasValueLessThan(16);
  }

  @Test
  void wideRowsThatArePassedOnTakeNoMoreMemory() throws IOException {
    ClientMemory memory = new ClientMemory(64 << 20);
    AtomicInteger sent = new AtomicInteger();
    AtomicInteger taken = new AtomicInteger();
    CopyLoader.Overflow transaction =
        new CopyLoader.Overflow() {
          @Override
          public boolean wants(long heldBytes) {
            return heldBytes > memory.copyBytesMax();
          }

          @Override
          public void take(Batch rows) {
            try (ClientMemory.Share share = memory.open("this transaction")) {
              share.take(3 * RowBytes.of(rows));
              taken.addAndGet(rows.size());
            }
          }
        };
    CopyInput rows =
        new CopyInput(() ->
            sent.incrementAndGet() > 50
                ? null
                : ("a\t" + sent + "x".repeat(2_000_000) + "\n").getBytes(StandardCharsets.UTF_8));
    Batch rest =
        new CopyLoader(
                new Statement.CopyIn(TABLE, List.of(0, 1), List.of()), ZoneOffset.UTC, transaction)
            .load(rows, memory.open("this COPY"));
    assertThat(taken.get() + rest.size()).isEqualTo(50);
  }

  @Test
  void chunksKeepTheirOrderAndTheFirstErrorIsReported() throws Exception {
    List<String> lines =
        IntStream.range(0, 30_000)
            .mapToObj(row -> row + "\t" + "b".repeat(row % 50))
            .collect(Collectors.toCollection(ArrayList::new));
    Batch rows = loadLines(lines);
    assertThat(
            IntStream.range(0, rows.size())
                .mapToObj(row -> rows.column(0).cell(row) + "\t" + rows.column(1).cell(row)))
        .containsExactlyElementsOf(lines);

    // One of the reader's, one before it in the same chunk, and one in an earlier chunk.
    for (int line : new int[] {29_000, 28_990, 20_000}) {
      lines.set(line - 1, line == 29_000 ? "a\\.\tb" : "a\tb\tc");
      assertThatThrownBy(() -> loadLines(lines))
          .isInstanceOfSatisfying(
              SqlException.class, error -> assertThat(error.context()).endsWith("line " + line));
    }
  }

  /**
   * The same values with quotes around each field that has a stray one, which PostgreSQL would
   * misread. Empty if a field begins with a quote and does not end with its partner.
   */
  private static Optional<byte[]> wellQuoted(byte[] data, List<CopyOption> options) {
    CopyOptions checked = CopyOptions.of(options, FIELDS, true);
    String quote = Character.toString(checked.quote());
    String escape = Character.toString(checked.escape());
    String field = "\\G(?:[ \t]*Q(?>E[QE]|[^Q])*+Q[ \t]*|(?![ \t]*Q)(?<bare>[^,\n]*))(?<end>[,\n])";
    Matcher fields =
        Pattern.compile(field.replace("Q", "\\" + quote).replace("E", "\\" + escape))
            .matcher(new String(data, StandardCharsets.UTF_8));
    StringBuilder meant = new StringBuilder();
    int end = 0;
    for (; fields.find(); end = fields.end()) {
      String bare = fields.group("bare");
      if (bare != null && bare.contains(quote)) {
        meant.append(quote);
        for (String one : bare.chars().mapToObj(Character::toString).toList()) {
          meant.append(one.equals(quote) || one.equals(escape) ? escape : "").append(one);
        }
        meant.append(quote).append(fields.group("end"));
      } else {
        meant.append(fields.group());
      }
    }
    return end == fields.regionEnd()
        ? Optional.of(meant.toString().getBytes(StandardCharsets.UTF_8))
        : Optional.empty();
  }

  private static Batch loadLines(List<String> lines) throws IOException {
    return load(
        String.join("\n", lines).getBytes(StandardCharsets.UTF_8), List.of(), Long.MAX_VALUE);
  }

  private static String field(Random random) {
    return random
        .ints(random.nextInt(4), 0, PIECES.length)
        .mapToObj(i -> PIECES[i])
        .collect(Collectors.joining());
  }

  private static byte[] textData(Random random, String settings) {
    String delimiter = settings.matches(".*(csv|,).*") ? "," : "\t";
    StringBuilder data = new StringBuilder(settings.contains("header") ? "a,b\n" : "");
    for (int rows = 1 + random.nextInt(2); rows > 0; rows--) {
      String quote = random.nextInt(3) == 0 ? "\"" : "";
      data.append(quote + field(random) + quote + delimiter + field(random) + "\n");
    }
    // We skip empty lines, which PostgreSQL refuses.
    return data.toString().replaceAll("(?<![^\n])\n", "").getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] binaryData(Random random, List<CopyOption> options) throws IOException {
    BatchBuilder rows = new BatchBuilder(TABLE.types(), 0);
    for (int count = random.nextInt(3); count > 0; count--) {
      rows.add(1, field(random), random.nextBoolean() ? null : field(random));
    }
    byte[] data = write(rows.build(), options);
    if (random.nextBoolean()) {
      // Only the header: PostgreSQL accepts a stray byte at the end, which we take for damage.
      data[random.nextInt(16)] = (byte) random.nextInt(-1, 4);
    }
    return data;
  }

  /** Gives the loader one byte at a time. */
  private static Batch load(byte[] data, List<CopyOption> options, long bytesMax)
      throws IOException {
    ByteBuffer rest = ByteBuffer.wrap(data);
    return new CopyLoader(
            new Statement.CopyIn(TABLE, List.of(0, 1), options), ZoneOffset.UTC, _ -> {})
        .load(
            new CopyInput(() -> rest.hasRemaining() ? new byte[] {rest.get()} : null),
            new ClientMemory(bytesMax).open("this COPY"));
  }

  private static byte[] write(Batch rows, List<CopyOption> options) throws IOException {
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    Backend backend = new Backend(messages, new ClientMemory(1 << 20));
    CopyWriter writer = new CopyWriter(backend, FIELDS, options, ZoneOffset.UTC);
    writer.begin();
    for (int row = 0; row < rows.size(); row++) {
      writer.write(rows, row);
    }
    writer.end();
    backend.flush();

    DataInputStream input = new DataInputStream(new ByteArrayInputStream(messages.toByteArray()));
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    for (int type = input.read(); type >= 0; type = input.read()) {
      byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
      data.write(body, 0, type == 'd' ? body.length : 0);
    }
    return data.toByteArray();
  }
}
