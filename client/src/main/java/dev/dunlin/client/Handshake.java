package dev.dunlin.client;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;

/**
 * Opens the client's protocol on a socket. With a login it first asks for TLS as a PostgreSQL
 * client would, and after the start packet runs SCRAM-SHA-256, bound to the node's certificate.
 */
public final class Handshake {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Both are buffered. Closing the socket ends them. */
  public record Streams(InputStream input, OutputStream output) {}

  private Handshake() {}

  /** Throws a {@link SqlException} if the node or the login is wrong. The hello is not flushed. */
  public static Streams open(Socket socket, Optional<Login> login) throws IOException {
    Streams streams =
        login.isPresent() ? logIn(secure(socket, login.get()), login.get()) : start(socket);
    Optional<String> user = login.isPresent() ? Optional.empty() : Login.namedUser();
    Frames.write(new Request.Hello(Frames.VERSION, user).encode(0), streams.output());
    return streams;
  }

  private static Streams start(Socket socket) throws IOException {
    OutputStream out = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
    Frames.writeStart(out);
    return new Streams(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES), out);
  }

  private static SSLSocket secure(Socket socket, Login login) throws IOException {
    Frames.writeStart(Frames.TLS_CODE, socket.getOutputStream());
    String node = socket.getInetAddress().getHostAddress() + ":" + socket.getPort();
    int answer = socket.getInputStream().read();
    if (answer < 0) {
      throw new EOFException("the connection was closed");
    }
    if (answer != 'S') {
      throw Login.refusal(
          node
              + " has no credentials, so it takes no login: unset PGSSLROOTCERT and DUNLIN_CREDENTIALS");
    }
    SSLSocket secured =
        (SSLSocket)
            login
                .tls()
                .getSocketFactory()
                .createSocket(
                    socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
    try {
      secured.startHandshake();
    } catch (SSLHandshakeException e) {
      if (e.getCause() instanceof CertificateException why) {
        throw Login.refusal(
            "%s is of another cluster, or its certificate has expired (%s): %s"
                .formatted(node, login, why.getMessage()));
      }
      throw e;
    }
    return secured;
  }

  private static Streams logIn(SSLSocket socket, Login login) throws IOException {
    Streams streams = start(socket);
    try {
      X509Certificate certificate = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      ScramClient scram =
          ScramClient.builder()
              .advertisedMechanisms(List.of(ScramMechanism.SCRAM_SHA_256_PLUS.getName()))
              .username("*")
              .password(login.password())
              .stringPreparation(StringPreparation.POSTGRESQL_PREPARATION)
              .channelBinding(
                  TlsServerEndpoint.TLS_SERVER_END_POINT,
                  TlsServerEndpoint.getChannelBindingHash(certificate))
              .build();
      scram.serverFirstMessage(step(streams, login, scram.clientFirstMessage().toString()));
      scram.serverFinalMessage(step(streams, login, scram.clientFinalMessage().toString()));
      return streams;
    } catch (ScramException | GeneralSecurityException | MalformedException e) {
      throw Login.refusal("the node did not prove that it knows the user: " + e.getMessage());
    }
  }

  private static String step(Streams streams, Login login, String text) throws IOException {
    Frames.write(new Request.LogIn(login.user(), text).encode(0), streams.output());
    streams.output().flush();
    WireReader frame = new WireReader(Frames.read(streams.input(), Frames.LOGIN_BYTES_MAX));
    frame.readLong();
    return switch (Response.decode(frame)) {
      case Response.Challenge challenge -> challenge.text();
      case Response.Failed failed -> throw failed.error();
      default -> throw new MalformedException("an answer to another request");
    };
  }
}
