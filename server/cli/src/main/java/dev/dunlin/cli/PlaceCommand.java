package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.backup.Place;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that works on the backups in a place, with no cluster. */
abstract class PlaceCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--in",
      required = true,
      paramLabel = "PLACE",
      description = BackupOptions.PLACE_HELP)
  private String placeName = "";

  abstract void run(Place place, PrintWriter out) throws InterruptedException;

  @Override
  public final Integer call() throws InterruptedException {
    BackupOptions.in(placeName, place -> run(place, requireNonNull(spec).commandLine().getOut()));
    return 0;
  }
}
