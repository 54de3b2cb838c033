package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class Format5CheckTest {
  /** Its loop lets go of the files that it has read only after it has given its answer. */
  @Test
  void aSoundFolderPassesEveryTime(@TempDir Path directory) throws IOException {
    ReleasedFolders.unzip("upgrades/format-5.zip", directory);
    for (int run = 0; run < 200; run++) {
      Path folder = directory.resolve("node-" + run % 4);
      assertThatCode(() ->
              Format5Check.run(folder, 5, folder.resolve("roster"), folder.resolve("checkpoints")))
          .as("run %d", run)
          .doesNotThrowAnyException();
    }
  }
}
