package dev.dunlin.cli;

import dev.dunlin.backup.BackupManifest;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Repository;
import java.io.PrintWriter;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dunlin backups}. */
@Command(
    name = "backups",
    description = "List the finished backups in a place, or check one.",
    footer = BackupOptions.S3_HELP)
final class BackupsCommand extends PlaceCommand {
  @Option(
      names = "--check",
      paramLabel = "NUMBER_OR_ID",
      arity = "0..1",
      description = "Read all of one backup's files. Default: the newest.")
  private Optional<String> toCheck = Optional.empty();

  @Override
  void run(Place place, PrintWriter out) throws InterruptedException {
    Repository repository = new Repository(place);
    if (toCheck.isPresent()) {
      repository.check(toCheck.filter(name -> !name.isEmpty()), out::println);
      out.println("all files are intact");
    } else {
      repository.finished().forEach(backup -> describe(backup, out));
    }
  }

  private static void describe(Repository.Finished backup, PrintWriter out) {
    BackupManifest manifest = backup.manifest();
    out.printf(
        "%d  %s  %s  version %d  %s%n",
        backup.number(),
        manifest.id(),
        manifest.startedAt(),
        manifest.version(),
        BackupOptions.megabytes(manifest.bytes()));
  }
}
