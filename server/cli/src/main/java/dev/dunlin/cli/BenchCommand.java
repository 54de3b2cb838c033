package dev.dunlin.cli;

import static java.util.Objects.requireNonNullElse;

import dev.dunlin.bench.Bench;
import dev.dunlin.bench.Report;
import dev.dunlin.bench.churn.Churn;
import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.support.DiskWatch;
import dev.dunlin.bench.tollgate.Model;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.TrueSize;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.chaos.fault.Launcher;
import dev.dunlin.chaos.fault.TimedFaults;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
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
  private static final Duration LENGTH_DEFAULT = Duration.ofMinutes(2);
  private static final Duration WARM_UP_DEFAULT = Duration.ofSeconds(15);
  private static final Duration CHANGE_GAP_DEFAULT = Duration.ofSeconds(1);
  private static final int FULL_MINUTES_DEFAULT = 4;
  private static final Duration TRUE_SIZE_LENGTH_DEFAULT = Duration.ofMinutes(20);
  private static final Duration HOUR_SIX_LIFETIMES = Duration.ofMinutes(1);

  @Spec CommandSpec spec;

  @Option(
      names = "--set",
      paramLabel = "core|full",
      description =
          "The queries: 3 or 3,000. Default: core, or full with --count, in hour-six and in true-size.")
  @Nullable String set;

  @Option(
      names = "--queries",
      paramLabel = "FILE",
      description = "CREATE MATERIALIZED VIEW statements to use in place of the set.")
  @Nullable Path queries;

  @Option(names = "--count", paramLabel = "N", description = "Use only the first N queries.")
  @Nullable Integer count;

  /**
   * Measures the cost of subscribers, and gains no speed. It is off because the standard workload
   * follows only some views. Turn it on to size a cluster whose views are all followed. See
   * journal/last-comparisons-of-format-7.md.
   */
  @Option(names = "--subscribe-all", description = "Give every view a subscriber.")
  boolean subscribesAll;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "steady, hot-root, drift, storm, churn, faults, hour-six or true-size. Default: steady.")
  String scenario = "steady";

  @Option(
      names = "--change-every",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The time between query changes. Default: 1s in churn, and none in hour-six.")
  @Nullable Duration changeGap;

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
      description =
          "How long to measure. Default: 120s, 4m in hour-six, and in true-size 20m before the tasks.")
  @Nullable Duration length;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Load before measuring starts. Default: 15s.")
  @Nullable Duration warmUp;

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
      description =
          "Cards, and as many devices. Default: 10000000, or in hour-six one for each 540 kept payments.")
  @Nullable Long cards;

  @Option(
      names = "--history",
      paramLabel = "N",
      description = "Payments loaded before the run. Default: 5000000.")
  @Nullable Long history;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "Let payments expire after this long. Needs --history 0. In hour-six it stands for six hours, and the default is 3m.")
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

  @Option(
      names = "--node-jars",
      paramLabel = "DIR",
      description =
          "Run the local nodes from another build: a package's lib folder, or a folder in a checkout's .build.")
  @Nullable Path nodeJars;

  @Option(names = "--json", description = "Print the figures as one line of JSON.")
  boolean json;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write when each write was planned, saved and shown, as CSV.")
  @Nullable Path trace;

  @Mixin RigOptions rigOptions;
  @Mixin FaultOptions faultOptions;
  @Mixin TrueSizeOptions trueSizeOptions;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Bench bench = Usage.check(spec, this::readOptions);
    Optional<Churn> churn = Usage.check(spec, () -> readChurn(bench.workload().scenario()));
    Rig alone = Usage.check(spec, () -> rigOptions.read(connect != null, findRate));
    Optional<TimedFaults.Plan> plan =
        Usage.check(spec, () -> faultOptions.plan(bench, connect != null));
    cluster.nodeJars = Usage.check(spec, this::readNodeJars);
    Report report;
    try (Crew crew = rigOptions.gather(bench.terms());
        Scratch scratch = new Scratch(cluster.directory, this::log)) {
      boolean hasFaults =
          plan.isPresent() || faultOptions.times != null || bench.tasks().isPresent();
      Rig rig = (hasFaults ? alone.expectingFaults() : alone).with(crew);
      report =
          connect == null
              ? runLocally(bench, rig, churn, plan, scratch)
              : bench.run(
                  connect.stream().map(Address::toString).toList(),
                  rig,
                  churn,
                  rigOptions.place == 0 ? faultOptions.recorded() : FaultSource.NONE,
                  Integer.MAX_VALUE,
                  () -> 0,
                  scratch.folder(),
                  this::log);
    } catch (BenchException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    if (rigOptions.place == 0) {
      spec.commandLine().getOut().println(json ? report.json() : report.text());
    }
    spec.commandLine().getOut().flush();
    return report.passed() ? 0 : 1;
  }

  private Report runLocally(
      Bench bench, Rig rig, Optional<Churn> churn, Optional<TimedFaults.Plan> plan, Scratch scratch)
      throws IOException, InterruptedException {
    Scale scale = bench.workload().scale();
    boolean isHourSix = scale.model().isPresent();
    if (isHourSix) {
      cluster.keepChanges = requireNonNullElse(cluster.keepChanges, HOUR_SIX_LIFETIMES);
      cluster.rememberWrites = requireNonNullElse(cluster.rememberWrites, HOUR_SIX_LIFETIMES);
    }
    boolean isTrueSize = scale.trueSize().isPresent();
    if (isTrueSize) {
      trueSizeOptions.shape(cluster);
    }
    boolean isHeavy =
        isHourSix ? scale.isFull() : plan.isEmpty() && scale.cards() >= Scale.FULL.cards();
    int nodes = cluster.withDefaults().nodes();
    int cores = Runtime.getRuntime().availableProcessors();
    // Only these two report the disk, and listing the files of many nodes is work.
    try (DiskWatch disk = isHourSix || isTrueSize ? new DiskWatch(scratch.clusterFolder()) : null) {
      LongSupplier peak = disk == null ? () -> 0 : disk::peakBytes;
      if (plan.isPresent()) {
        Launcher launcher = scratch.launcher(cluster, plan.get().places(nodes), isHeavy);
        try (TimedFaults faults =
            new TimedFaults(plan.get(), launcher, nodes, scratch.folder(), this::log)) {
          return bench.run(
              faults.found(), rig, churn, faults, cores, peak, scratch.folder(), this::log);
        }
      }
      LocalCluster local =
          isHeavy ? scratch.startRoomyCluster(cluster) : scratch.startCluster(cluster);
      ClusterSettings settings = local.settings();
      log(
          "started %d nodes from port %d, each with %d cores and a heap of %s"
              .formatted(
                  settings.nodes(),
                  settings.port(),
                  settings.coresPerNode(),
                  settings.memoryPerNode()));
      return bench
          .withNodes(new LocalNodes(local))
          .run(
              local.addresses(),
              rig,
              churn.map(pace -> pace.withNodes(new LocalNodes(local))),
              FaultSource.NONE,
              cores,
              peak,
              scratch.folder(),
              this::log);
    }
  }

  private Bench readOptions() throws IOException {
    Scenario chosen = Scenario.named(scenario);
    if (chosen == Scenario.TRUE_SIZE) {
      return readTrueSize();
    }
    if (trueSizeOptions.areGiven()) {
      throw new IllegalArgumentException(
          "--shards, --share, --tasks, --patience and --late-retention need --scenario true-size");
    }
    if (rate == null && !findRate) {
      throw new IllegalArgumentException("give a --rate, or --find-rate");
    }
    if (probe && (findRate || chosen == Scenario.CHURN)) {
      throw new IllegalArgumentException(
          "--probe needs a fixed --rate, and a scenario other than churn");
    }
    Trial trial =
        new Trial(
            requireNonNullElse(rate, SEARCH_START_RATE),
            requireNonNullElse(warmUp, WARM_UP_DEFAULT),
            requireNonNullElse(length, LENGTH_DEFAULT),
            limit,
            false);
    if (chosen == Scenario.HOUR_SIX) {
      return readHourSix(trial.rate());
    }
    long cardCount = requireNonNullElse(cards, Scale.FULL.cards());
    long payments = requireNonNullElse(history, Scale.FULL.history());
    Scale scale =
        fleetPayments == null
            ? new Scale(cardCount, payments)
            : new Scale(cardCount, payments, fleetPayments);
    Workload workload =
        new Workload(
            readQueries(count == null ? "core" : "full"),
            chosen,
            scale.keeping(Optional.ofNullable(retention)),
            seed);
    return new Bench(
        workload, trial, findRate, probe, Optional.ofNullable(trace), Optional.empty());
  }

  /** Its warm-up is the time in which the table fills. */
  private Bench readHourSix(long eventsPerSecond) throws IOException {
    if (findRate
        || rigOptions.ramp.isPositive()
        || Stream.of(warmUp, history, fleetPayments).anyMatch(Objects::nonNull)) {
      throw new IllegalArgumentException(
          "hour-six fills an empty table at a fixed --rate, so it takes no --find-rate, --ramp, --warm-up, --history or --fleet-payments");
    }
    Duration kept =
        requireNonNullElse(retention, Model.SIX_HOURS_DEFAULT).truncatedTo(ChronoUnit.SECONDS);
    Model model = new Model(kept, eventsPerSecond * kept.toSeconds());
    return new Bench(
        new Workload(
            readQueries("full").shortenedFor(model),
            Scenario.HOUR_SIX,
            Scale.of(model, requireNonNullElse(cards, model.cards())),
            seed),
        new Trial(
            eventsPerSecond,
            kept,
            requireNonNullElse(length, model.period().multipliedBy(FULL_MINUTES_DEFAULT)),
            limit,
            false),
        false,
        probe,
        Optional.ofNullable(trace),
        Optional.empty());
  }

  private Bench readTrueSize() throws IOException {
    if (findRate
        || probe
        || Stream.of(cards, history, fleetPayments, retention, changeGap)
            .anyMatch(Objects::nonNull)) {
      throw new IllegalArgumentException(
          "true-size is sized by --shards and --share, and takes no --find-rate, --probe, --cards, --history, --fleet-payments, --retention or --change-every");
    }
    TrueSize size = trueSizeOptions.size();
    return new Bench(
        new Workload(readQueries("full"), Scenario.TRUE_SIZE, Scale.of(size), seed),
        new Trial(
            requireNonNullElse(rate, size.rate()),
            requireNonNullElse(warmUp, WARM_UP_DEFAULT),
            requireNonNullElse(length, TRUE_SIZE_LENGTH_DEFAULT),
            limit,
            false),
        false,
        false,
        Optional.ofNullable(trace),
        Optional.of(trueSizeOptions.plan()));
  }

  private Optional<Path> readNodeJars() {
    if (nodeJars != null && connect != null) {
      throw new IllegalArgumentException("--node-jars is for a local cluster, not for --connect");
    }
    return Optional.ofNullable(nodeJars).map(NodeJvm::checkBuild);
  }

  private Optional<Churn> readChurn(Scenario chosen) {
    Churn churn =
        new Churn(
            requireNonNullElse(changeGap, CHANGE_GAP_DEFAULT),
            chosen == Scenario.CHURN ? killGap : Duration.ZERO,
            Optional.empty());
    return chosen == Scenario.CHURN || (chosen == Scenario.HOUR_SIX && changeGap != null)
        ? Optional.of(churn)
        : Optional.empty();
  }

  private QuerySet readQueries(String usualSet) throws IOException {
    QuerySet all = QuerySet.named(requireNonNullElse(set, usualSet));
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
