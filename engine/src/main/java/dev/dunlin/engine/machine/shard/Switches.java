package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds what subscribers get where a query version takes over: all its rows, less all those of the
 * last one. The two versions hold one row on different shards. So the shards exchange their parts
 * by the hash of the whole row, and only what does not cancel then goes to subscribers and into the
 * history. Large views are read in slices and exchanged in rounds, while later epochs go on.
 */
final class Switches {
  /** A small view may have all its rows on one shard. */
  private static final long BYTES_MIN = 1 << 20;

  /** Sends to the other shards. */
  interface Exchange {
    void send(int route, long epoch, List<Section> sections);
  }

  /** The switches of one epoch. Every shard has the same ones, and as many rounds. */
  private static final class OfEpoch {
    final List<Switch> all = new ArrayList<>();
    final BitSet received = new BitSet();
    int rounds = 1;
    int sent;
  }

  private final ShardFlow flow;
  private final Map<Long, OfEpoch> byEpoch = new TreeMap<>();
  private volatile long sentBytesMax = Long.MAX_VALUE;
  private volatile long leftBytesMax = Long.MAX_VALUE;

  Switches(ShardFlow flow) {
    this.flow = flow;
  }

  /**
   * How much of a view it may send to the other shards, and give to subscribers. Any thread may
   * call.
   */
  void limitTo(long sentBytes, long leftBytes) {
    sentBytesMax = Math.max(BYTES_MIN, sentBytes);
    leftBytesMax = Math.max(BYTES_MIN, leftBytes);
  }

  /** Call between two epochs, while the flow still has the plan of the first. */
  void enter(long epoch, EpochCatalog before, EpochCatalog epochCatalog) {
    for (RelationId origin : replacedOrigins(before, epochCatalog)) {
      Relation live = epochCatalog.catalog().findByOrigin(origin).orElseThrow();
      Relation last = before.catalog().findByOrigin(origin).orElseThrow();
      OfEpoch switches = byEpoch.computeIfAbsent(epoch, _ -> new OfEpoch());
      switches.all.add(new Switch(last, live, epochCatalog.plan().stageOf(live.id()), epoch, flow));
      if (before.plan().readsLargeTable(last.id())
          || epochCatalog.plan().readsLargeTable(live.id())) {
        switches.rounds = Routes.SWITCH_ROUNDS_MAX;
      }
    }
  }

  /** The watched views that get a new query version from one epoch's rules to the next. */
  static List<RelationId> replacedOrigins(EpochCatalog before, EpochCatalog epochCatalog) {
    if (before.catalog().equals(epochCatalog.catalog())) {
      return List.of();
    }
    return epochCatalog.watches().byRelation().keySet().stream()
        .filter(origin ->
            before
                .catalog()
                .findByOrigin(origin)
                .filter(last -> epochCatalog.catalog().find(last.id()).isEmpty())
                .isPresent())
        .sorted()
        .toList();
  }

  /** Whether an epoch has a switch whose difference is not known yet. */
  boolean areUnderWay(long epoch) {
    return byEpoch.containsKey(epoch);
  }

  /** Whether a view takes over in an epoch, so that its own changes there are not wanted. */
  boolean include(RelationId view, long epoch) {
    return !byEpoch.isEmpty() && in(epoch).stream().anyMatch(one -> one.live.id().equals(view));
  }

  void stageFinished(int stage, long epoch) {
    for (Switch one : in(epoch)) {
      if (one.stage == stage) {
        one.stageFinished(epoch, flow);
      }
    }
  }

  /** Reads one slice or sends one round, and says whether there was any to do. */
  boolean advance(Exchange exchange) {
    for (Map.Entry<Long, OfEpoch> entry : byEpoch.entrySet()) {
      OfEpoch switches = entry.getValue();
      for (Switch one : switches.all) {
        if (one.read(sentBytesMax)) {
          return true;
        }
      }
      if (switches.sent < switches.rounds && switches.all.stream().allMatch(Switch::isRead)) {
        int round = switches.sent++;
        exchange.send(
            Routes.switchRound(round),
            entry.getKey(),
            switches.all.stream()
                .map(one -> one.send(round, switches.rounds, sentBytesMax))
                .filter(section -> !section.rows().isEmpty())
                .toList());
        return true;
      }
    }
    return false;
  }

  /**
   * Takes what all shards have sent to this one in a round. If that was the last to come, it gives
   * the epoch's switches, which have ended. A repeat is ignored.
   */
  List<Switch> receive(int route, long epoch, List<Section> sections) {
    OfEpoch switches = byEpoch.get(epoch);
    int round = route - Routes.switchRound(0);
    if (switches == null || switches.received.get(round)) {
      return List.of();
    }
    switches.received.set(round);
    switches.all.forEach(one -> one.receive(sections, leftBytesMax));
    if (switches.received.cardinality() < switches.rounds) {
      return List.of();
    }
    byEpoch.remove(epoch);
    return switches.all;
  }

  /**
   * The shard takes no more turns, so nothing else would let go of what their scans have pinned.
   */
  void abandon() {
    byEpoch.values().forEach(switches -> switches.all.forEach(Switch::giveUp));
  }

  private List<Switch> in(long epoch) {
    OfEpoch switches = byEpoch.get(epoch);
    return switches == null ? List.of() : switches.all;
  }
}
