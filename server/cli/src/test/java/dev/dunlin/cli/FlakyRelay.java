package dev.dunlin.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Stands before a server on loopback, and cuts every second connection in mid-transfer. */
final class FlakyRelay implements AutoCloseable {
  private static final int BYTES_BEFORE_CUT = 30_000;

  final AtomicInteger cuts = new AtomicInteger();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicLong bytesUntilFault = new AtomicLong();
  private volatile Runnable fault = () -> {};

  FlakyRelay(int serverPort) throws IOException {
    Thread.startVirtualThread(() -> accept(serverPort));
  }

  String endpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Runs it once, when so many more bytes have passed. */
  void after(long bytes, Runnable next) {
    fault = next;
    bytesUntilFault.set(bytes);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void accept(int serverPort) {
    try {
      for (boolean isCut = true; ; isCut = !isCut) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        long bytesMax = isCut ? BYTES_BEFORE_CUT : Long.MAX_VALUE;
        Thread.startVirtualThread(() -> pass(client, server, bytesMax));
        Thread.startVirtualThread(() -> pass(server, client, bytesMax));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void pass(Socket from, Socket to, long bytesMax) {
    byte[] buffer = new byte[8192];
    try (from;
        to) {
      for (long passed = 0; passed < bytesMax; ) {
        int count = from.getInputStream().read(buffer);
        if (count < 0) {
          return;
        }
        long before = bytesUntilFault.getAndAdd(-count);
        if (before > 0 && before <= count) {
          fault.run();
        }
        to.getOutputStream().write(buffer, 0, count);
        passed += count;
      }
      cuts.incrementAndGet();
    } catch (IOException _) {
      // The other way has ended it.
    }
  }
}
