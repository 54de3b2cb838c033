package dev.dunlin.engine.gateway.hosting;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.engine.replica.resident.LocalShards;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the gateway of a guest sees it, through its {@link Host}, in one routing term.
 *
 * <pre>
 * catching up   it applies the host's checkpoint and barriers, and no epoch waits for it
 * admitted      it has said that it has caught up, or it has served in the last term
 * live          an epoch has closed with its agreement, and its host is live
 * </pre>
 */
public final class HostedCluster implements Cluster {
  /** The ways to the other nodes. */
  public interface Outbox {
    void sendToHost(Consumer<WireWriter> body);

    void sendToOwner(ShardId shard, Message message);

    void broadcast(Message.Ask ask);

    /** See {@link Cluster#reachMajority}. */
    BooleanSupplier reachMajority(HostedCluster cluster);
  }

  private final Environment environment;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final Gateway.Events gateway;
  private final VersionWaits waits;
  private final Outbox out;
  private final HostLink<ToGuest> link;

  private HostStatus status = HostStatus.UNKNOWN;
  private boolean isAdmitted;
  private boolean isLoading;
  private boolean abandoned;

  /** The first and the last epoch that it has agreed to close. */
  private long firstReadyEpoch = Long.MAX_VALUE;

  private long readyEpoch;
  private long answeredEpoch;
  private long wantedVersion;
  private long wantedSafeCut;

  public HostedCluster(
      Environment environment,
      LocalShards localShards,
      VersionWaits waits,
      Gateway.Events gateway,
      Outbox out) {
    this.waits = waits;
    this.environment = environment;
    this.localShards = localShards;
    this.gateway = gateway;
    this.out = out;
    catalogHistory = localShards.catalogHistory();
    link = new HostLink<>(out::sendToHost, ToGuest::read);
    isAdmitted = gateway.hasCatalog();
    send(new ToHost.Attach(catalogHistory.current(), isAdmitted));
  }

  public void abandon() {
    abandoned = true;
  }

  /** The last epoch for which this node may have sent writes on the write route. */
  public long sentEpoch() {
    return readyEpoch;
  }

  /** The last epoch whose round of the write route all shards have answered. */
  public long answeredEpoch() {
    return answeredEpoch;
  }

  public void receive(WireReader in) {
    link.receive(in);
    advance();
  }

  /** Takes the host's messages that are next in order, and lets the gateway go on. */
  public void advance() {
    for (ToGuest message = poll(); message != null; message = poll()) {
      handle(message);
    }
    gateway.decided(catalogHistory);
    if (status.isLive() && catalogHistory.current() > firstReadyEpoch) {
      gateway.advanced(this);
    }
    status.stillVersion().ifPresent(version -> gateway.stoodStill(this, version));
  }

  private @Nullable ToGuest poll() {
    return isLoading ? null : link.poll();
  }

  private void handle(ToGuest message) {
    switch (message) {
      case ToGuest.Checkpoint checkpoint -> load(checkpoint);
      case ToGuest.Barrier barrier -> {
        // The stream of a shard that is moving here brings barriers too, and may be ahead.
        if (barrier.epoch() == catalogHistory.current()) {
          localShards.closeEpoch(barrier.notices());
        }
        catalogHistory.checkShared(barrier.epoch() + 1, own -> own == barrier.digest());
      }
      case ToGuest.Status(HostStatus newest) -> adopt(newest);
      case ToGuest.Close close -> agreeTo(close);
      case ToGuest.Delivery(int route, long epoch, List<Section> sections) -> {
        if (route == Routes.WRITE_OUTCOMES) {
          answeredEpoch = Math.max(answeredEpoch, epoch);
          gateway
              .writers()
              .answered(
                  epoch,
                  sections.stream().flatMap(each -> RoutedOutcome.allIn(each).stream()).toList());
        } else {
          gateway.fed(route, epoch, sections);
        }
      }
      case ToGuest.AskNote(Message.Ask ask) -> send(new ToHost.Note(gateway.note(ask.question())));
    }
  }

  /** Planning thousands of views takes seconds, and the event loop follows logs meanwhile. */
  private void load(ToGuest.Checkpoint checkpoint) {
    if (!catalogHistory.isBlank()) {
      localShards.plan(() -> catalogHistory.catchUp(checkpoint.stores(), checkpoint.cut()));
      return;
    }
    isLoading = true;
    Runnable prepare =
        () -> {
          Runnable takeOver = catalogHistory.prepareCatchUp(checkpoint.stores(), checkpoint.cut());
          environment.eventLoop().execute(() -> finishLoad(checkpoint, takeOver));
        };
    environment.workers().getFirst().execute(() -> localShards.plan(prepare));
  }

