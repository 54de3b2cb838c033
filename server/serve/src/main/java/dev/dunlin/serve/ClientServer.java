package dev.dunlin.serve;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.core.disk.Scratch;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.room.OpenFiles;
import dev.dunlin.serve.direct.DirectLogin;
import dev.dunlin.serve.direct.DirectSession;
import dev.dunlin.serve.fanout.SharedFeeds;
import dev.dunlin.serve.fanout.SharedLookups;
import dev.dunlin.serve.fanout.Sharing;
import dev.dunlin.serve.http.HttpServer;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.login.Seats;
import dev.dunlin.serve.login.Turnstile;
import dev.dunlin.serve.login.Verifier;
import dev.dunlin.serve.monitor.Monitor;
import dev.dunlin.serve.postgres.PostgresServer;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Serves one node's clients, in whichever protocol their first 8 bytes name. */
public final class ClientServer {
  private static final System.Logger LOG = System.getLogger(ClientServer.class.getName());

  private final Database database;
  private final Logins logins;
  private final ClientMemory clientMemory;
  private final Seats directSeats;
  private final PostgresServer postgres;
  private final HttpServer http;

  /** For a node without credentials. */
  public ClientServer(Database database, Memory memory) {
    this(
        new Monitor(database, 1),
        memory,
        new MemoryScratch(() -> true),
        Optional.empty(),
        List.of());
  }

  /** {@code hosts} are the names by which the node may be called. */
  public ClientServer(
      Monitor monitor,
      Memory memory,
      Scratch scratch,
      Optional<Verifier> admin,
      List<String> hosts) {
    database = monitor.database();
    logins = new Logins(database, admin);
    clientMemory = new ClientMemory(memory, MemoryUse.SESSIONS, scratch);
    Seats.Pool seats = new Seats.Pool(OpenFiles.forClients(), memory.clientsMax());
    directSeats = new Seats(seats);
    Sharing sharing =
        new Sharing(
            new SharedFeeds(memory, monitor.subscriberCount(), System::nanoTime),
            new SharedLookups(database),
            new Turnstile(Runtime.getRuntime().availableProcessors()));
    postgres = new PostgresServer(logins, clientMemory, sharing, new Seats(seats));
    http = new HttpServer(monitor, logins, clientMemory, sharing, new Seats(seats), hosts);
  }

  /** Blocks until the connection ends, and closes it. */
  public void serve(ClientConnection connection) {
    try (connection) {
      DataInputStream input = new DataInputStream(connection.input());
      int length = input.readInt();
      int code = input.readInt();
      byte[] start = ByteBuffer.allocate(Long.BYTES).putInt(length).putInt(code).array();
      ConnectionDatabase own = new ConnectionDatabase(database, connection);
      if (HttpServer.isRequest(start)) {
        http.serve(start, connection, own);
      } else if (code == Frames.START_CODE) {
        Principal principal = DirectLogin.run(connection, logins);
        DirectSession.serve(own, own::isOutdated, principal, connection, clientMemory, directSeats);
      } else {
        postgres.serve(length, code, connection, own);
      }
    } catch (IOException | SqlException gone) {
      LOG.log(Level.DEBUG, "a client has gone, or was refused", gone);
    }
  }
}
