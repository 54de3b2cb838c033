package dev.dunlin.serve.postgres;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.FatalException;
import dev.dunlin.rows.wire.Frontend;
import dev.dunlin.rows.wire.Message;
import dev.dunlin.serve.fanout.Sharing;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.login.Seats;
import dev.dunlin.serve.session.Session;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Takes PostgreSQL clients through start-up, and passes cancel requests on to their sessions. */
public final class PostgresServer {
  /** Asks for GSSAPI encryption, which is always declined. */
  public static final int GSS_CODE = 80877104;

  private static final int CANCEL_CODE = 80877102;

  private static final int VERSION_3_0 = 3 << 16;
  private static final int HEAD_BYTES = 8;
  private static final int START_UP_BYTES_MAX = 10_000;

  private final Logins logins;
  private final ClientMemory memory;
  private final Sharing sharing;
  private final Seats seats;
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Session> sessionsByKey = new ConcurrentHashMap<>();

  public PostgresServer(Logins logins, ClientMemory memory, Sharing sharing, Seats seats) {
    this.logins = logins;
    this.memory = memory;
    this.sharing = sharing;
    this.seats = seats;
  }

  /** Serves a client whose first length and code have been read, until it leaves. */
  public void serve(int length, int code, ClientConnection connection, Database database)
      throws IOException {
    DataInputStream input = new DataInputStream(connection.input());
    Backend backend = new Backend(connection.output(), memory);
    try {
      // A client asks for each kind of encryption once at most.
      for (int asked = 0; asked < 2 && (code == Frames.TLS_CODE || code == GSS_CODE); asked++) {
        backend.decline();
        backend.flush();
        length = input.readInt();
        code = input.readInt();
      }
      if (length < HEAD_BYTES || length > START_UP_BYTES_MAX) {
        throw Message.violation("invalid length of startup packet");
      }
      Message packet = new Message('\0', Frontend.readBody(input, length - HEAD_BYTES));
      if (code == CANCEL_CODE) {
        cancel(packet);
      } else {
        Map<String, String> parameters = readParameters(code, packet, backend);
        Principal principal =
            SaslLogin.run(parameters.getOrDefault("user", "dunlin"), connection, backend, logins);
        try (Seats.Seat _ = seats.take(principal, connection);
            Frontend frontend = new Frontend(input, memory)) {
          connection.admit();
          converse(database, principal, parameters, frontend, backend);
        } catch (EOFException ended) {
          // Its seat ends the input of a user who is barred.
          throw principal.whyEnded().map(FatalException::new).orElseThrow(() -> ended);
        }
      }
    } catch (SqlException error) {
      backend.fatal(error);
      backend.flush();
    } catch (FatalException fatal) {
      backend.fatal(fatal.error());
      backend.flush();
    }
  }

  private void cancel(Message packet) {
    Session session = sessionsByKey.get(packet.readLong());
    if (session != null) {
      session.cancel();
    }
  }

  private static Map<String, String> readParameters(int version, Message packet, Backend backend) {
    if (version >>> 16 != 3) {
      throw SqlException.notSupported(
          "frontend protocol " + (version >>> 16) + "." + (version & 0xFFFF));
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> extensions = new ArrayList<>();
    for (String name = packet.readString(); !name.isEmpty(); name = packet.readString()) {
      String value = packet.readString();
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    if (version != VERSION_3_0 || !extensions.isEmpty()) {
      backend.negotiateVersion(VERSION_3_0, extensions);
    }
    return parameters;
  }

  private void converse(
      Database database,
      Principal principal,
      Map<String, String> parameters,
      Frontend frontend,
      Backend backend)
      throws IOException {
    long key = random.nextLong() & Long.MAX_VALUE;
    backend.authenticationOk();
    int processId = (int) (key >>> Integer.SIZE);
    try (Session session =
        new Session(database, principal, memory, frontend, backend, processId)
            .allowingSubscribe(sharing)) {
      session.configure(parameters);
      sessionsByKey.put(key, session);
      backend.backendKeyData(key);
      session.ready();
      // After the login, for which a client may have little patience.
      sharing.turnstile().pass(principal);

      new Conversation(session, frontend, backend, memory).run();
    } finally {
      sessionsByKey.remove(key);
    }
  }
}
