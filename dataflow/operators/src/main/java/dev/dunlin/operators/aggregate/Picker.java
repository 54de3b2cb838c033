package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.operators.state.KeyTable;

/**
 * Keeps some {@link Pick picks} of a bag up to date, and reads the whole bag as seldom as it can.
 */
sealed interface Picker permits Extreme, OrderedValues {
  /**
   * Takes changes, which are net if its bag {@link Bag#needsNetChanges needs that}. Row counts are
   * still the old ones.
   */
  void change(KeyTable groups, int[] ids, Column values, long[] weights);

  /** Brings a group's picks up to date after changes. Returns false if that needs its whole bag. */
  boolean settle(KeyTable groups, int id);

  /**
   * Forgets a group's bag, which {@link #read} will then give in full.
   *
   * @param isLasting whether changes are likely to follow
   */
  void beginReading(KeyTable groups, int id, boolean isLasting);

  /** Takes values that are stored, each once. {@link #settle} follows the last. */
  void read(KeyTable groups, int[] ids, Column values, long[] weights);
}
