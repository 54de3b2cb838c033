package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Roster;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A late guest that holds a replica can get a checkpoint sooner than the barriers before it. */
class LateReplicaGuestTest {
  private static final long SECOND = 1_000_000;

  /** The first byte of the messages between a guest and its host. */
  private static final byte HOSTING_TAG = 20;

  private final Console console = Console.withSpares(3, 3, Settings.DEFAULT);
  private final Cluster cluster = console.cluster;
  private final Roster roster = cluster.rosters().newest();
  private final Machine guest =
      cluster.machine(roster, Hosts.of(roster).byGuest().keySet().iterator().next());
  private final Machine host =
      cluster.machine(roster, roster.shards().getFirst().group().getFirst());

  @Test
  void aSubscriptionStartsThoughACheckpointHasSkippedItsRequest() {
    console.define(on(guest), "CREATE TABLE t (id BIGINT PRIMARY KEY)");
    console.write(on(guest), 1, "INSERT INTO t VALUES (1)");
    NodeProcess late = guest.process().orElseThrow();
    List<byte[]> held = new ArrayList<>();
    late.ignore(message -> message[0] == HOSTING_TAG && held.add(message));
    Subscription subscription =
        on(guest)
            .subscribe(on(guest).catalog().find("t").orElseThrow(), OptionalLong.empty(), true, 0);
    console.define(on(host), "CREATE TABLE u (id BIGINT PRIMARY KEY)");
    console.write(on(host), 1, "INSERT INTO u VALUES (1)");
    console.awaitUntil(() -> on(guest).catalog().find("u").isPresent());
    late.ignore(_ -> false);
    held.forEach(message -> late.receive(host, message));

    var snapshot = subscription.next();
    assertThat(console.scheduler.runUntil(snapshot::isDone, 20 * SECOND)).isTrue();
    assertThat(snapshot.resultNow().rows().size()).isEqualTo(1);
    assertThat(cluster.rosters().newest().routing()).isEqualTo(roster.routing());
  }

  private static Database on(Machine machine) {
    return machine.process().orElseThrow().database();
  }
}
