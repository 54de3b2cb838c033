package dev.dunlin.segment;

/** The times from one to another, both included. NULL or an error counts as the least long. */
public record TimeRange(long earliest, long latest) {
  public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);
  public static final TimeRange NONE = new TimeRange(Long.MAX_VALUE, Long.MIN_VALUE);

  public static TimeRange since(long earliest) {
    return new TimeRange(earliest, Long.MAX_VALUE);
  }

  boolean holds(long time) {
    return earliest <= time && time <= latest;
  }

  boolean overlaps(TimeRange other) {
    return Math.max(earliest, other.earliest) <= Math.min(latest, other.latest);
  }

  public TimeRange intersection(TimeRange other) {
    return new TimeRange(Math.max(earliest, other.earliest), Math.min(latest, other.latest));
  }

  public TimeRange union(TimeRange other) {
    return new TimeRange(Math.min(earliest, other.earliest), Math.max(latest, other.latest));
  }

  /**
   * About what share of a run's rows is before a time, if these are its bounds. Its NULLs never
   * are, but only a merge can set those apart.
   */
  double shareBefore(long time) {
    if (earliest >= time || latest == Long.MIN_VALUE) {
      return 0;
    }
    if (latest < time || earliest == Long.MIN_VALUE) {
      return latest < time ? 1 : 0;
    }
    return Math.min(
        0.99, ((double) time - (double) earliest) / ((double) latest - (double) earliest + 1));
  }

  /** It may not fit in a long. */
  double length() {
    return (double) latest - (double) earliest;
  }
}
