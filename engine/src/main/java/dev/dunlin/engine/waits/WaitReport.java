package dev.dunlin.engine.waits;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.VersionWaits.Step;
import dev.dunlin.engine.api.VersionWaits.Wait;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * The longest steps that some nodes have measured, by epoch. It travels in the barrier, and each
 * hop merges the reports that it has into one, so its size does not grow with the cluster.
 */
public final class WaitReport {
  /** Its lane in the barrier. */
  public static final int LANE = 4;

  private static final List<Type> TYPES = List.of(Type.UNKNOWN);
  private static final int NO_ROUTE = -1;

  /** A total order, so that every node picks the same step whatever the order of merging. */
  private static final Comparator<Wait> BY_BLAME =
      Comparator.comparingDouble((Wait wait) -> weight(wait.step()) * (double) wait.millis())
          .thenComparingInt(wait -> wait.node().number())
          .thenComparing(Wait::step)
          .thenComparingInt(wait -> wait.route().orElse(NO_ROUTE));

  final NavigableMap<Long, Wait> longest = new TreeMap<>();

  /** None of those nodes has more to say of the epochs up to this one. */
  long through = Long.MAX_VALUE;

  /**
   * The last three steps may only be the effects of another one. A replica is late by up to two of
   * its syncs, and a sender by all its steps together. They count for less, so they win only if no
   * node's own account explains them.
   */
  private static double weight(Step step) {
    return switch (step) {
      case LOG_SYNC, WORKERS, PAUSE -> 1;
      case REPLICATION -> 1.0 / 3;
      case CLOSE, EXCHANGE -> 1.0 / 6;
    };
  }

  /** Turns a section with several nodes' reports into one with a single row. */
  public static Section merge(Section section) {
    return section.lane() == LANE && section.rows().size() > 1 ? of(section).toSection() : section;
  }

  static WaitReport of(Section section) {
    WaitReport report = new WaitReport();
    for (int row = 0; row < section.rows().size(); row++) {
      Bytes cell = (Bytes) requireNonNull(section.rows().column(0).cell(row));
      WireReader in = new WireReader(cell.array());
      long through = in.readLong();
      report.through = Math.min(report.through, through);
      for (int left = in.readCount(); left > 0; left--) {
        report.add(through + in.readLong(), read(in));
      }
    }
    return report;
  }

  void add(long epoch, Wait wait) {
    longest.merge(epoch, wait, WaitReport::longer);
  }

  static Wait longer(Wait one, Wait other) {
    return BY_BLAME.compare(one, other) >= 0 ? one : other;
  }

  Section toSection() {
    byte[] cell =
        WireWriter.encode(out -> {
          out.writeLong(through).writeInt(longest.size());
          longest.forEach((epoch, wait) -> write(wait, out.writeLong(epoch - through)));
        });
    return new Section(
        LANE,
        new Section.EveryNode(),
        Section.NO_FOLD,
        new BatchBuilder(TYPES, 1).add(1, new Bytes(cell)).build());
  }

  private static void write(Wait wait, WireWriter out) {
    out.writeInt(wait.node().number()).writeEnum(wait.step());
    out.writeInt(wait.route().orElse(NO_ROUTE)).writeLong(wait.millis());
  }

  private static Wait read(WireReader in) {
    return new Wait(
        new NodeId(in.readInt()), in.readEnum(Step.class), route(in.readInt()), in.readLong());
  }

  /** The engine's own routes are negative, and mean nothing to a user. */
  static OptionalInt route(int number) {
    return number < 0 ? OptionalInt.empty() : OptionalInt.of(number);
  }
}
