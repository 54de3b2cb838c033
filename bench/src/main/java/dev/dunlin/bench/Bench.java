package dev.dunlin.bench;

import dev.dunlin.bench.analyst.Analyst;
import dev.dunlin.bench.churn.Changer;
import dev.dunlin.bench.churn.Churn;
import dev.dunlin.bench.churn.ChurnFigures;
import dev.dunlin.bench.faults.FaultFigures;
import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.load.Figures;
import dev.dunlin.bench.load.Outages;
import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.load.Waits;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.client.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One run of the benchmark, from an empty cluster to its report.
 *
 * @param findsRate whether the trial's rate is only where a search starts
 * @param probes whether to time single statements beside the load
 * @param trace where to write the times of each write
 * @param tasks present in the true-size scenario
 */
public record Bench(
    Workload workload,
    Trial trial,
    boolean findsRate,
    boolean probes,
    Optional<Path> trace,
    Optional<Analyst.Plan> tasks) {
  private static final int RAMP_STEPS = 4;
  private static final Duration ENDLESS = Duration.ofDays(1);

  /** The same run, whose analyst may kill and start these nodes. */
  public Bench withNodes(Churn.Nodes nodes) {
    return new Bench(
        workload, trial, findsRate, probes, trace, tasks.map(plan -> plan.withNodes(nodes)));
  }

  /** What the generators of one run must agree on. */
  public String terms() {
    return "%d queries with the hash %x, %s, %s, seed %d, %s, search %s"
        .formatted(
            workload.queries().queries().size(),
            workload.queries().queries().toString().hashCode(),
            workload.scenario(),
            workload.scale(),
            workload.seed(),
            trial,
            findsRate);
  }

  /**
   * {@code coresMax} caps the nodes' own count of their cores, for nodes that share one machine.
   * Queries change only if there is a {@code churn}. {@code disk} gives the most bytes that the
   * nodes' folders have held, or 0.
   */
  public Report run(
      List<String> contacts,
      Rig rig,
      Optional<Churn> churn,
      FaultSource givenFaults,
      int coresMax,
      LongSupplier disk,
      Path scratch,
      Consumer<String> log)
      throws IOException, InterruptedException {
    try (Testbed testbed = new Testbed(contacts, workload, rig, scratch, log)) {
      List<NodeInfo> nodes = testbed.nodes();
      testbed.prepare();
      Optional<Analyst> analyst =
          tasks.map(plan -> testbed.hireAnalyst(plan, trial.length(), givenFaults));
      FaultSource faults = analyst.isPresent() ? analyst.get() : givenFaults;
      ramp(testbed, rig.ramp(), log);
      boolean isFirst = rig.crew().isFirst();
      Optional<Changer> changer =
          churn.filter(_ -> isFirst).map(pace -> testbed.startChanges(pace, trial.warmUp()));
      Optional<Probes> singles =
          probes && isFirst ? Optional.of(testbed.startProbes(trial.warmUp())) : Optional.empty();
      Optional<Outages> watch =
          rig.expectsFaults() && isFirst && faults.equals(FaultSource.NONE)
              ? Optional.of(testbed.watchForOutages())
              : Optional.empty();
      RateSearch.Runner runner = next -> runOne(testbed, next, faults, log);
      faults.start(trial.warmUp());
      Figures figures = findsRate ? RateSearch.search(trial, runner) : runner.run(trial);
      OptionalDouble part =
          faults.isDone() && testbed.findFailure().isEmpty()
              ? faults.startMore(trial.warmUp())
              : OptionalDouble.empty();
      if (part.isPresent()) {
        long rate = Math.max(1, Math.round(part.getAsDouble() * (double) trial.rate()));
        var _ = runner.run(new Trial(rate, trial.warmUp(), trial.length(), trial.limit(), false));
      }
      List<FaultSource.Mark> marks = faults.finish();
      long diskBytesPeak = disk.getAsLong();
      testbed.endExpiry();
      List<FaultFigures> byFault =
          marks.isEmpty() ? List.of() : FaultFigures.of(marks, testbed.times(), trial.limit());
      List<Outages.Outage> outages =
          watch.isPresent() ? testbed.finish(watch.get(), trial.limit()) : List.of();
      Map<String, Waits> statements = singles.isPresent() ? singles.get().finish() : Map.of();
      Optional<ChurnFigures> changes =
          changer.isPresent() ? Optional.of(changer.get().finish()) : Optional.empty();
      if (trace.isPresent()) {
        testbed.writeTrace(trace.get());
      }
      int cores = Math.min(coresMax, nodes.stream().mapToInt(NodeInfo::cores).sum());
      return new Report(
          workload,
          trial.limit(),
          rig.writers(),
          nodes.size(),
          cores,
          figures,
          statements,
          changes,
          outages,
          byFault,
          analyst.map(Analyst::outcomes).orElse(List.of()),
          diskBytesPeak,
          testbed.check());
    }
  }

  /** Only sends the load and the single statements. It checks nothing, so it needs no DuckDB. */
  public static void rehearse(
      Workload workload, Trial trial, List<String> contacts, Path scratch, Consumer<String> log)
      throws IOException, InterruptedException {
    try (Testbed testbed = new Testbed(contacts, workload, Rig.DEFAULT, scratch, log)) {
      testbed.prepare();
      Probes singles = testbed.startProbes(trial.warmUp());
      var _ = testbed.run(trial);
      var _ = singles.finish();
    }
  }

  /** New processes are slow until their code is compiled, and the full rate would bury them. */
  private void ramp(Testbed testbed, Duration length, Consumer<String> log)
      throws InterruptedException {
    for (int step = 1; step <= RAMP_STEPS && length.isPositive(); step++) {
      long rate = Math.max(1, trial.rate() * step / (RAMP_STEPS + 1));
      Figures figures =
          testbed.run(
              new Trial(rate, Duration.ZERO, length.dividedBy(RAMP_STEPS), trial.limit(), false));
      log.accept(
          String.format(
              Locale.ROOT,
              "ramp: %,d events/s, with p99 %,.0f ms for revisions, and %.1f cores busy",
              rate,
              figures.revisions().p99(),
              figures.cpuSeconds() / figures.seconds()));
    }
  }

  private Figures runOne(Testbed testbed, Trial next, FaultSource faults, Consumer<String> log)
      throws InterruptedException {
    log.accept(
        String.format(
            Locale.ROOT,
            "%s %,d events/s %s, after %.0f s of warm-up",
            next.isProbe() ? "probing" : "offering",
            next.rate(),
            faults.setsLength()
                ? tasks.isPresent() ? "through the analyst's tasks" : "through the faults"
                : "for %d s".formatted(Math.round((double) next.length().toMillis() / 1000)),
            (double) next.warmUp().toMillis() / 1000));
    // The hour-six scenario has its full length even if its faults end sooner.
    Duration least =
        workload.scale().model().isPresent() ? next.warmUp().plus(next.length()) : Duration.ZERO;
    Figures figures =
        testbed.run(
            faults.setsLength()
                ? new Trial(next.rate(), next.warmUp(), ENDLESS, next.limit(), false)
                : next,
            offered -> faults.isDone() && offered.compareTo(least) >= 0);
    if (findsRate) {
      log.accept(
          figures.isSustained()
              ? String.format(
                  Locale.ROOT, "  held, with p99 %,.0f ms for revisions", figures.revisions().p99())
              : "  failed: " + String.join("; ", figures.misses()));
      Optional<String> failure = testbed.findFailure();
      if (failure.isPresent()) {
        throw new BenchException("the search cannot go on: " + failure.get());
      }
    }
    return figures;
  }
}
