package dev.dunlin.engine.shard;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds what subscribers get where a query version takes over: all its rows, less all those of the
 * last one. The two versions hold one row on different shards. So the shards exchange their parts
 * by the hash of the whole row, and only what does not cancel then goes to subscribers and into the
 * history.
 */
final class Switches {
  /** A small view may have all its rows on one shard. */
  private static final long BYTES_MIN = 1 << 20;

  /** Takes this shard's part of one view's difference. */
  interface Sink {
    void accept(Relation view, int stage, Batch difference);
  }

  private static final class Switch {
    final Relation live;
    final int stage;
    final Difference difference;

    /** A view that has run away lacks a version, and so its subscribers cannot cross the switch. */
    boolean isLacking;

    Switch(Relation live, int stage) {
      this.live = live;
      this.stage = stage;
      difference = new Difference(live.types());
    }

    /** The next lane carries the sign that there will be no difference. */
    int lane() {
      return 2 * live.origin().number();
    }
  }

  private final ShardFlow flow;
  private final Map<Long, List<Switch>> byEpoch = new HashMap<>();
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
  void enter(long epoch, Rules before, Rules rules) {
    if (before.catalog().equals(rules.catalog())) {
      return;
    }
    for (RelationId origin : new TreeSet<>(rules.watches().byRelation().keySet())) {
      Relation live = rules.catalog().findByOrigin(origin).orElseThrow();
      Relation last = before.catalog().findByOrigin(origin).orElse(live);
      if (!last.id().equals(live.id())) {
        Switch one = new Switch(live, rules.plan().stageOf(live.id()));
        byEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(one);
        scan(last, epoch - 1, Batch::negate, one);
      }
    }
  }

  /**
   * Whether an epoch has a switch whose difference is not known yet. Every shard has the same ones.
   */
  boolean areUnderWay(long epoch) {
    return byEpoch.containsKey(epoch);
  }

  /** Whether a view takes over in an epoch, so that its own changes there are not wanted. */
  boolean include(RelationId view, long epoch) {
    return in(epoch).stream().anyMatch(one -> one.live.id().equals(view));
  }

  /** Takes the rows of a finished stage's new versions, and says whether it has any. */
  boolean takeRows(int stage, long epoch) {
    List<Switch> own = in(epoch).stream().filter(one -> one.stage == stage).toList();
    own.forEach(one -> scan(one.live, epoch, UnaryOperator.identity(), one));
    return !own.isEmpty();
  }

  /**
   * What to send once all stages have finished. A replay may have other limits, and so send rows
   * where the sign was sent. But every shard gets one or the other.
   */
  List<Section> sections(long epoch) {
    List<Section> sections = new ArrayList<>();
    for (Switch one : in(epoch)) {
      Optional<Batch> rows = one.difference.finish(sentBytesMax).filter(_ -> !one.isLacking);
      if (rows.isEmpty()) {
        sections.add(
            new Section(
                one.lane() + 1, new Section.EveryShard(), 0, Suspension.sign(one.live.types())));
      } else if (!rows.get().isEmpty()) {
        Section.Target wholeRow =
            new Section.ByKey(IntStream.range(0, rows.get().width()).boxed().toList());
        sections.add(new Section(one.lane(), wholeRow, Section.NO_FOLD, rows.get()));
      }
    }
    return sections;
  }

  /** Takes what all shards have sent to this one, which ends an epoch's switches. */
  void receive(long epoch, List<Section> sections, Sink sink) {
    for (Switch one : requireNonNull(byEpoch.remove(epoch))) {
      List<Batch> parts = new ArrayList<>(List.of(Batch.empty(one.live.types())));
      sections.stream()
          .filter(section -> section.lane() == one.lane())
          .forEach(section -> parts.add(section.rows()));
      Batch left = Folding.consolidate(Batch.concat(parts));
      boolean isWhole =
          sections.stream().noneMatch(section -> section.lane() == one.lane() + 1)
              && RowBytes.of(left) <= leftBytesMax;
      sink.accept(one.live, one.stage, isWhole ? left : Suspension.sign(one.live.types()));
    }
  }

  private List<Switch> in(long epoch) {
    return byEpoch.getOrDefault(epoch, List.of());
  }

  private void scan(Relation view, long version, UnaryOperator<Batch> signed, Switch into) {
    try {
      check(
          flow.scan(view.id(), version, rows -> into.difference.add(signed.apply(rows))),
          "view %d is not there at version %d",
          view.id().number(),
          version);
    } catch (SqlException _) {
      into.isLacking = true;
    }
  }
}
