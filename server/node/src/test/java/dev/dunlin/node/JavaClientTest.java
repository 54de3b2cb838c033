package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.client.Subscriber;
import dev.dunlin.client.TableWriter;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import java.io.*;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.*;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against real nodes. What it wrote is read back over the PostgreSQL protocol. */
@Timeout(180)
class JavaClientTest {
  private TestCluster cluster;
  private DunlinClient client;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = TestCluster.start(directory, 3);
    client = DunlinClient.connect(cluster.addresses());
    sql("CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL)");
  }

  @AfterEach
  void stop() {
    client.abort();
    cluster.close();
  }

  @Test
  void aClientLeavesANodeOfAnotherClusterAlone(@TempDir Path otherDirectory) throws Exception {
    try (TestCluster other = TestCluster.start(otherDirectory, 3)) {
      List<Connection> both = List.of(cluster.connect(0), other.connect(0));
      both.getLast()
          .createStatement()
          .execute("CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL)");
      try (DunlinClient torn =
          DunlinClient.connect(
              List.of(cluster.addresses().getFirst(), other.addresses().getFirst()))) {
        TableWriter writer = torn.table("accounts");
        for (long id = 0; id < 40; id++) {
          writer.upsert(id, id).join();
        }
      }
      List<Integer> counts = new ArrayList<>();
      for (Connection each : both) {
        try (each;
            ResultSet count =
                each.createStatement().executeQuery("SELECT count(*) FROM accounts")) {
          count.next();
          counts.add(count.getInt(1));
        }
      }
      assertThat(counts).containsExactlyInAnyOrder(0, 40);
    }
  }

  @Test
  void anOldAndANewWriterKeepTheOrderOfEachThreadsCalls() throws Exception {
    TableWriter old = client.table("accounts");
    sql("ALTER TABLE accounts ADD COLUMN tier TEXT");
    TableWriter wider = client.table("accounts");
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (long first = 0; first < 4; first++) {
        long offset = first;
        threads.execute(() -> {
          for (long id = offset; id < 1_200; id += 4) {
            var _ = old.upsert(id, 1L);
            var _ = wider.upsert(id, 2L, "x");
          }
        });
      }
    }
    client.flush();
    assertThat(sql("SELECT count(*) FROM accounts WHERE balance = 2")).containsExactly("1200");
  }

  @Test
  void aWritersFuturesAreSettledWhenFlushReturns() throws Exception {
    sql("CREATE TABLE checked (id BIGINT PRIMARY KEY CHECK (id < 0))");
    TableWriter writer = client.table("checked");
    for (long id = 0; id < 500; id++) {
      CompletableFuture<Long> refused = writer.upsert(id);
      client.flush();
      assertThat(refused.isCompletedExceptionally()).isTrue();
    }
  }

  @Test
  void aBadRowFailsNoOtherAndChangesNoOrder() throws Exception {
    sql("CREATE TABLE checked (id BIGINT PRIMARY KEY, n BIGINT CHECK (n % 7 <> 3), doc JSONB)");
    ClientOptions options = ClientOptions.DEFAULT.withLinger(Duration.ofHours(1));
    try (DunlinClient patient = DunlinClient.connect(cluster.addresses(), options)) {
      TableWriter writer = patient.table("checked");
      Map<Long, Long> expected = new TreeMap<>();
      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      List<String> right = new ArrayList<>();
      for (long n = 0; n < 100; n++) {
        String state = n % 7 == 3 ? "23514" : n == 50 ? "22P02" : "saved";
        outcomes.add(
            writer
                .upsert(n % 10, n, n == 50 ? "{" : "{}")
                .handle((_, error) -> {
                  // A callback may wait for the rest of its write.
                  patient.flush();
                  return error == null ? "saved" : ((SqlException) error).state();
                }));
        right.add(state);
        if (state.equals("saved")) {
          expected.put(n % 10, n);
        }
      }
      patient.flush();
      assertThat(outcomes.stream().map(CompletableFuture::join)).isEqualTo(right);
      assertThat(sql("SELECT id, n FROM checked ORDER BY id"))
          .isEqualTo(
              expected.entrySet().stream()
                  .map(row -> row.getKey() + "|" + row.getValue())
                  .toList());
    }
  }

  @Test
  void aWriterFromBeforeANewColumnLeavesItsValuesAlone() throws Exception {
    TableWriter old = client.table("accounts");
    old.upsert(1L, 10L).join();
    sql("ALTER TABLE accounts ADD COLUMN tier TEXT NOT NULL DEFAULT 'basic'");
    sql("UPDATE accounts SET tier = 'gold'");
    var _ = old.upsert(1L, 11L);
    var _ = old.upsert(2L, 20L);
    var _ = old.upsert(3L, 30L);
    var _ = old.delete(3L);
    client.flush();

    assertThat(sql("SELECT balance || tier FROM accounts ORDER BY id"))
        .containsExactly("11gold", "20basic");

    TableWriter wider = client.table("accounts");
    var _ = wider.upsert(4L, 40L, "silver");
    var _ = old.upsert(4L, 41L);
    var _ = wider.upsert(2L, 21L, "gold");
    client.flush();
    assertThat(sql("SELECT balance || tier FROM accounts ORDER BY id"))
        .containsExactly("11gold", "21gold", "41silver");
  }

  @Test
  void theNodeSpeaksUpWhileARequestIsSlowToArrive() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      OutputStream out = socket.getOutputStream();
      Frames.writeStart(out);
      Frames.write(new Request.Hello(Frames.VERSION).encode(0), out);
      // The length of a frame of 2 MB, which then comes a byte at a time.
      out.write(new byte[] {(byte) 0x80, (byte) 0x80, 0x7F});
      while (socket.getInputStream().available() == 0) {
        out.write(0);
        Thread.sleep(20);
      }
      WireReader answer =
          new WireReader(Frames.read(socket.getInputStream(), Frames.RESPONSE_BYTES_MAX));
      assertThat(answer.readLong()).isZero();
      assertThat(Response.decode(answer)).isInstanceOf(Response.Pong.class);
    }
  }

  @Test
  void aClientMayKeepToItsOwnAddressesAndGatherRowsForLong() throws Exception {
    List<String> one = cluster.addresses().subList(0, 1);
    ClientOptions options =
        ClientOptions.DEFAULT.withLearnsMembers(false).withLinger(Duration.ofHours(1));
    try (DunlinClient narrow = DunlinClient.connect(one, options);
        DunlinClient usual = DunlinClient.connect(one)) {
      CompletableFuture<Long> first = narrow.table("accounts").upsert(1L, 1L);
      usual.table("accounts").upsert(2L, 2L).get();
      while (usual.addresses().size() < cluster.size()) {
        Thread.sleep(10);
      }
      assertThat(narrow.table("accounts").upsert(3L, 3L)).isNotDone();
      assertThat(first).isNotDone();
      narrow.flush();
      assertThat(first.get()).isPositive();
      assertThat(narrow.addresses()).isEqualTo(one);
    }
  }

  @Test
  void javaValuesOfEveryTypeArrive() throws Exception {
    sql(
        """
        CREATE TABLE everything (a TEXT, b INT, c BOOLEAN, d NUMERIC(12, 2), e NUMERIC, f REAL, g DOUBLE PRECISION, h DATE,
          i TIMESTAMP, j TIMESTAMPTZ, k INTERVAL, l UUID, m JSONB, PRIMARY KEY (b, a))
        """);
    TableWriter writer = client.table("everything");
    var _ =
        writer.upsert("gone", 2, null, null, null, null, null, null, null, null, null, null, null);
    CompletableFuture<Long> kept =
        writer.upsert(
            "é",
            1,
            true,
            new BigDecimal("19.985"),
            new BigDecimal("1.50"),
            0.1f,
            Double.NaN,
            LocalDate.of(2027, 1, 4),
            LocalDateTime.of(2027, 1, 4, 10, 0, 5),
            Instant.ofEpochSecond(86_400),
            Duration.ofMinutes(90),
            new UUID(0, 1),
            "{\"z\":1,  \"a\":[2]}");
    assertThatThrownBy(() -> writer.upsert("too few")).hasMessageContaining("13 values");
    writer.delete(2, "gone").get();
    // Only writes of one key keep their order, so the delete may be saved first.
    kept.get();

    assertThat(
            sql(
                "SELECT a, b, c, d, e, f, g, h, i, j = TIMESTAMPTZ '1970-01-02 00:00:00+00', k, l, m FROM everything"))
        .containsExactly(
            "é|1|t|19.99|1.50|0.1|NaN|2027-01-04|2027-01-04 10:00:05|t|01:30:00|00000000-0000-0000-0000-000000000001|{\"a\": [2], \"z\": 1}");
    NodeInfo node = DunlinClient.status(cluster.addresses().getFirst(), Duration.ofSeconds(30));
    assertThat(node.members()).containsExactlyInAnyOrderElementsOf(cluster.addresses());
    assertThat(node.cpuNanos()).isPositive();
  }

  @Test
  void writesKeepTheirOrderAndSubscribersMissNothingThroughRestarts() throws Exception {
    long seed = System.nanoTime();
    Random random = new Random(seed);
    RelationInfo accounts = client.describe("accounts");
    List<Subscriber> subscribers =
        Stream.generate(() -> client.subscribe("accounts")).limit(3).toList();
    for (Subscriber subscriber : subscribers) {
      assertThat(subscriber.next().rows().size()).isZero();
    }
    List<Batch> batches = new ArrayList<>();
    List<CompletableFuture<Saved>> writes = new ArrayList<>();
    for (int write = 0; write < 300; write++) {
      BatchBuilder rows = new BatchBuilder(accounts.types(), 10);
      for (int row = 0; row < 10; row++) {
        rows.add(random.nextInt(5) == 0 ? -1 : 1, random.nextLong(400), random.nextLong());
      }
      batches.add(rows.build());
      writes.add(
          write % 10 == 0
              ? client.writeTwice(accounts, batches.getLast())
              : client.write(accounts, batches.getLast()));
      if (write % 100 == 50) {
        cluster.restart(write / 100);
      }
    }
    client.flush();

    for (Subscriber subscriber : subscribers) {
      Map<Object, Object> held = new HashMap<>();
      for (long version = 0; version < client.lastVersion(); ) {
        Changes changes = subscriber.next();
        assertThat(changes.version()).isGreaterThan(version);
        version = changes.version();
        apply(changes, held);
        assertThat(held)
            .as("version %d, seed %d", version, seed)
            .isEqualTo(recompute(batches, writes, version));
      }
    }
    assertThat(sql("SELECT * FROM accounts"))
        .containsExactlyInAnyOrderElementsOf(
            recompute(batches, writes, Long.MAX_VALUE).entrySet().stream()
                .map(row -> row.getKey() + "|" + row.getValue())
                .toList());
  }

  @Test
  void aSubscriberThatDoesNotReadHoldsUpNoOther() throws Exception {
    try (DunlinClient reader = DunlinClient.connect(cluster.addresses().subList(0, 1))) {
      Subscriber idle = reader.subscribe("accounts");
      Subscriber busy = reader.subscribe("accounts");
      RelationInfo accounts = client.describe("accounts");
      Random random = new Random(1);
      Map<Object, Object> seen = new HashMap<>();
      for (int write = 0; write < 20; write++) {
        List<Column> columns =
            List.of(
                new LongColumn(random.longs(10_000).toArray()),
                new LongColumn(random.longs(10_000).toArray()));
        readTo(client.write(accounts, Batch.inserts(columns, 10_000)).get().version(), busy, seen);
      }
      assertThat(seen).hasSize(200_000);
      for (Subscriber late : List.of(idle, client.subscribe("accounts"))) {
        Map<Object, Object> seenLate = new HashMap<>();
        readTo(client.lastVersion(), late, seenLate);
        assertThat(seenLate.equals(seen)).isTrue();
      }
    }
  }

  @Test
  void droppingATableEndsItsWritesAndSubscriptions() throws Exception {
    TableWriter writer = client.table("accounts");
    Subscriber subscriber = client.subscribeAfter("accounts", writer.upsert(1, 1).get());
    sql("DROP TABLE accounts");
    sql("CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL)");
    assertThatThrownBy(() -> writer.upsert(2, 2).get())
        .cause()
        .hasFieldOrPropertyWithValue("state", SqlState.UNDEFINED_TABLE);
    assertThatThrownBy(() -> readTo(Long.MAX_VALUE, subscriber, new HashMap<>()))
        .hasFieldOrPropertyWithValue("state", SqlState.UNDEFINED_TABLE);
    assertThatThrownBy(() -> client.describe("nothing"))
        .hasFieldOrPropertyWithValue("state", SqlState.UNDEFINED_TABLE);
    assertThat(sql("SELECT * FROM accounts")).isEmpty();
  }

  @Test
  void aNodeRefusesWhatAFaultyClientSends() throws Exception {
    sql("CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts");
    RelationInfo table = client.describe("accounts");
    Column one = new LongColumn(new long[] {1});
    Batch good = Batch.inserts(List.of(one, one), 1);
    assertThat(answerTo(Frames.VERSION + 1, write(table, good))).isEqualTo(SqlState.NOT_SUPPORTED);
    assertThat(answerTo(write(client.describe("total"), good)))
        .isEqualTo(SqlState.WRONG_OBJECT_TYPE);
    RelationInfo absent =
        new RelationInfo(new RelationId(-5), "t", true, List.of(), Optional.empty());
    assertThat(answerTo(write(absent, good))).isEqualTo(SqlState.UNDEFINED_TABLE);
    assertThat(answerTo(write(table, Batch.inserts(List.of(one), 1))))
        .isEqualTo(SqlState.DATATYPE_MISMATCH);
    assertThat(
            answerTo(
                write(
                    table,
                    Batch.inserts(List.of(one, new ObjectColumn(new Object[] {"x"}, null)), 1))))
        .isEqualTo(SqlState.DATATYPE_MISMATCH);
    assertThat(answerTo(write(table, new Batch(List.of(one, one), new long[] {5}))))
        .isEqualTo(SqlState.INVALID_PARAMETER);
    assertThat(
            answerTo(
                write(
                    table,
                    Batch.inserts(
                        List.of(one, new LongColumn(new long[1], new byte[] {Marks.NULL})), 1))))
        .isEqualTo(SqlState.NOT_NULL_VIOLATION);
    byte[] huge = new WireWriter().writeInt(Integer.MAX_VALUE).writeInt(0).toBytes();
    assertThat(
            answerTo(new Request.Write(new WriteId("test", 1), table, new Bytes(huge)).encode(1)))
        .isEqualTo(SqlState.PROTOCOL_VIOLATION);
    assertThat(answerTo(new Request.Subscribe(table, false, -1).encode(1)))
        .isEqualTo(SqlState.INVALID_PARAMETER);
    byte[] whole = write(table, good);
    int withoutStamp = whole.length - new WireWriter().writeLong(table.stamp()).size();
    for (int length = 0; length < whole.length; length++) {
      assertThat(answerTo(Arrays.copyOf(whole, length)))
          .isEqualTo(length == withoutStamp ? SqlState.NOT_SUPPORTED : SqlState.PROTOCOL_VIOLATION);
    }

    client.table("accounts").upsert(7, 70).get();
    assertThat(sql("SELECT * FROM total")).containsExactly("70");
  }

  private static byte[] write(RelationInfo table, Batch rows) {
    WireWriter out = new WireWriter();
    BatchCodec.write(rows, out);
    return new Request.Write(new WriteId("test", 1), table, new Bytes(out.toBytes())).encode(1);
  }

  private String answerTo(byte[] frame) throws IOException {
    return answerTo(Frames.VERSION, frame);
  }

  /** The SQLSTATE with which a node answers one frame. */
  private String answerTo(int version, byte[] frame) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      OutputStream out = new BufferedOutputStream(socket.getOutputStream());
      Frames.writeStart(out);
      Frames.write(new Request.Hello(version).encode(0), out);
      Frames.write(frame, out);
      out.flush();
      WireReader answer =
          new WireReader(Frames.read(socket.getInputStream(), Frames.RESPONSE_BYTES_MAX));
      answer.readLong();
      return ((Response.Failed) Response.decode(answer)).error().state();
    }
  }

  /** The table at a version, from the rows in the order in which the client was given them. */
  private static Map<Object, Object> recompute(
      List<Batch> batches, List<CompletableFuture<Saved>> writes, long version) {
    Map<Object, Object> table = new HashMap<>();
    for (int write = 0; write < batches.size(); write++) {
      Batch rows = batches.get(write);
      long[] positions = writes.get(write).join().positions().values();
      for (int row = 0; row < rows.size(); row++) {
        if (positions[row] <= version && rows.weights()[row] > 0) {
          table.put(rows.column(0).cell(row), rows.column(1).cell(row));
        } else if (positions[row] <= version) {
          table.remove(rows.column(0).cell(row));
        }
      }
    }
    return table;
  }

  private static void readTo(long version, Subscriber subscriber, Map<Object, Object> held)
      throws InterruptedException {
    Changes changes;
    do {
      changes = subscriber.next();
      apply(changes, held);
    } while (changes.version() < version);
  }

  private static void apply(Changes changes, Map<Object, Object> held) {
    for (int row = 0; row < changes.rows().size(); row++) {
      List<Object> cells = changes.rows().row(row);
      ChangeOp op = changes.ops().get(row);
      Object before =
          op == ChangeOp.DELETE ? held.remove(cells.get(0)) : held.put(cells.get(0), cells.get(1));
      assertThat(before == null).isEqualTo(op == ChangeOp.INSERT);
    }
  }

  /** Runs a statement, and gives its rows as text. */
  private List<String> sql(String text) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      ResultSet result = statement.execute(text) ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
