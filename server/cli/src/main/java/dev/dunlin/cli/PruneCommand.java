package dev.dunlin.cli;

import dev.dunlin.backup.Place;
import dev.dunlin.backup.Pruning;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dunlin prune}. */
@Command(
    name = "prune",
    description = "Delete the older backups in a place. It may run beside a backup.",
    footer = BackupOptions.S3_HELP)
final class PruneCommand extends PlaceCommand {
  @Option(
      names = "--keep",
      required = true,
      paramLabel = "N",
      description = "How many of the newest backups stay.")
  private int keep;

  @Override
  void run(Place place, PrintWriter out) throws InterruptedException {
    Pruning.Outcome done = Pruning.run(place, keep, out::println);
    out.printf(
        "kept %d backups, and deleted %d with %,d files%n",
        done.kept(), done.deleted(), done.deletedFiles());
  }
}
