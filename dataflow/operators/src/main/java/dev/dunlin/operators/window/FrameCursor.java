package dev.dunlin.operators.window;

import dev.dunlin.plan.Frame;
import java.util.stream.Stream;

/** One frame of the row in hand, in one version of its partition. */
final class FrameCursor {
  private final Frame frame;
  private final boolean isNew;
  private final boolean hasSlack;
  private final FrameEdges edges;
  private final RunTallies runs;
  private final Tally[] tallies;
  private final CallResult[] results;

  private int root;
  private int node;
  private long position;
  private long from;
  private long to;

  /** The run that {@link #tallies} hold, which starts below 0 if it is another partition's. */
  private long talliedFrom;

  private long talliedTo;

  FrameCursor(Frame frame, boolean isNew, FrameEdges edges, RunTallies runs) {
    this.frame = frame;
    this.isNew = isNew;
    this.edges = edges;
    this.runs = runs;
    tallies = runs.empty();
    results = runs.resultsOf(tallies);
    hasSlack =
        Stream.of(frame.start(), frame.end())
            .anyMatch(edge -> edge instanceof Frame.Range range && range.slack() > 0);
  }

  void enter(int partitionRoot) {
    root = partitionRoot;
    talliedFrom = -1;
  }

  void moveTo(int row, long at) {
    node = row;
    position = at;
    from = edge(false, false);
    to = edge(true, false);
  }

  /** Whether this frame, and those of all rows further this way, are wholly past a position. */
  boolean hasLeft(long boundary, boolean forward) {
    if (isAnchored(forward)) {
      return false;
    }
    return forward
        ? (hasSlack ? edge(false, true) : from) >= boundary
        : (hasSlack ? edge(true, true) : to) <= boundary;
  }

  /** Whether this frame has all rows behind a position, and only grows from here on. */
  boolean hasSwallowed(long boundary, boolean forward) {
    return isAnchored(forward) && !hasSlack && (forward ? to >= boundary : from <= boundary);
  }

  /** What each of the frame's calls comes to. */
  CallResult[] results() {
    // A running total's frame is the last one and a little more.
    if (from != talliedFrom || to < talliedTo) {
      for (Tally tally : tallies) {
        tally.clear();
      }
      talliedFrom = from;
      talliedTo = from;
    }
    runs.add(root, talliedTo, to, isNew, tallies);
    talliedTo = Math.max(from, to);
    return results;
  }

  boolean agreesWith(FrameCursor other) {
    CallResult[] own = results();
    CallResult[] others = other.results();
    for (int call = 0; call < own.length; call++) {
      if (!own[call].agreesWith(others[call])) {
        return false;
      }
    }
    return true;
  }

  private boolean isAnchored(boolean forward) {
    return (forward ? frame.start() : frame.end()) instanceof Frame.Unbounded;
  }

  private long edge(boolean isEnd, boolean withSlack) {
    return edges.position(
        isEnd ? frame.end() : frame.start(), isEnd, root, node, position, isNew, withSlack);
  }
}
