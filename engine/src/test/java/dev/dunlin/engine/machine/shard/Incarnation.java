package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.ChangeRange;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One life of one shard, with the little of an event loop that drives it and asks it questions. */
final class Incarnation implements ShardWorker.EventLoop {
  private static final int UNFINISHED_MAX = 4;

  final ShardWorker worker;
  long closed;
  long finished;

  private final Script script;
  private final int index;
  private final Random random;
  private final Observations observations;
  private final NavigableMap<Long, Segment> chain;
  private final CatalogHistory catalogHistory;
  private final Deque<Runnable> workerTasks = new ArrayDeque<>();
  private final Deque<Runnable> eventLoopTasks = new ArrayDeque<>();
  private final Map<Long, Consumer<Message.Reply>> asked = new HashMap<>();
  private long lastAsk;
  private int inputsTaken;
  private long loaded;
  private long lastCut;
  private long savedThrough;

  /** {@code chain} is the shard's deltas by their cuts, which outlive it. */
  Incarnation(
      Script script,
      int index,
      Random random,
      Observations observations,
      NavigableMap<Long, Segment> chain) {
    this.script = script;
    this.index = index;
    this.random = random;
    this.observations = observations;
    this.chain = chain;
    catalogHistory = script.newLedger();
    worker =
        new ShardWorker(
            script.ring.roster().shards().get(index),
            new WorkerThread(workerTasks::add, workerTasks::add, workerTasks::add),
            new CacheBudget(() -> index % 2 == 0 ? 1 : Long.MAX_VALUE / 2),
            SegmentSettings.TINY,
            eventLoopTasks::add,
            this);
  }

  /** Gives the worker the log's next record, if it may have it. */
  boolean feed(long lastEpoch) {
    long epoch = closed + 1;
    if (epoch > lastEpoch || closed - finished >= UNFINISHED_MAX) {
      return false;
    }
    List<byte[]> writes = script.writes(epoch, index);
    if (inputsTaken < writes.size()) {
      byte[] command = writes.get(inputsTaken++);
      if (Command.decode(command) instanceof Command.Forget forget) {
        worker.writes().forgetOutcomes(forget, epochCatalog(epoch));
      } else {
        worker.writes().apply(command, epoch, epochCatalog(epoch), false);
      }
    } else {
      worker.close(
          ++closed, epochCatalog(epoch), catalogHistory.isCut(epoch), List.of(), List.of());
      inputsTaken = 0;
    }
    return true;
  }

  /** The last cut whose delta it has loaded or given. That may come after later epochs. */
  long saved() {
    return Math.max(loaded, savedThrough);
  }

  boolean hasSavedAll() {
    return saved() >= lastCut;
  }

