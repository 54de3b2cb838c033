package dev.dunlin.tree;

/** What a runner does with one hop of a round, in order. Only a trace needs to know. */
public enum HopStep {
  /** It has all that leaves by the hop. */
  READY,
  /** It has decided to send that. */
  RELEASED,
  /** Some thread begins to fold and encode the rows. */
  PACKING,
  PACKED,
  /** It gives the messages to the links. */
  SENT,
  /** It has all that comes by the hop. */
  COVERED,
  /** The last hop's rows are decoded, and handed on. */
  DELIVERED
}
