package dev.dunlin.serve.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.serve.fanout.Sharing;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.login.Seats;
import dev.dunlin.serve.monitor.Monitor;
import dev.dunlin.serve.session.Attempt;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks who sends each request, and passes it to its endpoint. */
public final class HttpServer {
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final Pattern METHOD = Pattern.compile("[A-Z]{3}[A-Z ].*", Pattern.DOTALL);
  private static final Pattern ROWS = Pattern.compile("/v1/tables/(.+)/rows");
  private static final Pattern SUBSCRIBE = Pattern.compile("/v1/subscribe/(.+)");
  private static final String TEXT = "text/plain; charset=utf-8";

  private final Logins logins;
  private final ClientMemory memory;
  private final Sharing sharing;
  private final Seats seats;
  private final Origins origins;
  private final Monitor monitor;
  private final ConsoleEndpoint console;

  /** {@code hosts} are the names by which the node may be called. */
  public HttpServer(
      Monitor monitor,
      Logins logins,
      ClientMemory memory,
      Sharing sharing,
      Seats seats,
      List<String> hosts) {
    this.monitor = monitor;
    console = new ConsoleEndpoint(monitor);
    this.logins = logins;
    this.memory = memory;
    this.sharing = sharing;
    this.seats = seats;
    origins = new Origins(hosts);
  }

  /** The other protocols start with a length, whose first byte is 0. */
  public static boolean isRequest(byte[] start) {
    return METHOD.matcher(new String(start, ISO_8859_1)).matches();
  }

  /** Serves a client whose first bytes have been read, until it leaves. */
  public void serve(byte[] start, ClientConnection connection, Database database)
      throws IOException {
    try (Wire wire = new Wire(connection, start);
        Visit visit = new Visit(connection, database)) {
      Exchange exchange;
      do {
        exchange = new Exchange(wire);
        visit.answer(exchange);
      } while (exchange.finish());
    }
  }

  private void route(Exchange exchange, Principal principal, Database database) throws IOException {
    Sessions sessions = new Sessions(database, memory, sharing, principal);
    String path = exchange.path();
    Matcher rows = ROWS.matcher(path);
    Matcher subscribe = SUBSCRIBE.matcher(path);
    if (rows.matches()) {
      expectPost(exchange);
      RowsEndpoint.answer(exchange, sessions, rows.group(1));
    } else if (path.equals("/v1/sql")) {
      expectPost(exchange);
      SqlEndpoint.answer(exchange, sessions);
    } else if (subscribe.matches()) {
      expect(exchange, HttpMethod.GET);
      new Events(exchange, sessions, subscribe.group(1)).stream();
    } else if (path.equals("/metrics")) {
      exchange.respond(HttpResponseStatus.OK, METRICS_TYPE, monitor.scrape());
    } else if (path.equals("/metrics/views")) {
      principal.checkAdministers("to see the views' costs");
      exchange.respond(HttpResponseStatus.OK, METRICS_TYPE, monitor.scrapeViews());
    } else if (!console.answer(exchange, principal)) {
      throw new SqlException(Failures.NO_SUCH_PATH, "there is no such path")
          .withDetail("Use /v1/sql, /v1/tables/NAME/rows or /v1/subscribe/NAME.");
    }
  }

  private static void expectPost(Exchange exchange) {
    expect(exchange, HttpMethod.POST);
    if (exchange
        .header(HttpHeaderNames.CONTENT_ENCODING)
        .filter(name -> !name.equals("identity"))
        .isPresent()) {
      throw new SqlException(Failures.WRONG_MEDIA_TYPE, "a compressed body is not supported");
    }
  }

  private static void expect(Exchange exchange, HttpMethod method) {
    if (!method.equals(exchange.request.method())) {
      exchange.headers.set(HttpHeaderNames.ALLOW, method);
      throw new SqlException(Failures.WRONG_METHOD, "the method must be " + method);
    }
  }

