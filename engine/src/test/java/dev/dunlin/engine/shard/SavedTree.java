package dev.dunlin.engine.shard;

import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.List;

/** A state tree whose checkpoints are kept in memory, and which can be opened again from them. */
final class SavedTree {
  private final List<Segment> segments = new ArrayList<>();
  private StateTree tree = empty();

  static StateTree empty() {
    return new StateTree(_ -> true, SegmentSettings.DEFAULT);
  }

  StateTree tree() {
    return tree;
  }

  /** Makes an epoch a cut, and gives a new tree that starts from it. */
  StateTree reopenAt(long cut) {
    tree.cutAt(cut);
    tree.seal(cut);
    while (tree.hasWork()) {
      tree.advance();
    }
    segments.add(Segment.inMemory(tree.takeCheckpoints().getFirst().runs()));

    tree = empty();
    tree.startFrom(new Manifest(cut, List.copyOf(segments), () -> {}));
    return tree;
  }
}
