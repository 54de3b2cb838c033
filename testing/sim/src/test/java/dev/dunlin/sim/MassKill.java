package dev.dunlin.sim;

import static dev.dunlin.sim.CrowdedCluster.SECOND;

import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.CrowdedCluster.Phase;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What 800 nodes meet when 5% of them die during a replace, in a cluster small enough to simulate.
 * There every rare case happens at once, so these are not left to chance: a shard loses its owner
 * and a spare, another loses an owner whose standby lags, and other nodes die at random.
 */
final class MassKill {

  final CrowdedCluster crowd;
  private final Random random;
  private final Set<Machine> victims = new LinkedHashSet<>();
  private final Machine laggard;
  private int replaceCount;

  MassKill(int nodes, int gridWidth, long seed) {
    crowd = new CrowdedCluster(nodes, gridWidth, seed);
    random = new Random(seed);
    List<Shard> shards = new ArrayList<>(roster().shards());
    Collections.shuffle(shards, random);
    victims.add(replica(shards.get(0), 0));
    victims.add(replica(shards.get(0), 1 + random.nextInt(2)));
    victims.add(replica(shards.get(1), 0));
    laggard = replica(shards.get(1), 1);
    shards.stream()
        .skip(2)
        .limit(nodes / 40)
        .forEach(shard -> victims.add(replica(shard, random.nextInt(3))));
    crowd.load(node -> victims.contains(node) || node.equals(laggard));
  }

  /** Kills the victims while the followed view is being replaced, and runs on. */
  Phase kill(int seconds) {
    laggard.process().orElseThrow().stallWorkers(5 * SECOND);
    crowd.console.scheduler.runFor(2 * SECOND);
    NodeProcess definer =
        crowd.cluster.processes().stream()
            .filter(process -> !victims.contains(process.machine()))
            .findFirst()
            .orElseThrow();
    CompletableFuture<?> replace =
        crowd.console.startDefine(
            definer.database(),
            "CREATE OR REPLACE MATERIALIZED VIEW probe_counts AS SELECT n, count(*) AS shops FROM (SELECT count(*) AS n FROM probes WHERE id > -%d GROUP BY shop) AS sizes GROUP BY n"
                .formatted(++replaceCount));
    long delayMicros = random.nextLong(SECOND);
    victims.forEach(node ->
        crowd.console.scheduler.after(
            delayMicros, () -> crowd.cluster.stop(node, Cluster.Ending.KILL)));
    Phase phase = crowd.run("kill", seconds);
    crowd.console.await(replace);
    return phase;
  }

  /** They come back one by one, as real processes do. */
  Phase restart(int seconds) {
    victims.forEach(node ->
        crowd.console.scheduler.after(
            random.nextLong(3 * SECOND), () -> crowd.cluster.start(node)));
    return crowd.run("return", seconds);
  }

  Roster roster() {
    return crowd.cluster.rosters().newest();
  }

  private Machine replica(Shard shard, int rank) {
    return crowd.cluster.machine(roster(), shard.group().get(rank));
  }
}
