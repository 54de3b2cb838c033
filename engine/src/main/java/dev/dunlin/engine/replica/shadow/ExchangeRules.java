package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Offload;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.Overflow;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.waits.WaitReport;
import dev.dunlin.overlay.Grid;
import dev.dunlin.tree.Trees;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** How the trees treat each of the engine's routes. An owner and its spares must do that alike. */
public abstract class ExchangeRules implements Trees.Outbox {
  private static final int WRITES_UNEVENNESS = 4;

  private final Memory memory;

  protected ExchangeRules(Memory memory) {
    this.memory = memory;
  }

  /** The same offload, which drops the results of work that ends after its routing term. */
  public static Offload unless(BooleanSupplier isAbandoned, Offload offload) {
    return (bytes, work) ->
        offload.run(
            bytes,
            () -> {
              Runnable then = work.get();
              return () -> {
                if (!isAbandoned.getAsBoolean()) {
                  then.run();
                }
              };
            });
  }

  /** A node's wish for a feed is logged, so it outlasts the node. This leaves out such rows. */
  public static List<Section> reachable(Grid grid, int route, List<Section> sections) {
    return route >= 0 || sections.isEmpty()
        ? sections
        : sections.stream()
            .filter(section ->
                !(section.target() instanceof Section.ToNode to) || grid.reaches(to.node()))
            .toList();
  }

  @Override
  public final long messageBytesMax(int route, int messageCount) {
    return route < 0 ? Long.MAX_VALUE : memory.exchangeMessagesBytesMax() / messageCount;
  }

  @Override
  public final Optional<List<Section>> relieve(
      List<Section> sections, List<List<Section>> exchangeMessages, long messageBytesMax) {
    return Overflow.relieve(sections, exchangeMessages, messageBytesMax);
  }

  /**
   * Keys spread the plan's rows evenly, but a shard that closes late logs several epochs' writes.
   */
  @Override
  public final int unevenness(int route) {
    return route == Routes.WRITES ? WRITES_UNEVENNESS : 1;
  }

  /** A shard closes an epoch early once another has. */
  @Override
  public final boolean isCalled(int route) {
    return route == Routes.BARRIER;
  }

  /** An epoch's other rounds begin only after these, so nothing could join them. */
  @Override
  public final boolean goesInConvoy(int route) {
    return route != Routes.BARRIER && route != Routes.WRITES && route != Routes.HANDSHAKE;
  }

  @Override
  public final Section reduce(int route, Section section) {
    return route == Routes.BARRIER ? WaitReport.merge(section) : section;
  }
}
