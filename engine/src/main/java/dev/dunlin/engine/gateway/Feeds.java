package dev.dunlin.engine.gateway;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.FeedExchangeMessages;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster which relations this node's subscribers follow, and hands them what arrives.
 *
 * <p>That wish is logged, so a feed flows on through any roster. Only the versions that were on
 * their way may be lost, and nobody sends those again: subscribers fetch them from the shards.
 */
final class Feeds {
  /** How long after an interruption the versions that are sent again may take. */
  private static final long RESEND_WAIT_MILLIS = 1_000;

  /** A feed may come so many epochs after this node has finished its version. */
  private static final long FEED_LAG_EPOCHS = 2;

  /** By then a full disk has let go of a dropped relation's changes, and that is saved. */
  private static final long DROP_MILLIS = 60_000;

  /** How long changes are still kept after the last subscriber here has gone. */
  private final long keepMillis;

  private final GatewayContext gatewayContext;
  private final Map<RelationId, Feed> feeds = new LinkedHashMap<>();

  /**
   * The feeds that may get a version by each route. Null when a feed or its routes have changed.
   */
  private @Nullable Map<Integer, List<Feed>> byRoute;

  private final Map<RelationId, Long> keptSinceMillis = new TreeMap<>();
  private Map<RelationId, Long> droppedSinceMillis = Map.of();

  /** The last version that the newest interruption may have lost. */
  private long unsureThrough;

  private long resumedAtMillis;
  private final FeedDelays delays;

  Feeds(Duration keep, GatewayContext gatewayContext) {
    keepMillis = keep.toMillis();
    this.gatewayContext = gatewayContext;
    delays = new FeedDelays(gatewayContext::log);
  }

  void subscribe(RelationId relation, Subscriber subscriber) {
    Feed feed = feeds.get(relation);
    if (feed == null) {
      feed = new Feed(relation, gatewayContext.nowMillis());
      feeds.put(relation, feed);
      request(feed);
    }
    feed.add(subscriber);
  }

  /** The origins of the relations that have subscribers here. */
  Set<RelationId> followed() {
    return feeds.keySet();
  }

  /** The cluster is live again. Notices that it had not logged are lost. */
  void resume(Cluster cluster) {
    unsureThrough = cluster.openEpoch() + 1;
    resumedAtMillis = gatewayContext.nowMillis();
    if (!feeds.isEmpty()) {
      cluster.want(unsureThrough + 1);
    }
    Map<RelationId, Watches.Watched> watched = cluster.epochCatalog().watches().byRelation();
    for (Feed feed : feeds.values()) {
      if (!feed.isFlowing() || !(feed.hasEnded() || isPushedHere(watched.get(feed.origin)))) {
        request(feed);
      }
      feed.attachAll();
    }
    // An earlier process of this node may have asked for them.
    for (RelationId relation : keptSinceMillis.keySet()) {
      if (!feeds.containsKey(relation) && isPushedHere(watched.get(relation))) {
        announce(relation, Command.Interest.KEEP);
      }
    }
  }

  private boolean isPushedHere(Watches.@Nullable Watched watched) {
    return watched != null && watched.pushTo().contains(gatewayContext.place().self());
  }

  /** The rules have changed by these notices, from {@code version} on. It may be a replay. */
  void rulesChanged(List<Command.ControlRecord> controlRecords, long version) {
    Set<Long> tickets = new HashSet<>();
    for (Command.ControlRecord controlRecord : controlRecords) {
      if (controlRecord instanceof Command.Watch watch
          && watch.node().equals(gatewayContext.place().self())) {
        if (watch.interest() == Command.Interest.NONE) {
          keptSinceMillis.remove(watch.relation());
        } else {
          keptSinceMillis.put(watch.relation(), gatewayContext.nowMillis());
        }
        tickets.add(watch.ticket());
      }
    }
    feeds.values().forEach(feed -> follow(feed, tickets.contains(feed.ticket), version));
    byRoute = null;
  }

  private void follow(Feed feed, boolean starts, long version) {
    EpochCatalog epochCatalog = gatewayContext.epochCatalog();
    RelationId origin = feed.origin;
    CatalogVersion catalog = epochCatalog.catalog();
    Watches.Watched watched = epochCatalog.watches().byRelation().get(origin);

    if (catalog.isDropped(origin) && !isBuilding(origin, epochCatalog)) {
      feed.endAfter(version - 1, () -> catalog.whyEnded(origin));
    } else if (watched != null) {
      Relation live = catalog.findByOrigin(origin).orElseThrow();
      Optional<Suspension> suspension = epochCatalog.plan().suspension(live.id());
      suspension.ifPresent(
          ended -> feed.endAfter(ended.lastVersion(), () -> ended.error(live.name())));
      QueryVersions versions = catalog.queryVersions(live);
      feed.follow(version, Routes.feedOf(watched.stage()), versions);
      if (versions.switchesAt(version) && !live.id().equals(origin)) {
        feed.divert(version, Routes.feedOf(Routes.SWITCH_STAGE));
      }
      if (starts && suspension.isEmpty()) {
        feed.start(version);
      }
    }
  }

