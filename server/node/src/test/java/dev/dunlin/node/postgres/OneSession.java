package dev.dunlin.node.postgres;

import dev.dunlin.serve.ClientServer;
import dev.dunlin.serve.login.ClientConnection;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Connects to a server of a test's own, which can put faults between a session and its engine. */
final class OneSession {
  private OneSession() {}

  static Connection connect(ClientServer server) throws IOException, SQLException {
    return connect(server, "admin");
  }

  static Connection connect(ClientServer server, String user) throws IOException, SQLException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> serveOne(listener, server));
      return DriverManager.getConnection(
          "jdbc:postgresql://127.0.0.1:"
              + listener.getLocalPort()
              + "/d?sslmode=disable&user="
              + user);
    }
  }

  private static void serveOne(ServerSocket listener, ClientServer server) {
    try (Socket socket = listener.accept()) {
      server.serve(new Streams(socket.getInputStream(), socket.getOutputStream()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private record Streams(InputStream input, OutputStream output) implements ClientConnection {
    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
