package dev.dunlin.node;

import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.SendWindow;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a link, on the event loop, from its first message to its end. When a
 * connection fails it makes another, and sends again what the receiver lacks. It ends as broken
 * only if it has to drop messages that the peer has not confirmed.
 */
final class OutLink implements OutConnection.Listener {
  /** TCP would try for a quarter of an hour, and be slow to notice that a partition has healed. */
  private static final int SILENT_SWEEPS_BEFORE_REDIAL = 4;

  static final int SILENT_SWEEPS_MAX = 6;

  /**
   * Hears of a link on the event loop, and never from within a send. It ends as retired or as
   * broken.
   */
  interface Listener {
    /** A call has failed, so the peer may be gone. */
    void unreachable(String peer, String reason);

    void retired(OutLink link);

    void broke(OutLink link, String reason);
  }

  private final Greeting.Link greeting;
  private final Optional<Tls> tls;
  private final Compression compression;
  private final LoopThread eventLoop;
  private final Listener listener;
  private final SendWindow window = new SendWindow();
  private final LinkBudget.Share share;
  private @Nullable OutConnection connection;
  private boolean isFlushing;
  private boolean hasEnded;
  private boolean isStalled;
  private boolean hasRedialledAtOnce;
  private int silentSweeps;
  private int idleSweeps;

  OutLink(
      Greeting.Link greeting,
      Optional<Tls> tls,
      Compression compression,
      LoopThread eventLoop,
      Listener listener,
      LinkBudget budget) {
    this.greeting = greeting;
    this.tls = tls;
    this.compression = compression;
    this.eventLoop = eventLoop;
    this.listener = listener;
    share = budget.new Share(greeting.to(), window);
  }

  String peer() {
    return greeting.to();
  }

  TrafficClass trafficClass() {
    return greeting.trafficClass();
  }

  /** Whether it was given up for its silence, and not for overload or a refusal. */
  boolean isStalled() {
    return isStalled;
  }

  void dial() {
    if (!hasEnded) {
      connection =
          new OutConnection(
              greeting.resumingAt(window.confirmed()), tls, compression, eventLoop, this);
      connection.dial();
    }
  }

  /**
   * Queues a message, and says whether it is the only one that waits. One that comes between a
   * break and its report is lost with the others.
   */
  boolean add(byte[] message) {
    if (hasEnded) {
      return false;
    }
    window.add(message);
    share.recount();
    idleSweeps = 0;
    return window.unsentCount() == 1;
  }

  /** Leaves out the first message, so that one of any size can pass under a bound on this. */
  long bytesBehindFirst() {
    byte[] first = window.nextUnsent();
    return first == null ? 0 : window.unsentBytes() - first.length;
  }

  /** Writes what the socket will take. The rest follows when it has room. */
  void flush() {
    // A flush can change the channel's writability, which calls this again.
    if (isFlushing || connection == null) {
      return;
    }
    isFlushing = true;
    while (window.unsentCount() > 0 && share.maySendMore() && connection.write(window)) {
      share.recount();
    }
    isFlushing = false;
  }

  void sweep(int idleSweepsMax) {
    hasRedialledAtOnce = false;
    if (window.isEmpty()) {
      if (++idleSweeps > idleSweepsMax) {
        retire();
      }
    } else if (++silentSweeps > SILENT_SWEEPS_MAX) {
      isStalled = true;
      giveUp("it does not answer");
    } else if (silentSweeps == SILENT_SWEEPS_BEFORE_REDIAL
        && connection != null
        && connection.isWelcomed()) {
      connection.fail("it does not answer");
    }
  }

  @Override
  public void welcomed(long received) {
    long before = window.confirmed();
    window.resume(received);
    share.recount();
    // A welcome alone is no progress, or a way that passes only greetings would never be given up.
    if (window.confirmed() > before) {
      silentSweeps = 0;
    }
  }

  @Override
  public void confirmed(long received) {
    window.confirm(received);
    share.recount();
    silentSweeps = 0;
  }

  @Override
  public void hasRoom() {
    flush();
  }

  @Override
  public void failed(boolean wasWelcomed, String reason) {
    if (hasEnded) {
      return;
    }
    connection = null;
    if (wasWelcomed) {
      // Also with nothing to send, since a refused call is the first sign of a peer's death.
      eventLoop.schedule(hasRedialledAtOnce ? SendWindow.REDIAL_MILLIS : 0, this::dial);
      hasRedialledAtOnce = true;
      return;
    }
    listener.unreachable(peer(), reason);
    switch (window.callFailed()) {
      case CALL_AGAIN -> eventLoop.schedule(SendWindow.REDIAL_MILLIS, this::dial);
      case RETIRE -> retire();
      case GIVE_UP -> giveUp(reason);
    }
  }

  void giveUp(String reason) {
    if (end()) {
      eventLoop.execute(() -> listener.broke(this, reason));
    }
  }

  private void retire() {
    if (end()) {
      listener.retired(this);
    }
  }

  /** False if it had ended already. */
  private boolean end() {
    if (hasEnded) {
      return false;
    }
    hasEnded = true;
    window.clear();
    share.recount();
    if (connection != null) {
      connection.close();
    }
    return true;
  }
}
