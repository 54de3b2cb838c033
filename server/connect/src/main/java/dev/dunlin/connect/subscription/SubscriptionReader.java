package dev.dunlin.connect.subscription;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * One try at following a publication, from the saved position. It commits only between the
 * database's transactions, and confirms to the database only what is saved.
 */
public final class SubscriptionReader {

  /** How often the position is saved while only other tables change, to release their WAL. */
  private static final long IDLE_SAVE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For how long a backlog is collected between two commits that the reader must wait for. */
  private static final long COLLECT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ReaderHost host;
  private final Connector subscription;
  private final Publisher publisher;
  private final List<Relation.Table> tables;
  private final PendingCommit commit;
  private final PublisherSession session;
  private final SchemaWatch schema;
  private final RowChecks rowChecks;
  private final TableComparisons comparisons;
  private final PgoutputDecoder decoder;

  /** The positions that have been read, sent in a commit, and saved. */
  private long received;

  private long sent;
  private long saved;
  private long sentAtNanos = System.nanoTime();
  private long reportedAtNanos = System.nanoTime();

  /** A try that fails at its first commit must not show as running in between. */
  private boolean isWorking;

  private SubscriptionReader(
      ReaderHost host,
      List<Relation.Table> tables,
      PendingCommit commit,
      SavedState state,
      Position position) {
    this.host = host;
    this.tables = tables;
    this.commit = commit;
    subscription = host.connector();
    publisher = new Publisher(subscription);
    session = new PublisherSession(host);
    comparisons = new TableComparisons(host, commit, session);
    schema = new SchemaWatch(host, state, commit, session, comparisons);
    rowChecks = new RowChecks(host, schema, session);
    decoder =
        new PgoutputDecoder(subscription, commit, schema, rowChecks, comparisons, position.last());
    received = position.wal();
    sent = received;
    saved = received;
  }

  /** Returns when it is to be called again: after a snapshot, or when a table here was altered. */
  public static void run(ReaderHost host) {
    Connector subscription = host.connector();
    subscription
        .option(Option.PAST_FAULT)
        .ifPresent(fault -> {
          throw Stalls.needsRefresh(subscription, fault);
        });
    Relation.Table stateTable = table(host.database().catalog(), subscription.stateTable());
    SavedState state = SavedState.read(host, stateTable);
    // A reader that was left behind must not take its successor's position for a missing one.
    Catalog catalog = host.await(host.database().confirmCatalog());
    if (!catalog.connectors().all().contains(subscription)) {
      return;
    }
    List<Relation.Table> tables = tablesOf(subscription, catalog);
    try (PendingCommit commit = new PendingCommit(host, tables, stateTable, state)) {
      Optional<Position> position = state.positionIn(new Publisher(subscription).slot());
      if (position.isEmpty()) {
        awaitMovingRows(host, tables, catalog);
        tables.forEach(table -> checkEmptyIfNew(host, table, state));
        Snapshot.save(host, commit);
      } else {
        new SubscriptionReader(host, tables, commit, state, position.get())
            .follow(state.require(subscription, SavedState.HISTORY), position.get());
      }
    } catch (SQLException failure) {
      throw Stalls.of(failure);
    }
  }

  /**
   * A client's large write may have been committed just before the subscription. If it shows in
   * parts, no read waits for it, and the copy would not find the rows that have yet to move.
   */
  private static void awaitMovingRows(
      ReaderHost host, List<Relation.Table> tables, Catalog catalog) {
    for (StagingTable stage : StagingTable.allIn(catalog)) {
      if (stage.isCommitted()
          && tables.stream().anyMatch(table -> table.id().equals(stage.target()))) {
        var _ = host.await(host.database().awaitStaged(stage.id()));
      }
    }
  }

  /** The statement has checked that too, but clients could write until it was logged. */
  private static void checkEmptyIfNew(ReaderHost host, Relation.Table table, SavedState state) {
    if (!state.items().containsKey(SavedState.baselineItem(table.name()))
        && !host.read(new Query(table.scan(), table.fields(), List.of(), 0, 1)).isEmpty()) {
      throw Stalls.of(
          "the table \"%s\" is not empty".formatted(table.name()),
          "The copy would replace its rows. Drop the subscription, empty the table, and create it again.");
    }
  }

