package dev.dunlin.client;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node as one client sees it. {@link Nodes} guards it. */
final class Place {
  /** How long a node is left alone after it has failed a call, if there is another. */
  private static final Duration REST = Duration.ofMillis(500);

  /** From the least fit to take a call to the most. */
  enum Fitness {
    /** It has not answered since it failed, or since the client learned of it. */
    UNPROVEN(0),
    /** It has never been ready on this connection, and would refuse a call at once. */
    STARTING(1),
    /** It is slow to answer, not ready, behind the others, or has just refused a write. */
    AILING(2),
    FIT(3);

    final int rank;

    Fitness(int rank) {
      this.rank = rank;
    }
  }

  final String name;

  /** Whether the user named it. The others come and go with the roster. */
  final boolean isGiven;

  private final InetSocketAddress address;
  private final Optional<Login> login;
  private final Duration silenceMax;
  private final Duration stallMax;
  private final Connection.Watcher watcher;
  private @Nullable Connection connection;
  private boolean isProven;
  private boolean hasFailed;
  private boolean isReady = true;
  private boolean hasBeenReady;
  private long sinceNanos = System.nanoTime();
  private long rosterNumber;
  private long avoidedUntilNanos = System.nanoTime();

  Place(
      String name,
      boolean isGiven,
      Optional<Login> login,
      ClientOptions options,
      Connection.Watcher watcher) {
    this.name = name;
    this.isGiven = isGiven;
    this.login = login;
    silenceMax = options.silenceMax();
    stallMax = options.stallMax();
    this.watcher = watcher;
    address = Nodes.parse(name);
    isProven = isGiven;
  }

  String host() {
    return address.getHostString();
  }

  Fitness fitness() {
    if (!isProven || (connection != null && connection.isBroken())) {
      return Fitness.UNPROVEN;
    }
    if (!isReady && !hasBeenReady) {
      return Fitness.STARTING;
    }
    boolean isWell = isReady && System.nanoTime() - avoidedUntilNanos >= 0;
    return isWell && (connection == null || !connection.isLate()) ? Fitness.FIT : Fitness.AILING;
  }

  /** For a moment, calls go to other nodes, unless those are no better. */
  void avoid() {
    avoidedUntilNanos = System.nanoTime() + REST.toNanos();
  }

  /**
   * Calls an unproven node in the background, so that no call waits to find out that it is paused.
   */
  void probe() {
    if (fitness() == Fitness.UNPROVEN && (connection == null || !connection.brokeWithin(REST))) {
      connect();
    }
  }

  /** It then has to answer before it gets a call, though the user has named it. */
  void distrust() {
    isProven = false;
  }

  /** Whether a connection has broken since it last answered. */
  boolean hasFailed() {
    return hasFailed || (connection != null && connection.isBroken());
  }

  Connection connect() {
    if (connection == null || connection.isBroken()) {
      hasFailed = connection != null;
      isProven &= !hasFailed;
      rosterNumber = 0;
      hasBeenReady = false;
      connection = Connection.open(address, login, silenceMax, stallMax, watcher);
    }
    return connection;
  }

  @Nullable Connection connection() {
    return connection;
  }

  /** Of the newest roster that it is known to have, or 0. */
  long rosterNumber() {
    return fitness() == Fitness.UNPROVEN ? 0 : rosterNumber;
  }

  void heard(boolean ready, long itsRosterNumber) {
    if (ready != isReady || !isProven) {
      sinceNanos = System.nanoTime();
    }
    isProven = true;
    hasFailed = false;
    isReady = ready;
    hasBeenReady |= ready;
    rosterNumber = itsRosterNumber;
  }

  boolean hasLongBeenReady() {
    return fitness() == Fitness.FIT && isUnchangedForLong();
  }

  boolean hasLongBeenUnready() {
    return !isReady && isUnchangedForLong();
  }

  private boolean isUnchangedForLong() {
    return rosterNumber > 0 && System.nanoTime() - sinceNanos > silenceMax.toNanos() / 2;
  }
}
