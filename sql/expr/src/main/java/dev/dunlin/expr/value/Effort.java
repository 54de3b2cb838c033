package dev.dunlin.expr.value;

import dev.dunlin.core.meter.Meter;

/**
 * Lets the {@link Meter} stop a function in the middle of one value. It is for those whose steps
 * can be as many as the product of their arguments' lengths.
 */
final class Effort {
  /** About a millisecond of simple steps. */
  static final long STEPS_BETWEEN_CHECKS = 1 << 20;

  private long steps;

  /** Counts steps that each cost about as much as comparing two characters. */
  void add(long more) {
    steps += more;
    if (steps >= STEPS_BETWEEN_CHECKS) {
      steps = 0;
      Meter.current().checkWithinValue();
    }
  }

  /** A text for a matcher that takes up to so many steps for each character that it reads. */
  static CharSequence metered(String text, int stepsPerCharacter) {
    if ((long) text.length() * stepsPerCharacter < STEPS_BETWEEN_CHECKS / 16) {
      return text;
    }
    Effort effort = new Effort();
    return new CharSequence() {
      @Override
      public int length() {
        return text.length();
      }

      @Override
      public char charAt(int index) {
        effort.add(stepsPerCharacter);
        return text.charAt(index);
      }

      @Override
      public CharSequence subSequence(int start, int end) {
        return text.subSequence(start, end);
      }

      @Override
      public String toString() {
        return text;
      }
    };
  }
}
