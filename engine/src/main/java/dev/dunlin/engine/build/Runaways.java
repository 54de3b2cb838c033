package dev.dunlin.engine.build;

import dev.dunlin.dataflow.Overrun;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.message.BuildOrder;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Judges the surveys of one node's shards. */
final class Runaways {
  /** While there is room, what comes of a join may be this many times as large as what it holds. */
  private static final int SWELLING_MAX = 4;

  private Runaways() {}

  /** The suspensions that are due, the earliest first, since each also takes those downstream. */
  static List<BuildOrder.Suspend> find(
      List<Survey> surveys, Plan plan, long swollenBytesMax, boolean isShortOfMemory) {
    Set<BuildOrder.Suspend> due = new LinkedHashSet<>();
    Set<Integer> swelling = new HashSet<>();
    Map<Integer, Long> bytes = new TreeMap<>();
    for (Survey survey : surveys) {
      survey
          .halts()
          .forEach((operator, epoch) ->
              due.add(new BuildOrder.Suspend(operator, epoch, BuildOrder.Cause.BURST)));
      survey.exploding().forEach(join -> due.add(running(join, BuildOrder.Cause.PAIRS)));
      swelling.addAll(survey.swelling());
      survey.bytes().forEach((operator, size) -> bytes.merge(operator, size, Long::sum));
    }
    // Only the largest goes, so a view that takes few of a shared join's rows goes on.
    bytes.keySet().retainAll(plan.downstream(swelling));
    long inputBytes =
        swelling.stream()
            .map(bytes::remove)
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .sum();
    long outputBytes = bytes.values().stream().mapToLong(Long::longValue).sum();
    if (outputBytes
        > Math.max(swollenBytesMax, inputBytes * (isShortOfMemory ? 1 : SWELLING_MAX))) {
      int largest = Collections.max(bytes.entrySet(), Map.Entry.comparingByValue()).getKey();
      due.add(running(largest, BuildOrder.Cause.MEMORY));
    }
    return due.stream().sorted(Comparator.comparingLong(BuildOrder.Suspend::haltedAt)).toList();
  }

  /** The suspension that must follow a halt. It does nothing if the views are gone by then. */
  static BuildOrder after(Overrun overrun) {
    BuildOrder.Cause cause =
        switch (overrun.kind()) {
          case BURST -> BuildOrder.Cause.BURST;
          case SLOW_EXPRESSION -> BuildOrder.Cause.SLOW_EXPRESSION;
          case LONG_VALUES -> BuildOrder.Cause.LONG_VALUES;
          case MANY_ROWS -> BuildOrder.Cause.MANY_ROWS;
          case FALLS_BEHIND -> BuildOrder.Cause.FALLS_BEHIND;
          case STOPPED_NODE -> BuildOrder.Cause.STOPPED_NODE;
          case ABANDONED -> BuildOrder.Cause.ABANDONED;
          case FLOOD -> BuildOrder.Cause.FLOOD;
          case RECOVERY -> BuildOrder.Cause.RECOVERY;
          case LARGE_PARTITION -> BuildOrder.Cause.LARGE_PARTITIONS;
          case LARGE_JSON -> BuildOrder.Cause.LARGE_JSON;
          case UPGRADE -> BuildOrder.Cause.UPGRADE;
        };
    return switch (overrun) {
      case Overrun.OfOperator halt -> new BuildOrder.Suspend(halt.operator(), halt.epoch(), cause);
      case Overrun.OfView stop -> new BuildOrder.SuspendView(stop.view(), cause);
    };
  }

  static BuildOrder.Suspend running(int operator, BuildOrder.Cause cause) {
    return new BuildOrder.Suspend(operator, BuildOrder.Suspend.RUNNING, cause);
  }
}
