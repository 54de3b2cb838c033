package dev.dunlin.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.disk.Disk;
import org.junit.jupiter.api.Test;

class LogSizeTest {
  @Test
  void aLogThatIsTrimmedPromptlyKeepsTwoShortFiles() {
    OneShard scene = new OneShard(Limits.DEFAULT);
    for (int megabytes = 0; megabytes < 30; megabytes++) {
      scene.saveEpoch("x".repeat(1 << 20));
      scene.drain();
      scene.owner().trim(OneShard.ID, scene.owner().openEpoch(OneShard.ID) - 1);
      scene.group.settle();
      Disk disk = scene.disk(0);
      assertThat(disk.list().stream().mapToLong(disk::size).sum()).isLessThan(20 << 20);
    }
  }
}
