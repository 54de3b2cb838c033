package dev.dunlin.membership;

/** How far an acceptor can be trusted to remember its promises and votes. */
enum Memory {
  /**
   * A roster has named this process. That roster was decided after the process started, so no
   * earlier one can have voted on any roster that follows it.
   */
  SURE,

  /** The node has restarted, and its disk may be an old copy or have lost its end. */
  UNVERIFIED,

  /** The node started with no roster, and has not been named since. */
  BLANK,

  /** The node started from a copy of its folder, of any age, and has not been named since. */
  COPIED
}
