package dev.dunlin.engine.gateway.hosting;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.engine.replica.epoch.Gateways;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.waits.StepTimer;
import dev.dunlin.plan.Catalog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * An owner's work for its guests, in one routing term. It passes them the barriers and what the
 * trees have for them, and passes on their writes, requests and clocks. The other end is a {@link
 * HostedCluster}.
 *
 * <p>Nothing here waits for a guest, so a guest may be any number of epochs behind. It asks its
 * host whenever a promise depends on that.
 */
public final class Host implements Gateways {
  /** The ways to the other nodes. */
  public interface Outbox {
    /** Returns the message's size in bytes. */
    int sendToGuest(NodeId guest, Consumer<WireWriter> body);

    void sendToOwner(ShardId shard, Message.FromGuest request);

    /** {@code roster} is that under which the guest's session began. */
    void broadcast(Message.Ask ask, long roster);

    /** The last epoch whose barrier has shown that a majority of the members heard of it. */
    long majorityEpoch();
  }

  /** All guests' windows together stay well under what would make the host hold back its rows. */
  private static final int WINDOWS_IN_CONGESTION = 8;

  private final NodeId self;
  private final Departures departures;
  private final Outbox out;
  private final WriteRoute.Writers ownWriters;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final Environment environment;
  private final Cluster cluster;
  private final StepTimer steps;

  /** Those with a session. */
  private final Map<NodeId, Guest> guests = new TreeMap<>();

  private final Map<NodeId, Long> lastSessions = new HashMap<>();

  /** Its guests at the start of the term, until each has attached or left. */
  private final Set<NodeId> unaware;

  /** A session from before this one was with an earlier host. */
  private final long firstRoster;

  private boolean isReadingCheckpoint;
  private volatile boolean abandoned;

  /** {@code cluster} is what this node's own gateway uses. */
  public Host(
      NodeId self,
      Departures departures,
      Outbox out,
      WriteRoute.Writers ownWriters,
      LocalShards localShards,
      Environment environment,
      StepTimer steps,
      Cluster cluster) {
    this.self = self;
    this.departures = departures;
    this.out = out;
    this.ownWriters = ownWriters;
    this.localShards = localShards;
    this.environment = environment;
    this.cluster = cluster;
    this.steps = steps;
    catalogHistory = localShards.catalogHistory();
    firstRoster = departures.requestTerm();
    unaware = new HashSet<>(departures.hosts().guestsOf(self));
  }

  public void abandon() {
    abandoned = true;
  }

  public boolean hasGuests() {
    return !guests.isEmpty();
  }

  /**
   * Whether all its guests know that they are guests. One that has yet to learn of this term may
   * take itself for an owner, and so its catalog for current.
   */
  public boolean areAllAware() {
    return unaware.isEmpty();
  }

  /** A roster no longer names this guest's process, or no longer lets it serve. */
  public void left(NodeId node) {
    unaware.remove(node);
    endSession(node);
  }

  /** Drops a guest's writes that no round has taken. It sends them again in its next session. */
  public void endSession(NodeId node) {
    Guest guest = guests.remove(node);
    if (guest != null) {
      HostLink.sendEnd(guest.link.session, wireTo(node));
      guest.noteReaders.forEach(reader -> reader.accept(Optional.empty()));
    }
  }

  /** A request term has ended, and any request or reply may be lost. */
  public void haveGuestsResend() {
    guests.values().forEach(Guest::askToResend);
  }

  public void receive(NodeId from, WireReader in) {
    long session = in.readLong();
    if (session > lastSessions.getOrDefault(from, 0L)) {
      beginSession(from, session);
    }
    Guest guest = guests.get(from);
    if (guest == null || guest.link.session != session) {
      HostLink.sendEnd(session, wireTo(from));
      return;
    }
    guest.link.receive(in);
    for (ToHost message = guest.link.poll();
        message != null && guest.equals(guests.get(from));
        message = guest.link.poll()) {
      handle(guest, message);
    }
    guest.expect(cluster.learnVersionWithAllSaved());
  }

  private void beginSession(NodeId node, long session) {
    endSession(node);
    lastSessions.put(node, session);
    if (departures.hosts().hostOf(node).equals(self)
        && HostLink.rosterOf(session) >= firstRoster
        && !departures.hasLeft(node, HostLink.rosterOf(session))) {
      guests.put(
          node,
          new Guest(
              node,
              new HostLink<>(session, wireTo(node), ToHost::read),
              catalogHistory,
              steps::awakeMillis,
              out::majorityEpoch,
              environment.memory().congestedBytes() / WINDOWS_IN_CONGESTION));
    }
  }

  private HostLink.Wire wireTo(NodeId guest) {
    return body -> out.sendToGuest(guest, body);
  }

  private void handle(Guest guest, ToHost message) {
    long roster = HostLink.rosterOf(guest.link.session);
    switch (message) {
      case ToHost.Attach attach when departures.isSeated(guest.node, attach.process()) -> {
        guest.attach(attach);
        unaware.remove(guest.node);
      }
      case ToHost.Attach _ -> endSession(guest.node);
      case ToHost.Progress progress ->
          guest.hear(progress).ifPresent(millis -> steps.guestHeard(guest.node, millis));
      case ToHost.Inquiry(boolean wantsProof) -> {
        guest.inquire(wantsProof);
        if (wantsProof) {
          var _ = cluster.askVersionWithAllSaved();
        }
      }
      case ToHost.Writes writes -> {
        if (!guest.writes.offer(writes, catalogHistory)) {
          guest.answer(new ToGuest.Returned(writes.batch()));
        }
      }
      case ToHost.Resending _ -> guest.resends();
      // It is of the last request term, and is sent again.
      case ToHost.Request _, ToHost.Broadcast _ when guest.owesResend() -> {}
      case ToHost.Request(ShardId shard, Message request) ->
          out.sendToOwner(shard, new Message.FromGuest(guest.node, roster, request));
      case ToHost.Broadcast(Message.Ask ask) -> out.broadcast(ask, roster);
      case ToHost.WantVersion(long version) -> cluster.want(version);
      case ToHost.WantSafeCut(long epochMin) -> cluster.wantSafeCut(epochMin);
      case ToHost.WantDiskForDeletes _ -> cluster.wantDiskForDeletes();
      case ToHost.Log log -> cluster.log(log.controlRecord());
      case ToHost.Note(Batch rows) -> {
        require(!guest.noteReaders.isEmpty(), "nobody has asked for it");
        guest.noteReaders.removeFirst().accept(Optional.of(rows));
      }
    }
  }

