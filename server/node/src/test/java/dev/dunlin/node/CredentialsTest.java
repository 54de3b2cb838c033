package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which nodes may talk to each other, and what a node says of credentials that will not do. */
@Timeout(120)
class CredentialsTest {
  private static final Duration YEAR = Duration.ofDays(365);
  private static final Answer FOUNDED =
      new Answer.Founded(Peer.roster(Address.loopbackRange(1, 3)));

  private final Address address = Address.freeLoopbackRange(1).getFirst();

  @TempDir Path folder;

  @Test
  void onlyANodeOfTheSameClusterIsAnswered() throws Exception {
    Credentials ours = create("ours");
    Credentials theirs = create("theirs");
    assertThat(ask(tls(ours), tls(ours))).isInstanceOf(Answer.Founded.class);
    assertThat(ask(Optional.empty(), tls(ours)).toString())
        .contains("Refused", "the caller has none");
    assertThatThrownBy(() -> ask(tls(theirs), tls(ours))).hasMessageContaining("handshake failed");
    assertThatThrownBy(() -> ask(tls(ours), Optional.empty()))
        .hasMessageContaining("it has no credentials");

    // The public certificate makes the caller trust the node, but not the node the caller.
    Files.write(
        folder.resolve("theirs/ca.crt"),
        Files.readAllBytes(folder.resolve("ours/ca.crt")),
        StandardOpenOption.APPEND);
    assertThatThrownBy(() -> ask(tls(theirs), tls(ours))).isInstanceOf(IOException.class);
  }

  @Test
  void aClientCannotGreetAsANode() throws Exception {
    Credentials ours = create("ours");
    SSLContext client =
        ((JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(ours.roots())
                    .build())
            .context();
    try (LinkListener _ = new LinkListener(address, tls(ours), FOUNDED);
        Socket socket = client.getSocketFactory().createSocket(address.host(), address.port())) {
      socket.getOutputStream().write(new Greeting.Question("client:1").packet());
      DataInputStream in = new DataInputStream(socket.getInputStream());
      assertThat(Answer.read(in.readNBytes(in.readInt())))
          .isEqualTo(new Answer.Refused("a client cannot act as a node"));
    }
  }

  @Test
  void nodesOneStepApartInARotationAcceptEachOtherAndTheOldKeyEnds() throws Exception {
    Credentials credentials = create("ours");
    Optional<Tls> first = tls(credentials);
    Optional<Tls> before = first;
    for (Credentials.Rotation step : Credentials.Rotation.values()) {
      assertThat(credentials.rotate(Instant.now(), YEAR)).isEqualTo(step);
      Optional<Tls> after = tls(credentials);
      assertThat(ask(before, after)).isInstanceOf(Answer.Founded.class);
      assertThat(ask(after, before)).isInstanceOf(Answer.Founded.class);
      before = after;
    }
    assertThatThrownBy(() -> ask(first, tls(credentials))).hasMessageContaining("handshake failed");
  }

  @Test
  void filesAreTheOwnersAloneAndAreNeverOverwritten() throws Exception {
    Credentials credentials = create("ours");
    for (String name : List.of("ca.key", "admin.scram", "admin.pgpass")) {
      assertThat(Files.getPosixFilePermissions(folder.resolve("ours").resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThatThrownBy(() -> create("ours")).hasMessageContaining("is not empty");
    Files.setPosixFilePermissions(
        folder.resolve("ours/ca.key"), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> tls(credentials)).hasMessageContaining("chmod 600");
  }

  @Test
  void credentialsThatWillNotDoAreNamed() throws Exception {
    Credentials old = new Credentials(folder.resolve("old"));
    old.create(Instant.now().minus(YEAR), Duration.ofDays(1));
    assertThatThrownBy(() -> tls(old)).hasMessageContaining("expired");
    Credentials mixed = create("mixed");
    Files.write(folder.resolve("mixed/ca.crt"), Files.readAllBytes(folder.resolve("old/ca.crt")));
    assertThatThrownBy(() -> tls(mixed)).hasMessageContaining("of different clusters");
    Files.writeString(folder.resolve("mixed/ca.key"), "hunter2");
    assertThatThrownBy(() -> tls(mixed))
        .hasMessageContaining("is not as")
        .hasMessageNotContaining("hunter2");
    assertThatThrownBy(() -> tls(new Credentials(folder))).hasMessageContaining("cannot read");
  }

  @Test
  void aNodeWithoutCredentialsDoesNotListenBeyondLoopback() {
    assertThatThrownBy(() ->
            new LinkListener(new Address("0.0.0.0", address.port()), Optional.empty(), FOUNDED)
                .close())
        .hasMessageContaining("dunlin init");
  }

  private Credentials create(String name) throws IOException {
    Credentials credentials = new Credentials(folder.resolve(name));
    credentials.create(Instant.now(), YEAR);
    return credentials;
  }

  private static Optional<Tls> tls(Credentials credentials) throws IOException {
    return Optional.of(new Tls(credentials, List.of("127.0.0.1")));
  }

  private Answer ask(Optional<Tls> caller, Optional<Tls> called) throws Exception {
    try (LinkListener linkListener = new LinkListener(address, called, FOUNDED)) {
      return Inquiry.ask(address, new Greeting.Question("caller:1"), caller, linkListener.loop());
    }
  }
}
