package dev.dunlin.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.serve.upstream.TrustedCertificates;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks Kafka Connect's REST API about one connector. It follows no redirect and uses no proxy, so
 * it reaches only the address in the source's options.
 */
final class ConnectApi {
  /** {@code outage} says why the connector sends nothing, if it is not running. */
  record Answer(DebeziumSettings settings, Optional<String> outage) {}

  private static final int ANSWER_BYTES_MAX = 1 << 20;
  private static final int ANSWER_SECONDS = 10;
  private static final int CAUSE_CHARACTERS_MAX = 400;

  private final Connector source;
  private final String url;

  /** Throws an error for the client if the options are wrong. */
  ConnectApi(Connector source) {
    this.source = source;
    url = source.option(Option.CONNECTOR).orElse("");
    if (!isOfConnector(url)) {
      throw Option.CONNECTOR.invalid(
          "Give a URL such as http://connect:8083/connectors/NAME, with no user or password in it.");
    }
  }

  Answer ask() throws IOException, GeneralSecurityException {
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .followRedirects(HttpClient.Redirect.NEVER)
            .sslContext(
                TrustedCertificates.context(source.option(Option.CONNECTOR_SSL_CA).orElse("")))
            .build();
    try {
      Map<String, String> settings = new HashMap<>();
      get(client, "/config").forEachEntry((name, value) -> settings.put(name, value.asString("")));
      return new Answer(new DebeziumSettings(settings), outage(get(client, "/status")));
    } finally {
      client.shutdownNow();
    }
  }

  private JsonNode get(HttpClient client, String path) throws IOException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    source
        .option(Option.CONNECTOR_USERNAME)
        .map(user -> user + ":" + source.option(Option.CONNECTOR_PASSWORD).orElse(""))
        .map(login -> Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
        .ifPresent(login -> request.header("Authorization", "Basic " + login));
    HttpResponse<byte[]> response =
        Outcomes.of(
            client
                .sendAsync(
                    request.build(),
                    BodyHandlers.limiting(BodyHandlers.ofByteArray(), ANSWER_BYTES_MAX))
                .orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS));
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException("it answers with the status " + response.statusCode());
    }
    try {
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException _) {
      // Jackson's message would quote the answer.
      throw new IOException("its answer is not JSON");
    }
  }

  private static Optional<String> outage(JsonNode status) {
    return Stream.concat(Stream.of(status.path("connector")), status.path("tasks").valueStream())
        .filter(part -> !part.path("state").asString("").equals("RUNNING"))
        .map(part ->
            Outcomes.storable(
                "the connector is " + part.path("state").asString("in no state") + rootCause(part),
                CAUSE_CHARACTERS_MAX))
        .findFirst()
        .or(() ->
            status.path("tasks").isEmpty()
                ? Optional.of("the connector has no task")
                : Optional.empty());
  }

  private static String rootCause(JsonNode part) {
    return part.path("trace")
        .asString("")
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("\t"))
        .reduce((_, later) -> later)
        .map(line -> ": " + line.replaceFirst("^Caused by: ", ""))
        .orElse("");
  }

  private static boolean isOfConnector(String text) {
    try {
      URI uri = new URI(text);
      return uri.getHost() != null
          && uri.getScheme() != null
          && List.of("http", "https").contains(uri.getScheme())
          && uri.getRawUserInfo() == null
          && uri.getRawQuery() == null
          && uri.getRawFragment() == null
          && uri.getRawPath().matches(".*/connectors/[^/]+");
    } catch (URISyntaxException _) {
      return false;
    }
  }
}
