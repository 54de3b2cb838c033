package dev.dunlin.serve.login;

import dev.dunlin.engine.api.Caller;
import dev.dunlin.membership.Tenure;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.util.Optional;

/**
 * A client's connection, from its first byte on. Both streams block and are buffered, so nothing
 * need be sent before a flush. Any thread may close it, which unblocks both.
 */
public interface ClientConnection extends Closeable {
  InputStream input();

  OutputStream output();

  /**
   * Flushes the output, but need not wait until the socket has taken it, which would cost the
   * caller a wake-up. A close may drop those bytes, unless a flush has come between.
   */
  default void startFlush() throws IOException {
    output().flush();
  }

  default InetAddress host() {
    return InetAddress.getLoopbackAddress();
  }

  /** With TLS, the hash of the node's certificate, to which a login is bound. */
  default Optional<byte[]> certificateHash() {
    return Optional.empty();
  }

  /** The node's tenure when the client connected, which may be long before it was accepted. */
  default Tenure tenure() {
    return Tenure.FIRST;
  }

  /** Any thread may call. */
  default Caller.Presence presence() {
    return Caller.Presence.PRESENT;
  }

  /** How many bytes have come from the client, read or not. Any thread may call. */
  default long arrivedBytes() {
    return 0;
  }

  /** How many have been read at most. Any thread may call. */
  default long readBytes() {
    return Long.MAX_VALUE;
  }

  /** Takes no more from the client. What has come can still be read and answered. */
  default void endInput() {}

  /** Lifts the bounds on time and memory, once the client has logged in and has a seat. */
  default void admit() {}
}
