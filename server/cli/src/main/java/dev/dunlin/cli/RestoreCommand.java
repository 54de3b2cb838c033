package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.BackupManifest;
import dev.dunlin.backup.Restore;
import java.io.PrintWriter;
import java.util.Optional;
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
      description = BackupOptions.PLACE_HELP)
  private String place = "";

  @Option(names = "--backup", paramLabel = "NUMBER_OR_ID", description = "Default: the newest.")
  private Optional<String> backup = Optional.empty();

  /**
   * Saves a statement for each table, and the disk that the tables would grow by meanwhile. It is
   * off because an old backup would lose all its rows at once. Turn it on if the backup is recent,
   * or its old rows are not wanted. See journal/bugs/restore-expires-its-rows.md.
   */
  @Option(names = "--expire", description = EXPIRE_HELP)
  private boolean expires;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    Restore.Options chosen = new Restore.Options(backup, expires, options.mover());
    options.run(
        (contacts, login, from) -> {
          Restore.Outcome restored = Restore.run(contacts, login, from, chosen, out::println);
          BackupManifest manifest = restored.manifest();
          return "backup %s is restored: version %d, %,d rows, %s"
              .formatted(
                  manifest.id(),
                  manifest.version(),
                  restored.rows(),
                  BackupOptions.megabytes(manifest.bytes()));
        },
        place,
        out);
    return 0;
  }
}
