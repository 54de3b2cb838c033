package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
  private static final long PLENTY = 1L << 30;

  @TempDir Path folder;

  @Test
  void itGoesOnlyAtAStartWithNoRoomAndComesBackWithRoom() throws IOException {
    Path file = folder.resolve("ballast");
    new Ballast(folder).layIfRoom(PLENTY);
    assertThat(file).hasSize(Ballast.BYTES);

    Ballast.dropIfFull(folder, PLENTY);
    assertThat(file).exists();
    Ballast.dropIfFull(folder, 0);
    assertThat(file).doesNotExist();

    Ballast ballast = new Ballast(folder);
    ballast.layIfRoom(Ballast.BYTES);
    assertThat(file).as("it would take the room that it has just given").doesNotExist();
    ballast.layIfRoom(PLENTY);
    assertThat(file).hasSize(Ballast.BYTES);
  }
}
