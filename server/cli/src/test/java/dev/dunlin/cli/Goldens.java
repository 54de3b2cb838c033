package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The golden files of one level. See "Golden files" in docs/internals/upgrades.md. */
record Goldens(Level level) {
  private static final int DIFFERENCES_SHOWN = 10;

  static List<Goldens> ofServedLevels() {
    return Stream.of(Level.values()).filter(Level::servesClients).map(Goldens::new).toList();
  }

  static boolean areRefreshed() {
    return Boolean.getBoolean("dunlin.refreshGoldens");
  }

  /** A level that has been released keeps its files for good. */
  boolean isRefreshed() {
    return areRefreshed() && !isReleased();
  }

  Path file(String name) {
    return Path.of("src/test/resources/dev/dunlin/cli/level-" + level.number(), name);
  }

  /** Every line of the file must be among these. Further ones are new, and fail nothing. */
  void check(String name, List<String> lines) throws IOException {
    if (isRefreshed()) {
      write(name, lines);
    }
    Set<String> present = Set.copyOf(lines);
    List<String> golden = read(name);
    assertThat(golden).isNotEmpty();
    assertThat(golden.stream().filter(line -> !present.contains(line)).limit(DIFFERENCES_SHOWN))
        .as("lines of %s that no longer hold. %s", file(name), advice())
        .isEmpty();
  }

  List<String> read(String name) throws IOException {
    return Files.readAllLines(file(name));
  }

  void write(String name, List<String> lines) throws IOException {
    Files.createDirectories(file(""));
    Files.write(file(name), lines);
  }

  String advice() {
    return isReleased()
        ? "Level %d is released, so the change must act only from the next level on"
            .formatted(level.number())
        : "Level %d is not released yet: if the change is meant, run ./dunlin goldens"
            .formatted(level.number());
  }

  static String digest(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  private boolean isReleased() {
    return Files.exists(file("released"));
  }
}
