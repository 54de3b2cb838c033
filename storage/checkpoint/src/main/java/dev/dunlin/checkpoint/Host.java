package dev.dunlin.checkpoint;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Histories;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What all the shards of a node share. */
final class Host {
  /** Longer than the wait between two turns of one copy. */
  private static final long PRECEDENCE_MILLIS = 100;

  final Disk disk;
  final Room room;
  final Loop loop;
  final Checkpoints.Outbox out;
  final CheckpointSettings settings;
  final OpenDeltas open = new OpenDeltas(this);

  /** Tells every chain that has a delta that its bytes are bad. */
  final Consumer<Delta> damaged;

  final Scrubber scrubber;
  final Spread spread = new Spread();
  final CopyRate copyRate;
  final Pacer saves;
  final Pacer recentCopies;
  final Pacer historyCopies;

  /** Copies of history that a change of owner waits for. Each turn holds up the other copies. */
  final Pacer successorCopies;

  final Pacer fullSpeed;

  /** It only ever pauses. Merges have a pace of their own. */
  final Pacer mergeSteps;

  /** Those of the newest roster. */
  Histories histories = Histories.FIRST;

  /** How many shards use each file. The halves of a shard share all that it had. */
  private final Map<String, Integer> sharers = new HashMap<>();

  private OptionalLong cluster = OptionalLong.empty();
  private long lastNumber;

  Host(
      Disk disk,
      Room room,
      Loop loop,
      Checkpoints.Outbox out,
      CheckpointSettings settings,
      Supplier<List<Chain>> chains) {
    damaged = delta -> chains.get().forEach(chain -> chain.damaged(delta));
    this.disk = disk;
    this.room = room;
    this.loop = loop;
    this.out = out;
    this.settings = settings;
    scrubber = new Scrubber(this, chains);
    copyRate = new CopyRate(settings.historyBytesPerSecond());
    saves = ofNewDeltas(spread::saveMillis);
    recentCopies = ofNewDeltas(spread::copyMillis);
    historyCopies = new Pacer(loop, (bytes, _) -> copyRate.millis(bytes, loop.nowMillis()));
    successorCopies =
        new Pacer(
            loop,
            (bytes, _) -> {
              double millis = copyRate.millis(bytes, loop.nowMillis());
              historyCopies.pause((long) millis + PRECEDENCE_MILLIS);
              return millis;
            });
    fullSpeed = new Pacer(loop, (_, _) -> 0);
    mergeSteps = new Pacer(loop, (_, _) -> 0);
  }

  private Pacer ofNewDeltas(Pacer.Price price) {
    return new Pacer(
        loop,
        (bytes, deltaBytes) -> {
          copyRate.noteLoad(bytes, loop.nowMillis());
          return price.millis(bytes, deltaBytes);
        });
  }

  long cluster() {
    return cluster.orElseThrow();
  }

  /** All files and rosters must be of one cluster. */
  void belongTo(long found) {
    if (cluster.orElse(found) != found) {
      throw new IllegalStateException("this node's checkpoint files belong to another cluster");
    }
    cluster = OptionalLong.of(found);
  }

  /** A number for a file or a request, above all before it. */
  long nextNumber() {
    return ++lastNumber;
  }

  void numberTaken(long number) {
    lastNumber = Math.max(lastNumber, number);
  }

  /** Empty if the disk cannot, which is how it shows most damage. */
  Optional<byte[]> read(String file, long offset, int length) {
    Disk.Reader reader = disk.open(file);
    try {
      return Optional.of(reader.read(offset, length));
    } catch (UncheckedIOException _) {
      return Optional.empty();
    } finally {
      reader.close();
    }
  }

  void share(String file) {
    sharers.merge(file, 1, Integer::sum);
  }

  void letGo(String file) {
    if (sharers.merge(file, -1, Integer::sum) == 0) {
      sharers.remove(file);
      disk.delete(file);
    }
  }

  void send(NodeId to, ShardId shard, Message message) {
    out.send(to, wire -> message.write(wire.writeInt(shard.number())));
  }
}
