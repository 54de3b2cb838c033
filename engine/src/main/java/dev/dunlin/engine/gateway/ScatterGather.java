package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every shard, or those of some keys, one question about one version, and collects the
 * answers.
 */
final class ScatterGather {

  /** Puts away the parts of an answer that is too large to hold. */
  interface Overflow {
    /** Called on the event loop. The shard goes on once the future has completed, on any thread. */
    CompletableFuture<?> take(List<Tagged> part);
  }

  /** One question under way. */
  static final class Gather {
    private final long version;
    private final Question question;
    private final Optional<LongColumn> homes;
    private final long askedAtMillis;
    private final Consumer<List<Tagged>> done;
    private final Consumer<SqlException> failed;
    private final Map<ShardId, List<Tagged>> answers = new TreeMap<>();
    private final Allowance allowance;

    private final Map<ShardId, Integer> partsReceived = new HashMap<>();
    private @Nullable Overflow overflow;

    /** How many shards it was last sent to. */
    private int askedCount;

    private Gather(
        long version,
        Question question,
        Optional<LongColumn> homes,
        long askedAtMillis,
        Consumer<List<Tagged>> done,
        Consumer<SqlException> failed,
        Allowance allowance) {
      this.allowance = allowance;
      this.version = version;
      this.question = question;
      this.homes = homes;
      this.askedAtMillis = askedAtMillis;

      this.done = done;
      this.failed = failed;
    }
  }

  /** So many questions of reads and subscribers may be under way. The rest wait. */
  private static final int OPEN_MAX = 128;

  private static final long PART_BYTES_MAX = 8 << 20;

  private static final long LONG_MILLIS = 200;

  /** A session in which a message was lost has ended by then. */
  private static final long WITHDRAWAL_MILLIS = 60_000;

  private record Withdrawn(long ticket, long atMillis) {}

  private final GatewayContext gatewayContext;
  private final Map<Long, Gather> open = new LinkedHashMap<>();

  /** The open questions, but for the queries that have been found to be long. */
  private final Set<Gather> counted = new HashSet<>();

  /** The queries among those, the oldest first. */
  private final SequencedSet<Gather> youngQueries = new LinkedHashSet<>();

  /** On a guest, whose questions outlive its session on the shards. The oldest comes first. */
  private final Deque<Withdrawn> withdrawn = new ArrayDeque<>();

  /** The answers that have come and are not done with. Queries give theirs back on any thread. */
  private final MemoryAccount held;

  ScatterGather(GatewayContext gatewayContext) {
    this.gatewayContext = gatewayContext;
    held = gatewayContext.memory.of(MemoryUse.ANSWERS);
  }

  /** Long queries do not count, or a crowd of them would keep everybody else's reads out. */
  boolean hasRoom() {
    if (counted.size() >= OPEN_MAX) {
      long longSinceMillis = gatewayContext.nowMillis() - LONG_MILLIS;
      while (!youngQueries.isEmpty() && youngQueries.getFirst().askedAtMillis <= longSinceMillis) {
        counted.remove(youngQueries.removeFirst());
      }
    }
    return counted.size() < OPEN_MAX;
  }

  /** Goes on counting an answer against the node's memory, until {@code used} completes. */
  void hold(List<Tagged> answer, CompletableFuture<?> used) {
    long bytes = answer.stream().mapToLong(Tagged::heapBytes).sum();
    held.add(bytes);
    var _ = used.whenComplete((_, _) -> held.add(-bytes));
  }

  /** Calls one of the two, once, unless the returned ticket is cancelled first. */
  long ask(
      long version, Question question, Consumer<List<Tagged>> done, Consumer<SqlException> failed) {
    return ask(version, question, Optional.empty(), done, failed);
  }

