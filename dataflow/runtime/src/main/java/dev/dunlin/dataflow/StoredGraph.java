package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a catalog snapshot has of a {@link Graph}, after its operators and cursors. */
record StoredGraph(
    List<ViewPlan> views,
    Map<RelationId, List<Integer>> primaryKeys,
    List<RelationId> onTrial,
    List<Integer> multiplying,
    List<RelationId> uncopyable,
    List<RelationId> coarse,
    Prefilters prefilters,
    RowLifetimes lifetimes,
    int nextOperator) {
  /** Stands where format 4 has the number of the next operator, which is never negative. */
  private static final int HAS_UNCOPYABLE = -1;

  /** Stands after the thresholds in a graph that has such tables, which none of format 5 has. */
  private static final int HAS_COARSE = -2;

  /** Stands after those in a graph that has tables with a retention. */
  private static final int HAS_RETENTIONS = -3;

  void write(WireWriter out) {
    out.writeList(views, ViewPlan::write)
        .writeMap(new TreeMap<>(primaryKeys), RelationId::write, (key, to) -> to.writeInts(key))
        .writeList(onTrial, RelationId::write)
        .writeInts(multiplying)
        .writeInt(HAS_UNCOPYABLE)
        .writeList(uncopyable, RelationId::write);
    prefilters.write(out);
    if (!coarse.isEmpty()) {
      out.writeInt(HAS_COARSE).writeList(coarse, RelationId::write);
    }
    if (!lifetimes.tables().isEmpty()) {
      lifetimes.write(out.writeInt(HAS_RETENTIONS));
    }
    out.writeInt(nextOperator);
  }

  static StoredGraph read(WireReader in) {
    List<ViewPlan> views = in.readList(ViewPlan::read);
    Map<RelationId, List<Integer>> primaryKeys = in.readMap(RelationId::read, WireReader::readInts);
    List<RelationId> onTrial = in.readList(RelationId::read);
    List<Integer> multiplying = in.readInts();
    List<RelationId> uncopyable = List.of();
    List<RelationId> coarse = List.of();
    Prefilters prefilters = Prefilters.NONE;
    RowLifetimes lifetimes = RowLifetimes.NONE;
    int next = in.readInt();
    if (next == HAS_UNCOPYABLE) {
      uncopyable = in.readList(RelationId::read);
      prefilters = Prefilters.read(in);
      next = in.readInt();
    }
    if (next == HAS_COARSE) {
      coarse = in.readList(RelationId::read);
      next = in.readInt();
    }
    if (next == HAS_RETENTIONS) {
      lifetimes = RowLifetimes.read(in);
      next = in.readInt();
    }
    return new StoredGraph(
        views, primaryKeys, onTrial, multiplying, uncopyable, coarse, prefilters, lifetimes, next);
  }
}
