package dev.dunlin.engine.api;

import dev.dunlin.core.MalformedException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one link that its receiver has not confirmed. They are numbered from 0 for as
 * long as the link lasts, whatever connections carry them, so a new connection goes on where the
 * receiver says that the last one stopped. Real links and the simulator's both use it.
 */
public final class SendWindow {
  /** The wait after a call that failed. After a connection that had worked, there is none. */
  public static final long REDIAL_MILLIS = 30;

  /** About half a second of refusals, by when the peer has been voted out. */
  private static final int FAILED_CALLS_MAX = 16;

  /** What a link does when a call to its peer has failed. */
  public enum AfterFailure {
    CALL_AGAIN,
    /** It holds nothing, so it ends with nothing lost. */
    RETIRE,
    /** It drops its messages, and reports that it broke. */
    GIVE_UP
  }

  private final Deque<byte[]> unsent = new ArrayDeque<>();
  private final Deque<byte[]> inFlight = new ArrayDeque<>();
  private long confirmed;
  private long unsentBytes;
  private long inFlightBytes;
  private int failedCalls;

  public void add(byte[] message) {
    unsent.addLast(message);
    unsentBytes += message.length;
  }

  /** The first message that the present connection has not been given. */
  public byte @Nullable [] nextUnsent() {
    return unsent.peekFirst();
  }

  /** The connection has been given all of {@link #nextUnsent}. Returns that message's number. */
  public long markSent() {
    byte[] message = unsent.removeFirst();
    unsentBytes -= message.length;
    inFlight.addLast(message);
    inFlightBytes += message.length;
    return confirmed + inFlight.size() - 1;
  }

  /**
   * The receiver has the first {@code count} messages.
   *
   * @throws MalformedException if so many were never sent
   */
  public void confirm(long count) {
    if (count > confirmed + inFlight.size()) {
      throw new MalformedException("it confirmed messages that were never sent");
    }
    for (; confirmed < count; confirmed++) {
      inFlightBytes -= inFlight.removeFirst().length;
    }
    failedCalls = 0;
  }

  /** A new connection is up, and its receiver has the first {@code count} messages. */
  public void resume(long count) {
    confirm(count);
    while (!inFlight.isEmpty()) {
      unsent.addFirst(inFlight.removeLast());
    }
    unsentBytes += inFlightBytes;
    inFlightBytes = 0;
  }

  public AfterFailure callFailed() {
    if (isEmpty()) {
      return AfterFailure.RETIRE;
    }
    return ++failedCalls < FAILED_CALLS_MAX ? AfterFailure.CALL_AGAIN : AfterFailure.GIVE_UP;
  }

  public void clear() {
    unsent.clear();
    inFlight.clear();
    unsentBytes = 0;
    inFlightBytes = 0;
  }

  /** Whether every message is confirmed. */
  public boolean isEmpty() {
    return unsent.isEmpty() && inFlight.isEmpty();
  }

  /** The number of the first message that it still holds. */
  public long confirmed() {
    return confirmed;
  }

  public int unsentCount() {
    return unsent.size();
  }

  public long unsentBytes() {
    return unsentBytes;
  }

  /** What has been sent, and is kept in case it must be sent again. */
  public long inFlightBytes() {
    return inFlightBytes;
  }
}
