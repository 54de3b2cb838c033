package dev.dunlin.client;

import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * A connection to a Dunlin cluster, for writing and subscribing. Any thread may use it, and one is
 * enough for a process.
 *
 * <p>Each write counts once however often it has to be sent, and writes of one key keep their
 * order. Every failure is a {@link SqlException}. If a write fails with SQLSTATE 40003 its outcome
 * is unknown. With any other, none of it is saved.
 */
public final class DunlinClient implements AutoCloseable {
  private final ClientOptions options;
  private final Nodes nodes;
  private final Producer producer;
  private final Map<RelationId, TableWriters> writers = new ConcurrentHashMap<>();

  private DunlinClient(List<String> addresses, ClientOptions options) {
    this.options = options;
    nodes = new Nodes(addresses, options);
    producer = new Producer(nodes, options);
  }

  /**
   * A client that spreads its calls over these nodes, given as host:port, and over the other
   * members once it learns of them. Sockets open on first use.
   */
  public static DunlinClient connect(List<String> addresses) {
    return connect(addresses, ClientOptions.DEFAULT);
  }

  public static DunlinClient connect(List<String> addresses, ClientOptions options) {
    return new DunlinClient(addresses, options);
  }

  /**
   * Asks one node about itself, once. Throws a {@link SqlException} if it does not answer in time.
   */
  public static NodeInfo status(String address, Duration timeout) {
    return status(address, Login.find(List.of(address)), timeout);
  }

  /** The same, with this login or with none, whatever the environment says. */
  public static NodeInfo status(String address, Optional<Login> login, Duration timeout) {
    return ((Response.Status) askOnce(address, login, new Request.Status(), timeout)).node();
  }

  /**
   * Has the node at {@code address} ask that a member's shards be moved away, and that it then
   * leave. It does not wait for that.
   */
  public static void drain(String address, NodeId member, Duration timeout) {
    askOnce(address, Login.find(List.of(address)), new Request.Drain(member), timeout);
  }

  /**
   * As {@link #drain}, but gives up a member that is down. It takes {@code force} if saved inputs
   * could go with it.
   */
  public static void remove(String address, NodeId member, boolean force, Duration timeout) {
    askOnce(address, Login.find(List.of(address)), new Request.Remove(member, force), timeout);
  }

  /**
   * Has the node at {@code address} ask that the cluster go to a level, for good. It does not wait
   * for that, and returns the level that governs now.
   */
  public static int raiseLevel(String address, int level, Duration timeout) {
    Request request = new Request.RaiseLevel(level);
    return ((Response.Level) askOnce(address, Login.find(List.of(address)), request, timeout))
        .number();
  }

  private static Response askOnce(
      String address, Optional<Login> login, Request request, Duration timeout) {
    Connection connection = Connection.open(Nodes.parse(address), login, timeout, (_, _) -> {});
    try {
      return Retries.await(connection.ask(request), timeout.toNanos());
    } finally {
      connection.abandon("the client was closed");
    }
  }

  /** Finds a table or view by its exact name, which is in lower case unless SQL quoted it. */
  public RelationInfo describe(String name) {
    return describe(new Request.Describe(name));
  }

  private RelationInfo describe(Request.Describe request) {
    Retries retries = new Retries(nodes, options.deadline());
    while (true) {
      try {
        return ((Response.Described) retries.attempt(request)).relation();
      } catch (SqlException e) {
        if (!retries.pauseAfter(e)) {
          throw e;
        }
      }
    }
  }

  /** The row-at-a-time writer of a table. Keep it: this call asks the cluster. */
  public TableWriter table(String name) {
    RelationInfo table = describe(name);
    return writers
        .computeIfAbsent(table.id(), _ -> new TableWriters())
        .of(table, producer, options.linger());
  }

  /**
   * Writes a batch with all of the table's columns. In order, a row of weight +1 is inserted or
   * replaces its key's row, and one of weight -1 deletes its key. Blocks while too much is in
   * flight.
   *
   * @throws SqlException at once, if the rows do not fit the table's types
   */
  public CompletableFuture<Saved> write(RelationInfo table, Batch rows) {
    return write(table, rows, false, 1);
  }

  /**
   * As {@link #write}, but all the rows are saved in one version, or none is. It waits for an
   * epoch, and for all earlier writes of any of its keys.
   */
  public CompletableFuture<Saved> writeWhole(RelationInfo table, Batch rows) {
    return write(table, rows, true, 1);
  }

  /**
   * As {@link #write}, but acts as if the first acknowledgment were lost, and fails if the second
   * differs. For testing a cluster.
   */
  public CompletableFuture<Saved> writeTwice(RelationInfo table, Batch rows) {
    return write(table, rows, false, 2);
  }

  /** Rows that the table's writer is still gathering came from earlier calls, so they go first. */
  private CompletableFuture<Saved> write(
      RelationInfo table, Batch rows, boolean isWhole, int times) {
    Optional.ofNullable(writers.get(table.id())).ifPresent(TableWriters::send);
    return producer.write(table, rows, isWhole, times);
  }

  /**
   * Sends the rows that have gathered, and waits until each write so far is saved or has failed.
   */
  public void flush() {
    writers.values().forEach(TableWriters::send);
    producer.awaitAll();
  }

  /** The first version that holds every write that this client has had acknowledged. */
  public long lastVersion() {
    return producer.lastVersion();
  }

  /**
   * The nodes that the client knows now, as host:port. Those that it would call first come first.
   */
  public List<String> addresses() {
    return nodes.addresses();
  }

  public WriteCounts counts() {
    return producer.counts();
  }

  /**
   * Tells the listener why, each time that the cluster turns a write away and the client tries it
   * again. The listener replaces any earlier one. It runs on the write's thread, so it must be
   * quick and must not throw.
   */
  public void onRefusal(Consumer<SqlException> listener) {
    producer.onRefusal(listener);
  }

  /** Follows a table or view from a snapshot, which holds this client's acknowledged writes. */
  public Subscriber subscribe(String name) {
    return subscribe(name, true, lastVersion());
  }

  /** Follows a table or view from the changes after a version. A view has its columns of then. */
  public Subscriber subscribeAfter(String name, long version) {
    return subscribe(name, false, version);
  }

  /** Flushes, and then ends every subscription and connection. */
  @Override
  public void close() {
    flush();
    abort();
  }

  /** Closes without waiting. Writes that are under way fail, some with an unknown outcome. */
  public void abort() {
    nodes.close();
  }

  private Subscriber subscribe(String name, boolean snapshot, long version) {
    OptionalLong after = snapshot ? OptionalLong.empty() : OptionalLong.of(version);
    RelationInfo relation = describe(new Request.Describe(name, true, after));
    Subscriber subscriber =
        new Subscriber(
            nodes, relation, new Request.Subscribe(relation, snapshot, version), options);
    subscriber.open();
    return subscriber;
  }
}
