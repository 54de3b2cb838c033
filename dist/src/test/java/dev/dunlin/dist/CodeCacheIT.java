package dev.dunlin.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CodeCacheIT {
  @TempDir Path folder;

  @Test
  void aNodeTakesItsClassesFromTheCacheThatWarmMade() throws Exception {
    Unpacked unpacked = Unpacked.in(folder);
    assertThat(unpacked.run("bin/dunlin", "warm")).contains("Made ");
    assertThat(
            unpacked.run(
                "env", "JAVA_TOOL_OPTIONS=-Xlog:class+load", "bin/dunlin", "node", "--help"))
        .contains("dev.dunlin.engine.Engine source: shared objects file");
  }
}
