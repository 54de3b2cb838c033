package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;

/** A JDBC subscriber that reads all the time, and hands out what it read version by version. */
final class Follower implements AutoCloseable {
  /** One row of a subscription. */
  record Change(long version, String op, List<String> cells) {
    boolean isProgress() {
      return op.equals("progress");
    }

    @Override
    public String toString() {
      return op + " " + String.join("|", cells);
    }
  }

  private final Connection connection;
  private final BlockingDeque<Change> unread = new LinkedBlockingDeque<>();
  private final long snapshotVersion;
  private volatile SQLException failure;

  /** Returns once the snapshot's version is fixed. Closes the connection in the end. */
  Follower(Connection connection, String relation) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(1000);
    ResultSet stream = statement.executeQuery("SUBSCRIBE " + relation);
    readOne(stream);
    snapshotVersion = unread.element().version();
    Thread.ofVirtual()
        .start(() -> {
          try {
            while (true) {
              readOne(stream);
            }
          } catch (SQLException e) {
            failure = e;
          }
        });
  }

  long snapshotVersion() {
    return snapshotVersion;
  }

  /**
   * The changes not yet taken, up to this version or the snapshot, in one list for each version.
   */
  List<List<Change>> through(long version) throws InterruptedException {
    List<List<Change>> versions = new ArrayList<>();
    List<Change> current = new ArrayList<>();
    while (true) {
      Change next = unread.poll(60, TimeUnit.SECONDS);
      if (next == null) {
        throw new AssertionError("no progress to version " + version, failure);
      }
      if (!next.isProgress() && next.version() <= Math.max(version, snapshotVersion)) {
        current.add(next);
        continue;
      }
      if (!current.isEmpty()) {
        assertThat(current).allMatch(change -> change.version() == next.version());
        versions.add(current);
        current = new ArrayList<>();
      }
      if (next.version() >= version) {
        unread.addFirst(next);
        return versions;
      }
    }
  }

  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }

  private void readOne(ResultSet stream) throws SQLException {
    if (!stream.next()) {
      throw new SQLException("the subscription ended");
    }
    List<String> cells = SqlCluster.cells(stream);
    unread.add(new Change(stream.getLong(1), cells.get(2), cells.subList(3, cells.size())));
  }
}
