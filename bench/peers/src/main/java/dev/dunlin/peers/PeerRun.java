package dev.dunlin.peers;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.load.Waits;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Pace;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.brokers.Brokers;
import dev.dunlin.core.Lists;
import dev.dunlin.peers.flink.Plan;
import dev.dunlin.peers.flink.Progress;
import dev.dunlin.peers.flink.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs jobs on Flink and Kafka, at a fixed rate. */
record PeerRun(
    Brokers brokers, Flink flink, Map<String, String> settings, Path folder, Consumer<String> log) {
  /** Flink tells no reader when a result is complete, so it counts as such after this silence. */
  private static final Duration QUIET = Duration.ofSeconds(6);

  private static final Duration STALL = Duration.ofMinutes(5);

  /**
   * @param flinkRate events per CPU-second of Flink's process
   * @param kafkaRate events per CPU-second of the three brokers
   * @param secondsBehind how much of the input Flink had not read at the end
   */
  record Outcome(
      double flinkRate, double kafkaRate, double secondsBehind, Waits revisions, PeerCheck check) {
    double jointRate() {
      return 1 / (1 / flinkRate + 1 / kafkaRate);
    }
  }

  private record Usage(
      long events, long rowsToRead, long rowsRead, double flinkSeconds, double kafkaSeconds) {}

  private record Probe(long cents, long plannedMillis) {}

  Outcome run(Job job, long rate, Duration warmUp, Duration length)
      throws IOException, ExecutionException, InterruptedException, SQLException {
    try (Topics topics = new Topics(job, brokers)) {
      log.accept(job.name() + ": planning and loading in Flink");
      flink.start(plan(job, topics));
      job.initial().forEach(topics::send);
      awaitResults(topics);

      log.accept(job.name() + ": offering " + rate + " events/s");
      Pace pace = new Pace(rate);
      pace.run(warmUp, (from, to, _) -> job.inputs(from, to).forEach(topics::send));
      Usage before = measure(pace, topics);
      List<Probe> probes = new ArrayList<>();
      pace.run(
          length,
          (from, to, plannedNanos) -> {
            long lateMillis = (System.nanoTime() - plannedNanos) / 1_000_000;
            probes.add(new Probe(to, System.currentTimeMillis() - lateMillis));
            job.inputs(from, to).forEach(topics::send);
          });
      Usage after = measure(pace, topics);

      log.accept(job.name() + ": checking Flink's answers");
      job.closing(pace.sent()).forEach(topics::send);
      awaitResults(topics);
      Map<String, Sample> samples = flink.stop();
      double events = (double) (after.events() - before.events());
      // If Flink is behind, only what it has read counts for it.
      double eventsPerRow = events / (double) (after.rowsToRead() - before.rowsToRead());
      return new Outcome(
          eventsPerRow
              * (double) (after.rowsRead() - before.rowsRead())
              / (after.flinkSeconds() - before.flinkSeconds()),
          events / (after.kafkaSeconds() - before.kafkaSeconds()),
          eventsPerRow * (double) (after.rowsToRead() - after.rowsRead()) / (double) rate,
          waits(probes, samples),
          PeerCheck.of(job, pace.sent(), samples, Files.createTempDirectory(folder, "check")));
    }
  }

  private Plan plan(Job job, Topics topics) {
    Map<String, String> all = new HashMap<>(settings);
    all.put("execution.checkpointing.dir", folder.resolve("checkpoints").toUri().toString());
    return new Plan(
        Lists.concat(topics.definitions(), job.sharedViews()),
        job.selects(),
        job.checked().stream().map(StandingQuery::name).collect(Collectors.toSet()),
        all);
  }

  private Usage measure(Pace pace, Topics topics) throws IOException {
    return new Usage(
        pace.sent(),
        topics.rowsToRead(),
        flink.progress().rowsRead(),
        flink.cpuSeconds(),
        brokers.cpuSeconds());
  }

  private void awaitResults(Topics topics) throws IOException, InterruptedException {
    Progress last = flink.progress();
    Duration silence = Duration.ZERO;
    while (silence.compareTo(QUIET) < 0 || last.rowsRead() < topics.rowsToRead()) {
      Thread.sleep(Duration.ofSeconds(1));
      Progress now = flink.progress();
      silence = now.equals(last) ? silence.plusSeconds(1) : Duration.ZERO;
      last = now;
      if (now.rowsRead() > topics.rowsToRead()) {
        throw new BenchException("Flink reads a topic more than once: its plan is not shared");
      }
      if (silence.compareTo(STALL) > 0) {
        throw new BenchException("Flink has stopped reading");
      }
    }
  }

  private static Waits waits(List<Probe> probes, Map<String, Sample> samples) {
    if (!samples.containsKey(TollgateJob.PROBED_QUERY)) {
      return Waits.of(List.of());
    }
    Sample sample = requireNonNull(samples.get(TollgateJob.PROBED_QUERY));
    return Waits.of(
        probes.stream()
            .map(probe ->
                Duration.ofMillis(
                    sample
                            .probeMillis(probe.cents())
                            .orElseThrow(() -> new BenchException("a revision never showed"))
                        - probe.plannedMillis()))
            .toList());
  }
}
