package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.BackupManifest;
import dev.dunlin.backup.Repository;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin backups}. */
@Command(
    name = "backups",
    description = "List the finished backups in a place, or check one.",
    footer = BackupOptions.S3_HELP)
final class BackupsCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--in",
      required = true,
      paramLabel = "PLACE",
      description = BackupOptions.PLACE_HELP)
  private String place = "";

  @Option(
      names = "--check",
      paramLabel = "NUMBER_OR_ID",
      arity = "0..1",
      description = "Read all of one backup's files. Default: the newest.")
  private Optional<String> toCheck = Optional.empty();

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    BackupOptions.in(
        place,
        opened -> {
          Repository repository = new Repository(opened);
          if (toCheck.isPresent()) {
            repository.check(toCheck.filter(name -> !name.isEmpty()), out::println);
            out.println("all files are intact");
          } else {
            repository.finished().forEach(backup -> describe(backup, out));
          }
        });
    return 0;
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
