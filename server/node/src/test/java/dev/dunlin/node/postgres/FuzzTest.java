package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.WireClient.VERSION_3_0;
import static dev.dunlin.node.postgres.WireClient.message;
import static dev.dunlin.node.postgres.WireClient.packet;
import static dev.dunlin.testkit.Mutations.pick;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.BinaryFormat;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.testkit.Mutations;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;

/**
 * Damaged input to running nodes. It may be refused, but gives no internal error and no hang, and
 * another session sees nothing of it. {@code -Drounds} makes the runs longer, from {@code -Dseed}.
 */
class FuzzTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final short ONE = 1;
  private static final String COLUMNS =
      "(id INT PRIMARY KEY, b BOOL, s SMALLINT, l BIGINT, n NUMERIC, p NUMERIC(6, 2) NOT NULL, r REAL, f FLOAT8, t TEXT, v VARCHAR(5), u UUID, d DATE, w TIMESTAMP, z TIMESTAMPTZ, i INTERVAL, j JSONB)";
  private static final List<String> VALUES =
      List.of(
          "1",
          "t",
          "-3",
          "12345678901",
          "1234567890123456789012.5",
          "19.99",
          "1.5",
          "-2e100",
          "a,\"é\\\n",
          "abc",
          "123e4567-e89b-12d3-a456-426614174000",
          "2027-01-04",
          "2027-01-04 10:00:05.5",
          "2026-11-01 01:30 America/New_York",
          "1 mon 2 days 03:04:05",
          "{\"a\": [1, null]}");
  private static final List<String> OF_SESSIONS =
