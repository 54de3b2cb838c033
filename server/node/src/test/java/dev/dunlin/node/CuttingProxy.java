package dev.dunlin.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes connections on, and cuts each after a random number of its caller's bytes. */
final class CuttingProxy implements AutoCloseable {
  private final ServerSocket server;
  private final AtomicInteger connections = new AtomicInteger();

  CuttingProxy(Address listen, Address target, Random random, int bytesMax) throws IOException {
    server = new ServerSocket(listen.port(), 10, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket caller = server.accept();
          Socket called = new Socket(target.host(), target.port());
          int bytes = random.nextInt(bytesMax);
          connections.incrementAndGet();
          Thread.startVirtualThread(() -> copy(caller, called, bytes));
          Thread.startVirtualThread(() -> copy(called, caller, Integer.MAX_VALUE));
        }
      } catch (IOException _) {
        // The proxy has been closed.
      }
    });
  }

  int connections() {
    return connections.get();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private static void copy(Socket from, Socket to, int bytes) {
    byte[] buffer = new byte[8192];
    try (from;
        to) {
      for (int left = bytes; left > 0; ) {
        int count = from.getInputStream().read(buffer, 0, Math.min(left, buffer.length));
        if (count < 0) {
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
        left -= count;
      }
    } catch (IOException _) {
      // The other direction has cut it.
    }
  }
}
