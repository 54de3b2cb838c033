package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Rel;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides which new feeds take their source's rows a slice at a time, and how far each has got. */
final class Cursors {
  private final Set<RelationId> largeTables = new HashSet<>();

  /** A cursor never goes back while its operator lives, so an old order to move it does nothing. */
  private final Map<Integer, Long> byOperator = new HashMap<>();

  private final SortedSet<Integer> tapped = new TreeSet<>();
  private int firstUnplanned;
  private boolean tapsNothing;
  private boolean tapsAll;

  void write(WireWriter out) {
    out.writeList(new TreeSet<>(largeTables), RelationId::write)
        .writeMap(
            new TreeMap<>(byOperator),
            (number, to) -> to.writeInt(number),
            (cursor, to) -> to.writeLong(cursor))
        .writeInts(List.copyOf(tapped))
        .writeInt(firstUnplanned);
  }

  void read(WireReader in) {
    largeTables.addAll(in.readList(RelationId::read));
    byOperator.putAll(in.readMap(WireReader::readInt, WireReader::readLong));
    tapped.addAll(in.readInts());
    firstUnplanned = in.readInt();
  }

  void markLarge(RelationId table) {
    largeTables.add(table);
  }

  boolean isLarge(Operator source) {
    return !Collections.disjoint(source.lineage().tables(), largeTables);
  }

  /** Whether no plan has had an operator yet, so that it has no rows anywhere. */
  boolean isUnplanned(int operator) {
    return operator >= firstUnplanned;
  }

  /**
   * Whether a source's rows may be too much for a target at once. One that no plan has had is
   * empty, but its readers may do better to wait until it is full.
   */
  boolean needsTap(Operator source, Operator target) {
    if (tapsNothing || source.isReadInPlace()) {
      return false;
    }
    boolean isLarge = tapsAll || isLarge(source);
    boolean mayHaveRows =
        !isUnplanned(source.number())
            || source.step() instanceof Step.Table
            || (source.step() instanceof Step.TimeTest test && !isUnplanned(test.index().source()));
    return mayHaveRows
        ? isLarge || target.lineage().amplified()
        : isLarge && revisesMuch(source.step(), target.step());
  }

  /** Whether each slice of a build would take back many of the rows that earlier ones gave. */
  static boolean revisesMuch(Step source, Step target) {
    return (source instanceof Step.Partitioned rows && rows.rel() instanceof Rel.Window)
        || (source instanceof Step.Aggregate
            && target instanceof Step.Partitioned copies
            && copies.rel() instanceof Rel.Repeat);
  }

  /** Makes a change whose rows all move in one epoch, however large its tables count. */
  void withoutTaps(Runnable change) {
    tapsNothing = true;
    change.run();
    tapsNothing = false;
  }

  /** Makes a change whose rows all go in slices, however small its tables count. */
  void withTaps(Runnable change) {
    tapsAll = true;
    change.run();
    tapsAll = false;
  }

  Tap newTap(Edge edge, boolean retiring) {
    return new Tap(edge, of(edge.source()), retiring);
  }

  /** A tap that carries nothing until those which begin now have carried all. */
  Tap newTapAfterATurn(Edge edge) {
    return new Tap(edge, of(edge.source()) + Arc.TURN, false);
  }

  /** Moves a source's cursor, but no further than its taps need. Gives those that are finished. */
  List<Tap> move(Node source, long to) {
    int number = source.operator().number();
    List<Tap> taps = source.taps().values();
    long end = taps.stream().mapToLong(Tap::end).max().orElse(0);
    long cursor = Math.max(of(number), Math.min(to, end));
    byOperator.put(number, cursor);
    return taps.stream().filter(tap -> tap.end() <= cursor).toList();
  }

  void changed(Node node) {
    if (node.taps().isEmpty()) {
      tapped.remove(node.operator().number());
    } else {
      tapped.add(node.operator().number());
    }
  }

  void removed(int operator) {
    tapped.remove(operator);
    byOperator.remove(operator);
  }

  /** The builds of a plan that has these nodes, and all operators below {@code nextOperator}. */
  Fills plan(IntTrie<Node> nodes, int nextOperator, SortedSet<RelationId> onTrial) {
    firstUnplanned = nextOperator;
    SortedMap<Integer, Long> cursors = new TreeMap<>();
    Set<Integer> targets = new HashSet<>();
    Set<Integer> extended = new HashSet<>();
    for (int source : tapped) {
      cursors.put(source, of(source));
      for (Tap tap : nodes.get(source).taps().values()) {
        (tap.retiring() ? extended : targets).add(tap.edge().target());
      }
    }
    Set<Integer> filling = Node.downstream(nodes, targets);
    targets.removeIf(target ->
        extended.contains(target)
            || nodes.get(target).isHelper()
            || nodes.get(target).operator().isThreshold()
            || PrefilterMove.thresholdOf(nodes.get(target).operator(), nodes).isPresent());
    return new Fills(
        new HashSet<>(largeTables),
        cursors,
        filling,
        Node.downstream(nodes, targets),
        new TreeSet<>(onTrial));
  }

  private long of(int operator) {
    return byOperator.getOrDefault(operator, 0L);
  }
}
