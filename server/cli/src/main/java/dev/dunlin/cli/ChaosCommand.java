package dev.dunlin.cli;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.Chaos;
import dev.dunlin.chaos.Report;
import dev.dunlin.chaos.fault.FaultKind;
import dev.dunlin.chaos.fault.Folders;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code dunlin chaos}. */
@Command(
    name = "chaos",
    modelTransformer = ChaosCommand.Defaults.class,
    description = {
      "Applies faults to node processes under load, and checks each promise against what the clients saw.",
      "Exits with 0 only if none was broken. It works in a new folder, inside --dir if that is given, which stays if the run fails."
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class ChaosCommand implements Callable<Integer> {
  private static final String HISTORY_FILE = "history.jsonl";

  private static final int CORES_DEFAULT = 2;
  private static final String MEMORY_DEFAULT = "512m";

  @Spec CommandSpec spec;

  @Option(names = "--seed", paramLabel = "S", description = "Decides the faults. Default: 1.")
  long seed = 1;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "120s",
      description = "How long to start new faults. Default: 120s.")
  Duration length;

  @Option(names = "--rate", paramLabel = "N", description = "Rows a second. Default: 2000.")
  long rate = 2000;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description =
          "none, or some of kill, restart, rolling, kill-several, kill-all, kill-again, pause, stutter, leaders, empty-disk, old-disk, flipped-bit, cold-start, rollback, partition, partial, one-way, links, mixed, join, grow, drain and remove. Default: all.")
  @Nullable List<String> faults;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Only run the clients, on this cluster. Its tables named dunlin_chaos_* are replaced.")
  @Nullable List<Address> connect;

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT",
      description = "Also run a source and a sink, on two new topics of this broker.")
  @Nullable Address kafka;

  @Option(
      names = "--check",
      paramLabel = "FILE",
      description = "Only check the history of an earlier run.")
  @Nullable Path check;

  @Option(names = "--keep", description = "Keep the run's folder even if it passes.")
  boolean keep;

  @Option(names = "--json", description = "Print the report as one line of JSON.")
  boolean json;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      return (check == null ? run() : print(new Report(check))).passed() ? 0 : 1;
    } catch (BenchException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }

  private Report run() throws IOException, InterruptedException {
    List<FaultKind> kinds = readKinds();
    int nodes = cluster.withDefaults().nodes();
    if (nodes > Chaos.NODES_MAX || rate < Chaos.RATE_MIN) {
      throw usage(
          "--nodes must be at most %d, and --rate at least %d"
              .formatted(Chaos.NODES_MAX, Chaos.RATE_MIN));
    }
    ClusterSettings settings = settings(Chaos.places(nodes, kinds));
    Path folder = Scratch.newFolder(cluster.directory).toRealPath();
    log("seed " + seed + ", in " + folder);
    Chaos chaos =
        new Chaos(
            seed,
            length,
            rate,
            Optional.ofNullable(kafka).map(Address::toString),
            folder.resolve(HISTORY_FILE),
            this::log);
    if (connect == null) {
      // With this, `cluster stop` can end the nodes if this process is killed outright.
      settings.write(folder.resolve(LocalCluster.SETTINGS_FILE));
      chaos.run(new ChaosLauncher(folder, settings), nodes, kinds);
    } else {
      chaos.watch(connect.stream().map(Address::toString).toList());
    }
    log("checking the history");
    Report report = new Report(chaos.historyFile());
    if (report.passed() && !keep) {
      Folders.delete(folder);
    } else {
      log("the history and the nodes' logs are kept in " + folder);
    }
    return print(report);
  }

  private List<FaultKind> readKinds() {
    if (faults == null) {
      return List.of(FaultKind.values());
    }
    if (connect != null) {
      throw usage("with --connect, faults must come from outside: leave out --faults");
    }
    try {
      return faults.equals(List.of("none"))
          ? List.of()
          : faults.stream().map(FaultKind::named).toList();
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  /** Small nodes on free ports, unless the options say otherwise. */
  private ClusterSettings settings(int places) {
    cluster.nodes = places;
    cluster.port = Objects.requireNonNullElse(cluster.port, 0);
    cluster.coresPerNode = Objects.requireNonNullElse(cluster.coresPerNode, CORES_DEFAULT);
    cluster.memoryPerNode = Objects.requireNonNullElse(cluster.memoryPerNode, MEMORY_DEFAULT);
    ClusterSettings settings = cluster.withDefaults();
    for (Address address : settings.addresses()) {
      if (connect == null && !address.isFree()) {
        throw new CommandFailure(address + " is in use: choose another --port");
      }
    }
    return settings;
  }

  /** Puts this command's own defaults in the help of the cluster's options. */
  static final class Defaults implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      Map.of(
              "--port",
              "0",
              "--cores-per-node",
              "" + CORES_DEFAULT,
              "--memory-per-node",
              MEMORY_DEFAULT)
          .forEach((name, value) -> {
            OptionSpec option = command.findOption(name);
            String text =
                option.description()[0].replaceFirst("Default: .*", "Default: " + value + ".");
            command.remove(option).addOption(option.toBuilder().description(text).build());
          });
      return command;
    }
  }

  private Report print(Report report) {
    spec.commandLine().getOut().println(json ? report.json() : report.text());
    spec.commandLine().getOut().flush();
    return report;
  }

  private ParameterException usage(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  private void log(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}
