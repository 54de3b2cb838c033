package dev.dunlin.engine.gateway.hosting;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.engine.replica.epoch.Gateways;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.waits.StepTimer;
import dev.dunlin.plan.Catalog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An owner's work for its guests, in one routing term. It passes them the barriers and what the
 * trees have for them, and adds their writes and clocks to its own. The other end is a {@link
 * HostedCluster}.
 *
 * <p>This node closes an epoch only after each serving guest has agreed, which that does once it
 * has the epoch's catalog. So the cluster is never more than one epoch ahead of a guest, just as
 * with an owner, and all that a gateway concludes from that holds on a guest too.
 */
public final class Host implements Gateways {
  private final List<Guest> guests;
  private final WriteRoute.Writers ownWriters;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final Loop eventLoop;
  private final Cluster cluster;
  private final StepTimer steps;
  private final VersionWaits waits;

  private long dueEpoch;
  private long askedEpoch;
  private boolean isReadingCheckpoint;
  private volatile boolean abandoned;

  /** {@code cluster} is what this node's own gateway uses. */
  public Host(
      List<NodeId> guestNodes,
      BiConsumer<NodeId, Consumer<WireWriter>> network,
      WriteRoute.Writers ownWriters,
      LocalShards localShards,
      Loop eventLoop,
      StepTimer steps,
      VersionWaits waits,
      Cluster cluster) {
    guests =
        guestNodes.stream()
            .map(node ->
                new Guest(node, new HostLink<>(body -> network.accept(node, body), ToHost::read)))
            .toList();
    this.ownWriters = ownWriters;
    this.localShards = localShards;
    this.eventLoop = eventLoop;
    this.cluster = cluster;
    this.steps = steps;
    this.waits = waits;
    catalogHistory = localShards.catalogHistory();
  }

  public void abandon() {
    abandoned = true;
  }

  public boolean hasGuests() {
    return !guests.isEmpty();
  }

  /** Whether it is known which guests serve. Until then the term must not begin. */
  public boolean haveAllAttached() {
    for (Guest guest : guests) {
      if (guest.phase == Guest.Phase.SILENT) {
        return false;
      }
    }
    return true;
  }

  public void receive(NodeId from, WireReader in) {
    Optional<Guest> sender = guests.stream().filter(each -> each.node.equals(from)).findFirst();
    require(sender.isPresent(), "its sender is no guest of this node");
    Guest guest = sender.orElseThrow();
    guest.link.receive(in);
    for (ToHost message = guest.link.poll(); message != null; message = guest.link.poll()) {
      handle(guest, message);
    }
  }

  private void handle(Guest guest, ToHost message) {
    switch (message) {
      case ToHost.Attach(long current, boolean isServing) -> {
        guest.nextBarrier = current;
        // Its earlier hosts have told it of that.
        var _ = waits.takeCloseMillis(guest.node);
        guest.phase = isServing ? Guest.Phase.SERVING : Guest.Phase.CATCHING_UP;
      }
      case ToHost.CaughtUp _ -> guest.phase = Guest.Phase.SERVING;
      case ToHost.Ready ready -> {
        guest.ready = ready;
        guest.readyEpoch = guest.askedEpoch;
        steps.guestAgreed(guest.node, guest.readyEpoch);
      }
      case ToHost.WantVersion(long version) -> cluster.want(version);
      case ToHost.WantSafeCut(long epochMin) -> cluster.wantSafeCut(epochMin);
      case ToHost.WantDiskForDeletes _ -> cluster.wantDiskForDeletes();
      case ToHost.Log log -> cluster.log(log.controlRecord());
      case ToHost.Note(Batch rows) -> {
        require(!guest.noteReaders.isEmpty(), "nobody has asked for it");
        guest.noteReaders.removeFirst().accept(rows);
      }
    }
  }

  /** Sends each guest what it lacks. Call at the end of every turn. */
  public void advance(HostStatus status) {
    for (Guest guest : guests) {
      if (sendBarriers(guest)) {
        if (!status.equals(guest.status)) {
          guest.status = status;
          guest.send(new ToGuest.Status(status));
        }
        if (guest.unsentClose != null) {
          guest.send(guest.unsentClose);
          guest.unsentClose = null;
        }
      }
    }
  }

  /** Says whether the guest has now been sent all. */
  private boolean sendBarriers(Guest guest) {
    for (; guest.nextBarrier < catalogHistory.current(); guest.nextBarrier++) {
      Optional<List<Bytes>> notices = catalogHistory.barrierOf(guest.nextBarrier);
      if (notices.isEmpty()) {
        readCheckpoint();
        return false;
      }
      long digest = catalogHistory.digestAt(guest.nextBarrier + 1).orElseThrow();
      guest.send(new ToGuest.Barrier(guest.nextBarrier, notices.get(), digest));
    }
    return true;
  }

