package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.Cutoff;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gives a table's rows to builds, with a {@link BuildReadAhead} for each of their scans. */
final class TableBuilds {
  private static final int SHARED = -1;

  private final Relation.Table table;
  private final TableRows rows;
  private final int stepRows;

  /** By a scan's first own feed. The shared one comes first. */
  private final Map<Integer, BuildReadAhead> byScan = new TreeMap<>();

  TableBuilds(Relation.Table table, TableRows rows, int stepRows) {
    this.table = table;
    this.rows = rows;
    this.stepRows = stepRows;
  }

  Collection<BuildReadAhead> readAheads() {
    return byScan.values();
  }

  /** See {@link BuildReadAhead#follow}. Each scan has that much room. */
  void follow(List<Scan> scans, long epoch, long micros, long finished, long roomBytes) {
    for (Scan scan : scans) {
      byScan.computeIfAbsent(keyOf(scan), _ -> new BuildReadAhead(table, rows, stepRows));
    }
    byScan.forEach((key, ahead) ->
        ahead.follow(
            scans.stream().filter(scan -> keyOf(scan) == key).findFirst(),
            epoch,
            micros,
            finished,
            roomBytes));
    byScan.values().removeIf(BuildReadAhead::isIdle);
  }

  /**
   * Gives rows that add up to at least the demanded ones of an arc, at a version.
   *
   * @param cutoff that of the version
   */
  void scan(long version, Cutoff cutoff, Arc arc, ScanDemand demand, Consumer<Batch> out) {
    Consumer<Arc> reader = unread -> rows.scan(version, unread, demand, out);
    // Each is asked before the ones that came before it. The shared one has the most needless rows.
    for (BuildReadAhead ahead : byScan.values()) {
      Consumer<Arc> next = reader;
      reader = part -> ahead.scan(version, cutoff, part, demand, out, next);
    }
    reader.accept(arc);
  }

  private static int keyOf(Scan scan) {
    return scan.ownFeeds().isEmpty() ? SHARED : scan.ownFeeds().getFirst();
  }
}
