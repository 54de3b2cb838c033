package dev.dunlin.serve;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.serve.direct.DirectSession;
import dev.dunlin.serve.postgres.PostgresServer;
import dev.dunlin.serve.room.ClientMemory;
import dev.dunlin.serve.room.Seats;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;

/** Serves one node's clients, in whichever protocol their first 8 bytes name. */
public final class ClientServer {
  private static final System.Logger LOG = System.getLogger(ClientServer.class.getName());
  private static final int DIRECT_CODE = 0x44554E43;
  private static final Duration START_UP_TIME_MAX = Duration.ofSeconds(30);

  private final Database database;
  private final ClientMemory clientMemory;
  private final Seats directSeats;

  /** Also for those that are starting up, or are being told that there is no seat. */
  private final Seats connections;

  private final PostgresServer postgres;

  public ClientServer(Database database, Memory memory) {
    clientMemory = new ClientMemory(memory.clientBytesMax());
    directSeats = new Seats(memory.clientsMax());
    connections = new Seats(3 * memory.clientsMax());
    this.database = database;
    postgres = new PostgresServer(database, clientMemory, new Seats(memory.clientsMax()));
  }

  /** Blocks until the connection ends, and closes it. */
  public void serve(ClientConnection connection) {
    Thread watchdog = Thread.startVirtualThread(() -> closeUnlessInterrupted(connection));
    try (connection;
        Seats.Seat _ = connections.take()) {
      DataInputStream input = new DataInputStream(connection.input());
      int length = input.readInt();
      int code = input.readInt();
      if (code == DIRECT_CODE) {
        watchdog.interrupt();
        DirectSession.serve(database, connection, clientMemory, directSeats);
      } else {
        postgres.serve(length, code, input, connection.output(), watchdog::interrupt);
      }
    } catch (IOException | SqlException gone) {
      LOG.log(Level.DEBUG, "a client has gone, or there was no room for it", gone);
    } finally {
      watchdog.interrupt();
    }
  }

  private static void closeUnlessInterrupted(ClientConnection connection) {
    try {
      Thread.sleep(START_UP_TIME_MAX);
      connection.close();
    } catch (InterruptedException _) {
      // The client started up in time.
    } catch (IOException failure) {
      LOG.log(Level.DEBUG, "could not close a client's connection", failure);
    }
  }
}
