package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.Restore;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin restore}. */
@Command(
    name = "restore",
    description = "Fill a new, empty cluster of any size from a backup.",
    footer = BackupOptions.S3_HELP)
final class RestoreCommand implements Callable<Integer> {
  static final String EXPIRE_HELP =
      "Let rows that have passed their retention expire at once. Without it, expiry is paused.";

  @Spec private @Nullable CommandSpec spec;
  @Mixin private BackupOptions options = new BackupOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description = "The backup's folder, or s3://bucket/prefix.")
  private String place = "";

  @Option(names = "--expire", description = EXPIRE_HELP)
  private boolean expires;

  @Override
  public Integer call() throws InterruptedException {
    options.run(
        (contacts, login, from, report) -> Restore.run(contacts, login, from, expires, report),
        place,
        "restored",
        requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}
