package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.api.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** Links on a thread of their own, which spares the event loop their TLS and their system calls. */
final class LinkThread implements Environment.Network, AutoCloseable {
  /**
   * Once this much waits for the event loop, the thread stops reading, as a busy event loop itself
   * would.
   */
  private static final int UNREAD_BYTES_MAX = 4 << 20;

  final Links links;
  private final LoopThread eventLoop;
  private final LoopThread thread;
  private final Semaphore room = new Semaphore(UNREAD_BYTES_MAX);
  private List<Runnable> sends = new ArrayList<>();

  LinkThread(
      String name,
      LoopThread eventLoop,
      Links.Receiver onEventLoop,
      BiFunction<LoopThread, Links.Receiver, Links> newLinks) {
    this.eventLoop = eventLoop;
    thread = new LoopThread(name, eventLoop.guard());
    links = newLinks.apply(thread, new ToEventLoop(onEventLoop));
  }

  /** What the event loop sends in one turn goes over together. */
  @Override
  public void send(String to, byte[] message) {
    if (sends.isEmpty()) {
      eventLoop.atEndOfTurn(this::handOver);
    }
    sends.add(() -> links.send(to, message));
  }

  @Override
  public void hangUp(String peer, MalformedException why) {
    thread.execute(() -> links.hangUp(peer, why));
  }

  @Override
  public long waitingBytes() {
    return links.waitingBytes();
  }

  @Override
  public long waitingBytes(String peer) {
    return links.waitingBytes(peer);
  }

  @Override
  public void close() {
    // An event loop that has stopped makes no more room.
    room.release(Integer.MAX_VALUE - 2 * UNREAD_BYTES_MAX);
    thread.close();
  }

  private void handOver() {
    List<Runnable> due = sends;
    sends = new ArrayList<>();
    thread.execute(() -> due.forEach(Runnable::run));
  }

  private final class ToEventLoop implements Links.Receiver {
    private final Links.Receiver onEventLoop;

    ToEventLoop(Links.Receiver onEventLoop) {
      this.onEventLoop = onEventLoop;
    }

    @Override
    public void receive(String from, byte[] message) {
      int bytes = Math.min(message.length, UNREAD_BYTES_MAX);
      room.acquireUninterruptibly(bytes);
      eventLoop.execute(() -> {
        room.release(bytes);
        onEventLoop.receive(from, message);
      });
    }

    @Override
    public void linkDown(String peer) {
      onEventLoop.linkDown(peer);
    }

    @Override
    public void linkBroken(String peer) {
      onEventLoop.linkBroken(peer);
    }

    @Override
    public void linkStalled(String peer) {
      onEventLoop.linkStalled(peer);
    }
  }
}
