package dev.dunlin.engine.machine.catalog;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.engine.machine.protocol.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link CatalogStateMachine} so that no definition or build order can stop the node,
 * which it would do again in every replay.
 *
 * <p>After an unexpected exception the state machine may be half changed, so it is thrown away with
 * all that it has said of that epoch. Another is made from the last catalog snapshot and the
 * lasting control records since. Bisection then finds the first record that fails, and its {@link
 * Fallbacks} take its place. That depends only on what checkpoints keep, so all nodes and replays
 * end alike.
 */
final class GuardedStateMachine {
  private record Snapshot(Bytes deflated, long recapped) {}

  private record Applied(long version, List<Bytes> lasting, PlannedHorizons horizons) {}

  private final CatalogStateMachine.Listener listener;
  private final UnaryOperator<Planner> planners;
  private final HeldEvents events = new HeldEvents();
  private final List<Applied> sinceSnapshot = new ArrayList<>();
  private @Nullable Snapshot snapshot;
  private CatalogStateMachine machine;

  /** {@code planners} lets a test put faults in each planner. */
  GuardedStateMachine(CatalogStateMachine.Listener listener, UnaryOperator<Planner> planners) {
    this.listener = listener;
    this.planners = planners;
    machine = new CatalogStateMachine(events, planners);
  }

  EpochCatalog epochCatalog() {
    return machine.epochCatalog();
  }

  List<CatalogStateMachine.Dated> standing() {
    return machine.standing();
  }

  Bytes catalogSnapshot() {
    return machine.catalogSnapshot();
  }

  /**
   * Keeps the present catalog snapshot in place of the records before it, and gives it deflated.
   */
  Bytes keep(Bytes catalogSnapshot) {
    snapshot = new Snapshot(CatalogDelta.deflate(catalogSnapshot), epochCatalog().recapped());
    sinceSnapshot.clear();
    return snapshot.deflated();
  }

  /** See {@link CatalogStateMachine#resume}. */
  void resume(Bytes catalogSnapshot, long version) {
    machine.resume(catalogSnapshot, version);
    var _ = keep(catalogSnapshot);
    events.passTo(listener);
  }

  /** See {@link CatalogStateMachine#restore}. */
  void restore(List<CatalogStateMachine.Dated> standing, long version) {
    machine.restore(standing, version);
    events.passTo(listener);
  }

  /**
   * See {@link CatalogStateMachine#apply}.
   *
   * @param lasting the lasting ones among the records, as they were logged
   */
  Set<Long> apply(
      List<Command.ControlRecord> records,
      List<Bytes> lasting,
      PlannedHorizons horizons,
      long version) {
    List<CatalogStateMachine.Dated> standing = standing();
    Set<Long> made;
    try {
      machine.planUnder(horizons);
      made = machine.apply(records, version);
      if (!lasting.isEmpty()) {
        sinceSnapshot.add(new Applied(version, lasting, horizons));
      }
    } catch (RuntimeException failure) {
      listener.failed(failure);
      made = applyWithFallbacks(records, standing, horizons, version);
    }
    events.passTo(listener);
    return made;
  }

  private Set<Long> applyWithFallbacks(
      List<Command.ControlRecord> records,
      List<CatalogStateMachine.Dated> standing,
      PlannedHorizons horizons,
      long version) {
    machine = rebuilt();
    var _ = keep(catalogSnapshot());
    Map<Boolean, List<Command.ControlRecord>> byLasting =
        records.stream().collect(Collectors.partitioningBy(CatalogStateMachine::isLasting));
    List<Command.ControlRecord> sound =
        withFallbacks(requireNonNull(byLasting.get(true)), horizons, version);

    machine.restore(standing, version - 1);
    events.discard();
    machine.planUnder(horizons);
    Set<Long> made =
        machine.apply(Lists.concat(sound, requireNonNull(byLasting.get(false))), version);
    var _ = keep(catalogSnapshot());
    return made;
  }

  private List<Command.ControlRecord> withFallbacks(
      List<Command.ControlRecord> logged, PlannedHorizons horizons, long version) {
    Fallbacks fallbacks = new Fallbacks(epochCatalog(), listener);
    List<Command.ControlRecord> records = new ArrayList<>(logged);
    int soundCount = 0;
    for (RuntimeException failure = failureOf(records, horizons, version);
        failure != null;
        failure = failureOf(records, horizons, version)) {
      int failingCount = records.size();
      if (failingCount == soundCount) {
        // No record is to blame.
        throw failure;
      }
      while (failingCount > soundCount + 1) {
        int count = (soundCount + failingCount) / 2;
        RuntimeException earlier = failureOf(records.subList(0, count), horizons, version);
        if (earlier == null) {
          soundCount = count;
        } else {
          failingCount = count;
          failure = earlier;
        }
      }
      records.addAll(soundCount, fallbacks.of(records.remove(soundCount), failure));
    }
    return records;
  }

  /** Tries some records on a state machine of their own. */
  private @Nullable RuntimeException failureOf(
      List<Command.ControlRecord> records, PlannedHorizons horizons, long version) {
    CatalogStateMachine trial = rebuilt();
    trial.planUnder(horizons);
    try {
      var _ = trial.apply(records, version);
      return null;
    } catch (RuntimeException failure) {
      return failure;
    }
  }

  /** A state machine as of the epoch before, but for the passing records. */
  private CatalogStateMachine rebuilt() {
    CatalogStateMachine fresh = new CatalogStateMachine(events, planners);
    if (snapshot != null) {
      fresh.resume(CatalogDelta.inflate(snapshot.deflated()), snapshot.recapped());
    }
    for (Applied applied : sinceSnapshot) {
      fresh.planUnder(applied.horizons());
      var _ =
          fresh.apply(
              applied.lasting().stream()
                  .map(each -> (Command.ControlRecord) Command.decode(each.array()))
                  .toList(),
              applied.version());
      events.discard();
    }
    events.discard();
    return fresh;
  }
}
