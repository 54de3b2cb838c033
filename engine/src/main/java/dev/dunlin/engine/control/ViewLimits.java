package dev.dunlin.engine.control;

import dev.dunlin.dataflow.Overrun;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Relation;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Judges the surveys of one node's shards. */
final class ViewLimits {
  /** While there is room, what comes of a join may be this many times as large as what it holds. */
  private static final int SWELLING_MAX = 4;

  private ViewLimits() {}

  /** The suspensions that are due, the earliest first, since each also takes those downstream. */
  static List<BuildOrder.Suspend> find(
      List<Survey> surveys,
      EpochCatalog epochCatalog,
      long swollenBytesMax,
      boolean isShortOfMemory) {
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
    bytes.keySet().retainAll(epochCatalog.plan().downstream(swelling));
    long inputBytes =
        swelling.stream()
            .map(bytes::remove)
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .sum();
    long bytesMax = Math.max(swollenBytesMax, inputBytes * (isShortOfMemory ? 1 : SWELLING_MAX));
    if (total(bytes, bytes.keySet()) > bytesMax) {
      swollen(bytes, bytesMax, epochCatalog)
          .ifPresent(operator -> due.add(running(operator, BuildOrder.Cause.MEMORY)));
    }
    return due.stream().sorted(Comparator.comparingLong(BuildOrder.Suspend::haltedAt)).toList();
  }

  /**
   * Only the largest goes, so a view that takes few of a shared join's rows goes on. Live views
   * that fit never give way to a build. What a replace needs only until its switch does not count.
   */
  private static Optional<Integer> swollen(
      Map<Integer, Long> bytes, long bytesMax, EpochCatalog epochCatalog) {
    Set<Integer> live = new HashSet<>();
    Set<Integer> afterBuilds = new HashSet<>();
    for (Relation relation : epochCatalog.catalog().relations()) {
      if (relation instanceof Relation.View) {
        List<Integer> operators = epochCatalog.plan().operatorsOf(relation.id());
        live.addAll(operators);
        if (epochCatalog.building().stream().noneMatch(change -> change.replaces(relation.id()))) {
          afterBuilds.addAll(operators);
        }
      }
    }
    epochCatalog.building().stream()
        .flatMap(change -> change.views().stream())
        .forEach(view -> afterBuilds.addAll(epochCatalog.plan().operatorsOf(view.id())));
    if (total(bytes, live) > bytesMax) {
      return largest(bytes, live::contains);
    }
    return total(bytes, afterBuilds) > bytesMax
        ? largest(bytes, operator -> afterBuilds.contains(operator) && !live.contains(operator))
        : Optional.empty();
  }

  private static long total(Map<Integer, Long> bytes, Set<Integer> operators) {
    return operators.stream().mapToLong(operator -> bytes.getOrDefault(operator, 0L)).sum();
  }

  private static Optional<Integer> largest(Map<Integer, Long> bytes, Predicate<Integer> isMeant) {
    return bytes.entrySet().stream()
        .filter(size -> isMeant.test(size.getKey()))
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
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
          case FAILED -> BuildOrder.Cause.FAILED_EXPRESSION;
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
