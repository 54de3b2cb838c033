package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.api.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** Links on a thread of their own, which spares the hub their TLS and their system calls. */
final class LinkThread implements Environment.Network, AutoCloseable {
  /** Once this much waits for the hub, the thread stops reading, as a busy hub itself would. */
  private static final int UNREAD_BYTES_MAX = 4 << 20;

  final Links links;
  private final LoopThread hub;
  private final LoopThread thread;
  private final Semaphore room = new Semaphore(UNREAD_BYTES_MAX);
  private List<Runnable> sends = new ArrayList<>();

  LinkThread(
      String name,
      LoopThread hub,
      Links.Receiver onHub,
      BiFunction<LoopThread, Links.Receiver, Links> newLinks) {
    this.hub = hub;
    thread = new LoopThread(name, hub.guard());
    links = newLinks.apply(thread, new ToHub(onHub));
  }

  /** What the hub sends in one turn goes over together. */
  @Override
  public void send(String to, byte[] message) {
    if (sends.isEmpty()) {
      hub.atEndOfTurn(this::handOver);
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
  public void close() {
    // A hub that has stopped makes no more room.
    room.release(Integer.MAX_VALUE - 2 * UNREAD_BYTES_MAX);
    thread.close();
  }

  private void handOver() {
    List<Runnable> due = sends;
    sends = new ArrayList<>();
    thread.execute(() -> due.forEach(Runnable::run));
  }

  private final class ToHub implements Links.Receiver {
    private final Links.Receiver onHub;

    ToHub(Links.Receiver onHub) {
      this.onHub = onHub;
    }

    @Override
    public void receive(String from, byte[] message) {
      int bytes = Math.min(message.length, UNREAD_BYTES_MAX);
      room.acquireUninterruptibly(bytes);
      hub.execute(() -> {
        room.release(bytes);
        onHub.receive(from, message);
      });
    }

    @Override
    public void linkDown(String peer) {
      onHub.linkDown(peer);
    }

    @Override
    public void linkBroken(String peer) {
      onHub.linkBroken(peer);
    }

    @Override
    public void linkStalled(String peer) {
      onHub.linkStalled(peer);
    }
  }
}
