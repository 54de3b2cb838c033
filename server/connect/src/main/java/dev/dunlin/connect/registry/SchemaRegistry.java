package dev.dunlin.connect.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.connect.upstream.JsonEndpoint;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A registry with the REST API of Confluent's. Each call asks it, and blocks. */
public final class SchemaRegistry {
  private static final JsonEndpoint.Options OPTIONS =
      new JsonEndpoint.Options(
          Option.SCHEMA_REGISTRY,
          Option.SCHEMA_REGISTRY_USERNAME,
          Option.SCHEMA_REGISTRY_PASSWORD,
          Option.SCHEMA_REGISTRY_SSL_CA);
  private static final String CONTENT_TYPE = "application/vnd.schemaregistry.v1+json";
  private static final int REFERENCES_MAX = 200;

  /** Of a schema's text, with all that it refers to. */
  static final int CHARACTERS_MAX = 2 << 20;

  /** {@code avro} is empty for a JSON Schema, whose records can be read without it. */
  record WriterSchema(Optional<Schema> avro, int characters) {}

  private interface Call<T> {
    T on(JsonEndpoint endpoint) throws IOException, RegistryException;
  }

  private final Connector connector;

  /** Throws an error for the client if the options are wrong. */
  public SchemaRegistry(Connector connector) {
    this.connector = connector;
    if (connector.option(Option.SCHEMA_REGISTRY).flatMap(JsonEndpoint::pathOf).isEmpty()) {
      throw Option.SCHEMA_REGISTRY.invalid(
          "Give a URL such as http://registry:8081, with no user or password in it.");
    }
  }

  public void checkAnswers() throws RegistryException {
    if (!ask("list its types", endpoint -> endpoint.get("/schemas/types")).isArray()) {
      throw new RegistryException("that address is not a schema registry's", true);
    }
  }

  WriterSchema find(int id) throws RegistryException {
    return ask("give the schema " + id, endpoint -> read(endpoint, id));
  }

  /** Returns its id, which stays the same if the subject has this schema already. */
  int register(String subject, Schema schema) throws RegistryException {
    JsonNode body = JsonMapper.shared().createObjectNode().put("schema", schema.toString());
    JsonNode answer =
        ask(
            "take a schema for \"%s\"".formatted(subject),
            endpoint -> endpoint.post(versionsOf(subject), CONTENT_TYPE, body));
    if (!answer.path("id").isInt()) {
      throw new RegistryException("the schema registry has given the schema no id", true);
    }
    return answer.path("id").intValue();
  }

  private static WriterSchema read(JsonEndpoint endpoint, int id)
      throws IOException, RegistryException {
    JsonNode answer = endpoint.get("/schemas/ids/" + id);
    String type = answer.path("schemaType").stringValue("AVRO");
    if (type.equals("JSON")) {
      return new WriterSchema(Optional.empty(), 0);
    }
    if (!type.equals("AVRO")) {
      throw new RegistryException(
          "the schema %d is of the type %s, and only AVRO and JSON are read".formatted(id, type),
          true);
    }
    List<String> texts = new ArrayList<>();
    collect(endpoint, answer, new HashSet<>(), texts);
    // Neither names nor defaults matter for reading, and old writers did not check them.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      return new WriterSchema(
          Optional.of(texts.stream().distinct().map(parser::parse).toList().getLast()),
          length(texts));
    } catch (RuntimeException failure) {
      throw new RegistryException(
          "the schema %d is not valid Avro: %s".formatted(id, failure.getMessage()), true);
    }
  }

  /** Adds a schema's text after those of the schemas that it refers to. */
  private static void collect(
      JsonEndpoint endpoint, JsonNode schema, Set<String> asked, List<String> texts)
      throws IOException, RegistryException {
    for (JsonNode reference : schema.path("references")) {
      String path =
          versionsOf(reference.path("subject").asString(""))
              + "/"
              + reference.path("version").asInt(0);
      if (asked.size() > REFERENCES_MAX || length(texts) > CHARACTERS_MAX) {
        throw new RegistryException("a schema refers to too many others, or too large ones", true);
      }
      if (asked.add(reference.path("name").asString(path))) {
        // A version that was softly deleted still serves the schemas that refer to it.
        collect(endpoint, endpoint.get(path + "?deleted=true"), asked, texts);
      }
    }
    texts.add(schema.path("schema").asString(""));
  }

  private static int length(List<String> texts) {
    return texts.stream().mapToInt(String::length).sum();
  }

  private static String versionsOf(String subject) {
    return "/subjects/%s/versions".formatted(URLEncoder.encode(subject, UTF_8).replace("+", "%20"));
  }

  private <T> T ask(String wish, Call<T> call) throws RegistryException {
    String problem = "the schema registry does not " + wish + ": ";
    try (JsonEndpoint endpoint = new JsonEndpoint(connector, OPTIONS)) {
      return call.on(endpoint);
    } catch (JsonEndpoint.StatusException refusal) {
      throw switch (refusal.status) {
        case HttpURLConnection.HTTP_NOT_FOUND -> new RegistryException(problem + "not found", true);
        case HttpURLConnection.HTTP_CONFLICT ->
            new RegistryException(
                problem
                    + "it is not compatible with the earlier ones. Change the subject's compatibility level, or use another topic",
                true);
        default -> new RegistryException(problem + refusal.getMessage(), false);
      };
    } catch (IOException | GeneralSecurityException failure) {
      throw new RegistryException(problem + failure.getMessage(), false);
    }
  }
}
