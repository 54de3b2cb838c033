package dev.dunlin.node;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import io.netty.channel.Channel;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A node's links to its peers. Each carries one lane's messages one way, in order and once, and is
 * made by the sender when it first has one. It outlives its connections. A message has one possible
 * path, and its loss is always the sender's to report. What is sent in a turn of the event loop
 * leaves together at its end.
 *
 * <p>Each thread that carries links has an instance, and is its "event loop": see {@link
 * LinkRouter}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close ends in channelInactive.
final class Links implements Environment.Network, OutLink.Listener {
  private static final System.Logger LOG = System.getLogger(Links.class.getName());

  private static final long NOTICE_MILLIS = 30_000;
  private static final long COMPLAINT_GAP_MILLIS = 100;

  /**
   * With more, confirming would be much of an idle node's work, and is done in every other sweep.
   */
  private static final int FEW_LINKS = 12;

  /** Gets what comes from the peers, on the event loop. */
  interface Receiver {
    void receive(String from, byte[] message);

    /** A call to the peer has failed. Nothing is lost yet. */
    void linkDown(String peer);

    /** Messages to the peer were dropped. */
    void linkBroken(String peer);

    /** Follows {@link #linkBroken} if the peer had confirmed nothing for long. */
    default void linkStalled(String peer) {}
  }

  /**
   * @param sweepMillis how often links confirm what they have received. A sender gives up after
   *     {@link OutLink#SILENT_SWEEPS_MAX} of these
   * @param idleSweeps after so many with nothing to send, a link is closed
   */
  record Limits(LinkBudget budget, long sweepMillis, int idleSweeps) {
    /** A spare sends only when its owner is late, and must not begin that with TLS handshakes. */
    private static final int IDLE_SWEEPS = 600;

    static Limits within(Memory memory, int threadCount) {
      return new Limits(new LinkBudget(memory.linkBytesMax(), threadCount), 1000, IDLE_SWEEPS);
    }
  }

  private final String address;
  private final long cluster;
  private final LoopThread eventLoop;
  private final Optional<Tls> tls;
  private final Limits limits;
  private final Receiver receiver;
  private final Map<TrafficClass, Map<String, OutLink>> outgoing = new HashMap<>();
  private final LinkBudget budget;
  private final Compression compression;

  /** The newest connection of each link that leads here, by the link's id. */
  private final Map<Long, InLink> incoming = new HashMap<>();

  private final List<OutLink> unflushed = new ArrayList<>();

  /** When the log last told of each peer's trouble. */
  private final Map<String, Long> noticedAtMillis = new HashMap<>();

  private long sweeps;
  private long complainedAtMillis = -COMPLAINT_GAP_MILLIS;

  Links(
      String address,
      long cluster,
      Optional<Tls> tls,
      LoopThread eventLoop,
      Limits limits,
      Compression compression,
      Receiver receiver) {
    this.address = address;
    this.cluster = cluster;
    this.tls = tls;
    this.eventLoop = eventLoop;
    this.limits = limits;
    this.receiver = receiver;
    budget = limits.budget();
    this.compression = compression;
    eventLoop.schedule(limits.sweepMillis(), this::sweep);
  }

  @Override
  public void send(String to, byte[] message) {
    send(to, TrafficClass.of(message), message);
  }

  @Override
  public void hangUp(String peer, MalformedException why) {
    incoming.values().stream().filter(link -> link.from.equals(peer)).forEach(InLink::close);
    if (incoming.values().stream().anyMatch(link -> link.from.equals(peer))) {
      complain(peer, why);
    }
  }

  @Override
  public long waitingBytes() {
    return budget.waitingBytes();
  }

  @Override
  public long waitingBytes(String peer) {
    return budget.waitingBytes(peer);
  }

  /** Call on the event loop. */
  void send(String to, TrafficClass trafficClass, byte[] message) {
    check(message.length <= InLink.MESSAGE_BYTES_MAX, "a message is over 1 GB");
    Map<String, OutLink> links = outgoing.computeIfAbsent(trafficClass, _ -> new HashMap<>());
    OutLink link = links.get(to);
    if (link == null) {
      long id = ThreadLocalRandom.current().nextLong();
      link =
          new OutLink(
              new Greeting.Link(address, to, cluster, trafficClass, id, 0),
              tls,
              compression,
              eventLoop,
              this,
              budget);
      links.put(to, link);
      link.dial();
    }
    if (budget.isExceeded()) {
      breakFullest();
    }
    if (link.add(message)) {
      if (unflushed.isEmpty()) {
        eventLoop.atEndOfTurn(this::flush);
      }
      unflushed.add(link);
    }
  }