  /** One connection. It keeps the bounds of a stranger until a request has logged in. */
  private final class Visit implements AutoCloseable {
    private final ClientConnection connection;
    private final Database database;
    private final boolean hasTls;
    private Seats.@Nullable Seat seat;
    private String[] provenLogin = {};

    Visit(ClientConnection connection, Database database) {
      this.database = database;
      this.connection = connection;
      hasTls = connection.certificateHash().isPresent();
    }

    void answer(Exchange exchange) throws IOException {
      Optional<SqlException> error = Attempt.errorOf(() -> checkAndRoute(exchange));
      if (error.isEmpty()) {
        return;
      }
      if (exchange.hasBegun()) {
        throw new IOException(error.get());
      }
      endIfStranger(exchange);
      if (!Events.askToRetry(exchange, error.get())) {
        Failures.respond(exchange, error.get());
      }
    }

    private void checkAndRoute(Exchange exchange) throws IOException {
      exchange.checkWellFormed();
      if (!connection.tenure().lastsInto(monitor.database().tenure())) {
        // It can no longer write, so the client's next request should come on a new one.
        exchange.beLast();
      }
      Origins.checkOrigin(exchange);
      if (exchange.path().equals("/healthz") || exchange.path().equals("/readyz")) {
        endIfStranger(exchange);
        NodeStatus status = database.status();
        // A full disk stops writes on every node, and the DROP that mends it needs a way in.
        boolean isForReads = "reads".equals(exchange.parameters().get("for"));
        boolean isWell =
            exchange.path().equals("/healthz")
                || (status.wantsClients() && (isForReads || status.takesWrites()));
        exchange.respond(
            isWell ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
            TEXT,
            isWell ? "ok\n" : "not ready\n");
        return;
      }
      Principal principal;
      try {
        principal = hasTls ? logIn(exchange) : trust(exchange);
      } catch (SqlException error) {
        if (!error.state().equals(SqlState.UNAVAILABLE) || !exchange.path().equals("/metrics")) {
          throw error;
        }
        // No login can be checked in an outage. This tells no more than /readyz tells anybody.
        endIfStranger(exchange);
        exchange.respond(HttpResponseStatus.OK, METRICS_TYPE, "dunlin_ready 0.0\n");
        return;
      }
      if (seat == null) {
        seat = seats.take(principal, connection);
        connection.admit();
      }
      route(exchange, principal, database);
    }

    private void endIfStranger(Exchange exchange) {
      if (seat == null) {
        exchange.beLast();
      }
    }

    private Principal trust(Exchange exchange) {
      if (logins.needsPassword()) {
        throw new SqlException(
            SqlState.LOGIN_REFUSED, "this cluster needs TLS and a password: use https");
      }
      origins.checkHost(exchange);
      String[] login = basicLogin(exchange);
      return login.length < 2 ? logins.anonymous() : logins.unchecked(login[0]);
    }

    private Principal logIn(Exchange exchange) {
      String[] login = basicLogin(exchange);
      if (login.length < 2) {
        throw new SqlException(
            SqlState.INVALID_PASSWORD, "give a user and a password, by Basic authentication");
      }
      Principal principal =
          Arrays.equals(login, provenLogin)
              ? logins.withPasswordAgain(login[0], connection.host(), login[1])
              : logins.withPassword(login[0], connection.host(), login[1]);
      provenLogin = login;
      return principal;
    }

    /** The user and the password, or fewer than two parts if the request has no such login. */
    private static String[] basicLogin(Exchange exchange) {
      String[] header = exchange.header(HttpHeaderNames.AUTHORIZATION).orElse("").split(" +", 2);
      String[] login = {};
      if (header.length == 2 && header[0].equalsIgnoreCase("basic")) {
        try {
          login = new String(Base64.getDecoder().decode(header[1]), UTF_8).split(":", 2);
        } catch (IllegalArgumentException _) {
          // It gets the same answer as no header.
        }
      }
      return login;
    }

    @Override
    public void close() {
      if (seat != null) {
        seat.close();
      }
    }
  }
}
