package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ShardId;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryHorizonTest {
  @Test
  void theHorizonOfAFormat4ShardOutlastsADeltaThatWasSavedAlready() {
    LsmTree tree = SavedTree.empty();
    tree.startFrom(new SegmentManifest(5, List.of(), () -> {}));
    ChangeHistory history = new ChangeHistory(new ShardId(1), tree);
    history.opened(5);
    // The earlier release has saved this delta, so the replay's is thrown away.
    var _ = deltaOf(6, history, tree);
    Segment next = deltaOf(7, history, tree);

    LsmTree reopened = SavedTree.empty();
    reopened.startFrom(new SegmentManifest(7, List.of(next), () -> {}));
    assertThat(reopened.open(Store.CHANGES.number(0), ChangeHistory.LAYOUT).discardedBefore())
        .isEqualTo(6);
  }

  private static Segment deltaOf(long cut, ChangeHistory history, LsmTree tree) {
    tree.cutAt(cut);
    var _ = history.finished(cut);
    tree.seal(cut);
    while (tree.hasWork()) {
      tree.advance();
    }
    return Segment.inMemory(tree.takeCheckpoints().getFirst().runs());
  }
}
