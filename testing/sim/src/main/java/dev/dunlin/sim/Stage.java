package dev.dunlin.sim;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Member;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Checker;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.client.Workload;
import dev.dunlin.sim.fault.Fault;
import dev.dunlin.sim.fault.Faults;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Layout;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Releases;
import dev.dunlin.sim.world.Rosters;
import dev.dunlin.sim.world.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster under load and under watch, and the steps that a run or a scripted test is made of. */
final class Stage {
  /** How long, in virtual time, a cluster with no more faults may take over anything. */
  private static final long PATIENCE_MICROS = 120_000_000;

  private static final long FAILOVER_MICROS = 20_000_000;
  private static final long GLANCE_MICROS = 1_000;

  /** Long enough for the word of every broken link to have arrived, and to have been acted on. */
  private static final long CALM_MICROS = 4_000_000;

  /** Clients go on for this long into a fault. More would only make runs slow. */
  private static final long BUSY_MICROS = 6_000_000;

  /** Less than it takes a link to give up. Not every workload says where its rows went. */
  private static final long LAG_MICROS_MAX = 2_000_000;

  private record Repair(NodeProcess process, ShardId shard) {}

  final Scheduler scheduler;
  final Cluster cluster;
  final Checker checker;
  final Faults faults;
  final Workload workload;

  Stage(
      Layout layout, Workload.Mix mix, SplittableRandom random, Optional<Consumer<String>> trace) {
    scheduler = new Scheduler(trace);
    scheduler.note(layout::toString);
    cluster = new Cluster(scheduler, layout, random.split());
    checker = new Checker(cluster);
    faults = new Faults(cluster, random.split());
    workload = new Workload(scheduler, cluster, checker, mix, random.split());
  }

  void inject(Fault fault) {
    tally(fault, faults.inject(fault));
  }

  /**
   * At the moment that a write is acknowledged, two of its replicas go back by one to two times
   * this long, and the third is late.
   */
  void rollBackTwo(long ageMicros) {
    awaitCalm();
    Map<Machine, Machine.Backup> older = copyDisks();
    scheduler.runFor(ageMicros);
    long saved = savedCount();
    for (long waited = 0; waited < BUSY_MICROS; waited += ageMicros) {
      Map<Machine, Machine.Backup> newer = copyDisks();
      if (scheduler.runUntil(() -> savedCount() > saved, ageMicros)) {
        break;
      }
      older = newer;
    }
    List<Machine> holders = checker.holdersOfLastSaved();
    // Not every workload says where its rows went.
    boolean isKnown = !holders.isEmpty() && cluster.machines().containsAll(holders);
    tally(Fault.ROLL_BACK_TWO, faults.rollBackTwo(isKnown ? holders : cluster.machines(), older));
  }

  /** See {@link Fault#LOSE_QUORUM}. The quorum stops at the moment of the acknowledgment. */
  void loseQuorum() {
    awaitCalm();
    Map<Machine, Machine.Backup> copies = copyDisks();
    Optional<Faults.Lag> lag = faults.lagSomeKeepers();
    if (lag.isEmpty()) {
      checker.tally("faults that needed a wide log, skipped");
      return;
    }
    List<Machine> quorum = lag.get().quorum();
    List<Machine> earlier = checker.holdersOfLastSaved();
    scheduler.runUntil(
        () ->
            !checker.holdersOfLastSaved().equals(earlier)
                && !checker.holdersOfLastSaved().isEmpty()
                && quorum.containsAll(checker.holdersOfLastSaved()),
        LAG_MICROS_MAX);
    tally(Fault.LOSE_QUORUM, faults.loseQuorum(quorum, copies));
    lag.get().end().run();
  }

  /** The cluster grows, if it is small, and then some of its earlier nodes forget that. */
  void rollBackGrown() {
    Map<Machine, Machine.Backup> copies = copyDisks();
    inject(Fault.GROW);
    awaitHealth();
    tally(Fault.ROLL_BACK_GROWN, faults.rollBackSome(copies));
  }

  /** Gives the new release to the nodes that lack it, and has its level govern. */
  void finishUpgrade() {
    awaitHealth();
    for (Machine machine : cluster.machines()) {
      if (machine.release().equals(Releases.OLD)) {
        faults.restartWith(Releases.NEW, machine);
      }
    }
    awaitHealth();
    await(
        () -> {
          faults.askForNewLevel();
          return cluster.rosters().newest().levels().floor() == Level.NEWEST.number()
              && cluster.processes().stream()
                  .filter(process -> process.database().status().ready())
                  .allMatch(process -> process.database().catalog().level() == Level.NEWEST);
        },
        () -> "the level does not rise under " + newest());
  }

  private Map<Machine, Machine.Backup> copyDisks() {
    return cluster.machines().stream()
        .collect(Collectors.toMap(machine -> machine, Machine::backUp));
  }

  private long savedCount() {
    return checker.tallies().getOrDefault("writes saved", 0L);
  }

  private void tally(Fault fault, boolean wasInjected) {
    checker.tally(wasInjected ? "faults of kind " + fault : "faults past the promise, skipped");
  }

