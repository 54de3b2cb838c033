package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code dunlin warm}. */
@Command(
    name = "warm",
    description =
        "Make the code cache with which this machine's nodes are fast soon after a start.")
final class WarmCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CodeCache cache =
        CodeCache.ofLauncher()
            .orElseThrow(
                () -> new CommandFailure("there is no folder for the cache: set DUNLIN_CACHE"));
    if (!cache.train(List.of())) {
      throw new CommandFailure("another process is making " + cache.file());
    }
    requireNonNull(spec).commandLine().getOut().println("Made " + cache.file());
    return 0;
  }
}
