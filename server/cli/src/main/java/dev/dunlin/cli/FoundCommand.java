package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.node.FoundingOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin found}. */
@Command(
    name = "found",
    description = {
      "Let nodes with empty folders found a new cluster, once.",
      "Run it for one founder, before or after the nodes start, and never as part of a service's start."
    })
final class FoundCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "D", description = "A founder's folder.")
  private @Nullable Path directory;

  @Override
  public Integer call() throws IOException {
    FoundingOrder.give(requireNonNull(directory));
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf(
            "The node of %s will found a cluster once all the nodes of its --join run.%n",
            directory);
    return 0;
  }
}
