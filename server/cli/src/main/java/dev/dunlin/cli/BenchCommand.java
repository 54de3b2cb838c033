package dev.dunlin.cli;

import dev.dunlin.bench.Bench;
import dev.dunlin.bench.Report;
import dev.dunlin.bench.churn.Churn;
import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.chaos.fault.Launcher;
import dev.dunlin.chaos.fault.TimedFaults;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Outside scripts and recorded figures depend on this command line: add to it, and change nothing.
 */
@Command(
    name = "bench",
    description = {
      "Runs the Tollgate workload at a fixed rate, and checks the answers against DuckDB.",
      "Exits with 0 only if the rate was sustained and the answers were right. Without --connect it starts a local cluster in a new folder, inside --dir if that is given, with heaps sized from the machine's memory, and removes it at the end."
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class BenchCommand implements Callable<Integer> {
  private static final long SEARCH_START_RATE = 10_000;

  @Spec CommandSpec spec;

  @Option(
      names = "--set",
      paramLabel = "core|full",
      description = "The queries: 3 or 3,000. Default: core, or full with --count.")
  @Nullable String set;

  @Option(
      names = "--queries",
      paramLabel = "FILE",
      description = "CREATE MATERIALIZED VIEW statements to use in place of the set.")
  @Nullable Path queries;

  @Option(names = "--count", paramLabel = "N", description = "Use only the first N queries.")
  @Nullable Integer count;

  /**
   * Measures the cost of subscribers, and gains no speed: 3,000 queries held 200,000 events/s with
   * it, and 440,000 without (docs/performance.md). It is off because the standard workload follows
   * only some views. Turn it on to size a cluster whose views are all followed. It has no journal
   * entry.
   */
  @Option(names = "--subscribe-all", description = "Give every view a subscriber.")
  boolean subscribesAll;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "steady, hot-root, drift, storm, churn or faults. Default: steady.")
  String scenario = "steady";

  @Option(
      names = "--change-every",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "1s",
      description = "In churn, the time between query changes. Default: 1s.")
  Duration changeGap;

  @Option(
      names = "--kill-every",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "60s",
      description =
          "In churn, the time between kills of 5%% of the nodes, or 0 for none. With --connect there are none. Default: 60s.")
  Duration killGap;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events a second. With --find-rate, where the search starts.")
  @Nullable Long rate;

  @Option(names = "--find-rate", description = "Search for the highest sustained rate.")
  boolean findRate;

  /**
   * Adds the times of single statements to the report. It is off because they are extra load, whose
   * cost was not measured. Turn it on when those times matter. See journal/lookups.md.
   */
  @Option(
      names = "--probe",
      description =
          "Also time single INSERTs and lookups by key through JDBC, 20 a second of each kind on each node.")
  boolean probe;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "120s",
      description = "How long to measure. Default: 120s.")
  Duration length;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "15s",
      description = "Load before measuring starts. Default: 15s.")
  Duration warmUp;

  @Option(
      names = "--p99",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      defaultValue = "2s",
      description = "The limit for p99 freshness. Default: 2s.")
  Duration limit;

  @Option(names = "--seed", paramLabel = "S", description = "The seed of the data. Default: 1.")
  long seed = 1;

  @Option(
      names = "--cards",
      paramLabel = "N",
      description = "Cards, and as many devices. Default: 10000000.")
  long cards = Scale.FULL.cards();

  @Option(
      names = "--history",
      paramLabel = "N",
      description = "Payments loaded before the run. Default: 5000000.")
  long history = Scale.FULL.history();

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Let payments expire after this long. Needs --history 0.")
  @Nullable Duration retention;

  @Option(
      names = "--fleet-payments",
      paramLabel = "N",
      description =
          "Payments of the history that each fleet card has. Default: 20000 at full scale.")
  @Nullable Long fleetPayments;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Nodes of a running cluster. The tables of an earlier run there are dropped.")
  @Nullable List<Address> connect;

  @Option(names = "--json", description = "Print the figures as one line of JSON.")
  boolean json;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write when each write was planned, saved and shown, as CSV.")
  @Nullable Path trace;

  @Mixin RigOptions rigOptions;
  @Mixin FaultOptions faultOptions;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Bench bench = Usage.check(spec, this::readOptions);
    Churn churn = Usage.check(spec, () -> new Churn(changeGap, killGap, Optional.empty()));
    Rig alone = Usage.check(spec, () -> rigOptions.read(connect != null, findRate));
    Optional<TimedFaults.Plan> plan =
        Usage.check(spec, () -> faultOptions.plan(bench, connect != null));
    Report report;
    try (Crew crew = rigOptions.gather(bench.terms());
        Scratch scratch = new Scratch(cluster.directory, this::log)) {
      Rig rig =
          (bench.workload().scenario() == Scenario.FAULTS ? alone.expectingFaults() : alone)
              .with(crew);
      int cores = Runtime.getRuntime().availableProcessors();
      if (plan.isPresent()) {
        int nodes = cluster.withDefaults().nodes();
        Launcher launcher = scratch.launcher(cluster, plan.get().places(nodes));
        try (TimedFaults faults =
            new TimedFaults(plan.get(), launcher, nodes, scratch.folder(), this::log)) {
          report =
              bench.run(faults.found(), rig, churn, faults, cores, scratch.folder(), this::log);
        }
      } else if (connect == null) {
        LocalCluster local =
            cards < Scale.FULL.cards()
                ? scratch.startCluster(cluster)
                : scratch.startRoomyCluster(cluster);
        ClusterSettings settings = local.settings();
        log(
            "started %d nodes from port %d, each with %d cores and a heap of %s"
                .formatted(
                    settings.nodes(),
                    settings.port(),
                    settings.coresPerNode(),
                    settings.memoryPerNode()));
        report =
            bench.run(
                local.addresses(),
                rig,
                churn.withNodes(new LocalNodes(local)),
                FaultSource.NONE,
                cores,
                scratch.folder(),
                this::log);
      } else {
        report =
            bench.run(
                connect.stream().map(Address::toString).toList(),
                rig,
                churn,
                rigOptions.place == 0 ? faultOptions.recorded() : FaultSource.NONE,
                Integer.MAX_VALUE,
                scratch.folder(),
                this::log);
      }
    } catch (BenchException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    if (rigOptions.place == 0) {
      spec.commandLine().getOut().println(json ? report.json() : report.text());
    }
    spec.commandLine().getOut().flush();
    return report.passed() ? 0 : 1;
  }

  private Bench readOptions() throws IOException {
    Workload workload =
        new Workload(
            readQueries(),
            Scenario.named(scenario),
            (fleetPayments == null
                    ? new Scale(cards, history)
                    : new Scale(cards, history, fleetPayments))
                .keeping(Optional.ofNullable(retention)),
            seed);
    if (rate == null && !findRate) {
      throw new IllegalArgumentException("give a --rate, or --find-rate");
    }
    if (probe && (findRate || workload.scenario() == Scenario.CHURN)) {
      throw new IllegalArgumentException(
          "--probe needs a fixed --rate, and a scenario other than churn");
    }
    return new Bench(
        workload,
        new Trial(rate == null ? SEARCH_START_RATE : rate, warmUp, length, limit, false),
        findRate,
        probe,
        Optional.ofNullable(trace));
  }

  private QuerySet readQueries() throws IOException {
    QuerySet all = QuerySet.named(Objects.requireNonNullElse(set, count == null ? "core" : "full"));
    if (queries != null) {
      all = QuerySet.read(queries);
    }
    all = subscribesAll ? all.withAllSubscribed() : all;
    return count == null ? all : all.first(count);
  }

  /** Progress goes to standard error, so that standard output is only the figures. */
  private void log(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }

  private record LocalNodes(LocalCluster cluster) implements Churn.Nodes {
    @Override
    public List<String> addresses() {
      return cluster.addresses();
    }

    @Override
    public void kill(String address) {
      cluster.members().stream()
          .filter(node -> node.address().toString().equals(address))
          .forEach(NodeProcess::kill);
    }

    @Override
    public void restart() throws IOException, InterruptedException {
      cluster.restart();
    }
  }
}
