package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.plan.Query;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.Frontend;
import dev.dunlin.serve.ClientServer;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.session.Attempt;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.SimpleQuery;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a session holds while it waits must be counted, or a crowd of them would fill the heap. */
@Timeout(120)
class CountedMemoryTest {
  private static final int BYTES_MAX = 4 << 20;
  private static final int LONG = 900_000;

  @TempDir static Path directory;
  private static TestCluster cluster;

  private final ClientMemory memory = new ClientMemory(BYTES_MAX);

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(directory, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anAnswerCountsBeforeItsSessionTakesIt() throws IOException {
    CompletableFuture<Database.Answer> delayed = new CompletableFuture<>();
    List<Database.Answer> ready = new ArrayList<>();
    Database slow =
        new ForwardingDatabase(cluster.database(0)) {
          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long floor, boolean latest) {
            ready.add(super.readAnySize(query, floor, latest).join());
            return delayed;
          }
        };
    List<Boolean> counted = new ArrayList<>();
    run(
        slow,
        "SELECT repeat(i::text, %d) FROM generate_series(1, 1) i".formatted(LONG),
        () -> {
          if (!ready.isEmpty() && delayed.complete(ready.getFirst())) {
            counted.add(holdsLong());
          }
        });
    assertThat(counted).containsExactly(true);
    assertThat(holdsLong()).isFalse();
  }

  @Test
  void theConstantsOfAStatementCountUntilTheNext() throws IOException {
    String constant = "length(repeat('x', %d))".formatted(LONG);
    run(cluster.database(0), "SELECT %s;".formatted(constant).repeat(6), () -> {});
    assertThat(holdsLong()).isFalse();
    try (ClientMemory.Share others = memory.open("others")) {
      others.take(BYTES_MAX - LONG / 2);
      assertThatThrownBy(() -> run(cluster.database(0), "SELECT " + constant, () -> {}))
          .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
    }
  }

  @Test
  void theRowsThatAnInsertHasFoundCountUntilTheyAreSaved() throws IOException {
    run(cluster.database(0), "CREATE TABLE found (id INT PRIMARY KEY, memo TEXT)", () -> {});
    String insert = "INSERT INTO found SELECT i, md5(i::text) FROM generate_series(1, %d) i";
    assertThatThrownBy(() -> run(cluster.database(0), insert.formatted(50_000), () -> {}))
        .hasFieldOrPropertyWithValue("state", SqlState.LIMIT_EXCEEDED);
    run(cluster.database(0), insert.formatted(30_000), () -> {});
    assertThat(holdsLong()).isFalse();
  }

  @Test
  void aMessageCountsWhileItWaitsForItsClient() throws IOException {
    List<Boolean> counted = new ArrayList<>();
    OutputStream client =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            counted.add(holdsLong());
          }
        };
    Backend backend = new Backend(client, memory);
    backend.copyData(new byte[LONG]);
    backend.flush();
    assertThat(counted).containsExactly(true);
    assertThat(holdsLong()).isFalse();
  }

  @Test
  void messagesThatAreReadAheadCountUntilTheyAreTaken() throws IOException {
    int count = 10;
    int bodyBytes = LONG / count;
    ByteBuffer sent = ByteBuffer.allocate(count * (5 + bodyBytes));
    while (sent.hasRemaining()) {
      sent.put((byte) 'Q').putInt(4 + bodyBytes).put(new byte[bodyBytes]);
    }
    try (Frontend frontend = new Frontend(new ByteArrayInputStream(sent.array()), memory)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  frontend.checkConnected();
                  Thread.sleep(1);
                }
              })
          .isInstanceOf(IOException.class);
      assertThat(holdsLong()).isTrue();
      for (int message = 0; message < count; message++) {
        assertThat(frontend.next().body()).hasSize(bodyBytes);
      }
      assertThat(holdsLong()).isFalse();
    }
  }

  @Test
  void anIdleSessionLetsGoOfItsLastMessage() throws IOException {
    byte[] startUp = "user\0admin\0\0".getBytes(UTF_8);
    byte[] query = ("nonsense" + " ".repeat(1_000) + "\0").getBytes(UTF_8);
    ByteBuffer sent = ByteBuffer.allocate(8 + startUp.length + 5 + query.length);
    sent.putInt(8 + startUp.length).putInt(3 << 16).put(startUp);
    sent.put((byte) 'Q').putInt(4 + query.length).put(query);
    // A body this short is read straight into the array that its message keeps.
    List<WeakReference<byte[]>> bodies = new ArrayList<>();
    List<Boolean> held = new ArrayList<>();
    InputStream client =
        new ByteArrayInputStream(sent.array()) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            if (into.length == query.length) {
              bodies.add(new WeakReference<>(into));
            }
            return super.read(into, offset, length);
          }

          @Override
          public synchronized int read() {
            if (available() == 0) {
              System.gc();
              bodies.forEach(body -> held.add(!body.refersTo(null)));
            }
            return super.read();
          }
        };
    ByteArrayOutputStream answers = new ByteArrayOutputStream();
    new ClientServer(cluster.database(0), new Memory(2L << 30, () -> false))
        .serve(new Streams(client, answers));
    assertThat(answers.toString(UTF_8)).contains(SqlState.SYNTAX_ERROR);
    assertThat(held).containsOnly(false);
  }

  private record Streams(InputStream input, OutputStream output) implements ClientConnection {
    @Override
    public void close() {}
  }

  private boolean holdsLong() {
    try (ClientMemory.Share rest = memory.open("the rest")) {
      rest.take(BYTES_MAX - LONG / 2);
      return false;
    } catch (SqlException _) {
      return true;
    }
  }

  private void run(Database database, String text, Attempt whileWaiting) throws IOException {
    try (Session session =
        new Session(
            database,
            new Logins(database, Optional.empty()).anonymous(),
            memory,
            new Backend(OutputStream.nullOutputStream(), memory),
            whileWaiting)) {
      new SimpleQuery(session, Command.parse(text)).run();
    }
  }
}
