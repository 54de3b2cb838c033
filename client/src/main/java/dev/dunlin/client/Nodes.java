package dev.dunlin.client;

import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Chooses the node for each call, by what the nodes' heartbeats say, and follows the roster. */
final class Nodes implements Connection.Watcher {
  /**
   * Members are added to the given nodes until there are this many, which spreads a client's load
   * well enough.
   */
  private static final int PLACES_WANTED = 32;

  /** A client that prefers its first node stays connected to so many others, to turn to. */
  private static final int SPARES = 2;

  /** A node is behind if it lacks a version that another had this long ago. */
  private static final long BEHIND_NANOS = Duration.ofMillis(500).toNanos();

  private final ClientOptions options;
  private final Optional<Login> login;
  private final List<Place> places = new ArrayList<>();

  /** That of the first node that named one. An address may later be another cluster's. */
  private final AtomicLong cluster = new AtomicLong();

  private int nextStart;
  private long version;

  /** What {@link #version} was at {@link #markedAtNanos}, and at the mark before. */
  private long markedVersion;

  private long dueVersion;
  private long markedAtNanos = System.nanoTime();
  private long membersKnownAt;
  private boolean membersAreSure;
  private boolean wantsMembers;
  private boolean isAskingMembers;
  private boolean hasSpares;
  private boolean closed;

