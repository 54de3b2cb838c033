package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each object stands for one start, which ends where the test leaves it. */
class FailedStartsTest {
  @TempDir Path directory;

  @Test
  void twoEndsOfItsOwnMakingGiveUpTheViewsUntilItHasRecovered() throws IOException {
    Files.createFile(directory.resolve("out-of-memory"));
    assertThat(start().replaysTablesOnly()).isFalse();
    start().failed();

    FailedStarts third = start();
    assertThat(third.replaysTablesOnly()).isTrue();
    third.noteRecovered();
    assertThat(third.replaysTablesOnly()).isFalse();
    assertThat(start().replaysTablesOnly()).isFalse();
  }

  @Test
  void aFewKillsInAReplayCostNoViewAndAnEndlessRowOfThemDoes() {
    for (int kills = 0; kills < 6; kills++) {
      FailedStarts killed = start();
      assertThat(killed.replaysTablesOnly()).isFalse();
      killed.noteReplay();
    }
    assertThat(start().replaysTablesOnly()).isTrue();
  }

  @Test
  void aStopThatWasAskedForDoesNotCount() {
    for (int stops = 0; stops < 6; stops++) {
      FailedStarts stopped = start();
      stopped.noteReplay();
      stopped.close();
    }
    assertThat(start().replaysTablesOnly()).isFalse();
  }

  private FailedStarts start() {
    return new FailedStarts(directory, false);
  }
}
