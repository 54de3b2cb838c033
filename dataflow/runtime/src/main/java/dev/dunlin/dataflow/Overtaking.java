package dev.dunlin.dataflow;

import java.util.BitSet;

/**
 * Lets a shard switch to a new plan while some stages still work on earlier epochs. That is right
 * for a stage which is the same in both plans, with the same operators, readers and views: it
 * cannot tell which of the two it runs under. So one view's long correction holds up nobody's
 * CREATE or DROP.
 */
final class Overtaking {
  private Overtaking() {}

  /** The stages that may be behind at a switch. */
  static BitSet unchangedStages(SharedPlan before, SharedPlan after) {
    BitSet unchanged = new BitSet();
    before.stages().stream()
        .filter(after.stages()::contains)
        .forEach(stage -> unchanged.set(stage.number()));
    after
        .nodes()
        .compareWith(
            before.nodes(),
            (old, now) -> {
              if (old != null) {
                unchanged.clear(old.operator().stage());
              }
              if (now != null) {
                unchanged.clear(now.operator().stage());
              }
            });
    after
        .views()
        .compareWith(
            before.views(),
            (old, now) -> {
              if (old != null) {
                unchanged.clear(before.stageOf(old.id()));
              }
              if (now != null) {
                unchanged.clear(after.stageOf(now.id()));
              }
            });
    return unchanged;
  }
}