  /** Waits for the faults to end and the cluster to serve. It may still be copying and moving. */
  void awaitService() {
    if (!scheduler.runUntil(faults::areOver, BUSY_MICROS)) {
      while (!faults.areOver()) {
        workload.rest(2_000_000);
        scheduler.runUntil(faults::areOver, 2_200_000);
      }
      workload.rest(0);
    }
    await(cluster::isServing, () -> "the cluster does not serve under " + newest());
  }

  void awaitHealth() {
    awaitService();
    await(this::isHealthy, () -> "the cluster does not mend " + newest());
  }

  /** Call when a healthy cluster has just lost this one node. */
  void awaitServiceWithout(Machine victim) {
    takeRepairs();
    Map<NodeProcess, Map<ShardId, Long>> progress = new HashMap<>();
    long deadline = scheduler.nowMicros() + FAILOVER_MICROS;
    while (!cluster.isServing() || isUp(victim)) {
      Invariant.ONE_FAILURE_IS_RIDDEN_OUT.require(
          scheduler.nowMicros() < deadline,
          () -> "no service without %s under %s".formatted(victim, newest()));
      for (NodeProcess process : cluster.processes()) {
        Map<ShardId, Long> now = process.progress();
        Map<ShardId, Long> before = new TreeMap<>(progress.getOrDefault(process, now));
        before.keySet().removeAll(process.takeDamagedShards());
        Invariant.ONLY_LOST_SHARDS_REPLAY.require(
            now.entrySet().stream()
                .allMatch(shard -> shard.getValue() >= before.getOrDefault(shard.getKey(), 0L)),
            () -> "%s went from %s to %s".formatted(process.machine(), before, now));
        progress.put(process, now);
      }
      scheduler.runFor(GLANCE_MICROS);
    }
  }

  private boolean isUp(Machine machine) {
    return cluster.rosters().newest().memberAt(machine.address()).filter(Member::isUp).isPresent();
  }

  void lull(long micros) {
    checker.tally("lulls");
    awaitHealth();
    workload.rest(micros);
    scheduler.runFor(micros);
    checker.requireTrimmedLogs();
  }

  /** Ends the load, and checks everything, before and after a crash of every node. */
  void finish() {
    workload.windDown();
    awaitCalm();
    awaitAnswers();
    audit(Invariant.RESULT_EQUALS_RECOMPUTATION);
    tallyHotRoots();
    if (cluster.processes().stream().anyMatch(process -> process.takeoverCount() > 0)) {
      checker.tally("runs with takeovers");
    }

    check(faults.inject(Fault.CRASH_ALL), "a healthy cluster can crash");
    awaitCalm();
    awaitAnswers();
    audit(Invariant.NOTHING_SAVED_IS_LOST);
  }

  private void tallyHotRoots() {
    Database database =
        cluster.processes().stream()
            .filter(NodeProcess::isReady)
            .findFirst()
            .orElseThrow()
            .database();
    for (Relation relation : database.catalog().relations()) {
      if (relation instanceof Relation.View) {
        String plan = String.join("\n", database.explain(relation.id()));
        Stream.of("copied", "spread", "split by value", "behind threshold")
            .filter(plan::contains)
            .forEach(layout -> checker.tally("views that ended with an operator " + layout));
      }
    }
  }

  private boolean isHealthy() {
    return cluster.isHealthy() && !faults.isOperatorBusy();
  }

  /** Waits until nothing is left of earlier faults, not even a verdict under way. */
  void awaitCalm() {
    awaitHealth();
    Invariant.ROSTER_COMES_TO_REST.require(
        scheduler.poll(
            () ->
                Math.min(faults.overForMicros(), cluster.rosters().stillForMicros()) >= CALM_MICROS
                    && isHealthy(),
            PATIENCE_MICROS),
        () -> "it has got to " + newest());
  }

  /**
   * These reads may be the first to meet old damage, whose repair takes a roster. They are then
   * made again, and no process may need a second repair of a shard.
   */
  private void audit(Invariant invariant) {
    Set<Repair> repairs = new HashSet<>();
    takeRepairs();
    while (!readsUnderOneRoster(invariant)) {
      List<Repair> reasons = takeRepairs();
      Invariant.ROSTER_COMES_TO_REST.require(
          !reasons.isEmpty() && reasons.stream().allMatch(repairs::add),
          () -> "for no new reason there is " + newest());
      checker.tally("last reads that met damage");
      awaitCalm();
    }
    workload.verifyExpiry();
    checker.compareResults();
  }

  private boolean readsUnderOneRoster(Invariant invariant) {
    long roster = cluster.rosters().newest().number();
    workload.audit(invariant);
    awaitAnswers();
    long version = checker.versionSeen();
    await(() -> workload.behind(version).isEmpty(), () -> workload.behind(version).toString());
    return cluster.rosters().newest().number() == roster;
  }

  private List<Repair> takeRepairs() {
    return cluster.processes().stream()
        .flatMap(process ->
            process.takeDamagedShards().stream().map(shard -> new Repair(process, shard)))
        .toList();
  }

  private void awaitAnswers() {
    await(workload.unfinished()::isEmpty, () -> "no answer to " + workload.unfinished());
  }

  private void await(BooleanSupplier done, Supplier<String> failure) {
    Invariant.CLUSTER_GETS_LIVE_AGAIN.require(scheduler.poll(done, PATIENCE_MICROS), failure);
  }

  private String newest() {
    return Rosters.describe(cluster.rosters().newest());
  }
}