  private void finishLoad(ToGuest.Checkpoint checkpoint, Runnable takeOver) {
    // The roster that ended the term may have begun another history.
    if (!abandoned) {
      takeOver.run();
      isLoading = false;
      load(checkpoint);
      advance();
    }
  }

  private void adopt(HostStatus newest) {
    if (newest.isLive() && (newest.safeCut() > status.safeCut() || !status.isLive())) {
      // With no shard of its own, it always has time for those that it may inherit.
      localShards.allowWarming(true);
      localShards.safe(newest.safeCut());
    }
    status = newest;
    if (!isAdmitted) {
      isAdmitted = true;
      send(new ToHost.CaughtUp());
      want(catalogHistory.current() + 1);
    }
  }

  private void agreeTo(ToGuest.Close close) {
    long epoch = close.epoch();
    long current = catalogHistory.current();
    check(epoch == current, "a guest was asked to close epoch %d in epoch %d", epoch, current);
    catalogHistory.checkShared(epoch, own -> own == close.digest());
    waits.addOwnAsGuest(close.blamedMillis());
    WriteRoute.Writers writers = gateway.writers();
    writers.admitArrivals();
    firstReadyEpoch = Math.min(firstReadyEpoch, epoch);
    readyEpoch = epoch;
    int writeCount = writers.waitingCount();
    ToHost.Ready ready =
        new ToHost.Ready(
            close.takesWrites() ? writers.take(epoch, epochCatalog().catalog()) : List.of(),
            writeCount,
            writers.requestRoute(),
            environment.calendar().instant().getEpochSecond(),
            gateway.feedRoutes());
    send(ready);
    if (ready.isBusy()) {
      wantedVersion = Math.max(wantedVersion, epoch + 1);
    } else if (writers.waitingCount() > 0) {
      want(epoch + 1);
    }
  }

  private void send(ToHost message) {
    link.send(message::write);
  }

  @Override
  public EpochCatalog epochCatalog() {
    return catalogHistory.epochCatalog();
  }

  @Override
  public EpochCatalog rulesAfter(long version) {
    return catalogHistory.rulesAt(version + 1).orElseGet(this::epochCatalog);
  }

  @Override
  public long finished() {
    return status.finished();
  }

  @Override
  public long finishedFor(List<RelationId> relations) {
    EpochCatalog rules = epochCatalog();
    long version = status.finishedByStage().getOrDefault(ShardFlow.TABLES_STAGE, 0L);
    for (RelationId relation : relations) {
      if (version <= finished() || rules.catalog().find(relation).isEmpty()) {
        return finished();
      }
      if (!rules.catalog().isTable(relation)) {
        int stage = rules.plan().stageOf(relation);
        version = Math.min(version, status.finishedByStage().getOrDefault(stage, 0L));
      }
    }
    return Math.max(finished(), Math.min(version, catalogHistory.current() - 1));
  }

  /** No epoch closes without this node, so no later one has had an input applied. */
  @Override
  public long versionWithAllSaved() {
    return readyEpoch + 1;
  }

  @Override
  public BooleanSupplier reachMajority() {
    return out.reachMajority(this);
  }

  @Override
  public void want(long version) {
    if (version > Math.max(wantedVersion, readyEpoch)) {
      wantedVersion = version;
      send(new ToHost.WantVersion(version));
    }
  }

  @Override
  public boolean isShortOf(Shortage shortage) {
    return shortage.isIn(status.shortages());
  }

  @Override
  public long diskRoomBytes() {
    return Shortage.diskRoomIn(status.shortages());
  }

  @Override
  public void wantDiskForDeletes() {
    send(new ToHost.WantDiskForDeletes());
  }

  @Override
  public double bytesCausedByRow() {
    return (double) status.bytesCausedByRow();
  }

  @Override
  public long safeCut() {
    return catalogHistory.safeCut();
  }

  @Override
  public void wantSafeCut(long epochMin) {
    if (epochMin > wantedSafeCut) {
      wantedSafeCut = epochMin;
      send(new ToHost.WantSafeCut(epochMin));
    }
  }

  @Override
  public boolean isBehindWithCheckpoints() {
    return status.isBehindWithCheckpoints();
  }

  @Override
  public ClusterTime time() {
    return status.time();
  }

  @Override
  public long currentEpoch() {
    return catalogHistory.current();
  }

  @Override
  public void sendToOwner(ShardId shard, Message message) {
    out.sendToOwner(shard, message);
  }

  @Override
  public void broadcast(Message.Ask ask) {
    out.broadcast(ask);
  }

  @Override
  public void log(Command.ControlRecord controlRecord) {
    send(new ToHost.Log(controlRecord));
  }
}
