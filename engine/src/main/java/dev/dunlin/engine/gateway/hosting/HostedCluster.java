package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Roster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the gateway of a guest sees it, through one session with its {@link Host}.
 *
 * <pre>
 * attaching   it applies the host's checkpoint and barriers
 * waiting     the host is live, and has named its open epoch
 * live        every shard has closed that epoch, so no write of an earlier session is still on the
 *             write route, where a later one could pass it
 * </pre>
 */
public final class HostedCluster implements Cluster {
  /** The way to the other nodes. */
  public interface Outbox {
    /** Returns the message's size in bytes. */
    int sendToHost(Consumer<WireWriter> body);

    /** See {@link Cluster#reachMajority}. */
    BooleanSupplier reachMajority(
        Cluster cluster, Supplier<CompletableFuture<Long>> openEpoch, IntSupplier heardCount);

    /** {@code majorityEpoch} is the last that the host knows a majority to have heard of. */
    void hostHasBarrierOf(long epoch, long majorityEpoch);

    /** The same as far as this node knows. */
    long majorityEpoch();

    void sendToStandIn(NodeId node, Consumer<WireWriter> body);
  }

  /** The host needs its clock, and answers it even if the end of the session was lost. */
  private static final long PROGRESS_MILLIS_MAX = 400;

  /** Well under any host's window. */
  private static final int UNREPORTED_BYTES_MAX = 16 << 10;

  private static final int BATCHES_IN_SLACK = 10;

  private final Environment environment;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final Gateway.Events gateway;
  private final Outbox out;
  private final HostLink<ToGuest> link;
  private final BatchSender batches;

  private final HostInquiries catchUps;
  private final HostInquiries versions;

  private HostStatus status = HostStatus.UNKNOWN;
  private boolean isPlanning;
  private @Nullable ToGuest unplanned;
  private boolean abandoned;

  /** The catalog's epoch at the host's first status, before which the gateway sends nothing. */
  private long firstServedEpoch = Long.MAX_VALUE;

  private long firstOpenEpoch = Long.MAX_VALUE;
  private long openEpoch;
  private long reportedEpoch;
  private long reportedAtMillis;
  private long unreportedBytes;
  private long wantedVersion;
  private long toldVersion;
  private long wantedSafeCut;

  /** {@code attempt} counts this process's sessions under the roster. */
  public HostedCluster(
      Roster roster,
      long process,
      int attempt,
      Environment environment,
      LocalShards localShards,
      Gateway.Events gateway,
      Outbox out) {
    this.environment = environment;
    this.localShards = localShards;
    this.gateway = gateway;
    this.out = out;
    catalogHistory = localShards.catalogHistory();
    link =
        new HostLink<>(
            HostLink.sessionOf(roster.number(), attempt), out::sendToHost, ToGuest::read);
    catchUps =
        new HostInquiries(environment.eventLoop(), link, () -> send(new ToHost.Inquiry(false)));
    versions =
        new HostInquiries(environment.eventLoop(), link, () -> send(new ToHost.Inquiry(true)));
    batches =
        new BatchSender(
            environment.eventLoop(),
            gateway.writers(),
            catalogHistory,
            Sizing.slackMillis(roster) / BATCHES_IN_SLACK,
            new FromBatches());
    send(new ToHost.Attach(process, catalogHistory.current()));
    reportProgress();
  }

  public void abandon() {
    abandoned = true;
    batches.abandon();
  }

  /**
   * Whether the host has ended the session, or the catalog has skipped epochs in it, as when a
   * replica here loads a checkpoint that is ahead of the barriers. The gateway may be waiting for a
   * notice of those epochs, and sends its own again only in a new session.
   */
  public boolean isEnded() {
    return link.isEnded() || catalogHistory.skippedThrough() >= firstServedEpoch;
  }

  public void receive(WireReader in) {
    if (in.readLong() == link.session) {
      unreportedBytes += in.remaining();
      link.receive(in);
      advance();
    }
  }

