package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database;
import java.util.Optional;

/** What a {@link PendingWrite} is for. Each kind has only the parts that it can use. */
sealed interface WriteKind {
  /** Rows for their table, with nothing beside them. Only these may take the write route. */
  record Plain() implements WriteKind {}

  /** A part of a large write, whose rows go to a staging table and hold their keys there. */
  record Staged(RelationId stagingTable) implements WriteKind {}

  /** Rows for their table, whose keys a staging table holds from their trial on. */
  record Held(RelationId stagingTable) implements WriteKind {}

  /** A step that moves a committed staging table's rows to their table. */
  record Move() implements WriteKind {}

  /**
   * Writes that are saved together, or only tried.
   *
   * @param holder the staging table that holds the keys of a trial
   */
  record Commit(
      Optional<Database.Naming> naming,
      Optional<PendingWrite.Defining> definition,
      boolean isTrial,
      Optional<RelationId> holder,
      Optional<PendingWrite.Sealing> sealing)
      implements WriteKind {}

  default Optional<Database.Naming> naming() {
    return Optional.empty();
  }

  default Optional<PendingWrite.Defining> definition() {
    return Optional.empty();
  }

  default boolean isTrial() {
    return false;
  }

  default Optional<PendingWrite.Sealing> sealing() {
    return Optional.empty();
  }

  /** Where its rows go in place of their table. */
  default Optional<RelationId> stage() {
    return this instanceof Staged(RelationId table) ? Optional.of(table) : Optional.empty();
  }

  /** The staging table that holds its keys from its trial on. */
  default Optional<RelationId> holder() {
    return this instanceof Held(RelationId table) ? Optional.of(table) : stage();
  }

  /** Whether it is a step of a large write. That waits for room, and is not shed. */
  default boolean continues() {
    return switch (this) {
      case Staged _, Move _ -> true;
      case Commit commit -> commit.sealing().isPresent();
      case Plain _, Held _ -> false;
    };
  }
}
