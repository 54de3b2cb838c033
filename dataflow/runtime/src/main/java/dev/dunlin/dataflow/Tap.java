package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;

/**
 * A feed that carries only its source's rows on an arc. The source's cursor moves the arc's end,
 * until after one turn the feed carries all rows, or none if it is {@code retiring}.
 *
 * @param start where the cursor is when the tap begins
 * @param ownCursor a cheap build need not wait for a costly one. This counts while it is ahead of
 *     the source's cursor, and is otherwise of no effect
 */
record Tap(Edge edge, long start, boolean retiring, long ownCursor) {
  Tap(Edge edge, long start, boolean retiring) {
    this(edge, start, retiring, 0);
  }

  long end() {
    return start + Arc.TURN;
  }

  /** How far it has got when its source's cursor is here. */
  long cursorAt(long cursor) {
    return Math.max(cursor, ownCursor);
  }

  Arc arcAt(long cursor) {
    return retiring ? new Arc(cursor, end()) : new Arc(start, cursorAt(cursor));
  }
}
