package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.Backup;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin backup}. */
@Command(
    name = "backup",
    description = "Save one version of a running cluster.",
    footer = BackupOptions.S3_HELP)
final class BackupCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private BackupOptions options = new BackupOptions();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      description = "A new or empty folder, or s3://bucket/prefix.")
  private String place = "";

  @Override
  public Integer call() throws InterruptedException {
    options.run(Backup::run, place, "saved", requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}