  /** The same. If {@code homes} are given, only the shards that hold those hashes are asked. */
  long ask(
      long version,
      Question question,
      Optional<LongColumn> homes,
      Consumer<List<Tagged>> done,
      Consumer<SqlException> failed) {
    long ticket = gatewayContext.newTicket();
    Gather gather =
        new Gather(
            version, question, homes, gatewayContext.nowMillis(), done, failed, newAllowance());
    open.put(ticket, gather);
    counted.add(gather);
    if (question instanceof Question.Rows) {
      youngQueries.add(gather);
    }
    send(ticket, gather);
    return ticket;
  }

  /**
   * Asks for rows of any size, each marked with its shard. {@code done} gets those that did not go
   * to {@code overflow}.
   */
  long askInParts(
      long version,
      List<Rel> fragments,
      Optional<LongColumn> homes,
      Overflow overflow,
      Consumer<List<Tagged>> done,
      Consumer<SqlException> failed) {
    // Each shard may have a part on its way, or hold its last.
    long partBytes =
        Math.clamp(
            gatewayContext.memory.answerBytesMax()
                / 4
                / gatewayContext.place().ring().roster().shards().size(),
            1,
            PART_BYTES_MAX);
    long ticket = ask(version, new Question.Rows(fragments, partBytes), homes, done, failed);
    requireNonNull(open.get(ticket)).overflow = overflow;
    return ticket;
  }

  /** Forgets a question, and says whether it was still open. */
  boolean cancel(long ticket) {
    return withdraw(ticket) != null;
  }

  /**
   * A version is the same under every roster, so the answers that have come still count, unless
   * their shard has split. Only the others are asked again. A shard cannot go on from a part, so
   * such a question fails as one would whose version is gone, and its asker starts afresh. On a
   * guest the term may have gone on, so that a first part is lost and its shard waits.
   */
  void resend() {
    for (Withdrawn each : withdrawn) {
      requireNonNull(gatewayContext.cluster()).broadcast(withdrawalOf(each.ticket()));
    }
    for (long ticket : List.copyOf(open.keySet())) {
      Gather gather = open.get(ticket);
      if (gather != null
          && (!gather.partsReceived.isEmpty()
              || (gather.overflow != null && gatewayContext.mayBeLate))) {
        failed(ticket, Violations.notKept());
      } else if (gather != null) {
        gather.answers.keySet().removeIf(shard -> !gatewayContext.place().ring().has(shard));
        send(ticket, gather);
      }
    }
  }

  void answered(Message.Answered answer) {
    Gather gather = open.get(answer.ticket());
    Cluster cluster = gatewayContext.readable();
    if (!answer.isLast()
        && cluster != null
        && (gather == null || gather.answers.containsKey(answer.shard()))
        && gatewayContext.place().ring().has(answer.shard())) {
      // A second copy of the question has been answered whole, and this read would wait for ever.
      cluster.sendToOwner(
          answer.shard(), new Message.AskOne(answer.shard(), withdrawalOf(answer.ticket())));
    }
    if (gather == null
        || gather.answers.containsKey(answer.shard())
        || answer.part() != gather.partsReceived.getOrDefault(answer.shard(), 0)) {
      return;
    }
    if (!answer.isLast()) {
      putAway(answer, gather);
      return;
    }
    gather.answers.put(answer.shard(), gather.overflow == null ? answer.rows() : withMaker(answer));
    try {
      for (Tagged rows : answer.rows()) {
        held.add(rows.heapBytes());
        gather.allowance.take(rows);
      }
    } catch (SqlException error) {
      failed(answer.ticket(), error);
      return;
    }
    if (gather.answers.size() == gather.askedCount) {
      close(answer.ticket());
      gather.done.accept(Tagged.once(gather.answers.values()));
    }
  }

  private Message.Ask withdrawalOf(long ticket) {
    return new Message.Ask(gatewayContext.place().self(), ticket, 0, new Question.Withdrawal());
  }

  private void putAway(Message.Answered part, Gather gather) {
    int count = gather.partsReceived.merge(part.shard(), 1, Integer::sum);

    CompletableFuture<?> taken = requireNonNull(gather.overflow).take(withMaker(part));
    hold(part.rows(), taken);
    var _ =
        taken.whenComplete((_, failure) ->
            gatewayContext.eventLoop.execute(() -> goOn(part, gather, count, failure)));
  }

