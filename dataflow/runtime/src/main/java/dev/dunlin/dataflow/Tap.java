package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;

/**
 * A feed that carries only its source's rows on an arc. The source's cursor moves the arc's end,
 * until after one turn the feed carries all rows, or none if it is {@code retiring}.
 *
 * @param start where the cursor is when the tap begins
 */
record Tap(Edge edge, long start, boolean retiring) {
  long end() {
    return start + Arc.TURN;
  }

  Arc arcAt(long cursor) {
    return retiring ? new Arc(cursor, end()) : new Arc(start, cursor);
  }
}
