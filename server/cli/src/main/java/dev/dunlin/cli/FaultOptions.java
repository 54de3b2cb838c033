package dev.dunlin.cli;

import dev.dunlin.bench.Bench;
import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.faults.RecordedFaults;
import dev.dunlin.bench.tollgate.Model;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.chaos.fault.TimedFaults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The benchmark's options for the scenarios {@code faults}, {@code hour-six} and {@code true-size}.
 */
final class FaultOptions {
  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description =
          "Some of kill, pause, cut, link, slow, disk, join, rolling, outage and grow. Default: all in faults, and otherwise none.")
  @Nullable List<String> kinds;

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "How often each kind of fault comes. Default: 5.")
  int repeats = 5;

  @Option(
      names = "--down-for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "How long a fault keeps a node away. An outage lasts twice as long. Default: 15s.")
  Duration length = Duration.ofSeconds(15);

  @Option(
      names = "--fault-times",
      paramLabel = "FILE",
      description =
          "For faults with --connect: lines of Unix milliseconds and a name, which are read after the load.")
  @Nullable Path times;

  /**
   * The faults to cause here, if any. Throws an {@link IllegalArgumentException} for bad options.
   */
  Optional<TimedFaults.Plan> plan(Bench bench, boolean connects) {
    Optional<Model> model = bench.workload().scale().model();
    boolean isSteadyState = model.isPresent() || bench.tasks().isPresent();
    boolean isWanted =
        bench.workload().scenario() == Scenario.FAULTS
            || (isSteadyState && (kinds != null || times != null));
    if (!isWanted && (kinds != null || times != null)) {
      throw new IllegalArgumentException(
          "--faults and --fault-times need --scenario faults, hour-six or true-size");
    }
    if (isWanted && (bench.findsRate() || bench.probes())) {
      throw new IllegalArgumentException("faults need a fixed --rate, and no --probe");
    }
    if (isWanted && (connects != (times != null) || (connects && kinds != null))) {
      throw new IllegalArgumentException(
          "with --connect, and only then, faults come from outside: give --fault-times in place of --faults");
    }
    if (isSteadyState && kinds != null && kinds.contains("grow")) {
      throw new IllegalArgumentException(
          bench.workload().scenario().label()
              + " keeps one rate, so it cannot have the fault grow");
    }
    if (!isWanted || connects) {
      return Optional.empty();
    }
    return Optional.of(
        new TimedFaults.Plan(
            kinds == null
                ? List.of(TimedFaults.Kind.values())
                : kinds.stream().map(TimedFaults.Kind::named).toList(),
            repeats,
            length,
            model.map(shrunk -> shrunk.period().multipliedBy(3).dividedBy(4)),
            bench.workload().seed()));
  }

  FaultSource recorded() {
    return times == null ? FaultSource.NONE : new RecordedFaults(times);
  }
}
