package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class Format5CheckTest {
  /** Format 5's salvage left the identity of format 4 beside its own roster. */
  @Test
  void theRosterSaysWhetherTablesMayBeMixedUp(@TempDir Path directory, @TempDir Path other)
      throws IOException, InterruptedException {
    ReleasedFolders.unzip("upgrades/mixed-tables.zip", directory);
    ReleasedFolders.unzip("upgrades/format-4-in-steps.zip", other);
    Files.write(
        directory.resolve("identity"), Files.readAllBytes(other.resolve("node-0/identity")));
    try (DataFolder folder = DataFolder.open(directory)) {
      assertThatThrownBy(folder::readIdentity).hasMessageContaining("each other's rows");
    }
  }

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
