package dev.dunlin.engine.api;

import dev.dunlin.checkpoint.Room;
import dev.dunlin.core.Loop;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.Offload;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.core.disk.Scratch;
import dev.dunlin.segment.LsmTree;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * All that a node gets from outside: real threads, sockets and disks, or the simulator's.
 *
 * @param eventLoop runs the node's protocols. The engine is called on it
 * @param control runs the membership, so that no ping waits for the event loop
 * @param checkpointThread writes and copies checkpoints, so that the event loop never waits for
 *     that
 * @param mergers runs the steps of merges, in any order, so that the checkpoint thread never waits
 *     for one
 * @param workers each runs its tasks one at a time, in order, and owns one shard or more
 * @param helpers take the workers' long chores, such as encoding a checkpoint, in any order
 * @param spareTime takes long work that nothing waits for yet, and lets the workers go first
 * @param queries runs the last steps of one-off queries, in any order
 * @param offload takes the event loop's work on rows
 * @param calendar the time of day, for retention, and for the versions after a cold start
 * @param cpuMillisPerCore the CPU time of the process so far, over the number of its cores
 * @param machineLoad the part of the machine's or container's cores that all programs have used, or
 *     its host has taken, in about the last second
 * @param collectorMillis how long the garbage collector has paused the process so far
 */
public record Environment(
    Loop eventLoop,
    Control control,
    Loop checkpointThread,
    Executor mergers,
    List<Executor> workers,
    Executor helpers,
    Executor spareTime,
    Executor queries,
    Offload offload,
    Network network,
    Disks disks,
    Memory memory,
    RandomGenerator random,
    InstantSource calendar,
    LongSupplier cpuMillisPerCore,
    DoubleSupplier machineLoad,
    LongSupplier collectorMillis,
    Observer observer) {
  /**
   * A node usually has a shard for each core, and keeps as many warm. Those, and what it gets
   * beyond that, have threads of their own too, so that no write waits while another shard fills a
   * cache.
   */
  public static final int WORKERS_FOR_EACH_CORE = 3;

  /** The membership thread's thread, and the links of the control lane, which are used on it. */
  public record Control(Loop loop, Network network) {}

  /**
   * Carries messages to other nodes, late, out of order or more than once, and connects when it
   * needs to. It sends again after a connection breaks, and what was meant for one process may
   * reach the next at that address. It tells the sender's engine of each call that fails, and that
   * the link broke if it drops a message: when too much waits, or the peer stays out of reach.
   */
  public interface Network {
    /** Called on the thread that it belongs to. Nobody changes {@code message} afterwards. */
    void send(String address, byte[] message);

    /**
     * Closes the links from a peer that has sent what cannot be read. Called on that thread too.
     */
    void hangUp(String address, MalformedException why);

    /** How much waits to be sent, to all peers together. Any thread may ask. */
    long waitingBytes();

    /** The same for one peer. */
    long waitingBytes(String address);
  }

  /**
   * A node's folders.
   *
   * @param roster used on the membership thread
   * @param log used on the event loop
   * @param checkpoints used on the checkpoint thread
   * @param cold for results and transactions that do not fit in memory
   * @param room what is left of the disk that they are on
   * @param holdsExpiry whether nothing may expire yet, since they are a copy that may be old
   */
  public record Disks(
      Disk roster,
      Disk log,
      Disk checkpoints,
      Scratch cold,
      Room room,
      BooleanSupplier holdsExpiry) {
    public Disks(Disk roster, Disk log, Disk checkpoints, Scratch cold, Room room) {
      this(roster, log, checkpoints, cold, room, () -> false);
    }
  }

  /** Hears what the node's operator should know. */
  public interface Observer {
    /** Called on the event loop or the membership thread. */
    void log(String line);

    /** The node has been drained or removed, and should stop. Called on the event loop. */
    void removed();

    /** The node may store data of this level once this returns. Called on the event loop. */
    default void reached(int level) {}

    /** The node must stop, since its release cannot run at this level. Called on the event loop. */
    default void leftBehind(int level) {}

    /** What an owned shard or a shadow has stored between two cuts. Called on the event loop. */
    default void cut(ShardId shard, LsmTree.Checkpoint delta) {}

    /** This node has taken a step with one route of an epoch. Called on the event loop. */
    default void stepped(long epoch, int route, RouteStep step) {}

    /** A runner at a place of the grid has taken a step with one hop. Any thread may call. */
    default void passed(
        long epoch, int route, int hop, String step, int place, boolean isSpare, long bytes) {}
  }

  /** What a node does with each route of an epoch. */
  public enum RouteStep {

    /** One of its shards has sent its part. */
    SENT,
    /** It has every shard's part. */
    RECEIVED
  }
}
