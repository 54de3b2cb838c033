package dev.dunlin.peers;

import dev.dunlin.bench.nexmark.Auctions;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.brokers.Brokers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.flink.util.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the comparison. */
@Command(
    name = "dunlin peers",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Runs a workload on Flink with Kafka, then on Dunlin, and prints the events per CPU-second of each.",
      "Exits with 0 only if the answers of both were right."
    })
public final class PeersCommand implements Callable<Integer> {
  /** As many brokers as nodes, and each holds every input. */
  private static final int COPIES = 3;

  private enum Suite {
    CORE,
    FULL,
    NEXMARK
  }

  @Parameters(index = "0", paramLabel = "core|full|nexmark", description = "The queries.")
  private Suite suite = Suite.CORE;

  @Parameters(index = "1..*", paramLabel = "QUERY", description = "Some of Nexmark's q0 to q8.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--count", description = "Use only the first N of Tollgate's queries.")
  private @Nullable Integer count;

  @Option(names = "--rate", description = "Events a second.")
  private long rate = 50_000;

  @Option(names = "--dunlin-rate", description = "Another rate for Dunlin, or 0 to leave it out.")
  private @Nullable Long dunlinRate;

  @Option(names = "--seconds", description = "How long to measure.")
  private int seconds = 120;

  @Option(names = "--warm-up-seconds", description = "Load before measuring starts.")
  private int warmUpSeconds = 30;

  @Option(names = "--seed", description = "The seed of the data.")
  private long seed = 1;

  @Option(names = "--cards", description = "Tollgate's cards, and as many devices.")
  private long cards = 500_000;

  @Option(names = "--history", description = "Tollgate's payments before the run.")
  private long history = 300_000;

  @Option(names = "--heap-gib", description = "Flink's heap. Dunlin's three nodes share as much.")
  private int heapGib = 15;

  @Option(names = "--flink", description = "A change to Flink's settings.")
  private Map<String, String> flinkSettings = new HashMap<>();

  @Option(names = "--flink-java", split = " ", description = "The options of Flink's JVM.")
  private List<String> flinkJava =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=3",
          "-XX:MaxTenuringThreshold=0",
          "-XX:+UseTransparentHugePages",
          "-XX:+AlwaysPreTouch");

  @Option(
      names = "--dunlin",
      split = " ",
      description = "More options for Dunlin's cluster, such as --dunlin='--epoch-millis 200'.")
  private List<String> dunlinOptions = new ArrayList<>();

  @Option(names = "--port", description = "The first of six ports on loopback.")
  private int port = 19_092;

  @Option(names = "--dir", description = "Where to make the folder for the run's files.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new PeersCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException, SQLException {
    if (rate < 1 || seconds < 1) {
      throw new IllegalArgumentException("the rate and the time must be above zero");
    }
    List<Job> jobs = jobs();
    List<PeerRun.Outcome> peers = runPeer(jobs);
    boolean isRight = peers.stream().allMatch(peer -> peer.check().problems().isEmpty());
    if (Objects.equals(dunlinRate, 0L)) {
      return isRight ? 0 : 1;
    }
    List<DunlinRun> ours = DunlinRun.of(dunlinArguments());
    for (int i = 0; i < ours.size(); i++) {
      DunlinRun run = ours.get(i);
      System.out.printf(
          "%s: Dunlin %,.0f events per CPU-second, which is %.2f x Flink + Kafka, and %.2f x Flink"
              + " alone%n  %s%n",
          jobs.get(i).name(),
          run.eventsPerCpuSecond(),
          run.eventsPerCpuSecond() / peers.get(i).jointRate(),
          run.eventsPerCpuSecond() / peers.get(i).flinkRate(),
          run.remark());
      isRight &= run.isRight();
    }
    return isRight && ours.size() == jobs.size() ? 0 : 1;
  }

  private List<Job> jobs() {
    if (suite == Suite.NEXMARK) {
      Auctions auctions = new Auctions(seed, rate);
      return auctions.queries(names).stream()
          .<Job>map(query -> new NexmarkJob(query, auctions))
          .toList();
    }
    return List.of(
        new TollgateJob(
            new Workload(tollgateQueries(), Scenario.STEADY, new Scale(cards, history), seed),
            rate));
  }

  private QuerySet tollgateQueries() {
    QuerySet all = QuerySet.named(suite == Suite.CORE ? "core" : "full");
    return count == null ? all : all.first(count);
  }

  private List<PeerRun.Outcome> runPeer(List<Job> jobs)
      throws IOException, ExecutionException, InterruptedException, SQLException {
    Path folder = Files.createTempDirectory(Files.createDirectories(directory), "peers-");
    List<String> java = new ArrayList<>(List.of("-Xms" + heapGib + "g", "-Xmx" + heapGib + "g"));
    java.addAll(flinkJava);
    List<PeerRun.Outcome> outcomes = new ArrayList<>();
    try (Brokers brokers = new Brokers(folder, COPIES, port, 1024, "");
        Flink flink = new Flink(folder, java)) {
      PeerRun peer = new PeerRun(brokers, flink, flinkSettings, folder, System.err::println);
      for (Job job : jobs) {
        outcomes.add(
            peer.run(job, rate, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(seconds)));
        print(job, outcomes.getLast());
        brokers.deleteTopics();
      }
    } finally {
      FileUtils.deleteDirectory(folder.toFile());
    }
    return outcomes;
  }

  private void print(Job job, PeerRun.Outcome peer) {
    System.out.printf(
        "%s: Flink %,.0f, Kafka %,.0f, together %,.0f events per CPU-second%n"
            + "  %,d events/s, %.1f s behind at the end, %s%,d rows of %d queries checked."
            + " Problems: %s%n",
        job.name(),
        peer.flinkRate(),
        peer.kafkaRate(),
        peer.jointRate(),
        rate,
        peer.secondsBehind(),
        peer.revisions().count() == 0
            ? ""
            : "revision p99 %,.0f ms, ".formatted(peer.revisions().p99()),
        peer.check().rowsCompared(),
        peer.check().queries(),
        peer.check().problems());
  }

  private List<String> dunlinArguments() {
    String workload =
        suite == Suite.NEXMARK
            ? "nexmark " + String.join(" ", names)
            : "bench --json --set %s --count %d --cards %d --history %d"
                .formatted(
                    tollgateQueries().name(), tollgateQueries().queries().size(), cards, history);
    String options =
        " --rate %d --warm-up %ds --for %ds --seed %d --nodes %d --cores-per-node 1 --memory-per-node %dm --port %d --dir"
            .formatted(
                Objects.requireNonNullElse(dunlinRate, rate),
                warmUpSeconds,
                seconds,
                seed,
                COPIES,
                (heapGib << 10) / COPIES,
                port);
    List<String> arguments = new ArrayList<>(List.of((workload + options).split(" +", -1)));
    arguments.add(directory.toString());
    arguments.addAll(dunlinOptions);
    return arguments;
  }
}
