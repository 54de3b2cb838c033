package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;

/**
 * The owner's end of one migration replica's stream. It gathers a shard's steps into numbered
 * frames.
 */
final class Mirror {
  final long attempt;

  /** The stream has every step of each later epoch. */
  final long after;

  private final Shard range;
  private final long stream;
  private List<Step> gathered = new ArrayList<>();
  private long sequence;

  /**
   * The shard has been given all inputs through {@code closed}, and perhaps some of the next epoch.
   * No rows can have come for an epoch that it has not closed, since they include its own.
   *
   * @param range the migration replica's
   */
  Mirror(Shard range, long attempt, long stream, long closed) {
    this.range = range;
    this.attempt = attempt;
    this.stream = stream;
    after = closed + 1;
  }

  void add(Step step) {
    if (step.epoch() > after || step instanceof Step.Barrier) {
      gathered.add(step);
    }
  }

  boolean hasSteps() {
    return !gathered.isEmpty();
  }

  /** Ends a frame, which holds the rows of the owner's whole range. */
  ReplicaMessage.Frame takeFrame() {
    List<Step> steps = gathered;
    gathered = new ArrayList<>();
    return new ReplicaMessage.Frame(range.id(), attempt, stream, after, sequence++, steps);
  }

  /** The same frame, less the rows that are for the other half. Any thread may call. */
  ReplicaMessage.Frame narrow(ReplicaMessage.Frame frame) {
    return new ReplicaMessage.Frame(
        frame.shard(),
        attempt,
        stream,
        after,
        frame.sequence(),
        frame.steps().stream().map(this::narrow).toList());
  }

  /** A half skips the inputs that are not its own by itself, as it does in a replay. */
  private Step narrow(Step step) {
    if (!(step instanceof Step.Delivery(long epoch, int route, List<Section> sections))) {
      return step;
    }
    return new Step.Delivery(
        epoch,
        route,
        sections.stream().map(this::narrow).filter(each -> !each.rows().isEmpty()).toList());
  }

  private Section narrow(Section section) {
    return section.target() instanceof Section.ByKey key
        ? section.withRows(
            Hashing.within(section.rows(), section.rows().columns(key.columns()), range::holds))
        : section;
  }
}
