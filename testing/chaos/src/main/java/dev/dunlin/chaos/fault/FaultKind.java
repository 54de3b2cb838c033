package dev.dunlin.chaos.fault;

import java.util.Arrays;
import java.util.Locale;

/** The faults that a run may draw. docs/internals/testing.md says what each does. */
public enum FaultKind {
  KILL,
  RESTART,
  ROLLING,
  KILL_SEVERAL,
  KILL_ALL,
  KILL_AGAIN,
  PAUSE,
  STUTTER,
  LEADERS,
  EMPTY_DISK,
  OLD_DISK,
  FLIPPED_BIT,
  COLD_START,
  ROLLBACK,
  PARTITION,
  PARTIAL,
  ONE_WAY,
  LINKS,
  MIXED,
  JOIN,
  GROW,
  DRAIN,
  REMOVE;

  /** Its name on the command line. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public static FaultKind named(String label) {
    return Arrays.stream(values())
        .filter(kind -> kind.label().equals(label))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "there is no fault '"
                    + label
                    + "': choose among "
                    + Arrays.stream(values()).map(FaultKind::label).toList()));
  }
}
