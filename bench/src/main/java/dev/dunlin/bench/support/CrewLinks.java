package dev.dunlin.bench.support;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * One generator's sockets: one to each of the others, for each lane. It listens only until it has
 * them.
 */
final class CrewLinks implements Closeable {
  static final CrewLinks NONE = new CrewLinks(1);

  private static final Duration RETRY = Duration.ofMillis(200);

  private record End(int place, int lane) {}

  private final int size;
  private final Map<End, Socket> sockets = new HashMap<>();

  private CrewLinks(int size) {
    this.size = size;
  }

  /** Each calls those before it in the list. */
  static CrewLinks open(List<InetSocketAddress> all, int place, Duration patience)
      throws IOException, InterruptedException {
    CrewLinks links = new CrewLinks(all.size());
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    try (ServerSocket door = new ServerSocket()) {
      door.bind(all.get(place), all.size() * Crew.LANES);
      door.setSoTimeout(Math.toIntExact(patience.toMillis()));
      for (int other = 0; other < place; other++) {
        for (int lane = 0; lane < Crew.LANES; lane++) {
          Socket socket = call(all.get(other), deadlineNanos);
          links.sockets.put(new End(other, lane), socket);
          new DataOutputStream(socket.getOutputStream()).writeInt(place * Crew.LANES + lane);
        }
      }
      while (links.sockets.size() < (all.size() - 1) * Crew.LANES) {
        links.admit(door.accept(), place, door.getSoTimeout());
      }
      return links;
    } catch (IOException e) {
      links.close();
      throw new BenchException("could not meet the other generators", e);
    }
  }

  List<byte[]> exchange(int lane, int place, byte[] own) {
    List<CompletableFuture<Void>> sending = new ArrayList<>();
    List<byte[]> all = new ArrayList<>();
    try {
      // Each sends while it reads, or two large messages would wait for each other.
      sockets.forEach((end, socket) -> {
        if (end.lane() == lane) {
          sending.add(
              CompletableFuture.runAsync(() -> send(socket, own), Thread::startVirtualThread));
        }
      });
      for (int other = 0; other < size; other++) {
        all.add(other == place ? own : receive(requireNonNull(sockets.get(new End(other, lane)))));
      }
      sending.forEach(CompletableFuture::join);
      return all;
    } catch (IOException | CompletionException e) {
      throw new BenchException("another generator has stopped: see its output");
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets.values()) {
      socket.close();
    }
  }

  private void admit(Socket socket, int place, int patienceMillis) throws IOException {
    socket.setSoTimeout(patienceMillis);
    int name = new DataInputStream(socket.getInputStream()).readInt();
    socket.setSoTimeout(0);
    socket.setTcpNoDelay(true);
    End end = new End(name / Crew.LANES, name % Crew.LANES);
    if (end.place() <= place || end.place() >= size || sockets.putIfAbsent(end, socket) != null) {
      socket.close();
      throw new IOException(socket.getInetAddress() + " is not one of them, or has another list");
    }
  }

  private static Socket call(InetSocketAddress address, long deadlineNanos)
      throws IOException, InterruptedException {
    while (true) {
      try {
        Socket socket = new Socket(address.getHostString(), address.getPort());
        socket.setTcpNoDelay(true);
        return socket;
      } catch (ConnectException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(address + " does not answer", e);
        }
        Thread.sleep(RETRY);
      }
    }
  }

  private static void send(Socket socket, byte[] bytes) {
    try {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(bytes.length);
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] receive(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return bytes;
  }
}
