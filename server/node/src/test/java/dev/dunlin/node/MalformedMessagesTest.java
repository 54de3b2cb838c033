package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test opens links to a node in the name of its peers, and sends what a damaged one might. */
@Timeout(120)
class MalformedMessagesTest {
  private static final int MEMBERSHIP = 1;
  private static final int LOG = 2;
  private static final int CHECKPOINT = 3;
  private static final int TREE = 4;
  private static final int ROUTED = 5;
  private static final int BROADCAST = 6;

  @Test
  void eachClosesItsLinkAndTheNodeGoesOn(@TempDir Path directory) throws Exception {
    List<Function<Roster, byte[]>> messages =
        List.of(
            _ -> new byte[] {LOG, 0, 0, 1, 2, 3, 4},
            roster -> sealed(start(99, roster)),
            roster -> sealed(start(MEMBERSHIP, roster)),
            roster -> sealed(start(LOG, roster).writeByte(-1)),
            roster -> sealed(start(CHECKPOINT, roster).writeInt(ownShard(roster)).writeByte(99)),
            roster ->
                sealed(
                    start(TREE, roster)
                        .writeInt(0)
                        .writeLong(1)
                        .writeLong(roster.number())
                        .writeInt(9)
                        .writeInt(0)
                        .writeInt(0)
                        .writeInt(0)),
            roster ->
                sealed(
                    start(ROUTED, roster)
                        .writeInt(0)
                        .writeByte(1)
                        .writeInt(ownShard(roster))
                        .writeBytes(new byte[] {99})),
            roster -> sealed(start(BROADCAST, roster).writeByte(4).writeLong(1).writeByte(3)));
    Queue<String> lines = new ConcurrentLinkedQueue<>();
    Logger log = Logger.getLogger(Links.class.getName());
    log.setLevel(Level.WARNING);
    log.setFilter(line -> !lines.add(line.getMessage()));
    try (TestCluster cluster = TestCluster.start(directory, 3);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (k INT PRIMARY KEY)");
      for (int index = 0; index < messages.size(); index++) {
        // A message of a roster that has just ended is ignored, and is then sent again.
        Roster roster;
        do {
          roster = cluster.database(0).status().roster();
        } while (!closes(cluster, 1 + index % 2, roster, messages.get(index).apply(roster)));
        while (cluster.database(0).status().roster().number() == roster.number()) {
          Thread.sleep(10);
        }
        assertThat(sql.executeUpdate("INSERT INTO t VALUES (" + index + ")")).isOne();
      }
      assertThat(lines)
          .anyMatch(line ->
              line.startsWith("closed the link from " + cluster.addresses().get(1))
                  && line.contains("its checksum is wrong"));
    } finally {
      log.setFilter(null);
      log.setLevel(null);
    }
  }

  private static boolean closes(TestCluster cluster, int peer, Roster roster, byte[] message)
      throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      List<String> addresses = cluster.addresses();
      TrafficClass trafficClass =
          message[0] == MEMBERSHIP ? TrafficClass.CONTROL : TrafficClass.DATA;
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.write(
          new Greeting.Link(
                  addresses.get(peer),
                  addresses.getFirst(),
                  roster.cluster(),
                  trafficClass,
                  ThreadLocalRandom.current().nextLong(),
                  0)
              .packet());
      DataInputStream in = new DataInputStream(socket.getInputStream());
      assertThat(Answer.read(in.readNBytes(in.readInt()))).isEqualTo(new Answer.Welcome(0));
      out.write(
          ByteBuffer.allocate(Integer.BYTES + message.length)
              .putInt(message.length)
              .put(message)
              .array());
      return in.read() < 0;
    }
  }

  private static int ownShard(Roster roster) {
    return roster.shards().stream()
        .filter(shard -> shard.owner().number() == 0)
        .map(Shard::id)
        .findFirst()
        .orElseThrow()
        .number();
  }

  private static WireWriter start(int kind, Roster roster) {
    return new WireWriter().writeByte(kind).writeLong(roster.number());
  }

  private static byte[] sealed(WireWriter message) {
    CRC32C crc = new CRC32C();
    crc.update(message.toBytes());
    return ByteBuffer.allocate(message.size() + Integer.BYTES)
        .put(message.toBytes())
        .putInt((int) crc.getValue())
        .array();
  }
}
