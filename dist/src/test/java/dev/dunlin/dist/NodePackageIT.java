package dev.dunlin.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodePackageIT {
  @TempDir Path folder;

  @Test
  void aNodeTakesItsClassesFromTheCacheThatWarmMade() throws Exception {
    Unpacked unpacked = Unpacked.in(folder, "dunlin-node");
    assertThat(unpacked.run("bin/dunlin", "warm")).contains("Made ");
    assertThat(
            unpacked.run(
                "env", "JAVA_TOOL_OPTIONS=-Xlog:class+load", "bin/dunlin", "node", "--help"))
        .contains("dev.dunlin.engine.Engine source: shared objects file");
  }

  @Test
  void thePackageForNodesRefusesABenchmarkAtOnce() throws Exception {
    assertThat(Unpacked.in(folder, "dunlin-node").run("bash", "-c", "! bin/dunlin demo"))
        .isEqualTo("dunlin: demo needs the full package, and this is the one for nodes\n");
  }
}
