package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One end of a <em>session</em> between a guest and its host. It gives each message once and in
 * order, which the network does not promise. A message that is lost ends the session, and the guest
 * begins another.
 *
 * <p>A message starts with its session's number, and then its own. A guest's sessions have rising
 * numbers, whose upper half is that of the roster under which they began.
 */
final class HostLink<M> {
  /** Sends a message to the other end, and gives its size in bytes. */
  interface Wire extends ToIntFunction<Consumer<WireWriter>> {}

  /** In place of a message's number, it says that the host has ended the session. */
  private static final long ENDED = -1;

  final long session;
  private final Wire wire;
  private final Function<WireReader, M> reader;
  private final Map<Long, M> arrived = new HashMap<>();
  private long sentCount;
  private long takenCount;
  private boolean isEnded;

  HostLink(long session, Wire wire, Function<WireReader, M> reader) {
    this.session = session;
    this.wire = wire;
    this.reader = reader;
  }

  static long sessionOf(long roster, int attempt) {
    return roster << Integer.SIZE | Integer.toUnsignedLong(attempt);
  }

  static long rosterOf(long session) {
    return session >>> Integer.SIZE;
  }

  static void sendEnd(long session, Wire wire) {
    var _ = wire.applyAsInt(out -> out.writeLong(session).writeLong(ENDED));
  }

  /** Returns the message's size in bytes. */
  int send(Consumer<WireWriter> message) {
    long number = sentCount++;
    return wire.applyAsInt(out -> message.accept(out.writeLong(session).writeLong(number)));
  }

  /** Takes what follows the session's number. */
  void receive(WireReader in) {
    long number = in.readLong();
    if (number == ENDED) {
      isEnded = true;
    } else if (number >= takenCount) {
      arrived.put(number, reader.apply(in));
    }
  }

  /** The next message, if it has come. */
  @Nullable M poll() {
    M next = arrived.remove(takenCount);
    if (next != null) {
      takenCount++;
    }
    return next;
  }

  boolean isEnded() {
    return isEnded;
  }

  long sentCount() {
    return sentCount;
  }

  long takenCount() {
    return takenCount;
  }
}