  /** Runs a task of the worker or the event loop, if there is any. */
  boolean runTask() {
    Runnable task =
        (workerTasks.isEmpty() || (!eventLoopTasks.isEmpty() && random.nextBoolean())
                ? eventLoopTasks
                : workerTasks)
            .poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  /** Asks for roughly one in {@code rarity} of a version's relations. */
  void askAbout(long version, int rarity) {
    for (Relation relation : epochCatalog(version).catalog().relations()) {
      if (version >= loaded && random.nextInt(rarity) == 0) {
        // The relation may have been dropped by now.
        assertThat(
                worker.reads().finishedFor(List.of(relation.id()), epochCatalog(closed).catalog()))
            .isLessThanOrEqualTo(closed);
        askRows(relation, version);
        askHistory(relation.id(), rarity == 1 ? version - 1 : random.nextLong(version), version);
      }
    }
  }

  @Override
  public void reply(NodeId gateway, Message.Reply reply) {
    switch (reply) {
      case Message.Written written ->
          observations.see(encoded(written.outcome()), "outcome", written.ticket());
      case Message.Reserved _ -> throw new AssertionError("only the hub reserves");
      case Message.Answered answered ->
          requireNonNull(asked.remove(answered.ticket())).accept(reply);
      case Message.Failed failed -> requireNonNull(asked.remove(failed.ticket())).accept(reply);
    }
  }

  @Override
  public void finished(ShardId shard, long epoch) {
    assertThat(epoch).isEqualTo(++finished);
    lastCut = catalogHistory.isCut(epoch) ? epoch : lastCut;
  }

  @Override
  public void damaged(ShardId shard, String why) {
    throw new AssertionError(why);
  }

  @Override
  public void cut(ShardId shard, LsmTree.Checkpoint checkpoint) {
    long through = checkpoint.through();
    assertThat(catalogHistory.isCut(through)).isTrue();
    assertThat(checkpoint.after()).isEqualTo(saved());
    assertThat(through).isLessThanOrEqualTo(finished + 1);
    savedThrough = through;
    Segment segment = Segment.inMemory(checkpoint.runs());
    LongPredicate isLive = store -> Store.isLive(store, epochCatalog(through));
    observations.see(
        List.of(checkpoint.after(), Chains.sum(segment, isLive)), "delta", index, through);
    chain.put(through, segment);
    Chains.forEachStore(
        segment,
        (store, layout, rows) -> {
          if (List.of(Store.TABLE, Store.TOMBSTONES, Store.OPERATOR).contains(Store.of(store))
              && isLive.test(store)) {
            assertThat(layout.placement())
                .isEqualTo(Store.layoutOf(store, epochCatalog(through)).placement());
            requireOneHome(store, layout, rows, epochCatalog(through));
          }
        });
    if (random.nextBoolean()) {
      worker.offer(Chains.open(chain, through, isLive, random));
    }
  }

  /**
   * A split could not place a row that another shard would take too, or that its own would not. A
   * halt is for all, and so is a join's copied side.
   */
  private void requireOneHome(long store, Layout layout, Batch rows, EpochCatalog epochCatalog) {
    boolean isForAll =
        Store.of(store) == Store.OPERATOR && epochCatalog.plan().isOnEveryShard(Store.idOf(store));
    for (Shard shard : script.ring.roster().shards()) {
      assertThat(layout.placement().select(rows, shard::holds).size())
          .isEqualTo(isForAll || script.ring.indexOf(shard.first()) == index ? rows.size() : 0);
    }
  }

  /**
   * Follows some of the cuts before this one, as a warm replica does. The last may be under way.
   */
  void warmBefore(long cut, LongPredicate follows) {
    for (long earlier : chain.headMap(cut, false).keySet()) {
      if (follows.test(earlier)) {
        worker.warm(Chains.asSaved(chain, earlier), epochCatalog(earlier), () -> {});
        for (int tasks = random.nextInt(200); tasks > 0; tasks--) {
          runTask();
        }
      }
    }
  }

  /** Opens at a cut. Some history may have expired. */
  void restore(long cut) {
    if (cut == 0) {
      return;
    }
    long expiredThrough = random.nextInt(3) == 0 ? random.nextLong(cut + 1) : 0;
    observations.changesForgotten.merge(index, expiredThrough, Math::max);
    open(
        random.nextInt(4) == 0
            ? Chains.open(chain, cut, store -> Store.isLive(store, epochCatalog(cut)), random)
            : Chains.asSaved(chain, cut));
    worker.forgetChanges(expiredThrough, 0);
    askAbout(cut, 3);
    runAllTasks();
  }

  void open(SegmentManifest manifest) {
    worker.open(manifest, epochCatalog(manifest.cut()), () -> {});
    loaded = manifest.cut();
    closed = loaded;
    finished = loaded;
    runAllTasks();
  }

  private void runAllTasks() {
    while (!workerTasks.isEmpty() || !eventLoopTasks.isEmpty()) {
      runTask();
    }
  }

  private void askRows(Relation relation, long version) {
    ask(
        version,
        new Question.Rows(List.of(relation.scan())),
        reply -> {
          if (reply instanceof Message.Answered answer) {
            observations.see(sum(answer.rows().stream()), "rows", index, relation.id(), version);
          } else if (((Message.Failed) reply).error().state().equals(SqlState.SUSPENDED)) {
            observations.see(true, "halted", index, relation.id(), version);
          } else {
            assertThat(epochCatalog(closed).catalog().isDropped(relation.id()))
                .as("%s", reply)
                .isTrue();
          }
        });
  }

  private void askHistory(RelationId relation, long after, long version) {
    if (!isWatched(relation, after, version)) {
      return;
    }
    ask(
        version,
        new Question.History(List.of(new ChangeRange(relation, after, version))),
        reply -> {
          if (reply instanceof Message.Answered answer
              && answer.rows().stream().noneMatch(rows -> rows.tag() == ChangeRange.NOT_KEPT)) {
            LongStream.rangeClosed(after + 1, version)
                .forEach(epoch ->
                    observations.see(
                        sum(
                            answer.rows().stream()
                                .filter(changes -> changes.tag() == ChangeRange.tag(0, epoch))),
                        "history",
                        index,
                        relation,
                        epoch));
          } else {
            assertThat(
                    after < observations.changesForgotten.getOrDefault(index, 0L)
                        || !isWatched(relation, after, closed))
                .as("%s", reply)
                .isTrue();
          }
        });
  }

  private boolean isWatched(RelationId relation, long after, long version) {
    Watches.Watched watched = epochCatalog(version).watches().byRelation().get(relation);
    return watched != null && watched.firstEpoch() <= after + 1;
  }

  private void ask(long version, Question question, Consumer<Message.Reply> check) {
    asked.put(++lastAsk, check);
    worker
        .reads()
        .ask(
            new Message.Ask(Script.GATEWAY, lastAsk, version, question),
            new Allowance(Long.MAX_VALUE, _ -> true));
  }

  private static Bytes encoded(Outcome outcome) {
    WireWriter out = new WireWriter();
    outcome.write(out);
    return new Bytes(out.toBytes());
  }

  private static Object sum(Stream<Tagged> parts) {
    return Observations.sum(parts.map(Tagged::rows).toList(), 0);
  }

  private EpochCatalog epochCatalog(long epoch) {
    return catalogHistory.rulesAt(epoch).orElseThrow();
  }
}
