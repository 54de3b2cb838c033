package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.cli.NodeProcess;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** The statements on sources and sinks, their options and their secrets. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class DefinitionsTest {
  private static final String PASSWORD = "hun\"ter\\2 é;";

  @Test
  void aStatementThatCouldNotWorkIsRefused(Rig rig) throws Exception {
    rig.createTopic("spare", 1);
    rig.sql(
        "CREATE TABLE spare (n INT); CREATE TABLE taken_rejects (n INT); CREATE MATERIALIZED VIEW spares AS SELECT count(*) FROM spare");
    String good = rig.options("spare");
    String source = "CREATE SOURCE spare INTO spare WITH (%s)";
    refused(rig, source.formatted(good + ", sasl_jaas_config = 'x'"), "0A000", "The options are");
    refused(rig, source.formatted(good + ", topic_id = 'x'"), "0A000", "topic_id");
    refused(
        rig, source.formatted(good + ", format = 'xml'"), "22023", "json, avro, upsert, debezium");
    refused(rig, source.formatted(good + ", format = 'upsert'"), "22023", "primary key");
    refused(rig, source.formatted(good + ", start_offsets = '0:5'"), "22023", "ends at 0:0");
    refused(rig, source.formatted(good + ", sasl_password 'hunter2'"), "42601", "single quotes");
    refused(
        rig,
        source.formatted(good + ", sasl_password = 'hunter2', security_protocol = 'plaintext'"),
        "22023",
        "sasl_ssl");
    refused(rig, source.formatted("topic = 'spare'"), "22023", "brokers");
    refused(rig, source.formatted("topic = 'spare', brokers = 'http://x'"), "22023", "host:port");
    refused(rig, source.formatted(rig.options("missing")), "08006", "does not exist");
    refused(
        rig,
        source.formatted("topic = 'spare', brokers = '" + rig.secureAddress + "'"),
        "08006",
        "security_protocol");
    refused(rig, "CREATE SOURCE taken INTO spare WITH (" + good + ")", "42P07", "bad records");
    refused(rig, "CREATE SOURCE spare INTO spares WITH (" + good + ")", "42809", "not a table");
    refused(rig, "CREATE SINK spare FROM spare WITH (" + good + ")", "0A000", "no key");
    refused(rig, "DROP SOURCE spare", "42704", "does not exist");

    rig.sql("DROP SOURCE IF EXISTS spare;" + source.formatted(good));
    rig.sql("CREATE SOURCE IF NOT EXISTS spare INTO spare WITH (" + good + ")");
    refused(rig, source.formatted(good), "42710", "already exists");
    refused(rig, "ALTER SOURCE spare SET (topic = 'other')", "0A000", "topic");
    refused(rig, "DROP SINK spare", "42704", "does not exist");
    refused(rig, "DROP TABLE spare_rejects", "2BP01", "source spare depends");
    rig.sql("DROP TABLE spare CASCADE");
    assertThat(rig.sql("SELECT * FROM dunlin.sources WHERE name = 'spare'")).isEmpty();
  }

  @Test
  void tlsWithAClientsCertificateAndSasl(Rig rig) throws Exception {
    rig.createTopic("safe", 1);
    rig.admin
        .alterUserScramCredentials(
            List.of(
                new UserScramCredentialUpsertion(
                    "feed", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), PASSWORD)))
        .all()
        .get();
    rig.sql(
        "CREATE TABLE safe (id INT PRIMARY KEY); CREATE TABLE sent (id INT PRIMARY KEY); INSERT INTO sent VALUES (7)");
    String options =
        "(brokers = '%s', topic = 'safe', sasl_username = 'feed', sasl_password = '%s', ssl_ca = '%s', ssl_certificate = '%s', ssl_key = '%s')";
    String pem = rig.certificate.certificatePem();
    String key = rig.certificate.keyPem();
    String source = "CREATE SOURCE safe INTO safe WITH " + options;
    refused(
        rig,
        source.formatted(rig.secureAddress, "hunter2", pem, pem, key),
        "08006",
        "Authentication failed");
    refused(
        rig,
        source.formatted(rig.secureAddress, PASSWORD, "", pem, key),
        "08006",
        "certification path");
    refused(
        rig,
        source.formatted(
            rig.secureAddress.replace("localhost", "127.0.0.1"), PASSWORD, pem, pem, key),
        "08006",
        "subject alternative");
    refused(
        rig, source.formatted(rig.secureAddress, PASSWORD, pem, pem, "hunter2"), "08006", "PEM");
    rig.sql(source.formatted(rig.secureAddress, PASSWORD, pem, pem, key));
    rig.sql(
        "CREATE SINK sent FROM sent WITH "
            + options.formatted(rig.secureAddress, PASSWORD, pem, pem, key));
    rig.awaitRows("SELECT * FROM safe", "7");
    refused(
        rig, "ALTER SINK sent SET (sasl_password = 'hunter2')", "08006", "Authentication failed");

    List<String> shown = new ArrayList<>(rig.sql("SELECT * FROM dunlin.sources"));
    shown.addAll(rig.sql("SELECT * FROM dunlin.sinks"));
    for (NodeProcess node : rig.cluster.nodes()) {
      shown.add(Files.readString(node.logFile()));
    }
    assertThat(String.join("", shown))
        .contains(rig.secureAddress)
        .doesNotContain(PASSWORD, "hunter2", "PRIVATE KEY");
  }

  private static void refused(Rig rig, String sql, String state, String words) {
    assertThatThrownBy(() -> rig.sql(sql))
        .hasMessageContaining(words)
        .hasMessageNotContaining("hunter2")
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
  }
}
