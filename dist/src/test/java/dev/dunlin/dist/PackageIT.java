package dev.dunlin.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PackageIT {
  @TempDir Path folder;

  @Test
  void theDemoRunsWithOnlyAJdk() throws Exception {
    assertThat(Unpacked.in(folder).run("bin/dunlin", "demo", "--for=6s", "--port=0"))
        .contains("The answers were right.");
  }

  @Test
  void theLauncherWorksThroughALink() throws Exception {
    Unpacked unpacked = Unpacked.in(folder);
    Path link =
        Files.createSymbolicLink(folder.resolve("dunlin"), unpacked.home().resolve("bin/dunlin"));
    assertThat(unpacked.run(link, "--version")).isEqualTo("dunlin " + Unpacked.VERSION + "\n");
    assertThat(Unpacked.VERSION).startsWith("0." + Level.NEWEST.number() + ".");
  }
}
