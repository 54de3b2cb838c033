package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.JsonEndpoint;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Asks Kafka Connect's REST API about one connector. */
final class ConnectApi {
  /** {@code outage} says why the connector sends nothing, if it is not running. */
  record Answer(DebeziumSettings settings, Optional<String> outage) {}

  private static final JsonEndpoint.Options OPTIONS =
      new JsonEndpoint.Options(
          Option.CONNECTOR,
          Option.CONNECTOR_USERNAME,
          Option.CONNECTOR_PASSWORD,
          Option.CONNECTOR_SSL_CA);
  private static final int CAUSE_CHARACTERS_MAX = 400;

  private final Connector source;

  /** Throws an error for the client if the options are wrong. */
  ConnectApi(Connector source) {
    this.source = source;
    if (!source
        .option(Option.CONNECTOR)
        .flatMap(JsonEndpoint::pathOf)
        .orElse("")
        .matches(".*/connectors/[^/]+")) {
      throw Option.CONNECTOR.invalid(
          "Give a URL such as http://connect:8083/connectors/NAME, with no user or password in it.");
    }
  }

  Answer ask() throws IOException, GeneralSecurityException {
    try (JsonEndpoint endpoint = new JsonEndpoint(source, OPTIONS)) {
      Map<String, String> settings = new HashMap<>();
      endpoint.get("/config").forEachEntry((name, value) -> settings.put(name, value.asString("")));
      return new Answer(new DebeziumSettings(settings), outage(endpoint.get("/status")));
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
}
