package dev.dunlin.node;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** One node's TLS: mutual between peers, and with only the node's certificate for clients. */
final class Tls {
  private static final System.Logger LOG = System.getLogger(Tls.class.getName());
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(90);

  /** Checking a certificate takes a millisecond or more, which the event loop must not spend. */
  private static final Executor CHECKS = Thread::startVirtualThread;

  private final SslContext calling;
  private final SslContext calledByPeer;
  private final SslContext calledByClient;
  private final byte[] certificateHash;
  private final Instant end;

  /** Signs a certificate that names {@code hosts}. */
  Tls(Credentials credentials, Collection<String> hosts) throws IOException {
    Authority authority = credentials.authority();
    end = authority.end();
    if (end.isBefore(Instant.now())) {
      throw new NodeException(
          "the credentials expired at " + end + ": make new ones with `dunlin init`");
    }
    List<X509Certificate> roots = credentials.roots();
    try {
      Authority.Issued own = authority.issue(hosts);
      certificateHash = TlsServerEndpoint.getChannelBindingHash(own.certificate());
      // Every peer can sign for any host, so a peer is known by the authority alone.
      calling =
          build(
              SslContextBuilder.forClient()
                  .keyManager(own.key(), own.certificate())
                  .trustManager(roots)
                  .endpointIdentificationAlgorithm(null));
      calledByPeer = build(server(own).trustManager(roots).clientAuth(ClientAuth.REQUIRE));
      calledByClient =
          build(
              server(own)
                  .trustManager(roots)
                  .applicationProtocolConfig(
                      new ApplicationProtocolConfig(
                          ApplicationProtocolConfig.Protocol.ALPN,
                          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                          "postgresql",
                          "http/1.1")));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new NodeException("cannot make a certificate for " + hosts + ": " + e.getMessage(), e);
    }
  }

  static String engineName() {
    return OpenSsl.isAvailable() ? OpenSsl.versionString() : "the JDK";
  }

  /** Why a connection failed, if the fault is not this node's own. */
  static Optional<String> failureOfConnection(Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    return switch (cause) {
      case NotSslRecordException _ ->
          Optional.of("it has no credentials, and this node has: give both the same --credentials");
      case SSLHandshakeException _ ->
          Optional.of(
              "the TLS handshake failed, as it does if the two nodes' credentials differ or have expired: "
                  + cause.getMessage());
      case IOException _ ->
          Optional.of(Objects.requireNonNullElse(cause.getMessage(), "the connection was lost"));
      default -> Optional.empty();
    };
  }

  /** Closes at once. The channel's own close would first wait to send TLS's last message. */
  @SuppressWarnings("FutureReturnValueIgnored") // It ends in channelInactive.
  static void abort(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    (tls == null ? channel : tls).close();
  }

  /** Call on a channel that has just connected to a peer, before anything is written. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write ends the channel.
  void callPeer(Channel channel) {
    channel.write(Unpooled.copyInt(Greeting.HEAD_BYTES, Greeting.TLS_CODE));
    channel.pipeline().addFirst(handler(calling, channel));
  }

  SslHandler acceptPeer(Channel channel) {
    return handler(calledByPeer, channel);
  }

  SslHandler acceptClient(Channel channel) {
    return handler(calledByClient, channel);
  }

  byte[] certificateHash() {
    return certificateHash.clone();
  }

  Instant end() {
    return end;
  }

  void warnOfExpiry() {
    if (end.minus(EXPIRY_NOTICE).isBefore(Instant.now())) {
      LOG.log(
          Level.WARNING,
          "the credentials expire at " + end + ": replace them with `dunlin rotate`");
    }
  }

  private static SslContextBuilder server(Authority.Issued own) {
    return SslContextBuilder.forServer(own.key(), own.certificate());
  }

  private static SslContext build(SslContextBuilder builder) throws SSLException {
    return builder
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
        .protocols("TLSv1.3")
        .build();
  }

  /** The pending connections, or the link's own count of silence, bounds the handshake. */
  private static SslHandler handler(SslContext context, Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc(), CHECKS);
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
