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
import dev.dunlin.engine.machine.shard.LiveStores;
import dev.dunlin.engine.replica.resident.Archive;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The event loop's handle on the checkpoints, which live on a thread of their own. */
final class CheckpointThread implements Archive {
  /** Hears, on the event loop, what the checkpoints say under a roster. */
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

  CheckpointThread(Environment environment, CheckpointSettings settings, Listener listener) {
    this.settings = settings;
    this.environment = environment;
    this.listener = listener;
    loop = environment.checkpointThread();
  }

  void adopt(Seat next) {
    onCheckpointThread(files -> {
      seat = next;
      files.adopt(next.roster, next.self);
    });
  }

  /** The live work is late. */
  void giveWay() {
    onCheckpointThread(Checkpoints::giveWay);
  }

  void review() {
    onCheckpointThread(Checkpoints::review);
  }

  void pause(long millis) {
    onCheckpointThread(files -> files.pause(millis));
  }

  void suspend() {
    onCheckpointThread(files -> {
      seat = null;
      files.suspend();
    });
  }

  void receive(String sender, NodeId from, WireReader message) {
    onCheckpointThread(files -> {
      try {
        files.receive(from, message);
      } catch (MalformedException why) {
        environment.eventLoop().execute(() -> listener.malformed(sender, why));
      }
    });
  }

  /** Deletes the files of shards that this node has long had no part in. */
  void sweep() {
    onCheckpointThread(files -> {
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
  public void save(ShardId shard, LsmTree.Checkpoint checkpoint) {
    onCheckpointThread(
        files -> files.save(shard, checkpoint.after(), checkpoint.through(), checkpoint.runs()));
  }

  @Override
  public void safe(long cut, LiveStores stores) {
    onCheckpointThread(files -> {
      files.noteReadStores(stores.readByOwners());
      files.safe(cut, stores::isLive);
    });
  }

  @Override
  public void open(
      ShardId shard, long cut, Sieve sieve, Checkpoints.Reader<SegmentManifest> reader) {
    onCheckpointThread(files -> files.open(shard, cut, sieve, reader));
  }

  @Override
  public void hold(ShardId shard, long cut, Checkpoints.Reader<SegmentManifest> reader) {
    onCheckpointThread(files -> files.hold(shard, cut, reader));
  }

  @Override
  public void read(
      ShardId shard,
      long cut,
      LongPredicate stores,
      Checkpoints.Reader<SortedMap<Long, List<Batch>>> reader) {
    onCheckpointThread(files -> files.read(shard, cut, stores, reader));
  }

  @Override
  public void damaged(ShardId shard, String why) {
    environment.observer().log(Engine.reopens(shard) + why);
    listener.damaged();
  }

  private void onCheckpointThread(Consumer<Checkpoints> task) {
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
      environment.eventLoop().execute(() -> current.send(to, sealed));
    }

    @Override
    public void surveyed(long roster, ShardId shard, long safeCut, long lastCut) {
      environment.eventLoop().execute(() -> listener.surveyed(roster, shard, safeCut, lastCut));
    }

    @Override
    public void stored(long roster, ShardId shard, long through) {
      environment.eventLoop().execute(() -> listener.stored(roster, shard, through));
    }

    @Override
    public void holds(long roster, ShardId shard, long safeCut) {
      environment.eventLoop().execute(() -> listener.holds(roster, shard, safeCut));
    }

    @Override
    public void lost(ShardId shard, String why) {
      environment
          .eventLoop()
          .execute(() ->
              environment
                  .observer()
                  .log(
                      "shard %d waits for a node that has its checkpoint: %s. Start the nodes that are down"
                          .formatted(shard.number(), why)));
    }
  }
}
