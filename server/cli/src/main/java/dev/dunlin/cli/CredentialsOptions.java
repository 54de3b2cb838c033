package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that make an authority, as a mixin. */
final class CredentialsOptions {
  private static final int DAYS_MAX = 36_500;

  @Option(
      names = {"--credentials", "--dir"},
      required = true,
      paramLabel = "C",
      description = "The folder of the credentials.")
  private @Nullable Path folder;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long a new authority is valid. Default: ${DEFAULT-VALUE}.")
  private int days = 3650;

  Path folder() {
    return requireNonNull(folder).toAbsolutePath();
  }

  Duration validity() {
    if (days < 1 || days > DAYS_MAX) {
      throw new CommandFailure("--days must be from 1 to " + DAYS_MAX);
    }
    return Duration.ofDays(days);
  }
}
