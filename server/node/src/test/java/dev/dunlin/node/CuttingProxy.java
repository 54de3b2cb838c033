package dev.dunlin.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Passes connections on, and cuts each after a random number of its caller's bytes, or on demand.
 */
public final class CuttingProxy implements AutoCloseable {
  private final ServerSocket server;
  private final AtomicInteger connections = new AtomicInteger();
  private final List<Socket> callers = new ArrayList<>();
  private boolean isCut;

  CuttingProxy(Address listen, Address target, Random random, int bytesMax) throws IOException {
    this(listen.port(), target.port(), () -> random.nextInt(bytesMax));
  }

  public CuttingProxy(int targetPort) throws IOException {
    this(0, targetPort, () -> Integer.MAX_VALUE);
  }

  private CuttingProxy(int port, int targetPort, IntSupplier allowance) throws IOException {
    server = new ServerSocket(port, 10, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket caller = server.accept();
          admit(caller);
          Socket called = new Socket(InetAddress.getLoopbackAddress(), targetPort);
          int bytes = allowance.getAsInt();
          connections.incrementAndGet();
          Thread.startVirtualThread(() -> copy(caller, called, bytes));
          Thread.startVirtualThread(() -> copy(called, caller, Integer.MAX_VALUE));
        }
      } catch (IOException _) {
        // The proxy has been closed.
      }
    });
  }

  public String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  /** While it is cut, every connection ends at once. */
  public synchronized void setCut(boolean isCut) throws IOException {
    this.isCut = isCut;
    while (isCut && !callers.isEmpty()) {
      callers.removeLast().close();
    }
  }

  private synchronized void admit(Socket caller) throws IOException {
    callers.add(caller);
    setCut(isCut);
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