  Nodes(List<String> addresses, ClientOptions options) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("a client needs the address of at least one node");
    }
    this.options = options;
    wantsMembers = options.learnsMembers();
    login = options.login().or(() -> Login.find(addresses));
    addresses.forEach(address -> places.add(new Place(address, true, login, options, this)));
    if (options.prefersFirst()) {
      places.stream().skip(1).forEach(Place::distrust);
    }
  }

  static InetSocketAddress parse(String address) {
    int colon = address.lastIndexOf(':');
    try {
      return InetSocketAddress.createUnresolved(
          address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "\"" + address + "\" is not an address of the form host:port", e);
    }
  }

  static SqlException closedError() {
    return new SqlException(SqlState.CANCELED, "the client is closed");
  }

  /** The highest that any node has reported. */
  synchronized long version() {
    return version;
  }

  /** Subscriptions last, so they take turns to be spread evenly. Each further attempt adds one. */
  synchronized int nextTurn() {
    return nextStart++;
  }

  /** Short calls start anywhere. In strict turns, every third write could meet the same node. */
  int anyTurn() {
    return ThreadLocalRandom.current().nextInt();
  }

  /** The connection for this turn, among the fittest nodes. */
  synchronized Connection pick(int turn) {
    if (closed) {
      throw closedError();
    }
    List<Place> fittest = new ArrayList<>(places.size());
    int best = 0;
    probe();
    for (Place place : places) {
      int rank = place.fitness().rank;
      if (rank > best) {
        best = rank;
        fittest.clear();
      }
      if (rank == best) {
        fittest.add(place);
      }
    }
    if (options.prefersFirst() && fittest.getFirst().equals(places.getFirst())) {
      return fittest.getFirst().connect();
    }
    return fittest.get(Math.floorMod(turn, fittest.size())).connect();
  }

  /**
   * The connection to a fit node that has answered, beside this one, and on another machine if it
   * can be. If there is none, one is called for the next time.
   */
  synchronized Optional<Connection> pickBeside(Connection other, int turn) {
    List<Place> fit =
        places.stream()
            .filter(
                place -> place.fitness() == Place.Fitness.FIT && !other.equals(place.connection()))
            .toList();
    List<Place> apart = fit.stream().filter(place -> !place.host().equals(other.host())).toList();
    List<Place> wanted = apart.isEmpty() ? fit : apart;
    if (closed || wanted.isEmpty()) {
      return Optional.empty();
    }
    List<Place> heard = wanted.stream().filter(place -> place.rosterNumber() > 0).toList();
    List<Place> among = heard.isEmpty() ? wanted : heard;
    return Optional.of(among.get(Math.floorMod(turn, among.size())).connect())
        .filter(_ -> !heard.isEmpty());
  }

  /**
   * Whether most members own no shard, so that results do not wait for one slow node. The first
   * call may make the client find that out.
   */
  synchronized boolean hasSpares() {
    wantsMembers = true;
    return hasSpares;
  }

  /**
   * A node that is cut off holds its calls for many seconds, in the hope of a failover. If another
   * node is serving, they are better sent there.
   */
  @Override
  public void heard(Connection connection, Response.Pong pong) {
    if (pong.cluster() != 0
        && !cluster.compareAndSet(0, pong.cluster())
        && cluster() != pong.cluster()) {
      connection.abandon("it is of another cluster");
      return;
    }
    boolean isLeftBehind = false;
    boolean asksMembers;
    synchronized (this) {
      if (System.nanoTime() - markedAtNanos >= BEHIND_NANOS) {
        dueVersion = markedVersion;
        markedVersion = version;
        markedAtNanos = System.nanoTime();
      }
      version = Math.max(version, pong.version());
      if (pong.version() < dueVersion) {
        avoid(connection);
      }
      long newest = places.stream().mapToLong(Place::rosterNumber).max().orElse(0);
      for (Place place : places) {
        if (connection.equals(place.connection())) {
          // One that is behind the others may not know yet that it was evicted.
          place.heard(pong.ready() && pong.rosterNumber() >= newest, pong.rosterNumber());
          isLeftBehind = place.hasLongBeenUnready();
        }
      }
      if (isLeftBehind && connection.hasCalls() && !closed) {
        // A node that was never needed has not been called yet.
        places.stream().filter(place -> place.connection() == null).forEach(Place::connect);
      }
      isLeftBehind &= places.stream().anyMatch(Place::hasLongBeenReady);
      asksMembers =
          wantsMembers
              && !isAskingMembers
              && pong.rosterNumber() >= newest
              && (pong.rosterNumber() != membersKnownAt || (pong.ready() && !membersAreSure));
      isAskingMembers |= asksMembers;
    }
    if (isLeftBehind && connection.hasCalls()) {
      connection.abandon("it does not take writes, and another node does");
    }
    if (asksMembers) {
      var _ = connection.ask(new Request.Members()).whenComplete((status, _) -> learn(status));
    }
  }

  /** Its node has refused a write, or is behind. Often the others are not. */
  synchronized void avoid(Connection connection) {
    places.stream().filter(place -> connection.equals(place.connection())).forEach(Place::avoid);
  }

  @Override
  public long cluster() {
    return cluster.get();
  }

  synchronized List<String> addresses() {
    // Ranks are read once, since they change with time.
    Map<Integer, List<String>> byRank = new TreeMap<>(Comparator.reverseOrder());
    places.forEach(place ->
        byRank.computeIfAbsent(place.fitness().rank, _ -> new ArrayList<>()).add(place.name));
    return byRank.values().stream().flatMap(List::stream).toList();
  }

  void close() {
    List<Place> all;
    synchronized (this) {
      closed = true;
      all = List.copyOf(places);
    }
    abandon(all, "the client was closed");
  }

  private void probe() {
    int wanted = options.prefersFirst() ? 1 + SPARES : places.size();
    for (int index = 0; index < places.size() && wanted > 0; index++) {
      Place place = places.get(index);
      place.probe();
      wanted -= place.hasFailed() ? 0 : 1;
    }
  }

  private void learn(@Nullable Response answer) {
    List<Place> gone;
    synchronized (this) {
      isAskingMembers = false;
      if (closed || !(answer instanceof Response.Status(NodeInfo info))) {
        return;
      }
      membersKnownAt = info.rosterNumber();
      // A node that is starting has an old roster or none. It may add members, but never drop any.
      membersAreSure = info.ready();
      long owners = info.roster().stream().filter(member -> member.owned() > 0).count();
      hasSpares = owners > 0 && 2 * owners <= info.roster().stream().filter(MemberInfo::up).count();
      if (!options.learnsMembers()) {
        return;
      }
      Set<String> members = new HashSet<>(info.members());
      gone =
          places.stream()
              .filter(p -> membersAreSure && !p.isGiven && !members.contains(p.name))
              .toList();
      places.removeAll(gone);
      long inUse = places.stream().filter(place -> members.contains(place.name)).count();
      places.forEach(place -> members.remove(place.name));
      List<String> others = new ArrayList<>(members);
      Collections.shuffle(others);
      others.stream()
          .limit(Math.max(0, PLACES_WANTED - inUse))
          .forEach(name -> places.add(new Place(name, false, login, options, this)));
      probe();
    }
    abandon(gone, "it has left the cluster");
  }

  /** This tells the calls, which take their own locks, so ours must not be held. */
  private static void abandon(List<Place> some, String why) {
    some.stream()
        .map(Place::connection)
        .filter(Objects::nonNull)
        .forEach(connection -> connection.abandon(why));
  }
}
