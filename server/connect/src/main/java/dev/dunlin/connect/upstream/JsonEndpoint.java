package dev.dunlin.connect.upstream;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A REST API that a connector's options name. It follows no redirect and uses no proxy, so it
 * reaches only that address.
 */
public final class JsonEndpoint implements AutoCloseable {
  /** The options with its URL, its Basic login and its authority's certificates. */
  public record Options(Option url, Option username, Option password, Option authorities) {}

  /** An answer with another status than 200. Its body is not kept, since it may hold secrets. */
  public static final class StatusException extends IOException {
    private static final long serialVersionUID = 1;

    public final int status;

    StatusException(int status) {
      super("it answers with the status " + status);
      this.status = status;
    }
  }

  private static final int ANSWER_BYTES_MAX = 1 << 20;

  /** The JDK's client tells of an answer past that limit only by this text. */
  private static final String TOO_LONG = "body exceeds capacity: " + ANSWER_BYTES_MAX;

  private static final int ANSWER_SECONDS = 10;
  private static final int PORT_MAX = 65_535;

  private final String url;
  private final Optional<String> login;
  private final HttpClient client;

  public JsonEndpoint(Connector connector, Options options)
      throws IOException, GeneralSecurityException {
    url = connector.option(options.url()).orElseThrow().replaceFirst("/$", "");
    login =
        connector
            .option(options.username())
            .map(user -> user + ":" + connector.option(options.password()).orElse(""))
            .map(text -> "Basic " + Base64.getEncoder().encodeToString(text.getBytes(UTF_8)));
    client = clientTrusting(connector.option(options.authorities()).orElse(""));
  }

  /** With no authorities, it trusts those of the JDK. */
  public static HttpClient clientTrusting(String authorities)
      throws IOException, GeneralSecurityException {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .followRedirects(HttpClient.Redirect.NEVER)
        .sslContext(TrustedCertificates.context(authorities))
        .build();
  }

  /** Empty unless the text is a URL for HTTP or HTTPS, with no login, query or fragment. */
  public static Optional<String> pathOf(String url) {
    try {
      URI uri = new URI(url);
      return uri.getHost() != null
              && uri.getPort() <= PORT_MAX
              && uri.getScheme() != null
              && List.of("http", "https").contains(uri.getScheme())
              && uri.getRawUserInfo() == null
              && uri.getRawQuery() == null
              && uri.getRawFragment() == null
          ? Optional.of(uri.getRawPath())
          : Optional.empty();
    } catch (URISyntaxException _) {
      return Optional.empty();
    }
  }

  /**
   * Says why an exchange has failed. The JDK's messages quote what the other side has sent, which
   * may echo the request's secrets. So only those of the socket and of TLS are shown, since they
   * are about no text of HTTP.
   */
  public static String withoutAnswer(Throwable failure) {
    return switch (failure) {
      case CompletionException _, ExecutionException _ when failure.getCause() != null ->
          withoutAnswer(failure.getCause());
      case SocketException _, SSLHandshakeException _, HttpTimeoutException _ -> failure.toString();
      case IOException _ when TOO_LONG.equals(failure.getMessage()) ->
          "its answer exceeds %,d bytes".formatted(ANSWER_BYTES_MAX);
      default ->
          "the connection ended with no valid HTTP answer (%s)"
              .formatted(failure.getClass().getSimpleName());
    };
  }

  public JsonNode get(String path) throws IOException {
    return send(HttpRequest.newBuilder(URI.create(url + path)));
  }

  public JsonNode post(String path, String contentType, JsonNode body) throws IOException {
    return send(
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Content-Type", contentType)
            .POST(BodyPublishers.ofString(body.toString())));
  }

  private JsonNode send(HttpRequest.Builder request) throws IOException {
    login.ifPresent(text -> request.header("Authorization", text));
    try {
      HttpResponse<byte[]> response =
          client
              .sendAsync(
                  request.build(),
                  BodyHandlers.limiting(BodyHandlers.ofByteArray(), ANSWER_BYTES_MAX))
              .get(ANSWER_SECONDS, TimeUnit.SECONDS);
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new StatusException(response.statusCode());
      }
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException _) {
      // Jackson's message would quote the answer.
      throw new IOException("its answer is not JSON");
    } catch (TimeoutException _) {
      throw new IOException("it has not answered in %d s".formatted(ANSWER_SECONDS));
    } catch (ExecutionException failure) {
      throw new IOException(withoutAnswer(failure));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
