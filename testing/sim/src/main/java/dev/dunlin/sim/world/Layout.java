package dev.dunlin.sim.world;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.log.Limits;
import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.SegmentSettings;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The cluster of one run, and how slow and unruly its parts are.
 *
 * @param repeatOneIn how rarely a message arrives twice
 */
public record Layout(
    int nodes,
    int gridWidth,
    int shardsPerNode,
    int workersMax,
    boolean standby,
    Settings settings,
    Delay task,
    Delay sync,
    Delay message,
    int repeatOneIn,
    int nodesPerShard) {

  /** Every node owns shards. */
  public Layout(
      int nodes,
      int gridWidth,
      int shardsPerNode,
      int workersMax,
      boolean standby,
      Settings settings,
      Delay task,
      Delay sync,
      Delay message,
      int repeatOneIn) {
    this(
        nodes,
        gridWidth,
        shardsPerNode,
        workersMax,
        standby,
        settings,
        task,
        sync,
        message,
        repeatOneIn,
        1);
  }

  /**
   * Most nodes own no shard, and the owners have a grid of one to three hops, or now and then more.
   */
  public static Layout drawWithGuests(RandomGenerator random) {
    int nodes = random.nextInt(10) == 0 ? random.nextInt(33, 43) : random.nextInt(3, 19);
    return draw(nodes, random).withNodesPerShard(random.nextInt(4) == 0 ? 2 : 3);
  }

  /** With one shard for so many nodes. */
  public Layout withNodesPerShard(int count) {
    return new Layout(
        nodes,
        gridWidth,
        1,
        workersMax,
        standby,
        settings,
        task,
        sync,
        message,
        repeatOneIn,
        count);
  }

  public static Layout draw(RandomGenerator random) {
    int nodes =
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3 -> 9;
          case 4, 5, 6, 7 -> 3;
          case 8 -> random.nextInt(10, 22);
          default -> random.nextInt(4, 8);
        };
    return draw(nodes, random);
  }

  /** A grid of two hops or more, on which small writes take the write route. */
  public static Layout drawWithSeveralHops(RandomGenerator random) {
    boolean isLarge = random.nextInt(12) == 0;
    Layout drawn = draw(isLarge ? random.nextInt(33, 41) : random.nextInt(5, 13), random);
    int gridWidth = isLarge ? List.of(4, 32).get(random.nextInt(2)) : random.nextInt(2, 5);
    return new Layout(
        drawn.nodes,
        gridWidth,
        isLarge ? 1 : drawn.shardsPerNode,
        drawn.workersMax,
        drawn.standby,
        drawn.settings,
        drawn.task,
        drawn.sync,
        drawn.message,
        drawn.repeatOneIn);
  }

  public static Layout draw(int nodes, RandomGenerator random) {
    boolean isSquare = nodes == 9 && random.nextInt(5) > 0;
    return new Layout(
        nodes,
        isSquare ? 3 : List.of(2, 3, 4, 5, 32).get(random.nextInt(5)),
        random.nextInt(1, 4),
        random.nextInt(1, 4),
        random.nextBoolean(),
        drawSettings(random),
        new Delay(random.nextLong(10, 300), random.nextInt(200, 5000), 30_000),
        new Delay(random.nextLong(200, 8000), random.nextInt(20, 500), 100_000),
        new Delay(random.nextLong(100, 4000), random.nextInt(100, 5000), 100_000),
        random.nextInt(5, 200));
  }

  public Layout withBuilds(BuildSettings builds) {
    return with(settings.withBuilds(builds));
  }

  public Layout with(Settings others) {
    return new Layout(
        nodes,
        gridWidth,
        shardsPerNode,
        workersMax,
        standby,
        others,
        task,
        sync,
        message,
        repeatOneIn,
        nodesPerShard);
  }

  private static Settings drawSettings(RandomGenerator random) {
    return new Settings(
        List.of(5L, Settings.BY_SIZE, 50L).get(random.nextInt(3)),
        random.nextInt(4) == 0 ? 2_000 : random.nextLong(100, 300),
        random.nextInt(4) == 0
            ? Limits.DEFAULT
            : new Limits(random.nextLong(2_000, 40_000), random.nextInt(500, 8_000)),
        random.nextInt(3) == 0 ? CheckpointSettings.DEFAULT : drawSmall(random),
        random.nextInt(4) == 0 ? BuildSettings.DEFAULT : BuildSettings.slow(random.nextInt(1, 30)),
        random.nextInt(4) == 0 ? Settings.DEFAULT.catalogSnapshotBytesMin() : 0,
        Lifetimes.DEFAULT);
  }

  /** Thresholds that a few hundred rows reach. A slow copy keeps replicas incomplete for longer. */
  private static CheckpointSettings drawSmall(RandomGenerator random) {
    return new CheckpointSettings(
        random.nextInt(512, 8_000),
        random.nextInt(512, 8_000),
        random.nextLong(2_000, 30_000),
        random.nextLong(100_000, 1_000_000),
        random.nextInt(1, 4),
        new MergePolicy(random.nextInt(2, 6), 256, 512),
        new SegmentSettings(
            random.nextInt(2, 20), random.nextInt(20, 400), random.nextInt(20, 200)));
  }
}
