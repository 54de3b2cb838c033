package dev.dunlin.tree;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.LazyBatch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Scatter;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of one hop, sorted among its <em>ways</em>: the places that they go to next. Rows are
 * first added, then {@linkplain #encode encoded}, and then each way's are taken.
 */
final class Split {
  private static final int[] NO_ENDS = {};

  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  private record Keyed(Section heading, Batch[] parts, Buckets buckets) {}

  private record Directed(int way, Section section) {}

  private final HopBuckets hop;
  private final int ownWay;
  private final Scatter scatter;
  private final List<Section> forAll = new ArrayList<>();
  private final List<Directed> directed = new ArrayList<>();
  private final List<Keyed> keyed = new ArrayList<>();

  private final List<Fragment> own = new ArrayList<>();
  private final int[] fragmentCounts;

  /**
   * @param ownWay the way that stays on this node, whose rows are encoded only on request
   * @param scatter has an output for each way
   */
  Split(HopBuckets hop, int ownWay, Scatter scatter) {
    this.hop = hop;
    this.ownWay = ownWay;
    this.scatter = scatter;
    fragmentCounts = new int[hop.wayCount()];
  }

  void addToAll(Section section) {
    forAll.add(section);
  }

  void add(int way, Section section) {
    directed.add(new Directed(way, section));
  }

  /** Sends each row the way of its key's shard. */
  void addByKey(LaneRows lane, Section.ByKey key) {
    Batch[] parts = lane.batches();
    Buckets buckets = scatter.sort(parts, key.columns(), hop.firstOf(hop.wayCount()), hop);
    keyed.add(new Keyed(lane.heading(), parts, buckets));
  }

  /** No way's sections are more than this, by {@link RowBytes#received}. It copies no rows. */
  long wayBytesMax() {
    long commonBytes = 0;
    long[] wayBytes = new long[hop.wayCount()];
    for (Section section : forAll) {
      commonBytes += RowBytes.received(section.rows());
    }
    for (Directed one : directed) {
      wayBytes[one.way()] += RowBytes.received(one.section().rows());
    }
    for (Keyed lane : keyed) {
      long rowBytes = RowBytes.receivedRowMin(lane.parts()[0]);
      // All the long texts may go one way.
      for (Batch part : lane.parts()) {
        commonBytes += RowBytes.received(part) - rowBytes * part.size();
      }
      for (int way = 0; way < wayBytes.length; way++) {
        wayBytes[way] += rowBytes * rowCount(lane, way);
      }
    }
    long mostBytes = 0;
    for (long bytes : wayBytes) {
      mostBytes = Math.max(mostBytes, bytes);
    }
    return commonBytes + mostBytes;
  }

  /** A copy of all that was added. */
  List<Section> sections() {
    List<Section> sections = new ArrayList<>(forAll);
    directed.forEach(one -> sections.add(one.section()));
    keyed.forEach(lane -> sections.add(lane.heading().withRows(joined(lane))));
    return sections;
  }

  /** A copy of what goes each way. */
  List<List<Section>> sectionsByWay() {
    List<List<Section>> byWay = new ArrayList<>();
    while (byWay.size() < hop.wayCount()) {
      byWay.add(new ArrayList<>(forAll));
    }
    directed.forEach(one -> byWay.get(one.way()).add(one.section()));
    for (Keyed lane : keyed) {
      Batch all = joined(lane);
      for (int way = 0; way < byWay.size(); way++) {
        if (rowCount(lane, way) > 0) {
          Batch rows = lane.buckets().take(all, hop.firstOf(way), hop.firstOf(way + 1));
          byWay.get(way).add(lane.heading().withRows(rows));
        }
      }
    }
    return byWay;
  }

  /**
   * The own way needs no output, so that one takes the sections for all, which are encoded once.
   */
  void encode() {
    for (Section section : forAll) {
      own.add(new Fragment.Whole(section));
      write(section, scatter.output(ownWay));
    }
    for (Directed one : directed) {
      if (one.way() == ownWay) {
        own.add(new Fragment.Whole(one.section()));
      } else {
        fragmentCounts[one.way()]++;
        write(one.section(), scatter.output(one.way()));
      }
    }
    for (Keyed lane : keyed) {
      encode(lane);
    }
  }

  int forAllCount() {
    return forAll.size();
  }

  List<Fragment> ownFragments() {
    return own;
  }

  /** Writes the fragments of a way, for {@link Fragment#readAll}. */
  void write(int way, WireWriter out) {
    if (way == ownWay) {
      out.writeInt(own.size());
      for (Fragment fragment : own) {
        int[] ends = fragment instanceof Fragment.Packed packed ? packed.shardEnds() : NO_ENDS;
        Fragment.writeStart(fragment.heading(), ends, out);
        BatchCodec.write(fragment.rows(), out);
      }
      return;
    }
    out.writeInt(forAll.size() + fragmentCounts[way])
        .writeRaw(scatter.output(ownWay))
        .writeRaw(scatter.output(way));
  }

  private void encode(Keyed lane) {
    for (int way = 0; way < fragmentCounts.length; way++) {
      if (way != ownWay && rowCount(lane, way) > 0) {
        fragmentCounts[way]++;
        Fragment.writeStart(lane.heading(), shardEnds(lane, way), scatter.output(way));
      }
    }
    LazyBatch kept = scatter.write(lane.parts(), lane.buckets(), hop.firstOf(1), ownWay);
    if (kept != null) {
      own.add(
          new Fragment.Packed(
              lane.heading().withRows(SectionCodec.NO_ROWS), shardEnds(lane, ownWay), kept));
    }
  }

  private static void write(Section section, WireWriter out) {
    Fragment.writeStart(section, NO_ENDS, out);
    BatchCodec.write(section.rows(), out);
  }

  private int[] shardEnds(Keyed lane, int way) {
    int first = hop.firstOf(way);
    int[] ends = new int[hop.shardCount(way)];
    for (int shard = 0; shard < ends.length; shard++) {
      ends[shard] = lane.buckets().start(first + shard + 1) - lane.buckets().start(first);
    }
    return ends;
  }

  private int rowCount(Keyed lane, int way) {
    return lane.buckets().start(hop.firstOf(way + 1)) - lane.buckets().start(hop.firstOf(way));
  }

  private static Batch joined(Keyed lane) {
    return Batch.concat(Arrays.asList(lane.parts()));
  }
}