  /** A node that is behind may still be building what a subscriber has followed elsewhere. */
  private static boolean isBuilding(RelationId origin, EpochCatalog epochCatalog) {
    return epochCatalog.building().stream()
        .flatMap(change -> change.views().stream())
        .anyMatch(view -> view.id().equals(origin));
  }

  void arrive(int route, long epoch, List<Section> sections) {
    // A spare gets most rounds twice.
    IntObjectHashMap<List<Tagged>> changes = null;
    for (Feed feed : feedsByRoute().getOrDefault(route, List.of())) {
      if (feed.comesBy(route, epoch)) {
        changes = changes == null ? FeedExchangeMessages.open(epoch, sections) : changes;
        feed.arrive(epoch, changes.getOrDefault(feed.origin.number(), List.of()), unsureThrough);
      }
    }
  }

  void giveUpThrough(long lost) {
    feeds.values().forEach(feed -> feed.giveUpThrough(lost));
  }

  void attachAll() {
    feeds.values().forEach(Feed::attachAll);
  }

  private Map<Integer, List<Feed>> feedsByRoute() {
    if (byRoute == null) {
      byRoute = new HashMap<>();
      for (Feed feed : feeds.values()) {
        for (int route : feed.routes()) {
          byRoute.computeIfAbsent(route, _ -> new ArrayList<>()).add(feed);
        }
      }
    }
    return byRoute;
  }

  void tick() {
    gatewayContext.unread.set(Backlogs.trim(feeds.values(), gatewayContext.memory));
    if (feeds.entrySet().removeIf(entry -> closes(entry.getKey(), entry.getValue()))) {
      byRoute = null;
    }
    Cluster cluster = gatewayContext.cluster();
    delays.note(
        feeds.values().stream()
            .flatMap(feed ->
                cluster == null
                    ? Stream.of(FeedDelays.Cause.CLUSTER)
                    : feed.delay(cluster.finished() - FEED_LAG_EPOCHS).stream())
            .min(Comparator.naturalOrder()),
        gatewayContext.nowMillis());
    if (cluster != null) {
      // No later version may come to show the gap, as when the relation has ended.
      boolean isResendOver =
          cluster.finished() > unsureThrough
              && gatewayContext.nowMillis() - resumedAtMillis > RESEND_WAIT_MILLIS;
      for (Feed feed : feeds.values()) {
        if (isResendOver) {
          feed.giveUpThrough(unsureThrough);
        }
        feed.giveUpOverdue(cluster.finished(), gatewayContext.nowMillis());
        feed.attachAll();
      }
      keptSinceMillis
          .entrySet()
          .removeIf(entry -> {
            boolean expired =
                gatewayContext.nowMillis() - entry.getValue() > keepMillis
                    && !feeds.containsKey(entry.getKey());
            if (expired) {
              announce(entry.getKey(), Command.Interest.NONE);
            }
            return expired;
          });
      withdrawDropped(cluster.epochCatalog().watches().justDropped());
    }
  }

  /** A node that has followed the relation does so. The others step in if it is gone. */
  private void withdrawDropped(List<RelationId> dropped) {
    long nowMillis = gatewayContext.nowMillis();
    Map<RelationId, Long> next = new HashMap<>();
    for (RelationId relation : dropped) {
      long sinceMillis =
          Math.max(resumedAtMillis, droppedSinceMillis.getOrDefault(relation, nowMillis));
      if (nowMillis - sinceMillis > (keptSinceMillis.containsKey(relation) ? 1 : 2) * DROP_MILLIS) {
        announce(relation, Command.Interest.NONE);
      } else {
        next.put(relation, sinceMillis);
      }
    }
    droppedSinceMillis = next;
  }

  private boolean closes(RelationId relation, Feed feed) {
    Cluster cluster = gatewayContext.cluster();
    boolean lacksTime =
        cluster != null
            && !feed.hasEnded()
            && gatewayContext.viewTime.staysStale(relation, cluster.epochCatalog());
    for (Subscriber subscriber : feed.subscribers) {
      if (feed.hasEnded() && !subscriber.isFetching() && !subscriber.fetchesRest()) {
        subscriber.subscriberBuffer.end(feed.whyEnded());
      } else if (gatewayContext.outageOutlasts(feed.openedAtMillis)) {
        subscriber.subscriberBuffer.end(GatewayContext.unavailable());
      } else if (lacksTime) {
        subscriber.subscriberBuffer.end(ViewTimeCheck.error());
      }
      if (subscriber.subscriberBuffer.isEnded()) {
        subscriber.detach();
      }
    }
    feed.subscribers.removeIf(subscriber ->
        subscriber.subscriberBuffer.isEnded()
            && !(subscriber.awaitsRebuild
                && ViewStates.floodedWithRows(relation, gatewayContext.epochCatalog())
                    .isPresent()));
    if (!feed.subscribers.isEmpty()) {
      return false;
    }
    keptSinceMillis.put(relation, gatewayContext.nowMillis());
    announce(relation, Command.Interest.KEEP);
    return true;
  }

  private void request(Feed feed) {
    feed.stop();
    feed.ticket = announce(feed.origin, Command.Interest.PUSH);
  }

  private long announce(RelationId relation, Command.Interest interest) {
    long ticket = gatewayContext.newTicket();
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null) {
      cluster.log(new Command.Watch(gatewayContext.place().self(), ticket, relation, interest));
    }
    return ticket;
  }
}
