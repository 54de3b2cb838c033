package dev.dunlin.cli;

import dev.dunlin.bench.interfaces.Interfaces;
import dev.dunlin.bench.interfaces.Shape;
import dev.dunlin.bench.interfaces.Way;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.cli.shell.CopyData;
import dev.dunlin.cli.shell.Script;
import dev.dunlin.cli.shell.Shell;
import dev.dunlin.node.Address;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code dunlin interfaces}. */
@Command(
    name = "interfaces",
    description = {
      "Times each way in and out, and checks the rows that it moved.",
      "Without --connect it starts a local cluster, as bench does."
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class InterfacesCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--ways",
      paramLabel = "WAY",
      split = ",",
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
  @Nullable List<Way> ways;

  @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}. Default: payments.")
  Shape shape = Shape.PAYMENTS;

  @Option(names = "--rows", paramLabel = "N", description = "For each call. Default: 200000.")
  int rows = 200_000;

  @Option(names = "--calls", paramLabel = "N", description = "For each way and round. Default: 1.")
  int calls = 1;

  @Option(names = "--rounds", paramLabel = "N", description = "After one to warm up. Default: 3.")
  int rounds = 3;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the rows. Default: 1.")
  long seed = 1;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Nodes of a running cluster. Its table dunlin_interfaces is replaced.")
  @Nullable List<Address> connect;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rows < 1 || calls < 1 || rounds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--rows, --calls and --rounds must be above zero");
    }
    List<Way> chosen = ways == null ? List.of(Way.values()) : ways;
    try (Scratch scratch = new Scratch(cluster.directory, spec.commandLine().getErr()::println)) {
      List<String> contacts =
          connect == null
              ? scratch.startCluster(cluster).addresses()
              : connect.stream().map(Address::toString).toList();
      new Interfaces(contacts, this::runScript, spec.commandLine().getOut()::println)
          .run(new Interfaces.Plan(chosen, shape, rows, calls, rounds, seed));
      return 0;
    } catch (BenchException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }

  private boolean runScript(String address, byte[] text, OutputStream output)
      throws IOException, SQLException {
    PrintWriter out = new PrintWriter(output, true, StandardCharsets.UTF_8);
    try (Shell shell = Shell.connect(address, out, spec.commandLine().getErr())) {
      Script script = Script.of(new ByteArrayInputStream(text));
      return shell.run(script, "", () -> CopyData.following(script), true);
    }
  }
}
