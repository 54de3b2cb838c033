package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cases in {@code console/test} in headless Chromium. */
@Timeout(300)
class ConsoleTest {
  @Test
  void theConsoleWorksInABrowser(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder.resolve("well"), 3);
        TestCluster full = TestCluster.start(folder.resolve("full"), 3)) {
      full.setDiskReserve(2, Long.MAX_VALUE);
      full.restart(2);
      ProcessBuilder cases =
          new ProcessBuilder("node", "--test-reporter=tap", "../console/test/console-cases.js");
      cases.environment().put("DUNLIN_URL", "http://127.0.0.1:" + cluster.port(1));
      cases.environment().put("DUNLIN_FULL_URL", "http://127.0.0.1:" + full.port(0));
      assertThat(Programs.run(cases, "")).containsPattern("# pass [1-9]");
    }
  }
}
