package dev.dunlin.backup;

import dev.dunlin.client.Login;
import dev.dunlin.client.NodeChannel;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.serve.direct.BackupCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The members of one cluster, and calls that go on to another member when one fails. */
final class Members implements AutoCloseable {
  /** A node that says nothing for this long counts as dead. It answers pings while it works. */
  private static final Duration SILENCE_MAX = Duration.ofSeconds(5);

  /** How long one call is tried again. A failover or a restart takes far less. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A member that has failed is asked last for this long. */
  private static final Duration DISTRUST = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Of a try that fails, only so much counts against the patience, since a job may be long. */
  private static final Duration TRY_COUNTED_MAX = Duration.ofSeconds(20);

  /** A job keeps one core busy, and more at once would raise the live p99. */
  private static final int CORES_FOR_EACH_JOB = 8;

  interface Step<T> {
    T run() throws InterruptedException;
  }

  interface Task<T> {
    T runOn(Member member) throws InterruptedException;
  }

  /** One node. It connects again whenever its connection has broken. */
  final class Member {
    final String address;
    private final Semaphore turns = new Semaphore(0, true);
    private int taskCount;
    private @Nullable NodeChannel channel;
    private volatile long failedAtNanos = System.nanoTime() - DISTRUST.toNanos();

    private Member(String address) {
      this.address = address;
    }

    <T> CompletableFuture<T> ask(BackupCall<T> call) {
      return channel()
          .call(WireWriter.encode(call.request()))
          .thenApply(answer -> call.answer().apply(new WireReader(answer.array())));
    }

    /** Waits until the node has room for one more job. */
    <T> T inTurn(Step<T> job) throws InterruptedException {
      turns.acquire();
      try {
        return job.run();
      } finally {
        turns.release();
      }
    }

    private synchronized NodeChannel channel() {
      if (channel == null || channel.isBroken()) {
        channel = new NodeChannel(address, login, SILENCE_MAX, cluster);
      }
      return channel;
    }

    private synchronized void close() {
      if (channel != null) {
        channel.close();
      }
    }
  }

  private final Optional<Login> login;
  private final Consumer<String> report;
  private final Set<String> reported = ConcurrentHashMap.newKeySet();
  private final AtomicLong cluster = new AtomicLong();
  private final List<Member> all;
  private int turn;

  /** Learns the other members from those that are given. Throws if none of them answers. */
  Members(List<String> given, Optional<Login> login, Consumer<String> report)
      throws InterruptedException {
    this.report = report;
    this.login = login;
    Map<NodeId, Member> byId = new TreeMap<>();
    List<NodeInfo> reports = new ArrayList<>();
    StringJoiner failures = new StringJoiner("; ");
    for (String address : given) {
      Member member = new Member(address);
      try {
        NodeInfo info = await(member.channel().status());
        if (info.rosterNumber() == 0) {
          failures.add(address + " does not know its cluster yet");
        } else if (byId.putIfAbsent(info.node(), member) == null) {
          reports.add(info);
          continue;
        }
      } catch (SqlException error) {
        failures.add(error.getMessage());
      }
      member.close();
    }
    reports.stream()
        .max(Comparator.comparingLong(NodeInfo::rosterNumber))
        .orElseThrow(() -> new BackupException(failures.toString()))
        .roster()
        .forEach(member -> byId.putIfAbsent(member.node(), new Member(member.address())));
    all = List.copyOf(byId.values());
    int jobsOfOne = Math.ceilDiv(reports.getFirst().cores(), CORES_FOR_EACH_JOB);
    all.forEach(member -> member.turns.release(jobsOfOne));
  }

  List<Member> all() {
    return all;
  }

  /** Makes a call that any member can answer. */
  <T> T call(BackupCall<T> call) throws InterruptedException {
    return call(member -> await(member.ask(call)), this::all, Optional.empty(), Members::isPassing);
  }

  /**
   * Gives a task to the candidates until one has done it, first to a {@code preferred} address. It
   * throws an error that is not {@code worthRetrying}, and the last error once no candidate is left
   * or its patience is over.
   */
  <T> T call(
      Task<T> task,
      Supplier<List<Member>> candidates,
      Optional<String> preferred,
      Predicate<SqlException> worthRetrying)
      throws InterruptedException {
    long spentNanos = 0;
    while (true) {
      long startNanos = System.nanoTime();
      Member member = take(candidates.get(), preferred);
      try {
        return task.runOn(member);
      } catch (SqlException error) {
        member.failedAtNanos = System.nanoTime();
        spentNanos +=
            Math.min(System.nanoTime() - startNanos, TRY_COUNTED_MAX.toNanos()) + PAUSE.toNanos();
        if (!worthRetrying.test(error) || spentNanos > PATIENCE.toNanos()) {
          throw error;
        }
        if (reported.add(error.getMessage())) {
          report.accept("trying again: " + error.getMessage());
        }
      } finally {
        giveBack(member);
      }
      Thread.sleep(PAUSE);
    }
  }

  /** Whether the same call may succeed later, or on another node. */
  static boolean isPassing(SqlException error) {
    return error.state().startsWith("53")
        || List.of(SqlState.UNAVAILABLE, SqlState.CONNECTION_FAILURE, SqlState.OUTCOME_UNKNOWN)
            .contains(error.state());
  }

  static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    }
  }

  @Override
  public void close() {
    all.forEach(Member::close);
  }

  /** The least busy of those that have not failed lately, or else the one that failed first. */
  private synchronized Member take(List<Member> candidates, Optional<String> preferred) {
    long nowNanos = System.nanoTime();
    List<Member> rotated = new ArrayList<>(candidates);
    Collections.rotate(rotated, -turn++);
    Member chosen =
        Collections.min(
            rotated,
            Comparator.<Member>comparingLong(
                    member -> Math.max(member.failedAtNanos - nowNanos, -DISTRUST.toNanos()))
                .thenComparing(member -> !preferred.equals(Optional.of(member.address)))
                .thenComparingInt(member -> member.taskCount));
    chosen.taskCount++;
    return chosen;
  }

  private synchronized void giveBack(Member member) {
    member.taskCount--;
  }
}
