package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Section;
import dev.dunlin.plan.Catalog;
import java.util.List;

/** Those of a node that has yet to serve any. */
final class NoGateways implements Gateways {
  @Override
  public int waitingCount() {
    return 0;
  }

  @Override
  public List<Section> take(long epoch, Catalog catalog) {
    return List.of();
  }

  @Override
  public void answered(long epoch, int heardCount, List<Section> unusual) {}

  @Override
  public void cutOff(long epoch) {}
}
