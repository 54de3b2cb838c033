package dev.dunlin.node;

import dev.dunlin.engine.api.SendWindow;

/** What the links of one thread hold together. Only that thread changes it. */
final class LinkBudget {
  /** A link may always have this much in flight, which is enough for a confirmation to be due. */
  private static final long IN_FLIGHT_BYTES_MIN = 2L * InLink.CONFIRM_BYTES;

  private final long inFlightBytesMax;
  private volatile long waitingBytes;
  private long inFlightBytes;

  LinkBudget(long inFlightBytesMax) {
    this.inFlightBytesMax = inFlightBytesMax;
  }

  /** What no connection has taken yet. Any thread may ask. */
  long waitingBytes() {
    return waitingBytes;
  }

  /** One link's part. */
  final class Share {
    private final SendWindow window;
    private long countedWaiting;
    private long countedInFlight;

    Share(SendWindow window) {
      this.window = window;
    }

    /** Call after each change of the window. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
    void recount() {
      waitingBytes += window.unsentBytes() - countedWaiting;
      inFlightBytes += window.inFlightBytes() - countedInFlight;
      countedWaiting = window.unsentBytes();
      countedInFlight = window.inFlightBytes();
    }

    boolean maySendMore() {
      return countedInFlight < IN_FLIGHT_BYTES_MIN || inFlightBytes < inFlightBytesMax;
    }
  }
}
