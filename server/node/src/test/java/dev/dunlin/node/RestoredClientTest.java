package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Handshake;
import dev.dunlin.client.TableWriter;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Java client that lives on while its cluster is put back from a backup. */
@Timeout(180)
class RestoredClientTest {
  private static final String CREATE = "CREATE TABLE %s (id INT PRIMARY KEY)";

  @TempDir Path directory;

  @Test
  void itsRowsGoToNoTableOrColumnThatHasTakenThePlaceOfItsOwn() throws Exception {
    Path live = Files.createDirectory(directory.resolve("live"));
    Path backup = directory.resolve("backup");
    try (TestCluster cluster = TestCluster.start(live, 3);
        DunlinClient client = DunlinClient.connect(cluster.addresses())) {
      run(cluster, CREATE.formatted("older"));
      cluster.stopAll();
      copy(live, backup);
      cluster.startStopped();
      run(cluster, CREATE.formatted("payments"));
      TableWriter older = client.table("older");
      run(cluster, "ALTER TABLE older ADD COLUMN amount INT");
      TableWriter wider = client.table("older");
      TableWriter payments = client.table("payments");
      RelationId lostId = client.describe("payments").id();

      cluster.stopAll();
      Files.move(live, directory.resolve("lost"));
      Files.move(backup, live);
      cluster.acceptCopies();
      cluster.startStopped();
      run(cluster, CREATE.formatted("refunds"));
      assertThat(client.describe("refunds").id()).isEqualTo(lostId);

      assertThatThrownBy(() -> payments.upsert(1).join()).hasMessageContaining("dropped");
      run(cluster, "ALTER TABLE older ADD COLUMN fee INT");
      assertThatThrownBy(() -> wider.upsert(1, 100).join()).hasMessageContaining("dropped");
      for (Request withNoStamp :
          List.of(
              new Request.Describe("older", false, OptionalLong.empty()),
              writeWithNoStamp(lostId),
              writeWithNoStamp(client.describe("older").id()))) {
        assertThat(((Response.Failed) ask(cluster, withNoStamp)).error())
            .hasMessageContaining("too old");
      }
      older.upsert(2).join();
      client.table("older").upsert(2, 5).join();
      client.table("refunds").upsert(3).join();
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement();
          ResultSet total = sql.executeQuery("SELECT sum(id) FROM refunds")) {
        assertThat(total.next()).isTrue();
        assertThat(total.getInt(1)).isEqualTo(3);
      }
    }
  }

  private static Request writeWithNoStamp(RelationId table) {
    WireWriter rows = new WireWriter();
    BatchCodec.write(Batch.inserts(List.of(new LongColumn(new long[] {10})), 1), rows);
    return new Request.Write(new WriteId("old", 1), table, new Bytes(rows.toBytes()), 0, false);
  }

  private static Response ask(TestCluster cluster, Request request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      Handshake.Streams streams = Handshake.open(socket, Optional.empty());
      Frames.write(request.encode(1), streams.output());
      streams.output().flush();
      WireReader answer = new WireReader(Frames.read(streams.input(), Frames.RESPONSE_BYTES_MAX));
      answer.readLong();
      return Response.decode(answer);
    }
  }

  private static void run(TestCluster cluster, String text) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute(text);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
