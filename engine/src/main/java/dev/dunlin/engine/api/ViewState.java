package dev.dunlin.engine.api;

import dev.dunlin.plan.Relation;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** A materialized view that is not simply live. */
public sealed interface ViewState {
  Relation.View view();

  /**
   * A query version that cannot be read yet.
   *
   * @param progress the share of its input that it has, from 0 to 1
   * @param timeLeft at the pace of the last seconds, if it has had any
   */
  record Building(Relation.View view, double progress, Optional<Duration> timeLeft)
      implements ViewState {}

  /** A view that has run away. {@code lastVersion} is empty if it never had one. */
  record Suspended(Relation.View view, String reason, OptionalLong lastVersion)
      implements ViewState {}
}