  /** Tells the gateway and the host at once of barriers that have come by another way. */
  public void noteBarriers() {
    gateway.decided(catalogHistory);
    if (catalogHistory.current() > reportedEpoch) {
      reportProgress();
    }
  }

  /** Takes who leads the host's log now, if that is not the host. */
  public void follow(Optional<InputLog.StandIn> standIn) {
    batches.follow(standIn);
  }

  /** Takes the answer of a {@link StandInHost}. */
  public void receiveFromStandIn(WireReader in) {
    if (in.readLong() == link.session && ToGuest.read(in) instanceof ToGuest.Answered answered) {
      batches.answeredByStandIn(answered);
      gateway.decided(catalogHistory);
    }
  }

  /** Takes the host's messages that are next in order, and lets the gateway go on. */
  public void advance() {
    for (ToGuest message = poll(); message != null; message = poll()) {
      handle(message);
    }
    gateway.decided(catalogHistory);
    if (status.isLive() && catalogHistory.current() > firstOpenEpoch) {
      gateway.advanced(this);
      if (gateway.writers().waitingCount() > 0) {
        batches.sendSoon();
      }
    }
    status.stillVersion().ifPresent(version -> gateway.stoodStill(this, version));
    answerInquiries();
    tellWantedVersion();
    if (catalogHistory.current() > reportedEpoch
        || unreportedBytes > UNREPORTED_BYTES_MAX
        || environment.eventLoop().nowMillis() - reportedAtMillis >= PROGRESS_MILLIS_MAX) {
      reportProgress();
    }
  }

  private @Nullable ToGuest poll() {
    if (isPlanning) {
      return null;
    }
    ToGuest next = unplanned == null ? link.poll() : unplanned;
    unplanned = null;
    return next;
  }

  /** Handles a message again, before any other, once the catalog history has moved. */
  private void awaitPlanning(ToGuest message) {
    unplanned = message;
    isPlanning = true;
  }

  private void planned() {
    isPlanning = false;
    if (!abandoned) {
      advance();
    }
  }

  private void handle(ToGuest message) {
    switch (message) {
      case ToGuest.Checkpoint checkpoint -> load(checkpoint);
      case ToGuest.Barrier barrier -> {
        // The host times the answer, though a spare's trees or the stream of a shard that is moving
        // here may have brought this barrier first.
        reportedEpoch = Math.min(reportedEpoch, barrier.epoch());
        if (barrier.epoch() == catalogHistory.current()
            && !localShards.tryCloseEpoch(barrier.notices(), this::planned)) {
          awaitPlanning(barrier);
          return;
        }
        catalogHistory.checkShared(barrier.epoch() + 1, own -> own == barrier.digest());
        out.hostHasBarrierOf(barrier.epoch(), barrier.majorityEpoch());
      }
      case ToGuest.Status(HostStatus newest, long takenCount, long provenCount) -> {
        adopt(newest);
        catchUps.heard(takenCount);
        versions.heard(provenCount);
      }
      case ToGuest.Delivery(int route, long epoch, List<Section> sections) -> {
        openEpoch = Math.max(openEpoch, epoch + 1);
        gateway.fed(route, epoch, sections);
      }
      case ToGuest.Missed(long epoch) -> {
        openEpoch = Math.max(openEpoch, epoch + 1);
        gateway.missedFeedsThrough(epoch);
      }
      case ToGuest.Answered answered -> batches.answered(answered);
      case ToGuest.Returned(long batch) -> batches.returned(batch);
      case ToGuest.CutOff(long batch) -> batches.cutOff(batch);
      case ToGuest.Resend _ -> {
        send(new ToHost.Resending());
        gateway.requestsLost();
      }
      case ToGuest.Reply(Bytes encoded) -> {
        if (!(Message.read(new WireReader(encoded.array())) instanceof Message.Reply reply)) {
          throw new MalformedException("it is not for a node that owns no shard");
        }
        gateway.reply(reply);
      }
      case ToGuest.AskNote(Message.Ask ask) -> send(new ToHost.Note(gateway.note(ask.question())));
    }
  }

