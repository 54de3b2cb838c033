package dev.dunlin.engine.gateway.hosting;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.replica.epoch.Gateways;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes the bulk writes of a shard's spares while this spare leads its log, so that they do not
 * wait for the stalled owner that is their host. The other end is a {@link BatchSender}.
 *
 * <p>A batch names the ballot that it is meant for, and is logged in that one or never. Only a
 * logged batch is answered. Its sender sees every change of ballot in its own copy of the log, and
 * then sends all that has no answer to the next leader. The shards recognise the repeats.
 */
public final class StandInHost implements Gateways {
  /** A batch of one session of a guest. */
  private record Batch(NodeId guest, long session, long number) {}

  private record Offer(Batch batch, long ballot, ToHost.Writes writes) {}

  private final ShardId shard;
  private final boolean isHome;
  private final InputLog log;
  private final CatalogHistory catalogHistory;
  private final Departures departures;
  private final BiConsumer<NodeId, Consumer<WireWriter>> toGuest;
  private final Deque<Offer> waiting = new ArrayDeque<>();
  private final Map<Long, List<Batch>> loggedByEpoch = new HashMap<>();
  private long hostsBarrier;

  public StandInHost(
      NodeId self,
      ShardId shard,
      Roster roster,
      InputLog log,
      CatalogHistory catalogHistory,
      BiConsumer<NodeId, Consumer<WireWriter>> toGuest) {
    this.shard = shard;
    this.log = log;
    this.catalogHistory = catalogHistory;
    this.toGuest = toGuest;
    isHome = roster.homeOf(self).id().equals(shard);
    departures = new Departures(roster);
  }

  /** Writes what {@link #receive} reads. */
  static Consumer<WireWriter> offer(long session, long ballot, ToHost.Writes writes) {
    return out -> writes.write(out.writeLong(session).writeLong(ballot));
  }

  public void adopt(Roster roster) {
    var _ = departures.adopt(roster);
  }

  public void receive(NodeId from, WireReader in) {
    long session = in.readLong();
    long ballot = in.readLong();
    ToHost message = ToHost.read(in);
    require(message instanceof ToHost.Writes, "only writes go to a spare");
    ToHost.Writes writes = (ToHost.Writes) message;
    waiting.add(new Offer(new Batch(from, session, writes.batch()), ballot, writes));
  }

  /** Whether the spare's own gateway is reached through this shard's place. */
  public boolean isHome() {
    return isHome;
  }

  /** The spare's host has passed this barrier on. */
  public void hostHasBarrierOf(long epoch) {
    hostsBarrier = Math.max(hostsBarrier, epoch);
  }

  /** Its answers often come before the owner's, and must then show a majority as well. */
  @Override
  public int heardCount(long epoch) {
    return isHome ? (hostsBarrier >= epoch ? 2 : 1) : 0;
  }

  @Override
  public boolean expectsMoreToHear(long epoch) {
    return isHome && hostsBarrier < epoch && log.standIn(shard).isEmpty();
  }

  @Override
  public int waitingCount() {
    dropOutdated();
    return waiting.stream().mapToInt(offer -> offer.writes().writeCount()).sum();
  }

  /**
   * Only the close that follows proves that this node's catalog is the current one, so that is
   * compared now. A batch that another has checked waits for the owner.
   */
  @Override
  public List<Section> take(long epoch, Catalog catalog) {
    dropOutdated();
    List<Section> rows = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && bytes < WriteRoute.GATEWAY_BYTES_MAX) {
      Offer offer = waiting.removeFirst();
      if (offer.writes().isByCurrentCatalog(catalogHistory)) {
        rows.addAll(offer.writes().rows());
        bytes += offer.writes().bytes();
        loggedByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(offer.batch());
      }
    }
    return rows;
  }

  @Override
  public void answered(long epoch, int heardCount, List<Section> unusual) {
    for (Batch batch : Objects.requireNonNullElse(loggedByEpoch.remove(epoch), List.<Batch>of())) {
      ToGuest answer =
          new ToGuest.Answered(
              List.of(batch.number()), epoch, heardCount, Host.partOf(batch.guest(), unusual));
      toGuest.accept(batch.guest(), out -> answer.write(out.writeLong(batch.session())));
    }
  }

  @Override
  public void cutOff(long epoch) {
    loggedByEpoch.remove(epoch);
  }

  private void dropOutdated() {
    waiting.removeIf(offer ->
        log.standIn(shard).filter(now -> now.ballot() == offer.ballot()).isEmpty()
            || departures.hasLeft(
                offer.batch().guest(), HostLink.rosterOf(offer.batch().session())));
  }
}
