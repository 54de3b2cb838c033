package dev.dunlin.dataflow;

/** What is to become of a threshold. An order that does not fit the plan does nothing. */
public enum PrefilterOrder {
  /** Gives an aggregate's shuffle a threshold, or takes a threshold's members further behind it. */
  IN,
  /** Gives an aggregate's shuffle a threshold in one epoch, since its source has few rows yet. */
  IN_AT_ONCE,
  /** Takes a threshold's members a step out. From the first such step on, they never turn back. */
  OUT,
  /**
   * Removes a threshold that its members have left. It takes its last rows back from them in the
   * epoch in which they leave, so this order must follow from a survey of that epoch or a later
   * one.
   */
  DROP
}
