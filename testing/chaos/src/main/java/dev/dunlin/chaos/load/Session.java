package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A JDBC client that moves from node to node, and carries the version that it has seen. */
final class Session implements AutoCloseable {
  /** Longer than a node tries before it gives an error, so that most outcomes are the node's. */
  static final int SILENCE_SECONDS_MAX = 20;

  private static final String OPTIONS = "connectTimeout=2&socketTimeout=" + SILENCE_SECONDS_MAX;
  private static final long RETRY_PAUSE_NANOS = 50_000_000;

  final String name;
  private final Stage stage;
  private final Random random;
  private @Nullable Connection connection;
  private int node;
  private long minVersion;

  Session(Stage stage, String name, Random random) {
    this.stage = stage;
    this.name = name;
    this.random = random;
  }

  static String state(SQLException error) {
    return Objects.requireNonNullElse(error.getSQLState(), SqlState.INTERNAL_ERROR);
  }

  /** The connection. If there is none, it tries nodes at random until one lets it in. */
  Connection open() throws InterruptedException {
    while (connection == null) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      node = random.nextInt(stage.addresses.size());
      try {
        connection = Jdbc.connect(stage.addresses.get(node), OPTIONS);
        Jdbc.execute(connection, "SET min_version = " + minVersion);
      } catch (SQLException e) {
        close();
        failed("connect", e);
      }
    }
    return connection;
  }

  /** A second connection to this session's node, which its caller must close. */
  Connection openAs(String user, String password) throws SQLException {
    return Jdbc.connect(
        stage.addresses.get(node), "%s&user=%s&password=%s".formatted(OPTIONS, user, password));
  }

  int node() {
    return node;
  }

  long version() {
    return minVersion;
  }

  void saw(long version) {
    minVersion = Math.max(minVersion, version);
  }

  /** Records an error, and pauses. It stays on the node unless the connection is lost. */
  void failed(String doing, SQLException error) {
    stage.failed(name, node, doing, state(error), error.getMessage());
    if (Outcome.isLostConnection(state(error))) {
      close();
    }
    pause();
  }

  /** Waits before a retry. An interrupt must wait until the caller has recorded its write. */
  static void pause() {
    LockSupport.parkNanos(RETRY_PAUSE_NANOS);
  }

  /** Moves to another node, once in so many calls. */
  void wander(int oneIn) {
    if (random.nextInt(oneIn) == 0) {
      close();
    }
  }

  /**
   * Runs a definition that may be repeated, until it succeeds.
   *
   * @return whether no attempt is left that could still take effect
   */
  boolean define(String sql) throws InterruptedException {
    boolean isSettled = true;
    while (true) {
      try {
        Jdbc.execute(open(), sql);
        saw(Jdbc.number(open(), "SHOW min_version"));
        return isSettled;
      } catch (SQLException e) {
        isSettled &= Outcome.ofFailure(state(e)) != Outcome.UNKNOWN;
        failed("define", e);
        close();
      }
    }
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // It was broken already.
    }
    connection = null;
  }
}
