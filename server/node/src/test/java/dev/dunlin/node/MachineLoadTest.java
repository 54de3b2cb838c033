package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineLoadTest {
  private long nowMillis;

  private long nextSecond() {
    nowMillis += 1_000;
    return nowMillis;
  }

  @Test
  void timeThatTheHostTakesIsNotIdle(@TempDir Path folder) throws IOException {
    Path counters = folder.resolve("stat");
    Files.writeString(counters, "cpu  900 0 100 5000 0 0 0 70 0 0\ncpu0 1 2 3\n");
    MachineLoad load = new MachineLoad(() -> 0.5, counters, this::nextSecond);
    Files.writeString(counters, "cpu  920 0 105 5025 0 0 0 120 0 0\ncpu0 1 2 3\n");
    assertThat(load.getAsDouble()).isEqualTo(0.75);
    Files.writeString(counters, "cpu  970 0 105 5075 0 0 0 120 0 0\ncpu0 1 2 3\n");
    assertThat(load.getAsDouble()).isEqualTo(0.5);
  }

  @Test
  void otherSystemsGiveWhatTheJdkKnows(@TempDir Path folder) {
    assertThat(new MachineLoad(() -> 0.3, folder.resolve("none"), this::nextSecond).getAsDouble())
        .isEqualTo(0.3);
  }
}
