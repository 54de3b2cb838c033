package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.SlicedScan;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.plan.Relation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** One view's part in {@link Switches}, on one shard. */
final class Switch {
  private record Scan(SlicedScan slices, boolean isOld) {}

  /** Rows may pass their bound by this part of it, so that they are not added up at each step. */
  private static final int SLACK_PART = 4;

  final Relation live;
  final int stage;

  private final Deque<Scan> scans = new ArrayDeque<>();
  private final Difference own;
  private final List<Batch> left = new ArrayList<>();
  private boolean awaitsStage = true;
  private long sentBytes;
  private long leftBytes;

  /** Its rows are too many, or it lacks a version. Subscribers then need its last rows. */
  private boolean cannotSend;

  private boolean isWhole = true;

  /** The flow still has the plan of the epoch before. */
  Switch(Relation last, Relation live, int stage, long epoch, ShardFlow flow) {
    this.live = live;
    this.stage = stage;
    own = new Difference(live.types());
    left.add(Batch.empty(live.types()));
    scan(last, epoch - 1, true, flow);
  }

  void stageFinished(long epoch, ShardFlow flow) {
    awaitsStage = false;
    if (!cannotSend) {
      scan(live, epoch, false, flow);
    }
  }

  /**
   * Does a step of the reading, or says that there is none to do now. The two versions are read in
   * turns, so that the rows which they share cancel before they fill the memory.
   */
  boolean read(long bytesMax) {
    if (awaitsStage || scans.isEmpty()) {
      return false;
    }
    if (own.isCompacting() || own.bytes() - bytesMax > bytesMax / SLACK_PART) {
      own.compactSome();
      if (!own.isCompacting() && own.bytes() > bytesMax) {
        giveUp();
      }
      return true;
    }
    Scan scan = scans.getFirst();
    try {
      scan.slices().advance(rows -> own.add(scan.isOld() ? rows.negate() : rows));
    } catch (RuntimeException failure) {
      // It fails as any read of the view does.
      MeterHost.current().noteFailure(failure);
      giveUp();
      return true;
    }
    scans.removeFirst();
    if (!scan.slices().isDone()) {
      scans.addLast(scan);
    }
    return true;
  }

  boolean isRead() {
    return !awaitsStage && scans.isEmpty();
  }

  /**
   * What to send in one of so many rounds. A replay may have other limits, and so send rows where
   * the sign was sent. But in each round every shard gets one or the other.
   */
  Section send(int round, int rounds, long bytesMax) {
    Batch rows = own.take(round, rounds);
    sentBytes += RowBytes.of(rows);
    cannotSend |= sentBytes > bytesMax;
    if (cannotSend) {
      return new Section(lane() + 1, new Section.EveryShard(), 0, Suspension.sign(live.types()));
    }
    Section.Target wholeRow = new Section.ByKey(IntStream.range(0, rows.width()).boxed().toList());
    return new Section(lane(), wholeRow, Section.NO_FOLD, rows);
  }

  /** Takes one round. Equal rows come in the same one. */
  void receive(List<Section> sections, long bytesMax) {
    List<Batch> parts = new ArrayList<>(List.of(Batch.empty(live.types())));
    for (Section section : sections) {
      if (section.lane() == lane()) {
        parts.add(section.rows());
      }
      isWhole &= section.lane() != lane() + 1;
    }
    if (isWhole) {
      left.add(Folding.consolidate(Batch.concat(parts)));
      leftBytes += RowBytes.of(left.getLast());
      isWhole = leftBytes <= bytesMax;
    }
  }

  /** This shard's part of it, or the sign that there is none. */
  Batch difference() {
    return isWhole ? Batch.concat(left) : Suspension.sign(live.types());
  }

  private void scan(Relation view, long version, boolean isOld, ShardFlow flow) {
    try {
      scans.add(new Scan(flow.scanInSlices(view.id(), version), isOld));
    } catch (SqlException _) {
      giveUp();
    }
  }

  void giveUp() {
    cannotSend = true;
    scans.forEach(scan -> scan.slices().close());
    scans.clear();
    own.clear();
  }

  /** The next lane carries the sign. */
  private int lane() {
    return 2 * live.origin().number();
  }
}
