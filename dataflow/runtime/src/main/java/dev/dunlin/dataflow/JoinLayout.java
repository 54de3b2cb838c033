package dev.dunlin.dataflow;

/**
 * Where the rows of a many-to-one join live. A join goes from one layout to the next by moving the
 * rows of one side, each row whole. All along, every row of the many side is on one shard, beside
 * one copy of its partner, so the join's result never depends on the layout.
 */
public enum JoinLayout {
  /** Both sides are placed by the join key. */
  BY_KEY,
  /** Every shard has all of the one side. */
  COPIED,
  /** As well, the many side is placed by its own key, so that no join key is hot. */
  SPREAD;

  static final int SIDES = 2;

  /** Of a join that is moving, the later of its two layouts. */
  static JoinLayout of(Operator join) {
    long sidesMoved =
        join.edges().stream()
            .map(edge -> (ExchangeInput.JoinSide) edge.exchangeInput())
            .filter(exchangeInput -> !exchangeInput.isByKey())
            .map(ExchangeInput.JoinSide::side)
            .distinct()
            .count();
    return values()[(int) sidesMoved];
  }
}
