package dev.dunlin.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

/** Runs the tools that {@code ./dunlin test} installs. */
final class Programs {
  private Programs() {}

  /** Returns the output of a program that must succeed. */
  static String run(ProcessBuilder program, String input) throws Exception {
    Process process = program.redirectErrorStream(true).start();
    try (var reader = process.inputReader()) {
      try (var stdin = process.getOutputStream()) {
        stdin.write(input.getBytes(UTF_8));
      }
      String output = reader.readAllAsString();
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroy();
    }
  }
}