  private static List<Relation.Table> tablesOf(Connector subscription, Catalog catalog) {
    return subscription.tables().stream().map(name -> table(catalog, name)).toList();
  }

  private static Relation.Table table(Catalog catalog, String name) {
    return (Relation.Table) catalog.find(name).orElseThrow(Violations::dropped);
  }

  private void follow(String history, Position start) throws SQLException {
    try (Connection connection = publisher.connectForReplication();
        session) {
      checkHistory(Publisher.identify(connection), history);
      boolean isRestored =
          subscription.option(Option.KEEP_SLOT).equals(Optional.of(Connector.RESTORED));
      if (isRestored) {
        publisher.checkSlotHas(saved);
      } else {
        evictReader(connection);
        // A restore after this check would break the connection, which is already open.
        SlotHistory.check(host, start);
        evictReader(connection);
      }
      ReplicationStream stream = new ReplicationStream(connection, host, saved);
      // Only now can nobody else move the slot.
      publisher.checkSlotHas(saved);
      if (isRestored) {
        host.alter(Map.of(Option.KEEP_SLOT, ""));
        return;
      }
      read(stream);
    }
  }

  private void evictReader(Connection connection) throws SQLException {
    host.checkRunning();
    publisher.evictReader(connection);
  }

  private void checkHistory(Publisher.Identity now, String history) {
    if (!now.history().equals(history)) {
      throw Stalls.needsRefresh(
          subscription,
          "the tables follow %s, and the database is now %s".formatted(history, now.history()));
    }
    if (now.walPosition() < saved) {
      // Its WAL will pass this position again, with other transactions.
      String fault = "the database has lost transactions that the tables have";
      host.alter(Map.of(Option.PAST_FAULT, fault));
      throw Stalls.needsRefresh(subscription, fault);
    }
  }

  private void read(ReplicationStream stream) throws SQLException {
    while (true) {
      host.checkRunning();
      ByteBuffer message = stream.poll();
      if (message != null) {
        long next = PgoutputDecoder.commitPosition(message);
        if (comparisons.endsBefore(next) && !offerCommit(stream, next)) {
          return;
        }
        decoder.accept(message);
      }
      if (!decoder.isInTransaction()) {
        // With no message, the last position received is a commit's end or a keep-alive's.
        received = Math.max(received, message == null ? stream.received() : decoder.commitEnd());
        boolean collectsMore =
            message != null
                && commit.needsWorkspace()
                && System.nanoTime() - sentAtNanos < COLLECT_NANOS;
        if (!collectsMore
            && (commit.isFull() || !commit.isSending())
            && !offerCommit(stream, received)) {
          return;
        }
      }
      if (isWorking && !stream.isSilent() && System.nanoTime() - reportedAtNanos > REPORT_NANOS) {
        reportedAtNanos = System.nanoTime();
        host.reportRunning(Math.max(0, schema.walPosition() - saved));
      }
      if (message == null) {
        ReplicationStream.pause();
      }
    }
  }

  /** All transactions before the position have been read. False if a table here was altered. */
  private boolean offerCommit(ReplicationStream stream, long position) throws SQLException {
    confirm(stream);
    if (!tablesOf(subscription, host.database().catalog()).equals(tables)) {
      return false;
    }
    sendIfDue(position);
    return true;
  }

  private void confirm(ReplicationStream stream) {
    commit.awaitSent();
    isWorking |= sent > saved;
    saved = sent;
    stream.confirm(saved);
  }

  private void sendIfDue(long position) throws SQLException {
    if (comparisons.waitsAt(position)
        || !schema.allowsCommit(position)
        || !comparisons.allowsCommit(position, schema.judged())) {
      return;
    }
    comparisons.equalTables().forEach(name -> rowChecks.forget(commit.table(name)));
    if (!rowChecks.allowsCommit(position)) {
      return;
    }
    comparisons.noteCommit();
    isWorking |= saved >= schema.walPosition();
    if (!commit.isEmpty()
        || (received > sent && System.nanoTime() - sentAtNanos > IDLE_SAVE_NANOS)) {
      // Whatever is saved is then confirmed, and the setting may have changed since the last look.
      Publisher.checkIsNoStandby(session.connection());
      commit.send(new Position(publisher.slot(), received, decoder.transaction()).text());
      sent = received;
      sentAtNanos = System.nanoTime();
    }
  }
}
