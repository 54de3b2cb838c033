package dev.dunlin.dataflow;

import dev.dunlin.core.Section;
import java.util.List;

/** Lets tests compare what two shards sent, though each chose for itself which rows to shuffle. */
public final class ShuffledRows {
  private ShuffledRows() {}

  /**
   * The same sections, with each shuffled row replaced by the partials that it stands for. Bundles
   * are unpacked, since the steps of a scan, which follow the files, decide what they hold.
   */
  public static List<Section> asPartials(List<Section> sections, Plan plan) {
    Outbox all = new Outbox();
    for (Section section : Bundles.unpack(sections)) {
      if (Shuffle.hasLane(section.lane())) {
        Shuffle shuffle = Shuffle.of(section.lane(), ((SharedPlan) plan).nodes());
        Edge.fanout(shuffle.edges()).send(shuffle.widen(section.rows()), all::add);
      } else {
        all.add(section);
      }
    }
    return all.sections();
  }
}
