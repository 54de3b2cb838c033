package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.SegmentManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Reads all rows of some small stores. They are not folded. */
public final class StoredRows {
  private StoredRows() {}

  /**
   * Of stores that are the same on every shard, as far as a stopped node's files go. It changes no
   * file, and gives nothing if it meets damage. To be called on the loop.
   */
  public static SortedMap<Long, List<Batch>> peek(Disk disk, Loop loop, LongPredicate stores) {
    Host host =
        new Host(
            disk, new Room(() -> 0, 0), loop, new Silence(), CheckpointSettings.DEFAULT, List::of);
    SortedMap<Span, Delta> deltas = new TreeMap<>();
    SortedMap<Span, Long> lengths = new TreeMap<>();
    for (String file : disk.list()) {
      ShardFiles.Name.parse(file).stream()
          .flatMap(name -> FileScan.of(host, name).deltas().stream())
          .forEach(delta -> {
            deltas.put(delta.span(), delta);
            lengths.put(delta.span(), delta.label().length());
          });
    }
    Inventory inventory = new Inventory(lengths);
    long cut = inventory.reach(0);
    List<Delta> tiling =
        inventory.bestTiling(cut).orElseThrow().stream()
            .map(span -> requireNonNull(deltas.get(span)))
            .toList();
    try {
      return tiling.isEmpty()
          ? new TreeMap<>()
          : of(host, tiling.getFirst().label().maker(), cut, tiling, stores);
    } catch (DamagedSegmentError _) {
      return new TreeMap<>();
    }
  }

  static SortedMap<Long, List<Batch>> of(
      Host host, ShardId shard, long cut, List<Delta> tiling, LongPredicate stores) {
    SortedMap<Long, List<Batch>> rows = new TreeMap<>();
    BiConsumer<Long, Batch> keep =
        (store, some) -> rows.computeIfAbsent(store, _ -> new ArrayList<>()).add(some);
    tiling.stream()
        .filter(delta -> delta.span().isFormat4())
        .forEach(delta -> Format4.read(host, delta, stores, keep));
    SegmentManifest manifest =
        host.open.open(
            shard, cut, tiling.stream().filter(delta -> !delta.span().isFormat4()).toList());
    try {
      for (long store : manifest.stores()) {
        if (stores.test(store)) {
          manifest.scan(store, host.settings.segments(), some -> keep.accept(store, some));
        }
      }
    } finally {
      manifest.release().run();
    }
    return rows;
  }

  /** A stopped node has nobody to tell. */
  private static final class Silence implements Checkpoints.Outbox {
    @Override
    public void send(NodeId to, Consumer<WireWriter> message) {}

    @Override
    public void surveyed(long rosterNumber, ShardId shard, long safeCut, long lastCut) {}

    @Override
    public void stored(long rosterNumber, ShardId shard, long through) {}

    @Override
    public void holds(long rosterNumber, ShardId shard, long safeCut) {}

    @Override
    public void lost(ShardId shard, String why) {}
  }
}
