package dev.dunlin.segment;

import java.util.List;

/** Makes the runs of a new segment, in steps. */
public interface RunStream {
  boolean isDone();

  /** Works for some milliseconds, and gives the segment's next bytes. */
  List<byte[]> advance();

  /** What those bytes hold, once it is done. */
  List<RunInfo> runs();
}
