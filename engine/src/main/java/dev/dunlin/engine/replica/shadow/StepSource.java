package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Section;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where a {@link ShardReplica} gets its steps. Used on the event loop. */
sealed interface StepSource permits MirroredSteps, OwnSteps {
  /** Gathers what has come. Null until it knows from which epoch on it will have every step. */
  @Nullable Backlog gather();

  /** Why its backlog lacks a step that will never come, if it does. */
  Optional<String> fault();

  /** Called about ten times a second, with the last epoch that the replica has finished. */
  void tick(long finished);

  /** Drops its backlog, and begins another. */
  void startOver();

  /** Whether a gateway may wait for the replica's answer to an input. */
  default boolean isAwaited(byte[] command) {
    return false;
  }

  /** The replica has made its part of a round, which may stand in for the owner's. */
  default void offer(int route, long epoch, List<Section> sections) {}
}
