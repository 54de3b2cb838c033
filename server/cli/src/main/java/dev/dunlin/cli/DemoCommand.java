package dev.dunlin.cli;

import dev.dunlin.bench.Demo;
import dev.dunlin.bench.support.BenchException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Starts a cluster, shows late chargebacks revising live results, checks the answers, and removes it all.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class DemoCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "30s",
      description = "How long payments flow. Default: 30s.")
  Duration length;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (length.isZero()) {
      throw new ParameterException(spec.commandLine(), "--for must be above zero");
    }
    try (Scratch scratch = new Scratch(cluster.directory, this::say)) {
      say("Starting a cluster with no master, and loading a small payment processor:");
      LocalCluster nodes = scratch.startCluster(cluster);
      List<String> addresses = nodes.addresses();
      say(
          "  started %d node processes, at %s to %s"
              .formatted(addresses.size(), addresses.getFirst(), addresses.getLast()));
      return Demo.run(addresses, nodes.consoleAddress(), length, scratch.folder(), this::say)
          ? 0
          : 1;
    } catch (BenchException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }

  private void say(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
