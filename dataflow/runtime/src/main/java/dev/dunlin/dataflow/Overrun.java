package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;

/** A halt that a shard's meters have ordered, and that a logged suspension must follow. */
public sealed interface Overrun {
  Kind kind();

  /** Why an operator halts. Checkpoints hold the places of these, so add only at the end. */
  enum Kind {
    /** Its {@link FanOutLimit} has blown. */
    BURST,
    SLOW_EXPRESSION,
    LONG_VALUES,
    MANY_ROWS,
    /** Epoch after epoch, it works far longer than its input explains. */
    FALLS_BEHIND,
    STOPPED_NODE,
    /** Its views are gone in a later epoch, so nobody needs the rest of its work. */
    ABANDONED,

    /** One epoch brings it more rows than fit in memory. Its views are then built again. */
    FLOOD,

    /** The node has stopped again and again in a replay, and now replays only its tables. */
    RECOVERY,

    /** An earlier release stored its state, which may be wrong. */
    UPGRADE,

    /** Its build needs a partition whole that does not fit in memory. */
    LARGE_PARTITION,

    /** It has to take apart a JSON value whose parts do not fit in memory. */
    LARGE_JSON,

    /** An expression has thrown an exception that nothing expects. */
    FAILED
  }

  /** An operator that views are read from lacks this epoch and all later ones. */
  record OfOperator(int operator, long epoch, Kind kind) implements Overrun {}

  /** A view's last filter and projection have been stopped. Its operator goes on. */
  record OfView(RelationId view, Kind kind) implements Overrun {}
}
