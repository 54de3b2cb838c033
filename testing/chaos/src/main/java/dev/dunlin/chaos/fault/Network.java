package dev.dunlin.chaos.fault;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The links between nodes, as TCP proxies on loopback. Nodes advertise themselves as localhost, and
 * each has a hosts file that gives that name a loopback address of its own. So the address that is
 * called says who calls, and nothing here needs root or knows the peers' protocol. For any other
 * process, the same name leads straight to the node.
 */
final class Network implements AutoCloseable {
  /** One direction between two nodes. */
  record Way(int from, int to) {}

  private record Listener(ServerSocket socket, CompletableFuture<Void> accepting) {}

  private record Call(Way way, Socket caller, Socket called) {}

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int POLL_MILLIS = 5;

  private final int nodes;
  private final int firstPort;
  private final Map<Integer, List<Listener>> listeners = new ConcurrentHashMap<>();
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();
  private final Set<Way> cut = ConcurrentHashMap.newKeySet();

  Network(int nodes, int firstPort) {
    this.nodes = nodes;
    this.firstPort = firstPort;
  }

  /** Where the other nodes reach this one. */
  String advertised(int node) {
    return "localhost:" + (firstPort + node);
  }

  /** The text of a node's hosts file. */
  String hosts(int node) {
    return hostCalledBy(node) + " localhost\n";
  }

  /** Takes calls for a node. */
  void listen(int node) throws IOException {
    List<Listener> sockets = new ArrayList<>();
    listeners.put(node, sockets);
    for (int from = 0; from < nodes; from++) {
      ServerSocket socket = new ServerSocket();
      socket.setReuseAddress(true);
      socket.bind(
          new InetSocketAddress(InetAddress.ofLiteral(hostCalledBy(from)), firstPort + node));
      Way way = new Way(from, node);
      sockets.add(
          new Listener(
              socket,
              CompletableFuture.runAsync(() -> accept(socket, way), Thread::startVirtualThread)));
    }
  }

  /** Refuses calls for a node, as its machine does when it is not running. */
  void refuse(int node) {
    for (Listener listener :
        Objects.requireNonNullElse(listeners.remove(node), List.<Listener>of())) {
      closeQuietly(listener.socket());
      // The port is free only once the thread has left its accept.
      listener.accepting().join();
    }
  }

  /** From now on bytes wait, in silence, as TCP's do while their packets are dropped. */
  void cut(Way way) {
    cut.add(way);
  }

  /**
   * Lets the waiting bytes through, or first breaks their connections, as a time-out would have.
   */
  void heal(Way way, boolean breaksConnections) {
    if (breaksConnections) {
      calls.stream()
          .filter(call -> call.way().equals(way) || back(call.way()).equals(way))
          .forEach(this::end);
    }
    cut.remove(way);
  }

  static Way back(Way way) {
    return new Way(way.to(), way.from());
  }

  @Override
  public void close() {
    listeners.keySet().forEach(this::refuse);
    calls.forEach(this::end);
    cut.clear();
  }

  private static String hostCalledBy(int node) {
    return "127.0.0." + (2 + node);
  }

  private void accept(ServerSocket listener, Way way) {
    try {
      while (true) {
        Call call = new Call(way, listener.accept(), new Socket());
        calls.add(call);
        Thread.startVirtualThread(() -> connect(call));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void connect(Call call) {
    try {
      // A handshake needs both directions.
      awaitOpen(call.way());
      awaitOpen(back(call.way()));
      call.called()
          .connect(
              new InetSocketAddress(
                  InetAddress.ofLiteral("127.0.0.1"), firstPort + call.way().to()));
      Thread answers =
          Thread.startVirtualThread(() -> pump(call.called(), call.caller(), back(call.way())));
      pump(call.caller(), call.called(), call.way());
      answers.join();
    } catch (IOException | InterruptedException _) {
      // The node is not listening, which the caller learns from the close.
    } finally {
      end(call);
    }
  }

  /** The end of a stream crosses a link only when bytes would. */
  private void pump(Socket from, Socket to, Way way) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (to) {
      to.setTcpNoDelay(true);
      int count;
      do {
        count = read(from, buffer);
        awaitOpen(way);
        to.getOutputStream().write(buffer, 0, Math.max(count, 0));
      } while (count >= 0);
    } catch (IOException | InterruptedException _) {
      // The other direction now fails to read, and passes the end on.
    }
  }

  private static int read(Socket from, byte[] buffer) {
    try {
      return from.getInputStream().read(buffer);
    } catch (IOException _) {
      return -1;
    }
  }

  private void awaitOpen(Way way) throws InterruptedException {
    while (cut.contains(way)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void end(Call call) {
    calls.remove(call);
    closeQuietly(call.caller());
    closeQuietly(call.called());
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // Nothing more can be done with it.
    }
  }
}
