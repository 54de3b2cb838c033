package dev.dunlin.serve.http;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.serve.login.Principal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** How an error is told over HTTP. Its status follows from its SQLSTATE. */
final class Failures {
  // No SQLSTATE stands for these faults, so they are of the class of protocol violations.
  static final String NO_SUCH_PATH = "08404";
  static final String WRONG_METHOD = "08405";
  static final String WRONG_MEDIA_TYPE = "08415";

  private Failures() {}

  /** Whether the same request may succeed later, and none of it was saved now. */
  static boolean isPassing(SqlException error) {
    return error.state().startsWith("53") || error.state().equals(SqlState.UNAVAILABLE);
  }

  /** Also sets the headers that go with the status. */
  static HttpResponseStatus statusFor(SqlException error, Exchange exchange) {
    HttpResponseStatus status = HttpResponseStatus.valueOf(code(error));
    if (isPassing(error)) {
      exchange.headers.set(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      exchange.headers.set(
          HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"dunlin\", charset=\"UTF-8\"");
    }
    return status;
  }

  static void respond(Exchange exchange, SqlException error) throws IOException {
    ObjectNode body = JsonMapper.shared().createObjectNode().set("error", json(error));
    exchange.respond(statusFor(error, exchange), Json.TYPE, body + "\n");
  }

  static ObjectNode json(SqlException error) {
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("code", error.state())
            .put("message", error.getMessage());
    if (!error.detail().isEmpty()) {
      json.put("detail", error.detail());
    }
    if (!error.context().isEmpty()) {
      json.put("context", error.context());
    }
    return error.position() > 0 ? json.put("position", error.position()) : json;
  }

  static SqlException wrongMediaType(String expected) {
    return new SqlException(WRONG_MEDIA_TYPE, "the Content-Type must be " + expected);
  }

  static int code(SqlException error) {
    return switch (error.state()) {
      case SqlState.INVALID_PASSWORD, Principal.ENDED -> 401;
      case SqlState.PERMISSION_DENIED, SqlState.LOGIN_REFUSED -> 403;
      case SqlState.UNDEFINED_TABLE, NO_SUCH_PATH -> 404;
      case WRONG_METHOD -> 405;
      case SqlState.UNIQUE_VIOLATION, SqlState.DUPLICATE_TABLE -> 409;
      case SqlState.VERSION_TOO_OLD -> 410;
      case SqlState.LIMIT_EXCEEDED -> 413;
      case WRONG_MEDIA_TYPE -> 415;
      case SqlState.INTERNAL_ERROR -> 500;
      case SqlState.UNAVAILABLE -> 503;
      case SqlState.OUTCOME_UNKNOWN ->
          error.getMessage().endsWith(WriteId.SETTLED_IN_PART) ? 410 : 504;
      default -> isPassing(error) ? 429 : 400;
    };
  }
}
