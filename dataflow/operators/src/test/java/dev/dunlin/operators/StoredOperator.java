package dev.dunlin.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.operators.state.Warmable;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** An operator's state on an LSM tree of its own. */
final class StoredOperator {
  private static final int PARTS_MAX = 24;

  private final LsmTree tree;
  private final IntFunction<RowSet> parts;
  private final Supplier<OperatorState> newState;
  private final IntFunction<Layout> layouts;
  private final List<InputPart> history = new ArrayList<>();
  private OperatorState state;
  private long epoch;

  /** What the operator's changes add up to. */
  Rows result = new Rows();

  boolean givesOnlyNetChanges = true;

  private StoredOperator(
      SegmentSettings settings, IntFunction<Layout> layouts, Supplier<OperatorState> newState) {
    tree = new LsmTree(_ -> true, settings);
    parts = part -> tree.open(part, layouts.apply(part));
    this.newState = newState;
    this.layouts = layouts;
    state = newState.get();
    state.begin();
  }

  static StoredOperator of(
      Aggregation aggregation,
      int keyCount,
      int timeColumn,
      boolean derives,
      SegmentSettings settings) {
    return new StoredOperator(
        settings,
        part -> aggregation.layout(part, byKey(keyCount, timeColumn)),
        () -> aggregation.newState(timeColumn, true, derives));
  }

  /** The step's partition is its first columns. */
  static StoredOperator of(
      Rel.Partitioned step, int timeColumn, boolean derives, SegmentSettings settings) {
    return new StoredOperator(
        settings,
        _ -> byKey(step.partition().size(), timeColumn),
        () ->
            step instanceof Rel.Repeat repeat
                ? new RepeatState(repeat.count())
                : new CachedPartitions(step, timeColumn, derives));
  }

  static List<InputPart> input(List<Batch> changes) {
    return changes.stream().map(rows -> new InputPart(0, rows)).toList();
  }

  OperatorState state() {
    return state;
  }

  /** Runs an epoch, and adds its changes to the result. */
  List<Batch> apply(List<InputPart> input) {
    List<Batch> changes = new ArrayList<>();
    run(input, changes::add);
    changes.forEach(result::add);
    return changes;
  }

  /** Goes on with an empty cache, as a new owner would. */
  void reopen() {
    state = newState.get();
  }

  /**
   * Another owner that took all input at once must store the same, or their checkpoints could not
   * mix.
   */
  void checkStoresFollowFromInput(String what) {
    StoredOperator other = new StoredOperator(SegmentSettings.DEFAULT, layouts, newState);
    other.run(history, null);
    for (int part = 0; part < PARTS_MAX; part++) {
      if (layouts.apply(part).sumCount() == 0) {
        assertThat(stored(part).weights).as(what).isEqualTo(other.stored(part).weights);
      }
    }
  }

  Stores latest() {
    return new Stores.Draft(parts, epoch);
  }

  Rows stored(int part) {
    return Rows.from(out -> parts.apply(part).latest().scan(Arc.WHOLE, out));
  }

  /**
   * Runs an epoch in any of the ways that a shard may, and checks all that can be seen of it. Then
   * it may take some or all of the cache away.
   */
  void checkEpoch(List<InputPart> input, Rows expected, Random random, String what) {
    Rows before = snapshot(epoch);
    if (epoch > 0 && random.nextInt(3) == 0) {
      Rows tried = snapshot(epoch);
      newState.get().apply(merged(input), new Stores.Draft(parts, epoch), tried::add);
      assertThat(tried.weights).as("in a draft, %s", what).isEqualTo(expected.weights);
    }
    if (epoch > 0 && state instanceof Warmable replica && random.nextInt(4) == 0) {
      warm(replica, input);
      result = snapshot(epoch);
    } else if (random.nextInt(4) == 0) {
      run(input, null);
      result = snapshot(epoch);
    } else {
      List<Batch> changes = apply(input);
      if (givesOnlyNetChanges) {
        assertThat(Rows.of(changes).weights)
            .as("nothing cancels, %s", what)
            .hasSize(changes.stream().mapToInt(Batch::size).sum());
      }
      assertThat(snapshot(epoch).weights).as("stored, %s", what).isEqualTo(expected.weights);
    }
    assertThat(result.weights).as(what).isEqualTo(expected.weights);
    assertThat(snapshot(epoch - 1).weights).as("the past, %s", what).isEqualTo(before.weights);
    switch (random.nextInt(8)) {
      case 0 -> reopen();
      case 1 -> state.shrink();
      case 2, 3, 4 -> state.age();
      case 5 -> state.evictPast();
      case 6 -> state.regrow();
      default -> {}
    }
  }

  /** Another owner runs the epoch, and the state follows from what that one has stored. */
  private void warm(Warmable replica, List<InputPart> input) {
    List<InputPart> stored = new ArrayList<>();
    newState
        .get()
        .apply(merged(input), new Noting(new Stores.Live(parts, ++epoch), epoch, stored), null);
    history.addAll(input);
    List<InputPart> checkpoint = new ArrayList<>();
    for (InputPart part : InputPart.merge(stored)) {
      Batch rows = Folding.fold(part.rows(), layouts.apply(part.number()).sumCount());
      if (!rows.isEmpty()) {
        checkpoint.add(new InputPart(part.number(), rows));
      }
    }
    if (!checkpoint.isEmpty()) {
      replica.warm(
          checkpoint, new Noting(new Stores.Draft(parts, epoch - 1), epoch, new ArrayList<>()));
    }
  }

  private record Noting(Stores stores, long epoch, List<InputPart> added) implements Stores {
    @Override
    public Snapshot saved(int part) {
      return stores.saved(part);
    }

    @Override
    public void add(int part, Batch rows) {
      added.add(new InputPart(part, rows));
      stores.add(part, rows);
    }

    @Override
    public void get(int part, List<Column> keys, int size, Consumer<Batch> out) {
      stores.get(part, keys, size, out);
    }

    @Override
    public Stores unchangedAfter(long other) {
      return this;
    }
  }

  private void run(List<InputPart> input, Consumer<Batch> changes) {
    state.apply(merged(input), new Stores.Live(parts, ++epoch), changes);
    history.addAll(input);
    while (tree.hasWork()) {
      tree.advance();
    }
  }

  private Rows snapshot(long version) {
    return Rows.from(out -> state.snapshot(new Stores.Draft(parts, version), Arc.WHOLE, out));
  }

  private static List<InputPart> merged(List<InputPart> input) {
    return InputPart.merge(input.stream().filter(part -> !part.rows().isEmpty()).toList());
  }

  private static Layout byKey(int keyCount, int timeColumn) {
    return Layout.keyed(IntStream.range(0, keyCount).boxed().toList()).withTime(timeColumn);
  }
}
