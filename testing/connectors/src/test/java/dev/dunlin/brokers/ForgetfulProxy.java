package dev.dunlin.brokers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Like a firewall that loses its state, it can drop all that its open connections send. */
final class ForgetfulProxy implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile List<Socket> forgotten = List.of();

  ForgetfulProxy(String host, int port) throws IOException {
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket near = server.accept();
          Socket far = new Socket(host, port);
          sockets.addAll(List.of(near, far));
          Thread.startVirtualThread(() -> pass(near, far));
          Thread.startVirtualThread(() -> pass(far, near));
        }
      } catch (IOException _) {
        // It has been closed.
      }
    });
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  void forgetConnections() {
    forgotten = List.copyOf(sockets);
  }

  private void pass(Socket from, Socket to) {
    byte[] bytes = new byte[8192];
    try (to) {
      for (int count = 0; count >= 0; count = from.getInputStream().read(bytes)) {
        if (!forgotten.contains(from)) {
          to.getOutputStream().write(bytes, 0, count);
        }
      }
    } catch (IOException _) {
      // One end has left.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
