package dev.dunlin.serve.http;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.rows.json.JsonArrays;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.rows.wire.Utf8;
import dev.dunlin.serve.session.Attempt;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.FailedRepeat;
import dev.dunlin.serve.session.Portal;
import dev.dunlin.serve.session.Prepared;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.SimpleQuery;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.util.RawValue;

/** Runs the statements in a request's body. */
final class SqlEndpoint {
  /** A number with more has an exponent, since the parser takes no longer one. */
  private static final int PLAIN_DECIMALS_MAX = 1000;

  private record Call(List<Command> commands, List<JsonNode> parameters) {}

  /** With these, a number keeps the digits that it was written with. */
  private static final JsonMapper EXACT =
      JsonMapper.builder()
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** A tree of the smallest values, against their text. */
  private static final int TREE_GROWTH = 40;

  private SqlEndpoint() {}

  static void answer(Exchange exchange, Sessions sessions) throws IOException {
    try (ClientMemory.Share input = sessions.memory().open("this statement");
        ClientMemory.Share output = sessions.memory().open("this result")) {
      Call call = read(exchange, input);
      AtMostOnce.check(exchange, sessions);
      Map<String, String> parameters = exchange.parameters();
      Results results = new Results(output);
      results.takeForm(parameters);
      try (Session session =
          sessions.open(exchange, parameters, results, sessions.checkingPresence())) {
        Attempt.errorOf(
                () -> {
                  run(call, session);
                  session.checkNoBlockIsOpen();
                })
            .ifPresent(session::fail);
        results.respond(exchange, session.version());
      }
    }
  }

  private static void run(Call call, Session session) throws IOException {
    if (call.parameters().isEmpty()) {
      new SimpleQuery(session, call.commands()).run();
      return;
    }
    Prepared prepared = call.commands().getFirst().prepare(session, List.of());
    List<Type> types = prepared.parameters();
    if (types.size() != call.parameters().size()) {
      throw invalid(
          "the statement takes %d parameters, not %d"
              .formatted(types.size(), call.parameters().size()));
    }
    List<Expr.Literal> values = new ArrayList<>();
    for (Type type : types) {
      try {
        if (call.parameters().get(values.size()).isString()) {
          prepared.checkText(values.size(), call.parameters().get(values.size()).stringValue());
        }
        Type element = prepared.elements().getOrDefault(values.size(), type.element());
        values.add(
            new Expr.Literal(
                type, cell(type, element, call.parameters().get(values.size()), session.zone())));
      } catch (SqlException error) {
        throw FailedRepeat.ofParameter(
            error.withContext("parameter $" + (values.size() + 1)), session, prepared.command());
      }
    }
    Portal portal = prepared.command().bind(session, values, Formats.TEXT);
    session.portals().put("", portal, 0);
    portal.executeWhole();
    session.finishRequest();
  }

  private static @Nullable Object cell(Type type, Type element, JsonNode value, ZoneId zone) {
    if (value.isNull()) {
      return null;
    }
    if (value.isArray() && value.valueStream().anyMatch(JsonNode::isArray)) {
      JsonArrays.checkMayNest(element);
    }
    // The list of "= ANY($1)" is a parameter of the type TEXT.
    String text =
        value.isArray() && (type.isArray() || type.equals(Type.TEXT))
            ? ArrayText.format(
                value
                    .valueStream()
                    .<@Nullable String>map(one -> one.isNull() ? null : text(element, one))
                    .toList())
            : text(type, value);
    return TextFormat.parse(type, checked(text), zone);
  }

  private static String text(Type type, JsonNode value) {
    if (value.isArray() || value.isObject()) {
      JsonArrays.checkHoldsDocuments(type);
    }
    return type.isJson() ? value.toString() : scalar(value);
  }

  private static String scalar(JsonNode value) {
    if (value.isBigDecimal()
        && value.decimalValue().scale() >= 0
        && value.decimalValue().scale() <= PLAIN_DECIMALS_MAX) {
      return value.decimalValue().toPlainString();
    }
    return value.isString() ? value.stringValue() : value.toString();
  }

  private static Call read(Exchange exchange, ClientMemory.Share memory) throws IOException {
    boolean isJson = exchange.mediaType().equals(Json.TYPE);
    if (!isJson && !exchange.mediaType().equals("application/sql")) {
      throw Failures.wrongMediaType("application/sql or application/json");
    }
    byte[] body = exchange.wholeBody(memory);
    memory.take(Command.parsingBytes(body) + (isJson ? (long) TREE_GROWTH * body.length : 0));
    Call call =
        isJson
            ? readJson(body, memory)
            : new Call(
                Command.parse(
                    Utf8.decode(body, 0, body.length).replaceFirst("^\uFEFF", ""), memory),
                List.of());
    if (call.commands().size() != 1
        && (Sessions.hasKey(exchange) || !call.parameters().isEmpty())) {
      throw invalid("parameters and an Idempotency-Key go with exactly one statement");
    }
    return call;
  }

  private static Call readJson(byte[] body, ClientMemory.Share memory) {
    JsonNode json;
    try {
      json = EXACT.readTree(body);
      keepNegativeZeros(body, json);
    } catch (JacksonException malformed) {
      throw invalid("the body is not JSON: " + malformed.getOriginalMessage());
    }
    boolean hasParameters = json.path("params").isArray();
    if (!json.path("sql").isString() || json.size() != (hasParameters ? 2 : 1)) {
      throw invalid("the body must have \"sql\", a string, and may have \"params\", an array");
    }
    return new Call(
        Command.parse(checked(json.path("sql").stringValue()), memory),
        json.path("params").valueStream().toList());
  }

  /** The tree's exact numbers have no negative zero, so those in its arrays become their text. */
  private static void keepNegativeZeros(byte[] body, JsonNode tree) {
    try (JsonParser parser = EXACT.createParser(body)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isNumeric()
            && parser.getString().startsWith("-0")
            && parser.streamReadContext().inArray()) {
          JsonPointer at = parser.streamReadContext().pathAsPointer();
          if (tree.at(at).isNumber()
              && tree.at(at).decimalValue().signum() == 0
              && tree.at(at.head()) instanceof ArrayNode array) {
            array.set(
                at.last().getMatchingIndex(), array.rawValueNode(new RawValue(parser.getString())));
          }
        }
      }
    }
  }

  /** JSON's escapes can make what no text may hold. */
  private static String checked(String text) {
    byte[] bytes = Utf8.encode(text);
    return Utf8.decode(bytes, 0, bytes.length);
  }

  private static SqlException invalid(String what) {
    return new SqlException(SqlState.INVALID_PARAMETER, what);
  }
}
