package dev.dunlin.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Seeded runs of roster changes, crashes and bad disks. Whatever a cursor has given is on three
 * disks, and is given again until it is trimmed.
 */
class CrashTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 300);
  private static final int WIDE_SEEDS = SEEDS / 5;

  /** Witnesses are seated, become veterans, count, and are known to have opened a term. */
  private static final int SETTLING_ROSTERS = 4;

  @Test
  void allThatWasGivenSurvives() {
    long given = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      given += run(seed, false);
    }
    assertThat(given).isGreaterThan(SEEDS * 100L);
  }

  @Test
  void allThatAWideLogGaveSurvives() {
    long given = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + WIDE_SEEDS; seed++) {
      given += run(seed, true);
    }
    assertThat(given).isGreaterThan(WIDE_SEEDS * 100L);
  }

  @Test
  void allThatAnyLeaderGaveSurvivesTakeovers() {
    long takeovers = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + WIDE_SEEDS; seed++) {
      takeovers += runWithTakeovers(seed);
    }
    assertThat(takeovers).isGreaterThan(WIDE_SEEDS * 10L);
  }

  /** Returns how often a leader was deposed. */
  private static int runWithTakeovers(long seed) {
    Run run = new Run(seed, true);
    run.takeoverChance = 0.01;
    try {
      run.run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed, e);
    }
    return run.group.nodes.stream()
        .flatMap(node -> node.depositions.values().stream())
        .mapToInt(count -> count)
        .sum();
  }

  @Test
  void seedsThatOnceFailedPass() {
    for (long seed : List.of(4_693L, 14_210L, 19_644L)) {
      assertThat(run(seed, false)).isPositive();
    }
  }

  private static int run(long seed, boolean isWide) {
    try {
      return new Run(seed, isWide).run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed, e);
    }
  }

  private static final class Run {
    private final TestGroup group;
    private final Random random;
    private final RosterSource rosters;
    private final boolean isWide;

    /** For each step of work, that some replica takes some log over. */
    private double takeoverChance;

    private final List<ShardModel> shards = new ArrayList<>();
    private final Map<NodeId, List<Map<String, byte[]>>> backups = new HashMap<>();

    /** Nodes whose disks were harmed since every shard last had three complete replicas. */
    private final Set<NodeId> harmed = new HashSet<>();

    /** Those of them that have not read their disks since, by process. */
    private final Map<NodeId, Long> unaware = new HashMap<>();

    private final Set<NodeId> everHarmed = new HashSet<>();

    /** The promise allows two faults: two harmed disks, or one and a holder that is not heard. */
    private final int harmedMax;

    Run(long seed, boolean isWide) {
      this.isWide = isWide;
      Random sizes = new Random(~seed * 0x9E3779B97F4A7C15L);
      Limits limits = new Limits(sizes.nextInt(500, 20_000), sizes.nextInt(64, 3000));
      group = new TestGroup(seed, isWide ? sizes.nextInt(9, 13) : sizes.nextInt(3, 8), limits);
      random = group.random;
      harmedMax = isWide ? 2 : sizes.nextInt(1, 3);
      rosters =
          isWide
              ? new PlacedRosters(group)
              : new RandomRosters(group, sizes.nextInt(1, 5), harmedMax == 1);
      rosters.last().shards().forEach(shard -> shards.add(new ShardModel(group, shard.id())));
      group.onStop =
          node -> assertThat(isUnaware(node)).as("it stops only for new damage").isTrue();
    }

    int run() {
      for (int round = 0; round < (isWide ? 15 : 40); round++) {
        Set<NodeId> down = new HashSet<>();
        double downChance = random.nextDouble(-0.3, 0.4);
        group.nodes.stream()
            .filter(_ -> random.nextDouble() < downChance)
            .forEach(node -> down.add(node.id));
        spread(decide(down, random.nextDouble()));
        // Short rounds end in the middle of recovery.
        work(random.nextInt(random.nextBoolean() ? 80 : 1200));
        double crashChance = random.nextDouble(-0.8, 1.3);
        group.nodes.stream().filter(_ -> random.nextDouble() < crashChance).forEach(this::crash);
        if (random.nextInt(10) == 0) {
          flipWhileRunning(pick(group.nodes));
        }
        if (random.nextInt(6) == 0) {
          requireAllGiven();
        }
        if (isWide && random.nextBoolean()) {
          loseQuorum();
        }
      }
      requireAllGiven();
      requireDisksEmptied();
      return shards.stream().mapToInt(ShardModel::givenCount).sum();
    }

    private void work(int steps) {
      for (int left = steps; left > 0; left--) {
        if (!group.step() || random.nextInt(3) == 0) {
          ShardModel shard = pick(shards);
          group.nodes.forEach(shard::use);
        }
        if (takeoverChance > 0 && random.nextDouble() < takeoverChance) {
          Shard shard = pick(rosters.last().shards());
          TestGroup.Node replica = group.node(pick(shard.group()));
          replica.log.takeOver(shard.id());
          replica.log.flush();
        }
      }
    }

    /**
     * Some keepers miss the last commits. For a few rosters, each of the others is then down,
     * silent, or restarted with any disk that the promise allows.
     */
    private void loseQuorum() {
      for (int step = 0; step < SETTLING_ROSTERS; step++) {
        requireAllGiven();
      }
      Shard shard = pick(rosters.last().shards());
      List<TestGroup.Node> quorum =
          new ArrayList<>(shard.keepers().stream().map(group::node).toList());
      while (quorum.size() > Math.max(3, shard.witnesses().quorum())) {
        quorum.remove(random.nextInt(1, quorum.size())).stall();
      }
      work(400);
      group.nodes.forEach(TestGroup.Node::loseUnread);
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        Set<NodeId> down = new HashSet<>();
        for (TestGroup.Node node : quorum) {
          switch (random.nextInt(5)) {
            case 0, 1 -> down.add(node.id);
            case 2 -> node.stall();
            default -> {
              if (mayHarm(node)) {
                node.disk.restore(Map.of());
              }
              node.restart();
            }
          }
        }
        spread(decide(down, 2));
        work(random.nextInt(1200));
        group.nodes.forEach(TestGroup.Node::loseUnread);
      }
    }

    private Roster decide(Set<NodeId> down, double moveChance) {
      Roster roster = rosters.next(down, moveChance);
      shards.forEach(shard -> shard.decided(roster));
      if (roster.shards().stream()
          .allMatch(shard -> shard.complete().size() == 3 && shard.witnesses().areSettled())) {
        harmed.removeIf(id -> !isUnaware(group.node(id)));
      }
      return roster;
    }

    /** Nodes learn of it at any time. Some never do, and run on under the roster that they have. */
    private void spread(Roster roster) {
      for (TestGroup.Node node : group.nodes) {
        if (random.nextInt(roster.member(node.id).orElseThrow().isUp() ? 30 : 2) > 0) {
          group.network.add(() -> {
            node.learn(roster);
            if (random.nextBoolean()) {
              node.discardWhatHasLeft();
            }
          });
        }
      }
    }

    private Roster requireAllGiven() {
      group.nodes.stream().filter(this::isUnaware).forEach(TestGroup.Node::restart);
      Roster roster = decide(Set.of(), 0);
      group.lines.clear();
      group.nodes.forEach(node -> node.learn(roster));
      group.settle();
      assertThat(group.lines).isEmpty();
      for (Shard shard : roster.shards()) {
        ShardModel model = shards.get(roster.shards().indexOf(shard));
        TestGroup.Node owner = leaderOf(shard);
        for (int i = random.nextInt(10); i > 0; i--) {
          model.use(owner);
        }
        group.settle();
        model.requireAll(owner);
        for (TestGroup.Node node : group.nodes) {
          assertThat(node.log.isLevel(shard.id())).isEqualTo(shard.keepers().contains(node.id));
        }
      }
      return roster;
    }

    /** With nothing in flight, there is just one. */
    private TestGroup.Node leaderOf(Shard shard) {
      List<TestGroup.Node> leaders =
          group.nodes.stream().filter(node -> node.log.leads(shard.id())).toList();
      assertThat(leaders).hasSize(1);
      return leaders.getFirst();
    }

    /** Once all is trimmed, only the segment being written is left, on formers too. */
    private void requireDisksEmptied() {
      List<Shard> placed = requireAllGiven().shards();
      for (Shard shard : placed) {
        shards.get(placed.indexOf(shard)).closeAndTrimAll(leaderOf(shard));
      }
      group.nodes.forEach(TestGroup.Node::discardWhatHasLeft);
      group.settle();
      group.nodes.forEach(node -> assertThat(node.segments()).hasSizeLessThanOrEqualTo(1));
    }

    private void crash(TestGroup.Node node) {
      List<Map<String, byte[]>> old = backups.computeIfAbsent(node.id, _ -> new ArrayList<>());
      old.add(node.disk.backUp());
      if (random.nextBoolean()) {
        node.disk.cutPower(random);
      }
      if (random.nextInt(3) == 0 && mayHarm(node)) {
        switch (random.nextInt(node.disk.list().isEmpty() ? 2 : 7)) {
          case 0 -> node.disk.restore(Map.of());
          case 1 -> node.disk.restore(pick(old));
          case 2 -> node.disk.delete(pick(node.disk.list()));
          default -> flipBits(node.disk);
        }
      }
      node.restart();
      if (!everHarmed.contains(node.id)) {
        requireNoDamage(node);
      }
    }

    /** A crash alone must never look like damage, or it would use up one of the faults allowed. */
    private void requireNoDamage(TestGroup.Node node) {
      Storage storage = new Storage(node.disk, Limits.DEFAULT, new Random(0), () -> {}, _ -> true);
      for (ShardId shard : storage.held()) {
        assertThat(storage.recordIndex(shard.number()).summary().damage()).isEmpty();
      }
    }

    private void flipWhileRunning(TestGroup.Node node) {
      if (mayHarm(node)) {
        flipBits(node.disk);
        unaware.put(node.id, node.process);
      }
    }

    private boolean isUnaware(TestGroup.Node node) {
      return unaware.getOrDefault(node.id, 0L) == node.process;
    }

    private boolean mayHarm(TestGroup.Node node) {
      if (harmed.size() < harmedMax) {
        harmed.add(node.id);
        everHarmed.add(node.id);
      }
      return harmed.contains(node.id);
    }

    private void flipBits(MemoryDisk disk) {
      List<String> files = disk.list().stream().filter(file -> disk.size(file) > 0).toList();
      for (int flips = files.isEmpty() ? 0 : random.nextInt(1, 4); flips > 0; flips--) {
        String file = pick(files);
        disk.flipBit(file, random.nextLong(disk.size(file)), random.nextInt(8));
      }
    }

    private <T> T pick(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
