package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Routes;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.engine.rules.Watches;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the cluster which relations this node's subscribers follow, and hands them what arrives.
 */
final class Feeds {
  /** How long changes are still kept after the last subscriber here has gone. */
  private static final long KEEP_MILLIS = 6 * 60_000;

  private final Desk desk;
  private final Map<RelationId, Feed> feeds = new TreeMap<>();
  private final Map<RelationId, Long> keptSinceMillis = new TreeMap<>();

  Feeds(Desk desk) {
    this.desk = desk;
  }

  void subscribe(RelationId relation, Subscriber subscriber) {
    Feed feed = feeds.get(relation);
    if (feed == null) {
      feed = new Feed(desk.nowMillis());
      feeds.put(relation, feed);
      request(relation, feed);
    }
    feed.add(subscriber, desk.cluster());
  }

  void resend() {
    feeds.forEach(this::request);
  }

  void stop() {
    feeds.values().forEach(Feed::stop);
  }

  /** The rules have changed by these notices, from {@code version} on. It may be a replay. */
  void rulesChanged(List<Command.Notice> notices, long version) {
    Cluster cluster = desk.cluster();
    Set<Long> tickets = new HashSet<>();
    for (Command.Notice notice : notices) {
      if (notice instanceof Command.Watch watch && watch.node().equals(desk.place().self())) {
        if (watch.interest() == Command.Interest.NONE) {
          keptSinceMillis.remove(watch.relation());
        } else {
          keptSinceMillis.put(watch.relation(), desk.nowMillis());
        }
        tickets.add(watch.ticket());
      }
    }
    if (cluster != null) {
      feeds.forEach(
          (origin, feed) -> follow(origin, feed, tickets.contains(feed.ticket), version, cluster));
    }
  }

  private static void follow(
      RelationId origin, Feed feed, boolean starts, long version, Cluster cluster) {
    CatalogVersion catalog = cluster.rules().catalog();
    Watches.Watched watched = cluster.rules().watches().byRelation().get(origin);

    if (catalog.isDropped(origin) && !isBuilding(origin, cluster)) {
      feed.endAfter(version - 1, () -> catalog.whyEnded(origin));
    } else if (watched != null) {
      Relation live = catalog.findByOrigin(origin).orElseThrow();
      Optional<Suspension> suspension = cluster.rules().plan().suspension(live.id());
      suspension.ifPresent(
          ended -> feed.endAfter(ended.lastVersion(), () -> ended.error(live.name())));
      QueryVersions versions = catalog.queryVersions(live);
      feed.follow(version, Routes.feedOf(watched.stage()), versions);
      if (versions.switchesAt(version) && !live.id().equals(origin)) {
        feed.divert(version, Routes.feedOf(Routes.SWITCH_STAGE));
      }
      if (starts && suspension.isEmpty()) {
        feed.start(version, cluster);
      }
    }
  }

  /** A node that is behind may still be building what a subscriber has followed elsewhere. */
  private static boolean isBuilding(RelationId origin, Cluster cluster) {
    return cluster.rules().building().stream()
        .flatMap(change -> change.views().stream())
        .anyMatch(view -> view.id().equals(origin));
  }

  void arrive(int route, long epoch, List<Section> sections) {
    Map<Integer, Batch> byLane = new HashMap<>();
    for (Section section : sections) {
      byLane.merge(section.lane(), section.rows(), (a, b) -> Batch.concat(List.of(a, b)));
    }
    feeds.forEach((relation, feed) -> {
      if (feed.comesBy(route, epoch)) {
        feed.arrive(epoch, byLane.get(relation.number()));
      }
    });
  }

  void tick() {
    Backlogs.trim(feeds.values(), desk.memory);
    feeds.entrySet().removeIf(entry -> closes(entry.getKey(), entry.getValue()));
    Cluster cluster = desk.cluster();
    if (cluster != null) {
      feeds.values().forEach(feed -> feed.attachAll(cluster));
      keptSinceMillis
          .entrySet()
          .removeIf(entry -> {
            boolean expired =
                desk.nowMillis() - entry.getValue() > KEEP_MILLIS
                    && !feeds.containsKey(entry.getKey());
            if (expired) {
              announce(entry.getKey(), Command.Interest.NONE);
            }
            return expired;
          });
    }
  }

  private boolean closes(RelationId relation, Feed feed) {
    for (Subscriber subscriber : feed.subscribers) {
      if (feed.hasEnded() && !subscriber.isFetching()) {
        subscriber.outlet.end(feed.whyEnded());
      } else if (desk.outageOutlasts(feed.openedAtMillis)) {
        subscriber.outlet.end(Desk.unavailable());
      }
      if (subscriber.outlet.isEnded()) {
        subscriber.detach();
      }
    }
    feed.subscribers.removeIf(subscriber -> subscriber.outlet.isEnded());
    if (!feed.subscribers.isEmpty()) {
      return false;
    }
    keptSinceMillis.put(relation, desk.nowMillis());
    announce(relation, Command.Interest.KEEP);
    return true;
  }

  private void request(RelationId relation, Feed feed) {
    feed.ticket = announce(relation, Command.Interest.PUSH);
  }

  /** One node's notices all go to the first shard that it owns, so they keep their order. */
  private long announce(RelationId relation, Command.Interest interest) {
    long ticket = desk.newTicket();
    Cluster cluster = desk.cluster();
    if (cluster != null) {
      Desk.Place place = desk.place();
      Command notice = new Command.Watch(place.self(), ticket, relation, interest);
      ShardId shard = place.ring().ownedBy(place.self()).getFirst().id();
      cluster.sendToOwner(shard, new Message.Append(shard, new Bytes(notice.encode())));
    }
    return ticket;
  }
}
