package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.Backup;
import java.io.PrintWriter;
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
    description =
        "Save one version of a running cluster. Files that the place has are not sent again.",
    footer = BackupOptions.S3_HELP)
final class BackupCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private BackupOptions options = new BackupOptions();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      description =
          "A folder or s3://bucket/prefix: new, empty, or with this cluster's earlier backups.")
  private String place = "";

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    options.run(
        (contacts, login, to) -> {
          Backup.Outcome saved = Backup.run(contacts, login, to, options.mover(), out::println);
          return "backup %s is saved: version %d, number %d in its place, %s, of which %s were sent"
              .formatted(
                  saved.manifest().id(),
                  saved.manifest().version(),
                  saved.number(),
                  BackupOptions.megabytes(saved.manifest().bytes()),
                  BackupOptions.megabytes(saved.sentBytes()));
        },
        place,
        out);
    return 0;
  }
}
