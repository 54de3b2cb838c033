package dev.dunlin.operators.state;

import java.util.List;

/** An {@link OperatorState} whose cache a replica can keep current from the owner's checkpoints. */
public interface Warmable {
  /**
   * Does to the cache and the stores what the owner's input did, and gives no changes.
   *
   * @param stored all that the owner added to each store for some keys, in whole epochs. That
   *     includes what the operator derived from its input
   */
  void warm(List<InputPart> stored, Stores stores);
}
