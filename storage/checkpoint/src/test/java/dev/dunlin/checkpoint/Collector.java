package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Opens a shard, and a little later adds up some of its stores. After damage it opens it again. */
final class Collector implements Checkpoints.Reader<SegmentManifest> {
  enum Outcome {
    READING,
    DONE,
    GONE
  }

  History.State state = new History.State();
  Outcome outcome = Outcome.READING;
  boolean cancelled;
  long delayMillis = 1;
  int damages;
  private final Clock clock;
  private final Loop process;
  private final LongPredicate stores;
  private final Consumer<Collector> open;

  Collector(Clock clock, Loop process, LongPredicate stores, Consumer<Collector> open) {
    this.clock = clock;
    this.process = process;
    this.stores = stores;
    this.open = open;
    open.accept(this);
  }

  @Override
  public void done(SegmentManifest manifest) {
    assertThat(outcome).isEqualTo(Outcome.READING);
    process.execute(() -> process.schedule(delayMillis, () -> scan(manifest)));
  }

  @Override
  public void gone() {
    assertThat(outcome).isEqualTo(Outcome.READING);
    outcome = Outcome.GONE;
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  Outcome await() {
    clock.runUntil("the read ends", () -> outcome != Outcome.READING);
    return outcome;
  }

  private void scan(SegmentManifest manifest) {
    try {
      Arrays.stream(manifest.stores())
          .filter(stores)
          .forEach(store ->
              manifest.scan(store, SegmentSettings.TINY, rows -> state.apply(store, rows)));
      outcome = Outcome.DONE;
    } catch (DamagedSegmentError _) {
      damages++;
      state = new History.State();
      process.execute(() -> open.accept(this));
    }
    manifest.release().run();
  }
}
