package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Loop;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Times the steps from a change of owners until a node is up to date, for one line in its log. */
public final class Timeline {
  /** In the order in which they usually end. */
  enum Step {
    LOGS("logs open"),
    HANDSHAKE("handshake"),
    STATE("state open"),
    REPLAY("replayed"),
    NEW_VERSION("first new version");

    private final String label;

    Step(String label) {
      this.label = label;
    }
  }

  /** With no replay, only a longer time is worth a line. */
  private static final long NOTABLE_MILLIS = 300;

  private final long roster;
  private final Loop clock;
  private final Consumer<String> log;
  private final long startMillis;
  private final Map<Step, Long> millis = new EnumMap<>(Step.class);
  private boolean isOver;

  /** Starts now, as the node takes up a roster. */
  public Timeline(long roster, Loop clock, Consumer<String> log) {
    this.roster = roster;
    this.clock = clock;
    this.log = log;
    startMillis = clock.nowMillis();
  }

  /** The same from now on, for a later roster. */
  Timeline restart(long laterRoster) {
    return new Timeline(laterRoster, clock, log);
  }

  long elapsedMillis() {
    return clock.nowMillis() - startMillis;
  }

  boolean isOver() {
    return isOver;
  }

  /** Only the first time counts. */
  void note(Step step, boolean hasEnded) {
    if (hasEnded) {
      millis.putIfAbsent(step, elapsedMillis());
    }
  }

  void end(long replayedEpochs) {
    isOver = true;
    if (replayedEpochs > 0 || elapsedMillis() > NOTABLE_MILLIS) {
      log.accept(
          "caught up %d ms after roster %d, with a replay of %d epochs: %s"
              .formatted(
                  elapsedMillis(),
                  roster,
                  replayedEpochs,
                  millis.entrySet().stream()
                      .map(step -> step.getKey().label + " at " + step.getValue())
                      .collect(Collectors.joining(", "))));
    }
  }
}
