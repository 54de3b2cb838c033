package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random faults. {@code -Dmembership.scale=50} runs fifty times as many seeds. */
class FaultsTest {
  private static final int SCALE = Integer.getInteger("membership.scale", 1);

  @ParameterizedTest
  @CsvSource({"3,60", "4,60", "5,60", "9,20", "20,6", "60,2"})
  void oneRosterForEachNumberAndEveryoneReturns(int count, int seeds) {
    IntStream.range(0, seeds * SCALE)
        .parallel()
        .forEach(seed -> new Storm(new World(seed, count)).run());
  }

  @ParameterizedTest
  @CsvSource({"5,40", "9,20"})
  void theSameWhileAbsentMembersLoseTheirVotesAtOnce(int count, int seeds) {
    IntStream.range(0, seeds * SCALE)
        .parallel()
        .forEach(seed -> {
          World world = new World(seed, count);
          world.placement = Placement::next;
          world.reportsReplicas = true;
          world.restMillis = 0;
          new Storm(world).run();
        });
  }

  private static final class Storm {
    private final World world;
    private final Map<Host, Map<String, byte[]>> backups = new HashMap<>();

    /** One disk at a time loses what it had synced: the next only once this one is named again. */
    private @Nullable Host forgetful;

    Storm(World world) {
      this.world = world;
    }

    void run() {
      Random random = world.random;
      if (random.nextBoolean()) {
        world.placement = Placement::next;
      }
      world.delayMillisMax = List.of(2, 30, 400).get(random.nextInt(3));
      int syncMillisMax = List.of(3, 50, 400).get(random.nextInt(3));
      for (Host host : world.hosts) {
        host.syncMillisMax = syncMillisMax;
        host.start();
      }
      int gapMillisMax = List.of(100, 1_000, 3_000).get(random.nextInt(3));
      for (int step = 0; step < 80; step++) {
        strike(world.any());
        world.run(random.nextInt(gapMillisMax));
      }
      world.heal();
      world.delayMillisMax = 2;
      for (Host host : world.hosts) {
        host.syncMillisMax = 3;
        if (host.isRunning()) {
          host.membership().setFitness(Fitness.WELL);
        }
      }
      startAll();
      world.run(5_000);
      world.await(20_000, world::isWhole);
      world.run(2_000);
      world.assertStill(15_000);
      assertThat(world.isWhole()).as(world::toString).isTrue();
      assertThat(world.hosts)
          .as(world::toString)
          .allMatch(host -> host.isRemoved || host.membership().isInTouch());
    }

    private void strike(Host host) {
      Random random = world.random;
      if (!host.isRunning()) {
        host.start();
        return;
      }
      switch (random.nextInt(20)) {
        case 0 -> host.kill();
        case 1 -> host.cutPower();
        case 2 -> world.pick(1 + random.nextInt(world.hosts.size())).forEach(Host::cutPower);
        case 3 -> host.pause(random.nextInt(3_000));
        case 4 -> world.isolate(world.pick(1 + random.nextInt(world.hosts.size() / 2)));
        case 5 -> world.cut(host, world.any());
        case 6 -> world.refuse(host, world.any());
        case 7 -> world.hosts.forEach(other -> world.cut(other, host));
        case 8 -> backups.put(host, host.disk.backUp());
        case 9, 10 -> forget(host);
        case 11 ->
            host.membership().setFitness(random.nextBoolean() ? Fitness.WELL : Fitness.AILING);
        case 12, 13 -> host.membership().linkBroken(world.any().address);
        case 14 -> changeMembers(host);
        case 15, 16, 17 -> world.heal();
        default -> startAll();
      }
    }

    private void forget(Host host) {
      if (forgetful != null && forgetful != host && !forgetful.isSeated()) {
        return;
      }
      forgetful = host;
      host.kill();
      List<String> files = host.disk.list();
      int kind = world.random.nextInt(3);
      if (kind == 0 && !files.isEmpty() && host.disk.size(files.getLast()) > 0) {
        host.disk.flipBit(
            files.getLast(), world.random.nextLong(host.disk.size(files.getLast())), 3);
      } else {
        host.disk.restore(kind == 1 ? Map.of() : backups.getOrDefault(host, Map.of()));
      }
      host.start();
    }

    private void changeMembers(Host host) {
      // The first three stay, so that a blank founder always has someone to ask.
      Host leaver = world.any();
      if (world.random.nextBoolean()) {
        world.addJoiner(world.hosts.get(world.random.nextInt(3))).start();
      } else if (world.hosts.indexOf(leaver) >= 3 && leaver.isSeated()) {
        NodeId id = leaver.roster().memberAt(leaver.address).orElseThrow().id();
        if (world.random.nextBoolean()) {
          host.membership().remove(id, true);
        } else {
          host.membership().drain(id);
        }
      }
    }

    private void startAll() {
      world.hosts.stream().filter(host -> !host.isRunning()).forEach(Host::start);
    }
  }
}
