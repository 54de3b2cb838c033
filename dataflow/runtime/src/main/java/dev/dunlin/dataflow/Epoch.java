package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An epoch that is open on one shard. The arrays are by stage. */
final class Epoch {
  final long number;
  final SharedPlan plan;
  final Watchers watchers;

  /** The time of the version before it, and its own. */
  final long microsBefore;

  final long micros;

  /** Of the tables that have one. */
  final Map<RelationId, TableHorizon> horizons;

  final boolean changesRetentions;
  private final Fills fillsBefore;
  private final BitSet filled = new BitSet(0);
  private final int firstNewOperator;
  private final boolean hasStep;
  private final Map<Integer, List<Handout>> handoutsByStage;
  final Map<RelationId, Batch> tableChanges;

  /** What each stage has been sent, from its delivery until it begins. */
  final @Nullable List<Section>[] delivered;

  /**
   * The {@linkplain Overflow#loadOf load} of what its stages have sent. It is counted only while
   * there are scans.
   */
  long sentBytes;

  /** The CPU time of its handouts, and of the operators that those fill. */
  long buildNanos;

  private final @Nullable Outbox[] outboxes;
  private final int[] upstreamLeft;
  private int stagesLeft;

  @SuppressWarnings("unchecked") // An array of lists cannot be made with its type argument.
  Epoch(
      long number,
      SharedPlan before,
      SharedPlan plan,
      Watchers watchers,
      Map<RelationId, Batch> tableChanges,
      long microsBefore,
      long micros,
      Map<RelationId, TableHorizon> horizons) {
    this.horizons = horizons;
    this.microsBefore = microsBefore;
    this.micros = micros;
    this.number = number;
    this.plan = plan;
    this.watchers = watchers;
    changesRetentions = !plan.hasRetentionsOf(before);
    fillsBefore = before.fills();
    fillsBefore.filling().forEach(filled::set);
    plan.fills().filling().forEach(filled::set);
    firstNewOperator = before.nextOperator();
    handoutsByStage = Handout.between(before, plan);
    hasStep =
        fillsBefore.cursors().keySet().stream().anyMatch(source -> hasMoved(source, before, plan));
    this.tableChanges = tableChanges;
    delivered = (List<Section>[]) new List<?>[plan.stageLimit()];

    outboxes = new Outbox[plan.stageLimit()];
    upstreamLeft = new int[plan.stageLimit()];
    for (Stage stage : plan.stages()) {
      upstreamLeft[stage.number()] = stage.upstreamCount();
      delivered[stage.number()] = stage.upstreamCount() == 0 ? List.of() : null;
    }
    stagesLeft = plan.stages().size();
  }

  List<Handout> handouts(int stage) {
    return handoutsByStage.getOrDefault(stage, List.of());
  }

  /** Takes out the operators that are new or being built. */
  void removeBuilding(BitSet operators) {
    operators.clear(firstNewOperator, Math.max(firstNewOperator, operators.length()));
    operators.andNot(filled);
  }

  /** Whether a build may bring an operator rows in this epoch. */
  boolean fills(int operator) {
    return filled.get(operator);
  }

  /** Whether an operator is new or being filled, and no live view reads it. */
  boolean isBuilding(int operator) {
    return operator >= firstNewOperator
        || has(fillsBefore.unready(), operator)
        || has(plan.fills().unready(), operator);
  }

  /** Whether a scan has moved since the epoch before. */
  boolean hasStep() {
    return hasStep;
  }

  private static boolean hasMoved(int source, SharedPlan before, SharedPlan after) {
    Node now = after.nodes().find(source);
    return before.fills().cursorOf(source) != after.fills().cursorOf(source)
        || (now != null
            && before.nodes().get(source).taps().values().stream()
                .anyMatch(tap ->
                    tap.ownCursor() > 0 && !tap.equals(now.taps().find(tap.edge().number()))));
  }

  private static boolean has(Set<Integer> operators, int operator) {
    return !operators.isEmpty() && operators.contains(operator);
  }

  Outbox outbox(int stage) {
    Outbox outbox = outboxes[stage];
    if (outbox == null) {
      outbox = new Outbox();
      outboxes[stage] = outbox;
    }
    return outbox;
  }

  /**
   * What a stage's thresholds have sent to their members, which are in that stage on this shard.
   */
  List<Section> takeLocal(int stage) {
    Outbox outbox = outboxes[stage];
    outboxes[stage] = null;
    return outbox == null ? List.of() : outbox.sections();
  }

  /** See {@link Outbox#foldNext}. It is for the outboxes that a stage's end would send. */
  long foldNext(Stage stage) {
    for (int next : stage.downstream()) {
      Outbox outbox = outboxes[next];
      long rowCount = outbox == null || upstreamLeft[next] > 1 ? 0 : outbox.foldNext();
      if (rowCount > 0) {
        return rowCount;
      }
    }
    return 0;
  }

  /** Ends a stage, and sends on each route that waited only for it. */
  void finish(Stage stage, ShardFlow.Shard shard) {
    stagesLeft--;
    for (int next : stage.downstream()) {
      if (--upstreamLeft[next] == 0) {
        Outbox outbox = outboxes[next];
        outboxes[next] = null;
        List<Section> sections = outbox == null ? List.of() : outbox.sections();
        if (!fillsBefore.cursors().isEmpty()) {
          sentBytes +=
              sections.stream().mapToLong(each -> Overflow.loadOf(each, shard.ringShare())).sum();
        }
        shard.send(
            Stage.routeInto(next),
            number,
            outbox == null ? List.of() : Bundles.pack(sections, plan));
      }
    }
    shard.stageFinished(stage.number(), number);
  }

  boolean isFinished() {
    return stagesLeft == 0;
  }
}
