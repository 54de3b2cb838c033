package dev.dunlin.engine;

import static java.util.Objects.requireNonNull;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Loop;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.resident.Archive;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.StateTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The hub's handle on the checkpoints, which live on a thread of their own. */
final class Keeper implements Archive {
  /** Hears, on the hub, what the checkpoints say under a roster. */
  interface Listener {
    void surveyed(long roster, ShardId shard, long safeCut, long lastCut);

    void stored(long roster, ShardId shard, long through);

    void holds(long roster, ShardId shard, long safeCut);

    void malformed(String from, MalformedException why);

    /** An owned shard has lost its state in memory. */
    void damaged();
  }

  /** A node that returns within this time finds its files still there, if there is room. */
  private static final long UNWANTED_KEEP_MILLIS = 10 * 60_000;

  private final Environment environment;
  private final CheckpointSettings settings;
  private final Loop loop;
  private final Listener listener;
  private final Map<ShardId, Long> unwantedSinceMillis = new HashMap<>();
  private @Nullable Checkpoints checkpoints;
  private @Nullable Seat seat;

  Keeper(Environment environment, CheckpointSettings settings, Listener listener) {
    this.settings = settings;
    this.environment = environment;
    this.listener = listener;
    loop = environment.keeper();
  }

  void adopt(Seat next) {
    onKeeper(files -> {
      seat = next;
      files.adopt(next.roster, next.self);
    });
  }

  /** The live work is late. */
  void giveWay() {
    onKeeper(Checkpoints::giveWay);
  }

  void review() {
    onKeeper(Checkpoints::review);
  }

  void pause(long millis) {
    onKeeper(files -> files.pause(millis));
  }

  void suspend() {
    onKeeper(files -> {
      seat = null;
      files.suspend();
    });
  }

  void receive(String sender, NodeId from, WireReader message) {
    onKeeper(files -> {
      try {
        files.receive(from, message);
      } catch (MalformedException why) {
        environment.hub().execute(() -> listener.malformed(sender, why));
      }
    });
  }

  /** Deletes the files of shards that this node has long had no part in. */
  void sweep() {
    onKeeper(files -> {
      Seat current = seat;
      if (current == null) {
        return;
      }
      for (ShardId shard : files.held()) {
        if (current.ring.shard(shard).holders().contains(current.self)) {
          unwantedSinceMillis.remove(shard);
        } else if (loop.nowMillis()
                - unwantedSinceMillis.computeIfAbsent(shard, _ -> loop.nowMillis())
            >= (environment.disks().room().isShort() ? 0 : UNWANTED_KEEP_MILLIS)) {
          files.discard(shard);
        }
      }
    });
  }

  @Override
  public SegmentSettings segmentSettings() {
    return settings.segments();
  }

  @Override
  public void save(ShardId shard, StateTree.Checkpoint checkpoint) {
    onKeeper(
        files -> files.save(shard, checkpoint.after(), checkpoint.through(), checkpoint.runs()));
  }

  @Override
  public void safe(long cut, LongPredicate isLive) {
    onKeeper(files -> files.safe(cut, isLive));
  }

  @Override
  public void open(ShardId shard, long cut, Sieve sieve, Checkpoints.Reader<Manifest> reader) {
    onKeeper(files -> files.open(shard, cut, sieve, reader));
  }

  @Override
  public void hold(ShardId shard, long cut, Checkpoints.Reader<Manifest> reader) {
    onKeeper(files -> files.hold(shard, cut, reader));
  }

  @Override
  public void read(
      ShardId shard,
      long cut,
      LongPredicate stores,
      Checkpoints.Reader<SortedMap<Long, List<Batch>>> reader) {
    onKeeper(files -> files.read(shard, cut, stores, reader));
  }

  @Override
  public void damaged(ShardId shard, String why) {
    environment.observer().log(Engine.reopens(shard) + why);
    listener.damaged();
  }

  private void onKeeper(Consumer<Checkpoints> task) {
    loop.execute(() -> {
      if (checkpoints == null) {
        checkpoints =
            new Checkpoints(
                environment.disks().checkpoints(),
                environment.disks().room(),
                loop,
                environment.mergers(),
                new FromCheckpoints(),
                settings);
      }
      task.accept(checkpoints);
    });
  }

  private final class FromCheckpoints implements Checkpoints.Outbox {
    @Override
    public void send(NodeId to, Consumer<WireWriter> message) {
      Seat current = requireNonNull(seat);
      byte[] sealed = current.seal(Envelope.CHECKPOINT, message);
      environment.hub().execute(() -> current.send(to, sealed));
    }

    @Override
    public void surveyed(long roster, ShardId shard, long safeCut, long lastCut) {
      environment.hub().execute(() -> listener.surveyed(roster, shard, safeCut, lastCut));
    }

    @Override
    public void stored(long roster, ShardId shard, long through) {
      environment.hub().execute(() -> listener.stored(roster, shard, through));
    }

    @Override
    public void holds(long roster, ShardId shard, long safeCut) {
      environment.hub().execute(() -> listener.holds(roster, shard, safeCut));
    }

    @Override
    public void lost(ShardId shard, String why) {
      environment
          .hub()
          .execute(() ->
              environment
                  .observer()
                  .log(
                      "shard %d waits for a node that has its checkpoint: %s. Start the nodes that are down"
                          .formatted(shard.number(), why)));
    }
  }
}
