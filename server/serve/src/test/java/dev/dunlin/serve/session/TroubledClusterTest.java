package dev.dunlin.serve.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.api.Workings;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.HotKey;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.Tenure;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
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
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** What a client is told by a cluster whose reads are stale, and whose writes go unanswered. */
@Timeout(60)
class TroubledClusterTest {
  private static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(1),
          "t",
          List.of(new Field("id", Type.INTEGER, false)),
          List.of(0),
          List.of(new Expr.Literal(Type.INTEGER, null)));

  private final CompletableFuture<Void> subscriptionClosed = new CompletableFuture<>();
  private final List<Integer> writeSizes = Collections.synchronizedList(new ArrayList<>());
  private final Queue<Changes> versions = new ConcurrentLinkedQueue<>();

  /** The node has no catalog between handing out this version and the next. */
  private volatile long versionOfOutage = -1;

  private volatile boolean isOut;
  private volatile Relation.Table table = TABLE;
  private volatile Relation.Table tableAfterRead = TABLE;
  private volatile boolean isStale = true;
  private volatile boolean knowsTime = true;
  private volatile Optional<Catalog> hostsCatalog = Optional.empty();
  private volatile Optional<Catalog> caughtUp = Optional.empty();
  private Connection connection;
  private Statement statement;

  @BeforeEach
  void connect() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> serveOne(listener));
      connection =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:"
                  + listener.getLocalPort()
                  + "/d?user=admin&sslmode=disable");
      statement = connection.createStatement();
    }
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  @Test
  void aSubscriptionThatHasFailedAtAVersionDoesNotGoOnAfterIt() throws SQLException {
    Batch none = Batch.empty(TABLE.types());
    versions.add(Changes.progress(5, 1, none));
    versions.add(Changes.progress(6, 1, none));
    for (long version = 7; version <= 8; version++) {
      Batch row = new BatchBuilder(TABLE.types(), 1).add(1, version).build();
      versions.add(new Changes(version, 1, List.of(ChangeOp.INSERT), ChangeCause.WRITE, row, true));
    }
    versionOfOutage = 7;
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SUBSCRIBE t AFTER 4) TO STDOUT");
    assertThat(copy.readFromCopy()).asString(UTF_8).startsWith("5\t1\tprogress");
    assertThat(copy.readFromCopy()).asString(UTF_8).startsWith("6\t1\tprogress");
    assertThatThrownBy(copy::readFromCopy)
        .hasMessageContaining("out of the cluster")
        .hasMessageContaining("AFTER 6");
  }

  @Test
  void aStaleAnswerIsAnErrorThatNamesItsVersion() {
    assertThatThrownBy(() -> statement.execute("SELECT * FROM t"))
        .hasMessageContaining("its newest version is 41");
    assertThat(stateOf("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t")).isEqualTo("57P03");
  }

  @ParameterizedTest
  @EnumSource(names = {"SIMPLE", "EXTENDED"})
  void aReadThatWasBoundWithAnOldCatalogIsBoundAgain(PreferQueryMode mode) throws Exception {
    Expr none = new Expr.Literal(Type.INTEGER, null);
    List<Field> fields = List.of(TABLE.fields().getFirst(), new Field("added", Type.INTEGER, true));
    tableAfterRead = new Relation.Table(TABLE.id(), "t", fields, List.of(0), List.of(none, none));
    connection.unwrap(BaseConnection.class).getQueryExecutor().setPreferQueryMode(mode);
    isStale = false;
    assertThat(statement.executeQuery("SELECT * FROM t").getMetaData().getColumnCount())
        .isEqualTo(2);
  }

  /** The second try could reuse the first one's binding. */
  @Test
  void aGuestThatHasYetToHearOfADropSendsNoWrite() {
    assertThat(stateOf("INSERT INTO t VALUES (1)")).isEqualTo("40003");
    hostsCatalog = Optional.of(CatalogVersion.EMPTY);
    assertThat(stateOf("INSERT INTO t VALUES (1)")).isEqualTo("42P01");
    caughtUp = Optional.empty();
    assertThat(stateOf("INSERT INTO t VALUES (2)")).isEqualTo("42P01");
    assertThat(writeSizes).hasSize(1);
  }

  @Test
  void noWriteIsMadeFromAStaleRead() {
    assertThat(stateOf("DELETE FROM t WHERE id > 1")).isEqualTo("57P03");
    assertThat(writeSizes).isEmpty();
  }

  @Test
  void aTransactionBuildsOnNoStaleRowAndItsCommitMayBeUnknown() throws Exception {
    assertThat(stateOf("BEGIN; INSERT INTO t VALUES (1)")).isEqualTo("57P03");
    isStale = false;
    statement.execute("ROLLBACK; BEGIN; INSERT INTO t VALUES (1)");
    assertThat(writeSizes).isEmpty();
    assertThat(stateOf("COMMIT")).isEqualTo("40003");
    assertThat(writeSizes).containsExactly(1);
  }

  @Test
  void aNodeThatDoubtsTheTimeRefusesOnlyWhatNeedsIt() throws Exception {
    isStale = false;
    knowsTime = false;
    statement.execute("BEGIN; INSERT INTO t VALUES (1); TABLE t; ROLLBACK");
    assertThat(stateOf("SELECT now()")).isEqualTo("57P03");
  }

  @Test
  void heldInsertsAreOneWriteAndNoneIsAcknowledgedEarly() throws Exception {
    for (int id = 0; id < 20; id++) {
      statement.addBatch("INSERT INTO t VALUES (" + id + ")");
    }
    assertThatThrownBy(statement::executeBatch)
        .hasMessageContainingAll("Batch entry 0 ", "the 19 after it");
    assertThat(writeSizes).containsExactly(20);
  }

  @Test
  void aSilentSubscriptionIsClosedWhenItsClientGoes() throws Exception {
    connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (SUBSCRIBE t) TO STDOUT");
    assertThat(subscriptionClosed).isNotDone();
    connection.abort(Runnable::run);
    assertThat(subscriptionClosed).succeedsWithin(Duration.ofSeconds(50));
  }

  private String stateOf(String sql) {
    return assertThrows(SQLException.class, () -> statement.execute(sql)).getSQLState();
  }

  private void serveOne(ServerSocket listener) {
    try (Socket socket = listener.accept()) {
      new ClientServer(new Troubled(), new Memory(2L << 30, () -> false))
          .serve(new Streams(socket.getInputStream(), socket.getOutputStream()));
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

  private final class Troubled implements Database, Catalog, Subscription {
    @Override
    public Level level() {
      return Level.NEWEST;
    }

    @Override
    public Catalog catalog() {

      if (isOut) {
        throw new SqlException("57P03", "this node is out of the cluster");
      }

      return caughtUp.orElse(this);
    }

    @Override
    public CompletableFuture<?> catchUp(boolean isForWrite) {
      caughtUp = hostsCatalog;
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public long nowMicros() {
      if (!knowsTime) {
        throw new SqlException("57P03", "the clocks disagree");
      }
      return Database.super.nowMicros();
    }

    @Override
    public void checkRoomForWrite() {}

    @Override
    public Backups backups() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Catalog> confirmCatalog() {
      return CompletableFuture.completedFuture(catalog());
    }

    @Override
    public Optional<Relation> find(String name) {
      return Optional.of(table);
    }

    @Override
    public Optional<Relation> find(RelationId id) {
      return Optional.of(TABLE);
    }

    @Override
    public List<Relation> relations() {
      return List.of(TABLE);
    }

    @Override
    public CompletableFuture<Saved> write(Write write) {
      writeSizes.add(write.mutation().rows().size());
      return CompletableFuture.failedFuture(new SqlException("40003", "no answer"));
    }

    @Override
    public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
      return write(commit.writes().getFirst());
    }

    @Override
    public CompletableFuture<Staging> stage(
        List<Relation.Table> tables, Optional<WriteId> id, Caller caller) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Staging> stageDelete(
        RelationId table, Expr condition, Optional<WriteId> id, Caller caller) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> unstage(Staging staging) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> awaitStaged(RelationId staging) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<Batch>> sourceTie(int source, RelationId table) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Batch>> sourceLosers(
        int source, RelationId table, Map<Long, Long> firstPlaces) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> nextSourcePlace(int source, long partition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Batch>> tombstones(RelationId table, Batch keys) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<Receipt>> claim(WriteId name, long token) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Memory memory() {
      return new Memory(1L << 30, () -> false);
    }

    @Override
    public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Saved> recallListed(
        WriteId id, Relation.Table table, LongColumn hashes) {
      return recall(id, table, hashes);
    }

    @Override
    public CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn hashes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
      table = tableAfterRead;
      return CompletableFuture.completedFuture(
          new Answer(41, isStale, Batch.empty(Field.types(query.fields()))));
    }

    @Override
    public CompletableFuture<Answer> readInPages(Query query, RelationId paged, long versionMin) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Subscription subscribe(
        Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
      return this;
    }

    @Override
    public void hideFailedRows() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Changes> next() {
      Changes next = versions.poll();
      isOut = next != null && next.version() == versionOfOutage;
      return next == null ? new CompletableFuture<>() : CompletableFuture.completedFuture(next);
    }

    @Override
    public void close() {
      subscriptionClosed.complete(null);
    }

    @Override
    public CompletableFuture<Optional<Defined>> settle(Ticket ticket) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Defined> define(
        Definition definition, long author, Tenure sentIn, Ticket ticket) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Defined> define(Definition definition, long author) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void cancel(CompletableFuture<Defined> definition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<HotKey>> hotKeys() {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<ViewState> viewStates() {
      return List.of();
    }

    @Override
    public Spool newSpool() {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<List<String>> accessPaths(Query query) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> explain(RelationId view) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void post(LongColumn note) {}

    @Override
    public CompletableFuture<Map<NodeId, LongColumn>> notes() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Workings> workings() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void raiseLevel(int level) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void drain(NodeId node) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove(NodeId node, boolean force) {
      throw new UnsupportedOperationException();
    }

    @Override
    public VersionWaits versionWaits() {
      throw new UnsupportedOperationException();
    }

    @Override
    public NodeStatus status() {
      return new NodeStatus(
          new NodeId(0), new Roster(0, 0, List.of(), List.of(), 0, false, 0), true, 0);
    }
  }
}
