package dev.dunlin.engine.machine.shard;

import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayList;
import java.util.List;

/** An LSM tree whose checkpoints are kept in memory, and which can be opened again from them. */
final class SavedTree {
  private final List<Segment> segments = new ArrayList<>();
  private LsmTree tree;

  SavedTree() {
    this(SegmentSettings.DEFAULT);
  }

  SavedTree(SegmentSettings settings) {
    tree = new LsmTree(_ -> true, settings);
  }

  static LsmTree empty() {
    return new LsmTree(_ -> true, SegmentSettings.DEFAULT);
  }

  LsmTree tree() {
    return tree;
  }

  /** The length of its checkpoints. */
  long bytes() {
    return segments.stream().mapToLong(Segment::length).sum();
  }

  /** Makes an epoch a cut, and gives a new tree that starts from it. */
  LsmTree reopenAt(long cut) {
    tree.cutAt(cut);
    tree.seal(cut);
    while (tree.hasWork()) {
      tree.advance();
    }
    segments.add(Segment.inMemory(tree.takeCheckpoints().getFirst().runs()));

    tree = new LsmTree(_ -> true, tree.settings());
    tree.startFrom(new SegmentManifest(cut, List.copyOf(segments), () -> {}));
    return tree;
  }
}