"""
SET TIME ZONE 'America/New_York' ; SELECT z + i, z::date, extract(hour FROM z), w::timestamptz FROM kinds
SET TIME ZONE -3.5 ; SELECT nullif(w, z), to_char(z, 'HH24'), date_trunc('day', z), t::timestamptz FROM kinds
PREPARE p (int, text) AS SELECT * FROM kinds WHERE id = $1 OR t = ANY ($2) ; EXECUTE p (1, '{a,"b"}') ; DEALLOCATE p
BEGIN ; SAVEPOINT a ; SET LOCAL read_mode = latest ; ROLLBACK TO a ; RELEASE SAVEPOINT a ; COMMIT
BEGIN ; DECLARE c CURSOR FOR SELECT * FROM kinds ; FETCH 2 FROM c ; CLOSE c ; END
CREATE OR REPLACE VIEW seen (k) AS SELECT id, now() FROM kinds ; TABLE seen ; DROP VIEW seen CASCADE
SELECT (information_schema._pg_expandarray(indkey)).n, pg_get_indexdef(indexrelid, 1, true), indkey || indkey FROM pg_index
SELECT array_to_string(array_remove(string_to_array(name, '_'), 'mode'), '+'), generate_subscripts(ARRAY[1, 2], 1) FROM pg_settings
"""
          .lines()
          .toList();

  private static final Queue<Throwable> UNCAUGHT = new ConcurrentLinkedQueue<>();
  private static Thread.UncaughtExceptionHandler usualHandler;
  private static Connection bystander;

  private interface Round {
    void play(RandomGenerator random) throws Exception;
  }

  @BeforeAll
  static void define() throws Exception {
    usualHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> UNCAUGHT.add(failure));
    bystander = CLUSTER.connect(0);
    for (String table : List.of("kinds", "fuzzed", "cards", "pairs")) {
      run(bystander, "CREATE TABLE " + table + COLUMNS);
    }
    run(
        bystander,
        "CREATE MATERIALIZED VIEW totals AS SELECT t, sum(n), max(z) FROM fuzzed GROUP BY t");
    run(bystander, "INSERT INTO kinds VALUES ('" + String.join("', '", VALUES) + "')");
    run(bystander, "CREATE TABLE untouched (id INT PRIMARY KEY); INSERT INTO untouched VALUES (1)");
  }

  @AfterEach
  void othersAreUnharmed() throws Exception {
    assertThat(rows(bystander, "TABLE untouched")).containsExactly("1");
    // Whatever was let in can be computed with and shown.
    rows(bystander, "TABLE fuzzed");
  }

  @AfterAll
  static void leave() throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(usualHandler);
    bystander.close();
  }

  @Test
  void statements() throws Exception {
    List<List<String>> corpus =
        Stream.concat(CatalogQueries.all().stream(), OF_SESSIONS.stream())
            .map(Mutations::words)
            .toList();
    try (WireClient client = WireClient.started(CLUSTER.port(0))) {
      play(
          4,
          random -> {
            String sql = Mutations.statement(corpus, random);
            assertThat(client.send(message('Q', sql)).answers())
                .as(sql)
                .doesNotContain("E:XX000", "closed");
            client.send(message('Q', "ROLLBACK"), message('Q', "DISCARD ALL")).answers();
            client.answers();
          });
    }
  }

  @Test
  void postgresMessages() throws Exception {
    List<List<byte[]>> scripts = new ArrayList<>();
    List<Field> fields = table("kinds").fields();
    for (int c = 0; c < fields.size(); c++) {
      Type type = fields.get(c).type();
      byte[] value = BinaryFormat.format(type, TextFormat.parse(type, VALUES.get(c)));
      int oid = PgType.of(type).oid();
      scripts.add(extended("SELECT $1, $1::text", oid, value));
      byte[] array = packet(0, oid, 1, 1, value.length, value);
      ByteBuffer.wrap(array).putInt(1);
      scripts.add(
          extended(
              "SELECT id FROM kinds WHERE " + fields.get(c).name() + " = ANY ($1)",
              PgType.of(type).arrayOid(),
              array));
    }
    scripts.add(
        extended(
            "INSERT INTO fuzzed (id, p) VALUES ($1, 1) ON CONFLICT DO NOTHING", 23, new byte[4]));
    scripts.add(
        List.of(
            message('Q', "COPY fuzzed (id, p) FROM STDIN CSV"),
            message('d', "1,2\n".getBytes(StandardCharsets.UTF_8)),
            message('c')));
    scripts.add(
        List.of(
            message('Q', "SET batch_inserts = on; BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH c")));
    byte[] start =
        packet(
            VERSION_3_0,
            "user",
            "ann",
            "TimeZone",
            "Asia/Tokyo",
            "options",
            "-c statement_timeout=10s",
            "");
    play(
        1,
        random -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          bytes.writeBytes(damaged(start, 0, 20, random));
          for (int script = 0; script < 6; script++) {
            pick(scripts, random)
                .forEach(message ->
                    bytes.writeBytes(damaged(message, 1, message[0] == 'B' ? 2 : 12, random)));
          }
          StringBuilder answers = new StringBuilder();
          try (WireClient client = new WireClient(CLUSTER.port(0))) {
            client.send(bytes.toByteArray()).finishSending();
            while (answers.indexOf("closed") < 0) {
              answers.append(client.answers());
            }
          } catch (SocketException _) {
            // A node that closes with bytes unread resets the connection.
          }
          assertThat(answers).doesNotContain("E:XX000");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"FORMAT text", "FORMAT csv, HEADER", "FORMAT binary"})
  void copyData(String options) throws Exception {
    try (Connection db = CLUSTER.connect(1)) {
      CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
      ByteArrayOutputStream valid = new ByteArrayOutputStream();
      copies.copyOut("COPY kinds TO STDOUT (" + options + ")", valid);
      play(
          1,
          random -> {
            try {
              copies.copyIn(
                  "COPY pairs FROM STDIN (" + options + ")",
                  new ByteArrayInputStream(Mutations.bytes(valid.toByteArray(), random)),
                  1 + random.nextInt(300));
              rows(db, "DELETE FROM pairs RETURNING *");
            } catch (PSQLException refused) {
              assertThat(refused.getSQLState())
                  .as(refused.getMessage())
                  .matches("2[23]...|08P01|0A000|54000");
              assertThat(refused.getServerErrorMessage().getWhere())
                  .startsWith("COPY pairs, line ");
            }
          });
      assertThat(rows(db, "TABLE pairs")).isEmpty();
    }
  }

  @Test
  void javaClientFrames() throws Exception {
    RelationInfo table = table("fuzzed");
    RelationInfo totals = table("totals");
    byte[] rows = validRow(table);
    play(
        1,
        random -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          Frames.writeStart(bytes);
          Frames.write(new Request.Hello(Frames.VERSION).encode(0), bytes);
          for (int call = 1; call < 8; call++) {
            Bytes batch = new Bytes(Mutations.bytes(rows, random));
            List<Request> requests =
                List.of(
                    new Request.Write(new WriteId("fuzz", random.nextInt(1 << 20)), table, batch),
                    new Request.Describe("totals"),
                    new Request.Status(),
                    new Request.Subscribe(
                        totals, random.nextBoolean(), random.nextInt(-1, 2) * random.nextLong()),
                    new Request.Credit(random.nextInt()),
                    new Request.Cancel());
            byte[] frame =
                pick(random.nextBoolean() ? requests : requests.subList(0, 1), random)
                    .encode(1 + random.nextInt(call));
            Frames.write(random.nextInt(8) == 0 ? Mutations.bytes(frame, random) : frame, bytes);
          }
          // An empty frame is malformed, so the node says so and closes.
          Frames.write(new byte[0], bytes);
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(2))) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(bytes.toByteArray());
            InputStream input = new BufferedInputStream(socket.getInputStream());
            while (true) {
              if (decode(Frames.read(input, Frames.RESPONSE_BYTES_MAX))
                  instanceof Response.Failed(SqlException error)) {
                assertThat(error.state())
                    .as(error.getMessage())
                    .isNotIn(SqlState.INTERNAL_ERROR, SqlState.OUTCOME_UNKNOWN);
              }
            }
          } catch (EOFException | SocketException _) {
            // The node has said all that it will.
          }
        });
  }

  @Test
  void responsesToTheJavaClient() throws Exception {
    Map<String, byte[]> oneOfEachKind = new TreeMap<>();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(2))) {
      socket.setSoTimeout(60_000);
      Frames.writeStart(socket.getOutputStream());
      List<Request> requests =
          List.of(
              new Request.Hello(Frames.VERSION),
              new Request.Status(),
              new Request.Ping(),
              new Request.Describe("kinds"),
              new Request.Describe("absent"),
              new Request.Write(
                  new WriteId("valid", 1), table("fuzzed"), new Bytes(validRow(table("fuzzed")))),
              new Request.Subscribe(table("kinds"), true, 0));
      for (int call = 0; call < requests.size(); call++) {
        Frames.write(requests.get(call).encode(call), socket.getOutputStream());
      }
      while (!oneOfEachKind
          .keySet()
          .containsAll(List.of("Status", "Pong", "Described", "Failed", "Written", "Changed"))) {
        byte[] frame = Frames.read(socket.getInputStream(), Frames.RESPONSE_BYTES_MAX);
        oneOfEachKind.putIfAbsent(decode(frame).getClass().getSimpleName(), frame);
      }
    }
    List<byte[]> frames = List.copyOf(oneOfEachKind.values());
    play(
        20,
        random -> {
          try {
            decode(Mutations.bytes(pick(frames, random), random));
          } catch (MalformedException _) {
            // This is the one failure that the client expects of its reader.
          }
        });
  }

  private static byte[] validRow(RelationInfo table) {
    Object[] cells =
        IntStream.range(0, VALUES.size())
            .mapToObj(c -> TextFormat.parse(table.types().get(c), VALUES.get(c)))
            .toArray();
    BatchBuilder row = new BatchBuilder(table.types(), 1);
    row.add(1, cells);
    WireWriter rows = new WireWriter();
    BatchCodec.write(row.build(), rows);
    return rows.toBytes();
  }

  private static Response decode(byte[] frame) {
    WireReader reader = new WireReader(frame);
    reader.readLong();
    return Response.decode(reader);
  }

  private static void play(int weight, Round round) {
    long first = Long.getLong("seed", 1);
    for (long seed = first; seed < first + weight * Long.getLong("rounds", 250); seed++) {
      try {
        round.play(new SplittableRandom(seed));
        assertThat(UNCAUGHT).isEmpty();
      } catch (Exception | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  private static List<byte[]> extended(String sql, int oid, byte[] value) {
    return List.of(
        message('P', "", sql, ONE, oid),
        message('D', 'S', ""),
        message('B', "p", "", ONE, ONE, ONE, value.length, value, ONE, ONE),
        message('D', 'P', "p"),
        message('E', "p", 1),
        message('H'),
        message('C', 'P', "p"),
        message('S'));
  }

  /** Once in so many times. The length is usually put right, so that the damage gets further. */
  private static byte[] damaged(byte[] message, int lengthAt, int onceIn, RandomGenerator random) {
    byte[] bytes = random.nextInt(onceIn) == 0 ? Mutations.bytes(message, random) : message;
    if (bytes.length >= lengthAt + Integer.BYTES && random.nextInt(8) > 0) {
      ByteBuffer.wrap(bytes).putInt(lengthAt, bytes.length - lengthAt);
    }
    return bytes;
  }

  private static RelationInfo table(String name) {
    try (DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses())) {
      return client.describe(name);
    }
  }
}
