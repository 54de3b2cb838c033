package dev.dunlin.core;

import java.util.Collections;
import java.util.List;

/**
 * What a subscriber is given: one version of a table or view, or a part of one.
 *
 * @param ops what each of {@code rows} says. A deleted row has its last values. The rows' weights
 *     mean nothing.
 * @param causes why each row is sent. They differ only where the Java client has joined the
 *     versions before a skip into one, or a rebuild has missed an expiry
 * @param complete whether everything up to {@code version} has now been given
 */
public record Changes(
    long version,
    int queryVersion,
    List<ChangeOp> ops,
    List<ChangeCause> causes,
    Batch rows,
    boolean complete) {
  /** Rows that all have one cause. */
  public Changes(
      long version,
      int queryVersion,
      List<ChangeOp> ops,
      ChangeCause cause,
      Batch rows,
      boolean complete) {
    this(version, queryVersion, ops, Collections.nCopies(ops.size(), cause), rows, complete);
  }

  /** Says only that everything up to a version has been given. */
  public static Changes progress(long version, int queryVersion, Batch noRows) {
    return new Changes(version, queryVersion, List.of(), List.of(), noRows, true);
  }

  /** The same rows, of which more are to follow. */
  public Changes incomplete() {
    return new Changes(version, queryVersion, ops, causes, rows, false);
  }

  /** Some of the rows. Only the slice with the last one can be complete. */
  public Changes slice(int from, int to) {
    return new Changes(
        version,
        queryVersion,
        ops.subList(from, to),
        causes.subList(from, to),
        rows.slice(from, to),
        complete && to == rows.size());
  }
}
