package dev.dunlin.cli;

import dev.dunlin.bench.overload.Overload;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code dunlin overload}. */
@Command(
    name = "overload",
    description = {
      "Replaces the same rows at three times the rate that a cluster sustains, and reports what is saved, how soon it shows, and the heaps.",
      "Exits with 0 only if 85%% of the sustained rate was saved, and showed within 2 s. Without --connect it starts a local cluster, as bench does."
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class OverloadCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--sustained",
      paramLabel = "N",
      description = "The rows a second that the cluster sustains. Default: search for that first.")
  @Nullable Long sustained;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "120s",
      description = "How long to overload it. Default: 120s.")
  Duration length;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Nodes of a running cluster. Its tables named dunlin_overload* are replaced.")
  @Nullable List<Address> connect;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((sustained != null && sustained < 1) || !length.isPositive()) {
      throw new ParameterException(spec.commandLine(), "--sustained and --for must be above zero");
    }
    PrintWriter out = spec.commandLine().getOut();
    try (Scratch scratch = new Scratch(cluster.directory, spec.commandLine().getErr()::println)) {
      List<String> contacts =
          connect == null
              ? scratch.startCluster(cluster).addresses()
              : connect.stream().map(Address::toString).toList();
      OptionalLong rate = sustained == null ? OptionalLong.empty() : OptionalLong.of(sustained);
      return new Overload(contacts, out::println).run(rate, length) ? 0 : 1;
    } catch (BenchException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }
}
