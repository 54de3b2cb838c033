package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/**
 * Checks that the brokers' addresses speak Kafka's protocol, before a client is let near them. That
 * client would only time out on a web server or on a port that wants TLS, and it may connect before
 * it has its {@link AnswerLimit}.
 */
final class Knock {
  /**
   * Its length, ApiVersions in version 0, a correlation id, and no client id. It needs no login.
   */
  private static final byte[] REQUEST =
      ByteBuffer.allocate(14)
          .putInt(10)
          .putShort((short) 18)
          .putShort((short) 0)
          .putInt(1)
          .putShort((short) -1)
          .array();

  private static final int ANSWER_BYTES_MAX = 1 << 20;
  private static final int WAIT_MILLIS = 5_000;

  private Knock() {}

  /** Throws if any address is of something else, or if none answers. */
  static void check(Connector connector) {
    SocketFactory sockets = sockets(connector);
    List<CompletableFuture<Optional<String>>> answers =
        ClientSettings.brokers(connector).stream()
            .map(broker ->
                CompletableFuture.supplyAsync(
                    () -> whySilent(broker, sockets), Thread::startVirtualThread))
            .toList();
    List<Optional<String>> silences = answers.stream().map(Outcomes::of).toList();
    if (silences.stream().allMatch(Optional::isPresent)) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE,
          "no Kafka broker answers. " + silences.getFirst().orElseThrow());
    }
  }

  private static Optional<String> whySilent(InetSocketAddress broker, SocketFactory sockets) {
    String name = broker.getHostString() + ":" + broker.getPort();
    try (Socket socket = sockets.createSocket()) {
      socket.connect(new InetSocketAddress(broker.getHostString(), broker.getPort()), WAIT_MILLIS);
      socket.setSoTimeout(WAIT_MILLIS);
      socket.getOutputStream().write(REQUEST);
      int length = new DataInputStream(socket.getInputStream()).readInt();
      if (length < 0 || length > ANSWER_BYTES_MAX) {
        throw new SqlException(
            SqlState.CONNECTION_FAILURE,
            name
                + " does not answer as a Kafka broker does. Check the port, and security_protocol");
      }
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(name + ": " + failure);
    }
  }

  private static SocketFactory sockets(Connector connector) {
    AdminClientConfig settings = new AdminClientConfig(ClientSettings.of(connector));
    if (!ClientSettings.usesTls(connector)) {
      return SocketFactory.getDefault();
    }
    try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
      tls.configure(settings.values());
      return tls.sslContext().getSocketFactory();
    }
  }
}
