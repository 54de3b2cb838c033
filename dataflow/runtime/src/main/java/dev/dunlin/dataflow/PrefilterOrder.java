package dev.dunlin.dataflow;

/** What is to become of a prefilter. An order that does not fit the plan does nothing. */
public enum PrefilterOrder {
  /** Gives an aggregate's shuffle a prefilter, or takes a prefilter's members further behind it. */
  IN,
  /** Gives an aggregate's shuffle a prefilter in one epoch, since its source has few rows yet. */
  IN_AT_ONCE,
  /** Takes a prefilter's members a step out. From the first such step on, they never turn back. */
  OUT,
  /**
   * Removes a prefilter that its members have left. It takes its last rows back from them in the
   * epoch in which they leave, so this order must follow from a survey of that epoch or a later
   * one.
   */
  DROP
}
