package dev.dunlin.node;

import dev.dunlin.engine.api.SendWindow;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What some links hold together. They may be on several threads. */
final class LinkBudget {
  /** A link may always have this much in flight, which is enough for a confirmation to be due. */
  private static final long IN_FLIGHT_BYTES_MIN = 2L * InLink.CONFIRM_BYTES;

  private final long waitingBytesMax;
  private final int threadCount;
  private final AtomicLong waitingBytes = new AtomicLong();
  private final Map<String, AtomicLong> waitingBytesByPeer = new ConcurrentHashMap<>();
  private final AtomicLong inFlightBytes = new AtomicLong();

  /**
   * @param waitingBytesMax once more than this waits, the fullest link breaks. Links may keep half
   *     as much again of what they have sent
   */
  LinkBudget(long waitingBytesMax, int threadCount) {
    this.waitingBytesMax = waitingBytesMax;
    this.threadCount = threadCount;
  }

  /** What no connection has taken yet. */
  long waitingBytes() {
    return waitingBytes.get();
  }

  long waitingBytes(String peer) {
    AtomicLong bytes = waitingBytesByPeer.get(peer);
    return bytes == null ? 0 : bytes.get();
  }

  boolean isExceeded() {
    return waitingBytes() > waitingBytesMax;
  }

  /** While the budget is exceeded, the links of some thread hold more than this. */
  long bytesForEachThread() {
    return waitingBytesMax / threadCount;
  }

  /** One link's part. */
  final class Share {
    private final SendWindow window;
    private final AtomicLong waitingForPeer;
    private long countedWaiting;
    private long countedInFlight;

    Share(String peer, SendWindow window) {
      waitingForPeer = waitingBytesByPeer.computeIfAbsent(peer, _ -> new AtomicLong());
      this.window = window;
    }

    /** Call after each change of the window. */
    void recount() {
      waitingBytes.addAndGet(window.unsentBytes() - countedWaiting);
      waitingForPeer.addAndGet(window.unsentBytes() - countedWaiting);
      inFlightBytes.addAndGet(window.inFlightBytes() - countedInFlight);
      countedWaiting = window.unsentBytes();
      countedInFlight = window.inFlightBytes();
    }

    boolean maySendMore() {
      return countedInFlight < IN_FLIGHT_BYTES_MIN || inFlightBytes.get() < waitingBytesMax / 2;
    }
  }
}
