package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Shortage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A live cluster, as a gateway uses it. Called on the event loop. */
public interface Cluster {

  EpochCatalog epochCatalog();

  /** The rules as a finished version has left them. They are kept from the safe cut on. */
  default EpochCatalog rulesAfter(long version) {
    return epochCatalog();
  }

  /** The newest version that this node has finished, and that every shard has closed. */
  long finished();

  /** The same for a read of these relations alone, which need not wait for a view that lags. */
  default long finishedFor(List<RelationId> relations) {
    return finished();
  }

  /**
   * The first epoch that this node or its host has yet to close, as far as this node knows. Either
   * may be far behind, so no promise rests on this until {@link #askVersionWithAllSaved} has
   * answered.
   */
  long openEpoch();

  /**
   * Asks for a version that holds every write acknowledged so far, on any node. By the answer, this
   * node has {@linkplain #catchUp caught up}. An owner may have to ask its log's keepers, and a
   * guest asks its host. No answer comes if this cluster is lost.
   */
  default CompletableFuture<Long> askVersionWithAllSaved() {
    return CompletableFuture.completedFuture(openEpoch());
  }

  /** The same with no message of its own, so the answer may take an epoch or two. */
  default CompletableFuture<Long> learnVersionWithAllSaved() {
    return askVersionWithAllSaved();
  }

  /**
   * Gives an epoch once this node's catalog has every definition that was reported as done. No
   * definition is until every owner has it, so only a guest has to ask.
   */
  default CompletableFuture<Long> catchUp() {
    return CompletableFuture.completedFuture(openEpoch());
  }

  /** Gives a test of whether a majority of the voters has heard from this node since this call. */
  BooleanSupplier reachMajority();

  /** Asks that this version be made soon. */
  void want(long version);

  /** Writes have begun to wait for the write route. */
  default void wantRound() {
    want(openEpoch());
  }

  /** Whether any owner is short of this. */
  boolean isShortOf(Shortage shortage);

  /** What changes may still take on the fullest disk. */
  default long diskRoomBytes() {
    return Long.MAX_VALUE;
  }

  /** A delete has come, or is under way, while a disk is at its reserve. */
  default void wantDiskForDeletes() {}

  /** How many bytes of changes one row of input has lately caused, going by this node's shards. */
  double bytesCausedByRow();

  /** The newest cut that is known to be safe. */
  default long safeCut() {
    return 0;
  }

  /** Asks that a cut from this epoch on be made safe soon. */
  default void wantSafeCut(long epochMin) {}

  /** Whether the last cut has long failed to become safe. */
  boolean isBehindWithCheckpoints();

  /** The time of day, from the barrier of the finished epoch or a later one. */
  ClusterTime time();

  /** The first epoch whose barrier this node has not had. */
  long currentEpoch();

  void sendToOwner(ShardId shard, Message message);

  void broadcast(Message.Ask ask);

  /** Has a control record logged. Those of one node keep their order. */
  void log(Command.ControlRecord controlRecord);
}