  /** Why a caller may not have a link, if it may not. Any thread may ask. */
  Optional<String> refusal(Greeting.Link greeting) {
    if (greeting.cluster() != cluster) {
      return Optional.of(
          "%s belongs to another cluster than %s: check both nodes' --dir and address"
              .formatted(greeting.from(), address));
    }
    // --join may call a node by any name. Only data must never reach a node that it is not for.
    if (!greeting.to().equals(address) && greeting.trafficClass() != TrafficClass.CONTROL) {
      return Optional.of(
          "%s leads to the node known as %s: check its --advertise"
              .formatted(greeting.to(), address));
    }
    return Optional.empty();
  }

  /** Takes over a caller's channel, which is on no loop. Any thread may call. */
  void adopt(Greeting.Link link, Channel channel) {
    // By way of the guard, since the port still takes calls for a moment after the event loop has
    // stopped.
    eventLoop.execute(() ->
        eventLoop
            .loop()
            .register(channel)
            .addListener(registered ->
                eventLoop
                    .guard()
                    .run(() -> {
                      if (registered.isSuccess() && channel.isActive()) {
                        resume(link, channel);
                      }
                    })));
  }

  @Override
  public void unreachable(String peer, String reason) {
    notice(peer, reason);
    receiver.linkDown(peer);
  }

  @Override
  public void retired(OutLink link) {
    requireNonNull(outgoing.get(link.trafficClass())).remove(link.peer());
  }

  @Override
  public void broke(OutLink link, String reason) {
    retired(link);
    notice(link.peer(), reason);
    if (link.trafficClass() == TrafficClass.CONTROL) {
      // The membership repeats whatever matters, so it only needs to know that the way is bad.
      receiver.linkDown(link.peer());
    } else {
      receiver.linkBroken(link.peer());
      if (link.isStalled()) {
        receiver.linkStalled(link.peer());
      }
    }
  }

  /**
   * A process that does not know the link takes it up at the first message that its caller holds.
   */
  private void resume(Greeting.Link link, Channel channel) {
    InLink earlier = incoming.get(link.id());
    long received = link.confirmed();
    if (earlier != null) {
      earlier.close();
      received = Math.max(received, earlier.received());
    }
    incoming.put(
        link.id(),
        new InLink(link.from(), received, channel, eventLoop.guard(), receiver, this::complain));
  }

  private void notice(String peer, String reason) {
    if (noticedAtMillis.putIfAbsent(peer, eventLoop.nowMillis()) == null) {
      LOG.log(
          Level.WARNING,
          "no link to "
              + peer
              + ": "
              + reason
              + ". If that node should be up, check it and the network");
    }
  }

  /** The first message of each is left out, so that one of any size can pass. */
  private void breakFullest() {
    List<OutLink> all =
        outgoing.values().stream().flatMap(links -> links.values().stream()).toList();
    if (all.stream().mapToLong(OutLink::bytesBehindFirst).sum() > budget.bytesForEachThread()) {
      OutLink fullest = Collections.max(all, Comparator.comparingLong(OutLink::bytesBehindFirst));
      fullest.giveUp(
          (fullest.bytesBehindFirst() >> 20) + " MB waited for it, so it is stuck or too slow");
    }
  }

  private void complain(String peer, MalformedException why) {
    if (eventLoop.nowMillis() - complainedAtMillis >= COMPLAINT_GAP_MILLIS) {
      complainedAtMillis = eventLoop.nowMillis();
      LOG.log(
          Level.WARNING,
          "closed the link from "
              + peer
              + " after a malformed message: "
              + why.getMessage()
              + ". What was lost is sent again. If this recurs, check that node and the network");
    }
  }

  private void flush() {
    unflushed.forEach(OutLink::flush);
    unflushed.clear();
    compression.forget();
  }

  /** Waits are counted in sweeps, so that this node's own pause is not held against its peers. */
  private void sweep() {
    boolean confirms = ++sweeps % 2 == 0 || incoming.size() <= FEW_LINKS;
    incoming.values().removeIf(link -> !link.sweep(limits.idleSweeps(), confirms));
    for (Map<String, OutLink> links : outgoing.values()) {
      List.copyOf(links.values()).forEach(link -> link.sweep(limits.idleSweeps()));
    }
    compression.forget();
    long now = eventLoop.nowMillis();
    noticedAtMillis.values().removeIf(millis -> now - millis > NOTICE_MILLIS);
    eventLoop.schedule(limits.sweepMillis(), this::sweep);
  }
}