  /** Passes on an encoded reply. A guest with no session asks again in its next. */
  public void reply(NodeId to, Bytes reply) {
    Guest guest = guests.get(to);
    if (guest != null) {
      guest.answer(new ToGuest.Reply(reply));
    }
  }

  /** Sends each guest what it lacks. Call at the end of every turn. */
  public void advance(HostStatus status) {
    for (Guest guest : List.copyOf(guests.values())) {
      if (!guest.needsCheckpoint()) {
        guest.advance(status);
      } else if (guest.isServing()) {
        // Its gateway will miss epochs, which it takes into account only between sessions.
        endSession(guest.node);
      } else if (guest.hasRoom()) {
        readCheckpoint();
      }
    }
  }

  private void readCheckpoint() {
    if (!isReadingCheckpoint) {
      isReadingCheckpoint = true;
      long cut = catalogHistory.safeCut();
      localShards.readControlRecords(cut, new CheckpointReader(cut));
    }
  }

  /** Passes on the guests' parts of a feed's round that has ended, and returns this node's own. */
  public List<Section> share(int route, long epoch, List<Section> sections) {
    guests.values().forEach(guest -> guest.feed(route, epoch, partOf(guest.node, sections)));
    return partOf(self, sections);
  }

  /** The sections that are for one node. */
  public static List<Section> partOf(NodeId node, List<Section> sections) {
    Section.Target target = new Section.ToNode(node);
    return sections.stream().filter(each -> each.target().equals(target)).toList();
  }

  /**
   * Gives {@code done} the guests' answers to a question that every node answers for itself. Those
   * that are far behind are left out.
   */
  public void collectNotes(Message.Ask ask, Consumer<List<Tagged>> done) {
    List<Guest> asked =
        guests.values().stream().filter(guest -> guest.isServing() && guest.hasRoom()).toList();
    List<Optional<Tagged>> notes = new ArrayList<>();
    if (asked.isEmpty()) {
      done.accept(List.of());
    }
    for (Guest guest : asked) {
      guest.askNote(
          ask,
          note -> {
            notes.add(note.map(rows -> Tagged.of(guest.node.number(), rows)));
            if (notes.size() == asked.size()) {
              done.accept(notes.stream().flatMap(Optional::stream).toList());
            }
          });
    }
  }

  @Override
  public List<Instant> guestClocksAt(long epoch) {
    return guests.values().stream().flatMap(guest -> guest.clockFor(epoch).stream()).toList();
  }

  @Override
  public int heardCount(long epoch) {
    return 1 + (int) guests.values().stream().filter(guest -> guest.hasBarrierOf(epoch)).count();
  }

  @Override
  public boolean expectsMoreToHear(long epoch) {
    return 2L * heardCount(epoch) <= 1 + guests.values().stream().filter(Guest::isServing).count();
  }

  @Override
  public void admitArrivals() {
    ownWriters.admitArrivals();
  }

  @Override
  public int waitingCount() {
    int count = ownWriters.waitingCount();
    for (Guest guest : guests.values()) {
      count += guest.writes.waitingCount();
    }
    return count;
  }

  @Override
  public List<Section> take(long epoch, Catalog catalog) {
    List<Section> all = new ArrayList<>(ownWriters.take(epoch, catalog));
    for (Guest guest : guests.values()) {
      all.addAll(
          guest.writes.take(
              epoch, catalogHistory, batch -> guest.answer(new ToGuest.Returned(batch))));
    }
    return all;
  }

  @Override
  public void cutOff(long epoch) {
    for (Guest guest : guests.values()) {
      guest.writes.answered(epoch).forEach(batch -> guest.answer(new ToGuest.CutOff(batch)));
    }
    ownWriters.cutOff(epoch);
  }

  @Override
  public void answered(long epoch, int heardCount, List<Section> unusual) {
    for (Guest guest : guests.values()) {
      List<Long> batches = guest.writes.answered(epoch);
      if (!batches.isEmpty()) {
        guest.answer(new ToGuest.Answered(batches, epoch, heardCount, partOf(guest.node, unusual)));
      }
    }
    ownWriters.answered(epoch, epoch, RoutedOutcome.allIn(partOf(self, unusual)));
  }

  private final class CheckpointReader implements Checkpoints.Reader<SortedMap<Long, List<Batch>>> {
    private final long cut;

    CheckpointReader(long cut) {
      this.cut = cut;
    }

    @Override
    public void done(SortedMap<Long, List<Batch>> stores) {
      environment
          .eventLoop()
          .execute(() -> {
            isReadingCheckpoint = false;
            if (!abandoned) {
              guests.values().forEach(guest -> guest.offer(new ToGuest.Checkpoint(cut, stores)));
            }
          });
    }

    /** The next turn reads a later one. */
    @Override
    public void gone() {
      environment.eventLoop().execute(() -> isReadingCheckpoint = false);
    }

    @Override
    public boolean isCancelled() {
      return abandoned;
    }
  }
}
