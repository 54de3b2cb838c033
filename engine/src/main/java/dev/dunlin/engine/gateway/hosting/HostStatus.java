package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.replica.epoch.Epochs;
import dev.dunlin.engine.replica.resident.LocalShards;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What a host knows of the {@link Cluster} from its own shards, and a guest cannot.
 *
 * @param isLive whether the host's own gateway may serve
 * @param openEpoch the epoch that the host has open, if it is live
 * @param stillVersion the version that can be read, if the cluster stands still
 * @param finishedByStage how far each stage of the plan is. Empty unless some lag
 */
public record HostStatus(
    boolean isLive,
    long openEpoch,
    OptionalLong stillVersion,
    long finished,
    Map<Integer, Long> finishedByStage,
    long safeCut,
    boolean isBehindWithCheckpoints,
    long shortages,
    ClusterTime time,
    long bytesCausedByRow) {
  static final HostStatus UNKNOWN =
      new HostStatus(
          false, 0, OptionalLong.empty(), 0, Map.of(), 0, false, 0, ClusterTime.UNKNOWN, 0);

  /** With no more epochs unfinished, the stages' progress is not worth a message for each step. */
  private static final int USUAL_LAG_EPOCHS = 3;

  public static HostStatus of(boolean isLive, Cluster cluster, Epochs epochs, LocalShards shards) {
    long finished = cluster.finished();
    boolean lags = shards.catalogHistory().current() - finished > USUAL_LAG_EPOCHS;
    return new HostStatus(
        isLive,
        isLive ? cluster.openEpoch() : 0,
        epochs.stillVersion(),
        finished,
        lags ? finishedByStage(shards) : Map.of(),
        cluster.safeCut(),
        cluster.isBehindWithCheckpoints(),
        epochs.diskFull().shortages(),
        cluster.time(),
        Math.round(cluster.bytesCausedByRow()));
  }

  /** One shard's will do, since every shard holds a question until it has the version. */
  private static Map<Integer, Long> finishedByStage(LocalShards shards) {
    return new TreeMap<>(shards.ownedWorkers().getFirst().reads().finishedByStage());
  }

  void write(WireWriter out) {
    out.writeBoolean(isLive).writeLong(openEpoch).writeBoolean(stillVersion.isPresent());
    stillVersion.ifPresent(out::writeLong);
    out.writeLong(finished)
        .writeMap(
            new TreeMap<>(finishedByStage),
            (stage, to) -> to.writeInt(stage),
            (epoch, to) -> to.writeLong(epoch))
        .writeLong(safeCut)
        .writeBoolean(isBehindWithCheckpoints)
        .writeLong(shortages)
        .writeLong(time.earliestMicros())
        .writeLong(time.latestMicros())
        .writeLong(bytesCausedByRow);
  }

  static HostStatus read(WireReader in) {
    return new HostStatus(
        in.readBoolean(),
        in.readLong(),
        in.readBoolean() ? OptionalLong.of(in.readLong()) : OptionalLong.empty(),
        in.readLong(),
        in.readMap(WireReader::readInt, WireReader::readLong),
        in.readLong(),
        in.readBoolean(),
        in.readLong(),
        new ClusterTime(in.readLong(), in.readLong()),
        in.readLong());
  }
}
