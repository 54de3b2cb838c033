package dev.dunlin.engine.replica.epoch;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.waits.WaitReport;
import dev.dunlin.expr.value.Timestamps;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What all shards say when they have closed an epoch.
 *
 * @param notices those logged in the epoch, by their shards' places on the ring and then in order
 * @param storedCut the last cut that every shard has on three nodes
 * @param shortages the bits of all that any owner is short of
 * @param nodesByClock how many owners' clocks showed each time of day
 * @param nodesByCost how many owners have each {@linkplain Straggling cost}
 * @param standInCount how many parts have come from a spare, in place of the owner's
 * @param nodesByDigest how many owners have each digest of the epoch's rules
 */
record Barrier(
    List<Bytes> notices,
    long storedCut,
    long shortages,
    NavigableMap<Long, Long> nodesByClock,
    NavigableMap<Long, Long> nodesByCost,
    Map<Long, Long> nodesByDigest,
    Map<RelationId, HorizonSteps.Limit> horizonLimits,
    ReadAheadLane readAhead,
    long standInCount,
    Set<NodeId> leadingSpares) {
  private static final int NOTICES = 0;
  private static final int STATE = 1;
  private static final int CLOCKS = 2;
  private static final int COSTS = 3;

  private static final int STAND_INS = 7;
  private static final int NO_NODE = -1;
  private static final int DIGESTS = 116;
  private static final List<Type> NOTICE_TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.UNKNOWN);
  private static final List<Type> STATE_TYPES = List.of(Type.BIGINT, Type.BIGINT);

  /** One shard's part. Most shards are in the same state, so the trees fold those rows to a few. */
  static List<Section> part(long firstHash, List<Bytes> notices, long storedCut, long shortages) {
    Section state = state(storedCut, shortages);
    if (notices.isEmpty()) {
      return List.of(state);
    }
    BatchBuilder rows = new BatchBuilder(NOTICE_TYPES, notices.size());
    for (int i = 0; i < notices.size(); i++) {
      rows.add(1, firstHash, (long) i, notices.get(i));
    }
    return List.of(
        new Section(NOTICES, new Section.EveryNode(), Section.NO_FOLD, rows.build()), state);
  }

  /** That of one shard, or of a node that owns none and for which that shard speaks. */
  static Section state(long storedCut, long shortages) {
    return new Section(
        STATE,
        new Section.EveryNode(),
        0,
        new BatchBuilder(STATE_TYPES, 1).add(1, storedCut, shortages).build());
  }

  /** One node's clock, in whole seconds so that the trees fold most of them to one row. */
  static Section clock(Instant now) {
    return counted(CLOCKS, now.getEpochSecond() * Timestamps.SECOND);
  }

  static Section cost(long cost) {
    return counted(COSTS, cost);
  }

  /** Marks a spare's part, with the spare that leads its log, if one does. */
  static Section standIn(Optional<NodeId> leader) {
    return counted(STAND_INS, leader.map(NodeId::number).orElse(NO_NODE));
  }

  static Section digest(long ofRules) {
    return counted(DIGESTS, ofRules);
  }

  /** Whether more owners have rules with this digest than with any other. */
  boolean favors(long digest) {
    long own = nodesByDigest.getOrDefault(digest, 0L);
    return nodesByDigest.entrySet().stream()
        .allMatch(other -> other.getKey() == digest || other.getValue() < own);
  }

  private static Section counted(int lane, long value) {
    return new Section(
        lane,
        new Section.EveryNode(),
        0,
        new BatchBuilder(List.of(Type.BIGINT), 1).add(1, value).build());
  }

  static Barrier of(List<Section> sections) {
    NavigableMap<Long, Long> nodesByClock = new TreeMap<>();
    NavigableMap<Long, Long> nodesByCost = new TreeMap<>();
    Map<Long, Long> nodesByDigest = new TreeMap<>();
    Map<Long, Long> standIns = new TreeMap<>();
    Map<Integer, Map<Long, Long>> countsByLane =
        Map.of(
            CLOCKS, nodesByClock, COSTS, nodesByCost, DIGESTS, nodesByDigest, STAND_INS, standIns);
    Map<RelationId, HorizonSteps.Limit> horizonLimits = new TreeMap<>();
    ReadAheadLane readAhead = new ReadAheadLane();
    List<Bytes> notices = List.of();
    long storedCut = Long.MAX_VALUE;
    Map<Long, Long> shardsByShortages = new HashMap<>();

    for (Section section : sections) {

      if (section.lane() == WaitReport.LANE) {
        continue;
      }
      Batch rows = section.rows();
      if (section.lane() == HorizonSteps.LANE) {
        HorizonSteps.addLimits(rows, horizonLimits);
        continue;
      }
      if (section.lane() == ReadAheadLane.LANE) {
        readAhead.add(rows);
        continue;
      }
      long[] first = ((LongColumn) rows.column(0)).values();
      Map<Long, Long> counts = countsByLane.get(section.lane());
      if (counts != null) {
        for (int row = 0; row < first.length; row++) {
          counts.merge(first[row], rows.weights()[row], Long::sum);
        }
        continue;
      }
      long[] second = ((LongColumn) rows.column(1)).values();
      if (section.lane() == NOTICES) {
        notices =
            IntStream.range(0, rows.size())
                .boxed()
                .sorted(
                    Comparator.<Integer>comparingLong(row -> first[row])
                        .thenComparingLong(row -> second[row]))
                .map(row -> (Bytes) requireNonNull(rows.column(2).cell(row)))
                .toList();
      } else {
        check(section.lane() == STATE, "a barrier has a section of an unknown kind");
        for (int row = 0; row < rows.size(); row++) {
          storedCut = Math.min(storedCut, first[row]);
          shardsByShortages.merge(second[row], rows.weights()[row], Long::sum);
        }
      }
    }
    return new Barrier(
        notices,
        storedCut,
        Shortage.ofCluster(shardsByShortages),
        nodesByClock,
        nodesByCost,
        nodesByDigest,
        horizonLimits,
        readAhead,
        standIns.values().stream().mapToLong(Long::longValue).sum(),
        standIns.keySet().stream()
            .filter(node -> node != NO_NODE)
            .map(node -> new NodeId(node.intValue()))
            .collect(Collectors.toSet()));
  }
}