  private static List<Tagged> withMaker(Message.Answered answer) {
    return answer.rows().stream().map(rows -> rows.madeBy(answer.shard())).toList();
  }

  private void goOn(
      Message.Answered part, Gather gather, int partsTaken, @Nullable Throwable failure) {
    Cluster cluster = gatewayContext.readable();
    if (failure != null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      failed(part.ticket(), SqlException.of((RuntimeException) requireNonNull(cause)));
    } else if (cluster != null && open.containsKey(part.ticket())) {
      Message.Ask more =
          new Message.Ask(
              gatewayContext.place().self(),
              part.ticket(),
              gather.version,
              new Question.More(partsTaken));
      cluster.sendToOwner(part.shard(), new Message.AskOne(part.shard(), more));
    }
  }

  void failed(long ticket, SqlException error) {
    Gather gather = withdraw(ticket);
    if (gather != null) {
      gather.failed.accept(error);
    }
  }

  void tick() {
    while (gatewayContext.cluster() != null
        && !withdrawn.isEmpty()
        && gatewayContext.nowMillis() - withdrawn.getFirst().atMillis() > WITHDRAWAL_MILLIS) {
      withdrawn.removeFirst();
    }
    open.entrySet().stream()
        .filter(entry -> gatewayContext.outageOutlasts(entry.getValue().askedAtMillis))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(ticket -> failed(ticket, GatewayContext.unavailable()));
  }

  /** Any thread may call. */
  Allowance newAllowance() {
    Memory memory = gatewayContext.memory;
    return new Allowance(
        memory.answerBytesMax(),
        own -> !held.isOverdrawn() && held.admits(own) && memory.admitsAnswer(own));
  }

  /** Closes a question, and stops the shards that may still be working on it. */
  private @Nullable Gather withdraw(long ticket) {
    Gather gather = close(ticket);
    if (gather != null && gather.question instanceof Question.Rows) {
      send(ticket, gather, new Question.Withdrawal());
      if (gatewayContext.mayBeLate) {
        withdrawn.add(new Withdrawn(ticket, gatewayContext.nowMillis()));
      }
    }
    return gather;
  }

  private @Nullable Gather close(long ticket) {
    Gather gather = open.remove(ticket);
    if (gather != null) {
      counted.remove(gather);
      youngQueries.remove(gather);
      held.add(-gather.allowance.takenBytes());
    }
    return gather;
  }

  private void send(long ticket, Gather gather) {
    send(ticket, gather, gather.question);
  }

  private void send(long ticket, Gather gather, Question question) {
    Cluster cluster = gatewayContext.readable();
    if (cluster != null) {
      cluster.want(gather.version);
      Message.Ask ask =
          new Message.Ask(gatewayContext.place().self(), ticket, gather.version, question);
      Ring ring = gatewayContext.place().ring();
      List<Shard> shards = ring.roster().shards();
      if (gather.homes.isEmpty() && (gather.answers.isEmpty() || !goesToWorkers(question))) {
        gather.askedCount = shards.size();
        cluster.broadcast(ask);
        return;
      }
      int[] asked =
          gather
              .homes
              .map(homes -> Arrays.stream(homes.values()).mapToInt(ring::indexOf).distinct())
              .orElseGet(() -> IntStream.range(0, shards.size()))
              .toArray();
      gather.askedCount = asked.length;
      for (int index : asked) {
        ShardId shard = shards.get(index).id();
        if (!gather.answers.containsKey(shard)) {
          cluster.sendToOwner(shard, new Message.AskOne(shard, ask));
        }
      }
    }
  }

  /** The event loop answers some other questions for all its shards at once. */
  private static boolean goesToWorkers(Question question) {
    return question instanceof Question.Rows
        || question instanceof Question.History
        || question instanceof Question.Withdrawal;
  }
}
