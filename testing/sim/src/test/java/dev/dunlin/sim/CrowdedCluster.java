package dev.dunlin.sim;

import dev.dunlin.engine.api.Database;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.client.Bystander;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.SharedCores;
import dev.dunlin.sim.world.Sharing;
import dev.dunlin.sim.world.Speed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * A large cluster as it runs on rented machines. Up to eight nodes share as many cores, of which
 * the host takes a tenth, and the work keeps those about 65% busy. Clients write and subscribe on
 * all nodes but a test's victims. See journal/slow-machines.md for the real runs that it is fitted
 * to.
 */
final class CrowdedCluster {
  static final long SECOND = 1_000_000;
  static final double USUAL_STEAL = 0.1;
  private static final int NODES_ON_MACHINE = 8;

  private static final long WRITE_MICROS_ON_NODE = 100_000;
  private static final int ROWS_PER_WRITE = 8;
  private static final Speed SPEED = new Speed(250_000, 700_000, 20, 8, 50);

  private static final String CHURNED =
      "SELECT id % 500 AS k, max(id) FROM probes WHERE shop < 30 GROUP BY 1";

  /** What happened in a stretch of time. */
  record Phase(String name, long fromMicros, long untilMicros, long rosters, long routingTerms) {}

  final Console console;
  final Cluster cluster;
  final List<SharedCores> machines;
  private final List<Phase> phases = new ArrayList<>();
  private final SplittableRandom random;
  private Bystander clients;
  int buildCount;

  /** Logs are wide, and so can be taken over, only on seven machines or more. */
  CrowdedCluster(int nodes, long seed) {
    this(nodes, (int) Math.ceil(Math.sqrt(nodes / 3.0)), seed);
  }

  CrowdedCluster(int nodes, int gridWidth, long seed) {
    int sharers = Math.min(NODES_ON_MACHINE, nodes / 8);
    console = Console.onSharedCores(nodes, gridWidth, new Sharing(sharers, sharers), seed);
    random = new SplittableRandom(seed);
    cluster = console.cluster;
    machines = cluster.sharedCores();
    Bystander.DEFINITIONS.forEach(
        sql -> console.define(cluster.processes().getFirst().database(), sql));
    console.scheduler.runFor(SECOND);
  }

  /** Starts the clients, on all nodes but some, and waits until the cluster has settled. */
  void load(Predicate<Machine> isVictim) {
    clients =
        new Bystander(
            console.scheduler,
            cluster.processes().stream()
                .filter(process -> !isVictim.test(process.machine()))
                .map(NodeProcess::database)
                .toList(),
            WRITE_MICROS_ON_NODE / cluster.machines().size(),
            ROWS_PER_WRITE);
    console.scheduler.runFor(3 * SECOND);
    machines.forEach(cores -> cores.steal(USUAL_STEAL));
    cluster.machines().forEach(node -> node.setSpeed(SPEED));
    run("warm-up", 5);
  }

  /** From now on a view over all rows is built and dropped, again and again. */
  void churn() {
    Database database = cluster.processes().getFirst().database();
    var _ =
        console
            .startDefine(database, "CREATE MATERIALIZED VIEW churned AS " + CHURNED)
            .thenCompose(_ -> console.startDefine(database, "DROP MATERIALIZED VIEW churned"))
            .whenComplete((_, failure) -> {
              if (failure != null) {
                console.scheduler.abort(failure);
              }
              buildCount++;
              console.scheduler.after(SECOND, this::churn);
            });
  }

  /** From now on each direction of a machine's link stalls for 0.1 to 0.6 s, about so often. */
  void congest(SharedCores machine, long everyMicros) {
    stallLink(machine, true, everyMicros);
    stallLink(machine, false, everyMicros);
  }

  private void stallLink(SharedCores machine, boolean isIncoming, long everyMicros) {
    console.scheduler.after(
        random.nextLong(everyMicros / 3, 5 * everyMicros / 3),
        () -> {
          long until = console.scheduler.nowMicros() + random.nextLong(100_000, 600_000);
          nodesOn(machine).forEach(node -> node.stallLinkUntil(isIncoming, until));
          stallLink(machine, isIncoming, everyMicros);
        });
  }

  List<Machine> nodesOn(SharedCores cores) {
    return cluster.machines().stream()
        .filter(node -> node.cores().equals(Optional.of(cores)))
        .toList();
  }

  Phase run(String name, int seconds) {
    long fromMicros = console.scheduler.nowMicros();
    Roster first = cluster.rosters().newest();
    long routing = first.routing();
    int routingTerms = 0;
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      console.scheduler.runFor(SECOND / 10);
      routingTerms += cluster.rosters().newest().routing() == routing ? 0 : 1;
      routing = cluster.rosters().newest().routing();
    }
    long rosters = cluster.rosters().newest().number() - first.number();
    phases.add(new Phase(name, fromMicros, console.scheduler.nowMicros(), rosters, routingTerms));
    console.scheduler.note(this::describe);
    return phases.getLast();
  }

  /** Stops the clients, and checks all their results. */
  void finish() {
    clients.stopWriting();
    console.awaitUntil(clients::hasAllResults);
    clients.requireRightResults();
    phases.forEach(phase -> console.scheduler.note(() -> "phase " + phase + " " + waitsIn(phase)));
  }

  /** Call after {@link #finish}. */
  Bystander.Waits waitsIn(Phase phase) {
    return clients.waitsBetween(phase.fromMicros(), phase.untilMicros());
  }

  long runningSpareCount() {
    return cluster.processes().stream().filter(node -> node.spareLagMillis().isPresent()).count();
  }

  private String describe() {
    return "after %s: version %d, %d spares run, %d takeovers and %d builds so far, machines' loads %s"
        .formatted(
            phases.getLast().name(),
            cluster.processes().getFirst().database().status().version(),
            runningSpareCount(),
            cluster.processes().stream().mapToLong(NodeProcess::takeoverCount).sum(),
            buildCount,
            machines.stream().map(cores -> Math.round(100 * cores.load())).toList());
  }
}
