package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One relation's changes as they reach this node, put in order for its subscribers here. */
final class Feed {
  /** Names the notice that asks for this feed. */
  long ticket;

  final List<Subscriber> subscribers = new ArrayList<>();
  final long openedAtMillis;
  private final Map<Long, Optional<Batch>> early = new HashMap<>();

  /** The route by which the versions from each key on come. A query change may move the view. */
  private final NavigableMap<Long, Integer> routes = new TreeMap<>();

  private boolean flowing;
  private @Nullable QueryVersions queryVersions;
  private SqlException whyEnded = Violations.dropped();
  private long version;
  private long lastVersion = Long.MAX_VALUE;

  Feed(long openedAtMillis) {
    this.openedAtMillis = openedAtMillis;
  }

  boolean comesBy(int route, long epoch) {
    return flowing && epoch > version && routes.floorEntry(epoch).getValue() == route;
  }

  void add(Subscriber subscriber, @Nullable Cluster cluster) {
    subscribers.add(subscriber);
    if (cluster != null) {
      attachAll(cluster);
    }
  }

  /** The shards send every version from {@code firstVersion} on. */
  void start(long firstVersion, Cluster cluster) {
    flowing = true;
    version = firstVersion - 1;
    attachAll(cluster);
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
    if (routes.isEmpty() || routes.lastEntry().getValue() != route) {
      routes.put(firstVersion, route);
    }
    subscribers.forEach(subscriber -> subscriber.label(versions));
  }

  /** The newest version that it follows comes by another route, and only that one. */
  void divert(long onlyVersion, int route) {
    routes.put(onlyVersion + 1, routes.lastEntry().getValue());
    routes.put(onlyVersion, route);
  }

  void attachAll(Cluster cluster) {
    if (flowing) {
      subscribers.forEach(
          subscriber -> subscriber.attach(version, requireNonNull(queryVersions), cluster));
    }
  }

  void stop() {
    flowing = false;
    early.clear();
    subscribers.forEach(Subscriber::detach);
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

  void arrive(long epoch, @Nullable Batch rows) {
    if (epoch <= version || epoch > lastVersion) {
      return;
    }
    early.put(epoch, Optional.ofNullable(rows));
    for (Optional<Batch> next = early.remove(version + 1);
        next != null;
        next = early.remove(version + 1)) {
      version++;
      for (Subscriber subscriber : subscribers) {
        subscriber.version(version, next.orElse(null));
      }
    }
  }
}
