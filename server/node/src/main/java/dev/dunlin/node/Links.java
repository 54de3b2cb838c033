package dev.dunlin.node;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.Lane;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import io.netty.channel.Channel;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's connections to its peers. Each carries one lane's messages one way, and is made by the
 * sender when it first has one. So a message has one possible path, and the end of that path is
 * always the sender's to report. What is sent in a turn of the hub leaves together at its end.
 *
 * <p>The control lane has an instance of its own, whose "hub" is the sentry's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close ends in channelInactive.
final class Links implements Environment.Network, OutLink.Listener {
  private static final System.Logger LOG = System.getLogger(Links.class.getName());

  /** So that a dead peer is not called for each message. */
  private static final long REDIAL_MILLIS = 20;

  private static final long NOTICE_MILLIS = 30_000;
  private static final long COMPLAINT_GAP_MILLIS = 100;

  /**
   * With more, confirming would be most of an idle node's work, and is done in every other sweep.
   */
  private static final int FEW_LINKS = 32;

  /** Gets what comes from the peers, on the hub. */
  interface Receiver {
    void receive(String from, byte[] message);

    void linkBroken(String peer);
  }

  /**
   * @param waitingBytesMax once more than this waits for all links together, the fullest breaks
   * @param sweepMillis how often links confirm what they have received. A sender gives up after
   *     {@link OutLink#SILENT_SWEEPS_MAX} of these
   * @param idleSweeps after so many with nothing to send, a link is closed
   */
  record Limits(long waitingBytesMax, long sweepMillis, int idleSweeps) {
    static Limits within(Memory memory) {
      return new Limits(memory.linkBytesMax(), 1000, 60);
    }
  }

  private final String address;
  private final long cluster;
  private final LoopThread hub;
  private final Optional<Tls> tls;
  private final Limits limits;
  private final Receiver receiver;
  private final Map<Lane, Map<String, OutLink>> outgoing = new HashMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final Set<InLink> incoming = new HashSet<>();
  private final List<OutLink> unflushed = new ArrayList<>();
  private final Map<String, Long> brokenAtMillis = new HashMap<>();

  /** When the log last told of each peer's trouble. */
  private final Map<String, Long> noticedAtMillis = new HashMap<>();

  private long sweeps;
  private long complainedAtMillis = -COMPLAINT_GAP_MILLIS;

  Links(
      String address,
      long cluster,
      Optional<Tls> tls,
      LoopThread hub,
      Limits limits,
      Receiver receiver) {
    this.address = address;
    this.cluster = cluster;
    this.tls = tls;
    this.hub = hub;
    this.limits = limits;
    this.receiver = receiver;
    hub.schedule(limits.sweepMillis(), this::sweep);
  }

  @Override
  public void send(String to, byte[] message) {
    send(to, Lane.of(message), message);
  }

  @Override
  public void hangUp(String peer, MalformedException why) {
    incoming.stream().filter(link -> link.from.equals(peer)).forEach(InLink::close);
    complain(peer, why);
  }

  @Override
  public long waitingBytes() {
    return waitingBytes.get();
  }

  /** Call on the hub. */
  void send(String to, Lane lane, byte[] message) {
    check(message.length <= InLink.MESSAGE_BYTES_MAX, "a message is over 1 GB");
    Map<String, OutLink> links = outgoing.computeIfAbsent(lane, _ -> new HashMap<>());
    OutLink link = links.get(to);
    if (link == null) {
      link =
          new OutLink(new Greeting.Link(address, to, cluster, lane), tls, hub, this, waitingBytes);
      links.put(to, link);
      Long broken = brokenAtMillis.get(to);
      hub.schedule(broken == null ? 0 : broken + REDIAL_MILLIS - hub.nowMillis(), link::dial);
    }
    if (waitingBytes.get() > limits.waitingBytesMax()) {
      breakFullest();
    }
    if (link.add(message)) {
      if (unflushed.isEmpty()) {
        hub.atEndOfTurn(this::flush);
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
    if (!greeting.to().equals(address) && greeting.lane() != Lane.CONTROL) {
      return Optional.of(
          "%s leads to the node known as %s: check its --advertise"
              .formatted(greeting.to(), address));
    }
    return Optional.empty();
  }

  /** Takes over a caller's channel, which is on no loop. Any thread may call. */
  void adopt(String from, Channel channel) {
    hub.loop()
        .register(channel)
        .addListener(registered ->
            hub.guard()
                .run(() -> {
                  if (registered.isSuccess() && channel.isActive()) {
                    incoming.add(new InLink(from, channel, hub.guard(), receiver, this::complain));
                  }
                }));
  }

  @Override
  public void retired(Greeting.Link link) {
    requireNonNull(outgoing.get(link.lane())).remove(link.to());
  }

  @Override
  public void broke(Greeting.Link link, String reason) {
    retired(link);
    brokenAtMillis.put(link.to(), hub.nowMillis());
    if (noticedAtMillis.putIfAbsent(link.to(), hub.nowMillis()) == null) {
      LOG.log(
          Level.WARNING,
          "no link to "
              + link.to()
              + ": "
              + reason
              + ". If that node should be up, check it and the network");
    }
    receiver.linkBroken(link.to());
  }

  /** The first message of each is left out, so that one of any size can pass. */
  private void breakFullest() {
    List<OutLink> all =
        outgoing.values().stream().flatMap(links -> links.values().stream()).toList();
    if (all.stream().mapToLong(OutLink::bytesBehindFirst).sum() > limits.waitingBytesMax()) {
      OutLink fullest = Collections.max(all, Comparator.comparingLong(OutLink::bytesBehindFirst));
      fullest.fail(
          (fullest.bytesBehindFirst() >> 20) + " MB waited for it, so it is stuck or too slow");
    }
  }

  private void complain(String peer, MalformedException why) {
    if (hub.nowMillis() - complainedAtMillis >= COMPLAINT_GAP_MILLIS) {
      complainedAtMillis = hub.nowMillis();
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
  }

  /** Waits are counted in sweeps, so that this node's own pause is not held against its peers. */
  private void sweep() {
    boolean confirms = ++sweeps % 2 == 0 || incoming.size() <= FEW_LINKS;
    incoming.removeIf(link -> !link.sweep(limits.idleSweeps(), confirms));
    for (Map<String, OutLink> links : outgoing.values()) {
      List.copyOf(links.values()).forEach(link -> link.sweep(limits.idleSweeps()));
    }
    long now = hub.nowMillis();
    brokenAtMillis.values().removeIf(millis -> now - millis > REDIAL_MILLIS);
    noticedAtMillis.values().removeIf(millis -> now - millis > NOTICE_MILLIS);
    hub.schedule(limits.sweepMillis(), this::sweep);
  }
}
