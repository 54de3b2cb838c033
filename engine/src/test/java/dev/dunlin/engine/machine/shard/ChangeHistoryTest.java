package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
  private static final RelationId VIEW = new RelationId(7);
  private static final RelationId OTHER = new RelationId(8);
  private static final Watches WATCHES =
      new Watches(Map.of(), Set.of(), Set.of(), Map.of(VIEW, 1L), List.of());
  private static final int CUT = 40;
  private static final int LAST_FINISHED = 66;
  private static final int LAST = 70;

  @Test
  void everyRangeHasJustItsVersionsWhetherSavedRecentOrUnfinished() {
    SavedTree saved = new SavedTree();
    LsmTree tree = saved.tree();
    tree.startFrom(new SegmentManifest(0, List.of(), () -> {}));
    ChangeHistory history = new ChangeHistory(new ShardId(1), tree);
    for (long epoch = 1; epoch <= LAST; epoch++) {
      history.keep(VIEW, epoch, partsOf(epoch));
      history.keep(OTHER, epoch, partsOf(epoch + 1));
      if (epoch <= LAST_FINISHED) {
        var _ = history.finished(epoch);
      }
      if (epoch == CUT) {
        tree = saved.reopenAt(epoch);
        history = new ChangeHistory(new ShardId(1), tree);
      }
    }

    for (long after = 0; after <= LAST; after++) {
      List<Bytes> expected = new ArrayList<>();
      for (long through = after; through <= LAST; through++) {
        assertThat(history.between(VIEW, after, through, WATCHES).orElseThrow())
            .as("after %d through %d", after, through)
            .map(Tagged::encodedRows)
            .isEqualTo(expected);
        expected.addAll(partsOf(through + 1));
      }
    }
  }

  /** None, one or two. */
  private static List<Bytes> partsOf(long epoch) {
    List<Bytes> parts = new ArrayList<>();
    for (int part = 0; part < epoch % 3; part++) {
      parts.add(new Bytes(new byte[] {(byte) epoch, (byte) part}));
    }
    return parts;
  }
}