  private void readCheckpoint() {
    if (!isReadingCheckpoint) {
      isReadingCheckpoint = true;
      long cut = catalogHistory.safeCut();
      localShards.readControlRecords(cut, new CheckpointReader(cut));
    }
  }

  /** Passes on the guests' parts of a round that has ended, and returns this node's own. */
  public List<Section> share(int route, long epoch, List<Section> sections) {
    List<Section> rest = sections;
    for (Guest guest : guests) {
      Section.Target target = new Section.ToNode(guest.node);
      if (guest.phase == Guest.Phase.SERVING
          && (route == Routes.WRITE_OUTCOMES || guest.follows(route))) {
        List<Section> part = rest.stream().filter(each -> each.target().equals(target)).toList();
        // A feed's changes make sense only under their epoch's catalog. Subscribers fetch the rest.
        if (sendBarriers(guest) || route == Routes.WRITE_OUTCOMES) {
          guest.send(new ToGuest.Delivery(route, epoch, part));
        }
      }
      rest = rest.stream().filter(each -> !each.target().equals(target)).toList();
    }
    return rest;
  }

  /** Gives {@code done} the guests' answers to a question that every node answers for itself. */
  public void collectNotes(Message.Ask ask, Consumer<List<Tagged>> done) {
    List<Guest> asked =
        guests.stream().filter(guest -> guest.phase == Guest.Phase.SERVING).toList();
    List<Tagged> notes = new ArrayList<>();
    if (asked.isEmpty()) {
      done.accept(notes);
    }
    for (Guest guest : asked) {
      guest.noteReaders.add(rows -> {
        notes.add(Tagged.of(guest.node.number(), rows));
        if (notes.size() == asked.size()) {
          done.accept(notes);
        }
      });
      guest.send(new ToGuest.AskNote(ask));
    }
  }

  @Override
  public boolean agreeToClose(long epoch, boolean takesWrites) {
    boolean agree = true;
    for (Guest guest : guests) {
      if (epoch > dueEpoch && guest.phase == Guest.Phase.SERVING) {
        guest.unsentClose =
            new ToGuest.Close(
                epoch,
                takesWrites,
                catalogHistory.digestAt(epoch).orElseThrow(),
                waits.takeCloseMillis(guest.node));
        guest.askedEpoch = epoch;
        askedEpoch = epoch;
      }
      agree &= guest.readyEpoch == guest.askedEpoch;
    }
    dueEpoch = epoch;
    return agree;
  }

  @Override
  public long askedEpoch() {
    return askedEpoch;
  }

  @Override
  public List<Instant> guestClocksAt(long epoch) {
    return guests.stream()
        .filter(guest -> guest.readyEpoch == epoch)
        .map(guest -> Instant.ofEpochSecond(guest.ready.clockSeconds()))
        .toList();
  }

  @Override
  public boolean requestRoute() {
    return ownWriters.requestRoute()
        || guests.stream().anyMatch(guest -> guest.ready.requestsRoute());
  }

  /** A busy guest is taken to have as many as in the last epoch. */
  @Override
  public void admitArrivals() {
    ownWriters.admitArrivals();
  }

  @Override
  public int waitingCount() {
    int count = ownWriters.waitingCount();
    for (Guest guest : guests) {
      count += guest.ready.isBusy() ? guest.ready.writeCount() : 0;
    }
    return count;
  }

  @Override
  public List<Section> take(long epoch, Catalog catalog) {
    List<Section> all = new ArrayList<>(ownWriters.take(epoch, catalog));
    for (Guest guest : guests) {
      if (guest.readyEpoch == epoch) {
        all.addAll(guest.ready.writes());
      }
    }
    return all;
  }

  @Override
  public void answered(long epoch, List<RoutedOutcome> unusual) {
    ownWriters.answered(epoch, unusual);
  }

  private final class CheckpointReader implements Checkpoints.Reader<SortedMap<Long, List<Batch>>> {
    private final long cut;

    CheckpointReader(long cut) {
      this.cut = cut;
    }

    @Override
    public void done(SortedMap<Long, List<Batch>> stores) {
      eventLoop.execute(() -> {
        isReadingCheckpoint = false;
        for (Guest guest : guests) {
          if (!abandoned
              && guest.nextBarrier <= cut
              && catalogHistory.barrierOf(guest.nextBarrier).isEmpty()) {
            guest.send(new ToGuest.Checkpoint(cut, stores));
            guest.nextBarrier = cut + 1;
            var _ = sendBarriers(guest);
          }
        }
      });
    }

    /** The next turn reads a later one. */
    @Override
    public void gone() {
      eventLoop.execute(() -> isReadingCheckpoint = false);
    }

    @Override
    public boolean isCancelled() {
      return abandoned;
    }
  }
}
