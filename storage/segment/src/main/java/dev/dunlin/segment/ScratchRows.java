package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.disk.Scratch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Weighted rows that are private to one process, and go to scratch files on request. It is a tree
 * with one store, no past versions and no replicas. One thread at a time uses it.
 */
public final class ScratchRows implements AutoCloseable {
  /** Few segments, since each statement of a transaction looks into all of them. */
  private static final MergePolicy POLICY = new MergePolicy(6, 64 << 10, 1 << 20);

  private static final SegmentSettings SETTINGS = SegmentSettings.DEFAULT;

  private final Scratch disk;
  private final LsmTree tree = new LsmTree(_ -> true, SETTINGS);
  private final RowSet rows;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Scratch.File> files = new ArrayList<>();

  /** What is sealed, and has found no room on the disk so far. */
  private final Deque<LsmTree.Checkpoint> unsaved = new ArrayDeque<>();

  private long epoch = 1;

  /** The files' indexes take at most {@code cacheBytesMax} of memory. */
  public ScratchRows(Layout layout, Scratch disk, long cacheBytesMax) {
    this.disk = disk;
    rows = tree.open(0, layout).withoutPastVersions();
    tree.limitCache(cacheBytesMax);
  }

  public void add(Batch more) {
    rows.add(epoch, more);
  }

  public Snapshot latest() {
    return rows.latest();
  }

  /** The memory that {@link #spill} could free. */
  public long unsavedBytes() {
    return tree.memtableBytes();
  }

  public long heapBytes() {
    return tree.memtableBytes() + tree.cacheBytes();
  }

  /** Moves the rows in memory to the disk, as far as that has room. */
  public void spill() {
    tree.cutAt(epoch);
    tree.seal(epoch);
    while (tree.hasWork()) {
      tree.advance();
    }
    unsaved.addAll(tree.takeCheckpoints());
    tree.forgetBefore(epoch++);
    while (!unsaved.isEmpty() && save(unsaved.getFirst())) {
      long cut = unsaved.removeFirst().through();
      tree.offer(manifest(cut));
      merge(cut);
    }
  }

  @Override
  public void close() {
    tree.close();
    files.forEach(Scratch.File::delete);
    files.clear();
  }

  private boolean save(LsmTree.Checkpoint checkpoint) {
    Writer writer = new Writer();
    return writer.write(checkpoint.runs().stream().map(run -> run.bytes().array()).toList())
        && writer.finish(
            checkpoint.runs().stream().map(EncodedRun::info).toList(), segments.size());
  }

  private void merge(long cut) {
    while (true) {
      MergePolicy.Choice choice = POLICY.choose(manifest(cut), _ -> true, _ -> true).orElse(null);
      if (choice == null) {
        return;
      }
      Merge merge =
          new Merge(manifest(cut), choice, _ -> true, _ -> true, SETTINGS).joiningWideRows();
      Writer writer = new Writer();
      while (!merge.isDone()) {
        if (!writer.write(merge.advance())) {
          return;
        }
      }
      if (!writer.finish(merge.runs(), choice.to())) {
        return;
      }

      segments.subList(choice.from(), choice.to()).clear();
      tree.offer(manifest(cut));
      List<Scratch.File> merged = files.subList(choice.from(), choice.to());
      merged.forEach(Scratch.File::delete);
      merged.clear();
    }
  }

  private SegmentManifest manifest(long cut) {
    return new SegmentManifest(cut, List.copyOf(segments), () -> {});
  }

  /** Writes one segment. If the disk has no room, it deletes its file and returns false. */
  private final class Writer {
    private final Scratch.File file = disk.create();
    private long length;

    boolean write(List<byte[]> parts) {
      for (byte[] part : parts) {
        if (!file.write(length, part, 0, part.length)) {
          file.delete();
          return false;
        }
        length += part.length;
      }
      return true;
    }

    boolean finish(List<RunInfo> runs, int place) {
      byte[] directory = Directory.encode(runs);
      if (!write(List.of(directory))) {
        return false;
      }
      ByteSource source =
          (offset, count) -> {
            byte[] bytes = new byte[count];
            file.read(offset, bytes, 0, count);
            return bytes;
          };
      segments.add(
          place, new Segment(source, Directory.read(source, length, directory.length), false));
      files.add(place, file);
      return true;
    }
  }
}
