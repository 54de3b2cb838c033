package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.FeedExchangeMessages;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One relation's changes as they reach this node, put in order for its subscribers here. */
final class Feed {
  /** How long a finished version may be missing while a later one is here. */
  private static final long GAP_MILLIS_MAX = 1_000;

  /** The same while none is. A host may only be slow to pass them on. */
  private static final long SILENCE_MILLIS_MAX = 10_000;

  final RelationId origin;

  /** Names the notice that asks for this feed. */
  long ticket;

  final List<Subscriber> subscribers = new ArrayList<>();
  final long openedAtMillis;
  private final NavigableMap<Long, List<Tagged>> early = new TreeMap<>();

  /** The route by which the versions from each key on come. A query change may move the view. */
  private final NavigableMap<Long, Integer> routes = new TreeMap<>();

  /** The last entry of those, which every feed is asked for several times an epoch. */
  private long lastRouteFrom;

  private int lastRoute;
  private boolean flowing;
  private @Nullable QueryVersions queryVersions;
  private SqlException whyEnded = Violations.dropped();
  private long version;
  private long lastVersion = Long.MAX_VALUE;

  /** The version after which a gap was last found, and when. */
  private long gapAfter = -1;

  private long gapSinceMillis;

  /** The last version that had been finished by then. */
  private long finishedAtGap;

  Feed(RelationId origin, long openedAtMillis) {
    this.origin = origin;
    this.openedAtMillis = openedAtMillis;
  }

  boolean isFlowing() {
    return flowing;
  }

  /** What keeps a subscriber from a version that this node has finished a while ago. */
  Optional<FeedDelays.Cause> delay(long longFinished) {
    if (hasEnded()) {
      return Optional.empty();
    } else if (!flowing) {
      return Optional.of(FeedDelays.Cause.WISH);
    } else if (version < longFinished || !early.isEmpty()) {
      return Optional.of(FeedDelays.Cause.GAP);
    }
    return Optional.of(FeedDelays.Cause.FETCH)
        .filter(_ -> subscribers.stream().anyMatch(Subscriber::isCatchingUp));
  }

  Set<Integer> routes() {
    return routes.size() == 1 ? Set.of(lastRoute) : Set.copyOf(routes.values());
  }

  boolean comesBy(int route, long epoch) {
    return flowing
        && epoch > version
        && epoch <= lastVersion
        && (epoch >= lastRouteFrom ? lastRoute : routes.floorEntry(epoch).getValue()) == route;
  }

  void add(Subscriber subscriber) {
    subscribers.add(subscriber);
    if (flowing) {
      subscriber.attach(version, requireNonNull(queryVersions));
    }
  }

  /** The shards send every version from {@code firstVersion} on. */
  void start(long firstVersion) {
    flowing = true;
    skipThrough(firstVersion - 1);
  }

  /** From {@code firstVersion} on, the relation has this route and these query versions. */
  void follow(long firstVersion, int route, QueryVersions versions) {
    queryVersions = versions;
    Long needed = routes.floorKey(version + 1);
    if (needed != null) {
      routes.headMap(needed).clear();
    }
    if (!flowing) {
      routes.clear();
    }
    if (routes.isEmpty() || lastRoute != route) {
      routes.put(firstVersion, route);
      lastRouteFrom = routes.lastKey();
      lastRoute = requireNonNull(routes.get(lastRouteFrom));
    }
    subscribers.forEach(subscriber -> subscriber.label(versions));
  }

  /** The newest version that it follows comes by another route, and only that one. */
  void divert(long onlyVersion, int route) {
    routes.put(onlyVersion + 1, lastRoute);
    lastRouteFrom = routes.lastKey();
    routes.put(onlyVersion, route);
  }

  void attachAll() {
    if (flowing) {
      subscribers.forEach(subscriber -> subscriber.attach(version, requireNonNull(queryVersions)));
    }
  }

  /** The shards do not send it any longer. */
  void stop() {
    flowing = false;
    early.clear();
  }

  /** The relation does not exist after this version. */
  void endAfter(long last, Supplier<SqlException> reason) {
    if (last < lastVersion) {
      lastVersion = last;
      whyEnded = reason.get();
    }
  }

  SqlException whyEnded() {
    return whyEnded;
  }

  /** Whether the relation is gone, and nothing more will come. */
  boolean hasEnded() {
    return flowing ? version >= lastVersion : lastVersion != Long.MAX_VALUE;
  }

  /**
   * Takes a version that {@link #comesBy} has accepted. An earlier one that is missing will not
   * come any more if it is no later than {@code unsureThrough}, since a route keeps its order.
   */
  void arrive(long epoch, List<Tagged> changes, long unsureThrough) {
    if (epoch == version + 1) {
      give(changes);
      giveEarly();
    } else {
      early.put(epoch, changes);
      giveUpThrough(Math.min(early.firstKey() - 1, unsureThrough));
    }
  }

  /** Waits no longer for any version up to this one. Its subscribers fetch what they lack. */
  void giveUpThrough(long lost) {
    if (flowing && version < Math.min(lost, lastVersion)) {
      skipThrough(Math.min(lost, lastVersion));
      giveEarly();
    }
  }

  /**
   * A version can also be lost with no new roster, as when a host cannot send it to its guest. Its
   * subscribers must not wait for ever, even if no later version comes to show the gap.
   */
  void giveUpOverdue(long finished, long nowMillis) {
    if (!flowing || version + 1 >= finished) {
      return;
    }
    if (gapAfter != version) {
      gapAfter = version;
      gapSinceMillis = nowMillis;
      finishedAtGap = finished;
    } else if (nowMillis - gapSinceMillis
        > (early.isEmpty() ? SILENCE_MILLIS_MAX : GAP_MILLIS_MAX)) {
      long gapEnd = early.isEmpty() ? lastVersion : early.firstKey() - 1;
      giveUpThrough(gapEnd < finished ? gapEnd : finishedAtGap - 1);
    }
  }

  private void skipThrough(long last) {
    version = last;
    early.headMap(last, true).clear();
    subscribers.forEach(subscriber -> subscriber.missThrough(last));
    attachAll();
  }

  private void giveEarly() {
    while (!early.isEmpty() && early.firstKey() == version + 1) {
      give(early.pollFirstEntry().getValue());
    }
  }

  private void give(List<Tagged> changes) {
    version++;
    if (FeedExchangeMessages.areTooMany(changes)) {
      subscribers.forEach(subscriber -> subscriber.missLarge(version));
      return;
    }
    EncodedChanges shared = new EncodedChanges(changes);
    for (Subscriber subscriber : subscribers) {
      subscriber.version(version, shared);
    }
  }
}
