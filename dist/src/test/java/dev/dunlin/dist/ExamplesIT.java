package dev.dunlin.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Address;
import java.io.BufferedReader;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the packaged examples as their README does. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExamplesIT {
  @TempDir static Path folder;
  private static Unpacked unpacked;
  private static Address node;

  @BeforeAll
  static void startCluster() throws Exception {
    unpacked = Unpacked.in(folder);
    node = unpacked.startCluster();
    unpacked.sql(node, "-f", "examples/schema.sql");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    unpacked.stopCluster();
  }

  @Test
  void theRuleAlertsOnTheProducersMistakeAndWithdrawsIt() throws Exception {
    // Its alert shows that the rule is listening.
    unpacked.sql(node, "-c", "INSERT INTO payments VALUES (-1, -1, 5000, now())");
    Path installed = Path.of("../.build/.python-tools/bin/python3").toAbsolutePath();
    ProcessBuilder python =
        unpacked.command(Files.exists(installed) ? installed : "python3", "examples/fraud_rule.py");
    python.environment().putAll(System.getenv());
    python.environment().put("PGHOST", node.host());
    python.environment().put("PGPORT", Integer.toString(node.port()));
    Process rule = python.start();
    try (BufferedReader alerts = rule.inputReader()) {
      assertThat(alerts.readLine()).startsWith("alert: card -1 spent 5000.00");
      assertThat(produce()).contains("saved 100000 payments", "corrected it");
      assertThat(alerts.readLine()).startsWith("alert: card 42 spent 2089.00");
      assertThat(alerts.readLine()).startsWith("withdrawn: card 42");
    } finally {
      rule.destroy();
    }
  }

  @Test
  void curlSendsRowsAndReadsTheirRevision() throws Exception {
    assertThat(unpacked.run("bash", "examples/curl.sh", "http://" + node))
        .contains("\"saved\":1,\"refused\":1", "[[900,19.99]]")
        .contains("\"_op\":\"replace\",\"card\":900,\"total\":9.99}");
  }

  /** Only the client's own jars are on the class path. */
  private static String produce() throws Exception {
    String classPath;
    try (Stream<Path> jars = Files.list(unpacked.home().resolve("lib"))) {
      classPath =
          jars.map(jar -> "lib/" + jar.getFileName())
              .filter(jar -> jar.matches("lib/(dunlin-(client|core)|scram|\\w+prep)-.*"))
              .collect(Collectors.joining(File.pathSeparator));
    }
    return unpacked.run(
        Unpacked.JDK.resolve("bin/java"),
        "-cp",
        classPath,
        "examples/src/main/java/dev/dunlin/examples/Producer.java",
        node);
  }
}
