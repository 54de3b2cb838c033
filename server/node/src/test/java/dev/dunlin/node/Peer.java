package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.serve.login.ClientConnection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A node's port and links, with a queue in place of its engine. */
final class Peer implements Links.Receiver, AutoCloseable {
  static final long CLUSTER = 77;
  static final Links.Limits PATIENT = limits(Long.MAX_VALUE, 60_000, 60);

  /** What {@link #next} gives for a broken link. */
  static final ByteBuffer BROKEN = ByteBuffer.allocate(0);

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Guard guard = new Guard(failure::complete);
  private final LinkListener linkListener;
  private final Links links;
  final BlockingQueue<ByteBuffer> events = new LinkedBlockingQueue<>();
  final Semaphore failedCalls = new Semaphore(0);
  final LoopThread eventLoop = new LoopThread("hub", guard);
  volatile boolean compresses;

  Peer(Address address, Links.Limits limits, Consumer<ClientConnection> clients) {
    this(address, address, limits, clients);
  }

  Peer(Address address, Address listen, Links.Limits limits, Consumer<ClientConnection> clients) {
    links =
        new Links(
            address.toString(),
            CLUSTER,
            Optional.empty(),
            eventLoop,
            limits,
            new Compression(() -> compresses, new Compression.Totals()),
            this);
    linkListener =
        new LinkListener(
            listen, Optional.empty(), new Answer.Founded(roster(Address.loopbackRange(1, 3))));
    linkListener.serve(linkRouter(links), clients);
  }

  static Links.Limits limits(long waitingBytesMax, long sweepMillis, int idleSweeps) {
    return new Links.Limits(new LinkBudget(waitingBytesMax, 1), sweepMillis, idleSweeps);
  }

  /** All lanes on one thread. */
  static LinkRouter linkRouter(Links links) {
    LinkRouter.Carrier direct = new LinkRouter.Carrier(links, links);
    return new LinkRouter(links, direct, List.of(direct));
  }

  static Roster roster(List<Address> addresses) {
    List<Member> members =
        IntStream.range(0, addresses.size())
            .mapToObj(i -> new Member(new NodeId(i), addresses.get(i).toString(), "", ""))
            .toList();
    return Founding.roster(members, 1, 32, false);
  }

  void send(Address to, byte[] message) {
    send(to, TrafficClass.DATA, message);
  }

  void send(Address to, TrafficClass trafficClass, byte[] message) {
    eventLoop.execute(() -> links.send(to.toString(), trafficClass, message));
  }

  long waitingBytes() {
    return CompletableFuture.supplyAsync(links::waitingBytes, eventLoop).join();
  }

  ByteBuffer next() throws InterruptedException {
    return events.take();
  }

  @Override
  public void receive(String from, byte[] message) {
    events.add(ByteBuffer.wrap(message));
  }

  @Override
  public void linkDown(String peer) {
    failedCalls.release();
  }

  @Override
  public void linkBroken(String peer) {
    events.add(BROKEN);
  }

  @Override
  public void close() {
    guard.stop();
    // First, as a node does. A call that came after the event loop's end would be neither answered
    // nor
    // cut.
    linkListener.stopListening();
    eventLoop.close();
    linkListener.close();
    assertThat(failure).isNotDone();
  }
}
