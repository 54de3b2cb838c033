package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static dev.dunlin.node.postgres.WireClient.VERSION_3_0;
import static dev.dunlin.node.postgres.WireClient.message;
import static dev.dunlin.node.postgres.WireClient.packet;
import static dev.dunlin.node.postgres.WireClient.started;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The protocol byte by byte, where drivers hide it or would never go. */
class WireTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final short NONE = 0;

  private static final byte[] SYNC = message('S');
  private static final byte[] BIND = message('B', "", "", NONE, NONE, NONE);
  private static final byte[] EXECUTE = message('E', "", 0);

  @Test
  void declinesEncryptionAndNegotiatesTheVersion() throws Exception {
    try (WireClient client = new WireClient(CLUSTER.port(0))) {
      assertThat(client.send(packet(80877104)).readByte()).isEqualTo('N');
      assertThat(client.send(packet(80877103)).readByte()).isEqualTo('N');
      client.send(packet(VERSION_3_0 + 2, "user", "ann", "_pq_.novel", "1", ""));
      assertThat(client.answers()).startsWith("v R S").endsWith("K Z:I");
    }
    try (WireClient client = new WireClient(CLUSTER.port(0))) {
      assertThat(client.send(packet(2 << 16, "")).answers()).isEqualTo("E:0A000 closed");
    }
  }

  @Test
  void refusesHugeMessagesWithoutWaitingForThem() throws Exception {
    try (WireClient client = new WireClient(CLUSTER.port(0))) {
      client.send(ByteBuffer.allocate(8).putInt(1 << 30).putInt(VERSION_3_0).array());
      assertThat(client.answers()).isEqualTo("E:08P01 closed");
    }
    try (WireClient client = started(CLUSTER.port(0))) {
      client.send(ByteBuffer.allocate(5).put((byte) 'Q').putInt(Integer.MAX_VALUE).array());
      assertThat(client.answers()).isEqualTo("E:54000 closed");
    }
  }

  @Test
  void anErrorSkipsToSync() throws Exception {
    try (WireClient client = started(CLUSTER.port(0))) {
      client.send(parse("SELECT 1"), BIND, EXECUTE, parse("SELEC"), BIND, EXECUTE, SYNC);
      assertThat(client.answers()).isEqualTo("1 2 D C:SELECT 1 E:42601 Z:I");
      assertThat(client.send(parse(""), BIND, EXECUTE, SYNC).answers()).isEqualTo("1 2 I Z:I");
      assertThat(client.send(parse("SELECT $1"), BIND, SYNC).answers()).isEqualTo("1 E:08P01 Z:I");
      assertThat(client.send(parse("SELECT 1; SELECT 2"), SYNC).answers()).isEqualTo("E:42601 Z:I");
      assertThat(client.send(message('Q', new byte[] {'\'', -23, '\'', 0})).answers())
          .isEqualTo("E:22021 Z:I");
      assertThat(client.send(message('Q', "BEGIN; SELECT 1 / 0")).answers())
          .isEqualTo("C:BEGIN E:22012 Z:E");
      assertThat(client.send(message('Q', "COMMIT")).answers()).isEqualTo("C:ROLLBACK Z:I");
    }
  }

  @Test
  void aPortalIsSuspendedAtItsLimitAndEndsWithItsTransaction() throws Exception {
    try (WireClient client = started(CLUSTER.port(0))) {
      byte[] two = message('E', "", 2);
      client.send(parse("VALUES (1), (2), (3)"), message('D', 'S', ""), BIND, two, two, SYNC);
      assertThat(client.answers()).isEqualTo("1 t T 2 D D s D C:SELECT 1 Z:I");
      assertThat(client.send(two, SYNC).answers()).isEqualTo("E:34000 Z:I");
    }
  }

  @Test
  void aPlainSubscriptionIsFlushedAsItGoesAndEndsWithItsClient() throws Exception {
    try (Connection db = CLUSTER.connect(1);
        WireClient client = started(CLUSTER.port(0))) {
      run(db, "CREATE TABLE streamed (id INT PRIMARY KEY)");
      client.send(parse("SUBSCRIBE streamed"), BIND, EXECUTE, SYNC);
      assertThat(List.of(client.answer(), client.answer(), client.answer()))
          .containsExactly("1", "2", "D");
      // The socket stays open, so no failed write can tell the node that the client has left.
      client.send(message('X'));
      assertThat(client.answers()).matches("(D )*closed");
    }
  }

  @Test
  void anAbandonedCopySavesNothing() throws Exception {
    byte[] copy = message('Q', "COPY abandoned FROM STDIN");
    byte[] row = message('d', new byte[] {'1', '\n'});
    try (Connection db = CLUSTER.connect(1);
        WireClient client = started(CLUSTER.port(0))) {
      run(db, "CREATE TABLE abandoned (id INT PRIMARY KEY)");
      assertThat(client.send(copy, row, message('f', "no")).answers()).isEqualTo("G E:57014 Z:I");
      client.send(copy, row).finishSending();
      assertThat(client.answers()).isEqualTo("G closed");
      assertThat(rows(db, "SELECT * FROM abandoned")).isEmpty();
    }
  }

  @Test
  void aBoundQueryDoesNotSeeTheWritesThatFollowIt() throws Exception {
    try (WireClient client = started(CLUSTER.port(0))) {
      client
          .send(message('Q', "CREATE TABLE jobs (id INT); INSERT INTO jobs VALUES (0), (1)"))
          .answers();
      client.send(message('Q', "BEGIN")).answers();
      client.send(parse("SELECT id FROM jobs"), message('B', "all", "", NONE, NONE, NONE));
      client.send(parse("SELECT 1 / id FROM jobs"), message('B', "bad", "", NONE, NONE, NONE));
      assertThat(client.send(SYNC).answers()).isEqualTo("1 2 1 2 Z:T");
      assertThat(client.send(message('Q', "DELETE FROM jobs")).answers())
          .isEqualTo("C:DELETE 2 Z:T");
      assertThat(client.send(message('E', "all", 0), message('E', "bad", 0), SYNC).answers())
          .matches("D D C:SELECT 2 (D )?E:22012 Z:E");
    }
  }

  @Test
  void aBoundQueryDoesNotSeeAnotherSessionsLaterCommit() throws Exception {
    try (WireClient client = started(CLUSTER.port(0));
        Connection other = CLUSTER.connect(1)) {
      run(other, "CREATE TABLE chores (id INT); INSERT INTO chores VALUES (0), (1)");
      client.send(message('Q', "BEGIN")).answers();
      client.send(parse("SELECT id FROM chores"), message('B', "all", "", NONE, NONE, NONE));
      assertThat(client.send(SYNC).answers()).isEqualTo("1 2 Z:T");
      run(other, "DELETE FROM chores");
      assertThat(client.send(message('E', "all", 0), SYNC).answers())
          .isEqualTo("D D C:SELECT 2 Z:T");
    }
  }

  @Test
  void aListParameterIsAnArrayWhereverItIsUsed() throws Exception {
    String ids = "SELECT id FROM generate_series(1, 3) id WHERE ";
    byte[] list = "{3,1}".getBytes(StandardCharsets.UTF_8);
    try (WireClient client = started(CLUSTER.port(0))) {
      for (String rest :
          List.of(
              "$1::int[] IS NULL OR id = ANY ($1)",
              "id = ANY ($1) ORDER BY array_position($1, id)",
              "id = ANY ($1::bigint[]) AND cardinality($1) = 2")) {
        client.send(
            parse(ids + rest), message('B', "", "", NONE, (short) 1, list.length, list, NONE));
        assertThat(client.send(message('E', "", 0), SYNC).answers())
            .as(rest)
            .isEqualTo("1 2 D D C:SELECT 2 Z:I");
      }
      client.send(
          message('Q', "PREPARE few (INT[]) AS " + ids + "id = ANY ($1); EXECUTE few ('{2}')"));
      assertThat(client.answers()).endsWith("D C:SELECT 1 Z:I");
    }
  }

  @Test
  void aSetGoesWithTheStatementsThatFailAfterIt() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "SET application_name = 'kept'");
      assertThat(stateOf(db, "SET application_name = 'lost'; SELECT 1 / 0")).isEqualTo("22012");
      run(db, "SET application_name = 'lost'; BEGIN; ROLLBACK");
      assertThat(rows(db, "SHOW application_name")).containsExactly("kept");
    }
  }

  @Test
  void aCopyGoesWithThePipelineThatFailsAfterIt() throws Exception {
    byte[] row = message('d', new byte[] {'1', '\n'});
    try (Connection db = CLUSTER.connect(1);
        WireClient client = started(CLUSTER.port(0))) {
      run(db, "CREATE TABLE piped (id INT PRIMARY KEY)");
      client.send(parse("COPY piped FROM STDIN"), BIND, EXECUTE, row, message('c'));
      assertThat(client.send(parse("SELEC"), SYNC).answers()).endsWith("E:42601 Z:I");
      assertThat(rows(db, "SELECT * FROM piped")).isEmpty();
      client.send(parse("COPY piped FROM STDIN"), BIND, EXECUTE, SYNC, row, message('c'), SYNC);
      assertThat(client.answers()).isEqualTo("1 2 G C:COPY 1 Z:I");
      assertThat(rows(db, "SELECT * FROM piped")).containsExactly("1");
    }
  }

  private static byte[] parse(String sql) {
    return message('P', "", sql, NONE);
  }
}
