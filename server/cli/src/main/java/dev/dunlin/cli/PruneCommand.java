package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.Pruning;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin prune}. */
@Command(
    name = "prune",
    description = "Delete the older backups in a place. It may run beside a backup.",
    footer = BackupOptions.S3_HELP)
final class PruneCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--in",
      required = true,
      paramLabel = "PLACE",
      description = BackupOptions.PLACE_HELP)
  private String place = "";

  @Option(
      names = "--keep",
      required = true,
      paramLabel = "N",
      description = "How many of the newest backups stay.")
  private int keep;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    BackupOptions.in(
        place,
        opened -> {
          Pruning.Outcome done = Pruning.run(opened, keep, out::println);
          out.printf(
              "kept %d backups, and deleted %d with %,d files%n",
              done.kept(), done.deleted(), done.deletedFiles());
        });
    return 0;
  }
}