  private void load(ToGuest.Checkpoint checkpoint) {
    if (catalogHistory.current() > checkpoint.cut()) {
      catalogHistory.markSafe(checkpoint.cut());
    } else {
      awaitPlanning(checkpoint);
      localShards.planning().catchUp(checkpoint.stores(), checkpoint.cut(), this::planned);
    }
  }

  private void adopt(HostStatus newest) {
    if (newest.isLive() && (newest.safeCut() > status.safeCut() || !status.isLive())) {
      // A commit must see its barrier before that is forgotten.
      gateway.decided(catalogHistory);
      // With no shard of its own, it always has time for those that it may inherit.
      localShards.allowWarming(true);
      localShards.safe(newest.safeCut());
    }
    status = newest;
    firstServedEpoch = Math.min(firstServedEpoch, catalogHistory.current());
    openEpoch = Math.max(openEpoch, newest.openEpoch());
    if (newest.isLive() && firstOpenEpoch == Long.MAX_VALUE) {
      firstOpenEpoch = newest.openEpoch();
      want(firstOpenEpoch);
    }
  }

  private void answerInquiries() {
    if (status.isLive() || status.stillVersion().isPresent()) {
      boolean hasCaughtUp = catchUps.answer(openEpoch());
      if (versions.answer(openEpoch()) || hasCaughtUp) {
        gateway.inquiryAnswered();
      }
    }
  }

  private void reportProgress() {
    reportedEpoch = catalogHistory.current();
    reportedAtMillis = environment.eventLoop().nowMillis();
    unreportedBytes = 0;
    send(
        new ToHost.Progress(
            link.takenCount(), reportedEpoch, environment.calendar().instant().getEpochSecond()));
  }

  private void send(ToHost message) {
    if (!abandoned) {
      var _ = link.send(message::write);
    }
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

  @Override
  public long openEpoch() {
    return Math.max(openEpoch, catalogHistory.current());
  }

  @Override
  public CompletableFuture<Long> askVersionWithAllSaved() {
    return versions.ask();
  }

  @Override
  public CompletableFuture<Long> learnVersionWithAllSaved() {
    return versions.learn();
  }

  @Override
  public CompletableFuture<Long> catchUp() {
    return catchUps.ask();
  }

  /** A batch that is about to go will show it sooner than an inquiry. */
  @Override
  public BooleanSupplier reachMajority() {
    return out.reachMajority(
        this,
        batches.isDue() ? this::learnVersionWithAllSaved : this::askVersionWithAllSaved,
        batches.heardCountFromNow());
  }

  @Override
  public void want(long version) {
    wantedVersion = Math.max(wantedVersion, version);
    tellWantedVersion();
  }

  private void tellWantedVersion() {
    if (wantedVersion > toldVersion && wantedVersion >= openEpoch() && !batches.isBusy()) {
      toldVersion = wantedVersion;
      send(new ToHost.WantVersion(wantedVersion));
    }
  }

  @Override
  public void wantRound() {
    batches.sendSoon();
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
    send(new ToHost.Request(shard, message));
  }

  @Override
  public void broadcast(Message.Ask ask) {
    send(new ToHost.Broadcast(ask));
  }

  @Override
  public void log(Command.ControlRecord controlRecord) {
    send(new ToHost.Log(controlRecord));
  }

  private final class FromBatches implements BatchSender.Outbox {
    @Override
    public void sendToHost(ToHost.Writes writes) {
      send(writes);
    }

    @Override
    public void sendTo(InputLog.StandIn standIn, ToHost.Writes writes) {
      out.sendToStandIn(standIn.node(), StandInHost.offer(link.session, standIn.ballot(), writes));
    }

    @Override
    public boolean hasMajorityHeardOf(long epoch) {
      return out.majorityEpoch() >= epoch;
    }
  }
}
