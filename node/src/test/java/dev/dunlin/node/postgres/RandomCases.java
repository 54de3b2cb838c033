package dev.dunlin.node.postgres;

import dev.dunlin.node.TestCluster;
import dev.dunlin.testkit.RandomHistory;
import dev.dunlin.testkit.Step;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Plays the histories of consecutive seeds, several at once, and shrinks those that fail. */
public final class RandomCases {
  private static final int FAILURES_MAX = 20;
  private static final int REASON_LENGTH_MAX = 3_000;

  final Coverage coverage = new Coverage();
  final Queue<Long> failedSeeds = new ConcurrentLinkedQueue<>();
  private final TestCluster cluster;
  private final AtomicLong nextSeed;

  RandomCases(TestCluster cluster, long firstSeed) {
    this.cluster = cluster;
    nextSeed = new AtomicLong(firstSeed);
  }

  /**
   * Takes a folder for the nodes, the first seed, the number of cases, and of histories at once.
   */
  public static void main(String[] arguments) throws Exception {
    long firstSeed = Long.parseLong(arguments[1]);
    long startNanos = System.nanoTime();
    RandomCases cases;
    try (TestCluster cluster = TestCluster.start(Path.of(arguments[0]), 3)) {
      cases = new RandomCases(cluster, firstSeed);
      cases.run(Long.parseLong(arguments[2]), Integer.parseInt(arguments[3]));
    }
    System.out.printf(
        "%s%n%d cases from seeds %d to %d in %d s. Failed seeds: %s%n",
        cases.coverage,
        cases.coverage.cases(),
        firstSeed,
        cases.nextSeed.get() - 1,
        (System.nanoTime() - startNanos) / 1_000_000_000,
        cases.failedSeeds);
    System.exit(cases.failedSeeds.isEmpty() ? 0 : 1);
  }

  /** Starts histories until there have been this many cases, or too many failures. */
  void run(long cases, int historiesAtOnce) throws InterruptedException, ExecutionException {
    Callable<Void> player =
        () -> {
          try (Oracle oracle = new Oracle()) {
            while (coverage.cases() < cases && failedSeeds.size() < FAILURES_MAX) {
              play(nextSeed.getAndIncrement(), oracle);
            }
          }
          return null;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(historiesAtOnce)) {
      for (Future<Void> done : threads.invokeAll(Collections.nCopies(historiesAtOnce, player))) {
        done.get();
      }
    }
  }

  private void play(long seed, Oracle oracle) throws InterruptedException {
    List<Step> steps = RandomHistory.of(seed);
    Optional<Throwable> failure = failureOf(steps, oracle, coverage);
    if (failure.isPresent()) {
      failedSeeds.add(seed);
      System.out.printf("seed %d failed: %s%n", seed, reason(failure.get()));
      shrink(seed, steps, oracle, failure.get());
    }
    if (seed % 250 == 0) {
      System.out.printf("seed %d: %d cases so far%n", seed, coverage.cases());
    }
  }

  /** Leaves out ever shorter runs of steps, for as long as the rest still fails. */
  private void shrink(long seed, List<Step> all, Oracle oracle, Throwable first)
      throws InterruptedException {
    List<Step> steps = all;
    Throwable failure = first;
    for (int length = steps.size() / 2; length > 0; length /= 2) {
      for (int end = steps.size(); end > 0; end -= length) {
        List<Step> fewer = new ArrayList<>(steps);
        fewer.subList(Math.max(0, end - length), end).clear();
        Optional<Throwable> again = failureOf(fewer, oracle, new Coverage());
        if (again.isPresent() && kind(again.get()).equals(kind(first))) {
          steps = fewer;
          failure = again.get();
        }
      }
    }
    System.out.printf(
        "seed %d, shrunk: %s%n%s%n",
        seed, reason(failure), steps.stream().map(Step::sql).collect(Collectors.joining("\n")));
  }

  private Optional<Throwable> failureOf(List<Step> steps, Oracle oracle, Coverage counts)
      throws InterruptedException {
    try (Referee referee = new Referee(cluster, oracle, counts)) {
      referee.play(steps);
      return Optional.empty();
    } catch (AssertionError | SQLException | RuntimeException e) {
      return Optional.of(e);
    }
  }

  private static String kind(Throwable failure) {
    return failure instanceof SQLException error
        ? error.getSQLState()
        : failure.getClass().getName();
  }

  private static String reason(Throwable failure) {
    String text = failure.toString();
    return text.substring(0, Math.min(text.length(), REASON_LENGTH_MAX));
  }
}
