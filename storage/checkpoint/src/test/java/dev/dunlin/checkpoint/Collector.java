package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** A reader that applies what it gets to a state, and asks for more a little later. */
final class Collector implements Checkpoints.Reader {
  enum Outcome {
    READING,
    DONE,
    GONE
  }

  final History.State state;
  Outcome outcome = Outcome.READING;
  boolean cancelled;
  long delayMillis = 1;
  int calls;
  private final Clock clock;

  Collector(Clock clock, History.State state) {
    this.clock = clock;
    this.state = state;
  }

  @Override
  public void chunks(List<Chunk> some, Runnable more) {
    assertThat(outcome).isEqualTo(Outcome.READING);
    calls++;
    some.forEach(state::apply);
    clock.after(delayMillis, more);
  }

  @Override
  public void done() {
    end(Outcome.DONE);
  }

  @Override
  public void gone() {
    end(Outcome.GONE);
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  Outcome await() {
    clock.runUntil("the read ends", () -> outcome != Outcome.READING);
    return outcome;
  }

  private void end(Outcome how) {
    assertThat(outcome).isEqualTo(Outcome.READING);
    outcome = how;
  }
}
