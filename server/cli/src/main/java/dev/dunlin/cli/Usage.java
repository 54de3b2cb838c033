package dev.dunlin.cli;

import java.io.IOException;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Shows a value that a command's options cannot give as a mistake in its usage. */
final class Usage {
  /** Makes a value from options, or refuses them with an {@link IllegalArgumentException}. */
  interface Reading<T> {
    T read() throws IOException;
  }

  private Usage() {}

  static <T> T check(CommandSpec spec, Reading<T> reading) throws IOException {
    try {
      return reading.read();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }
}
