package dev.dunlin.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.dunlin.core.ChangeOp;
import java.util.Collections;
import java.util.List;

/** One line of a history. Times are microseconds since the run began, all on one clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** For a write that may have gone through several nodes, or one that its client cannot name. */
  int ANY_NODE = -1;

  /** For a read that is no lookup. */
  long ALL_KEYS = -1;

  /**
   * A write that has ended. Only one client ever writes a key.
   *
   * @param number rises in the order in which writes are sent
   * @param rows what it leaves under each key, if it counts once. A key alone is a delete
   * @param positions one for each row if it was saved, or else none
   */
  record Write(
      String client,
      long number,
      int node,
      Query table,
      List<List<Long>> rows,
      long sent,
      long answered,
      Outcome outcome,
      List<Long> positions)
      implements Event {
    /** The first version that holds all of a saved write. */
    public long version() {
      return Collections.max(positions);
    }
  }

  /** A saved write was sent again under its name, and was given this version. */
  record Repeat(String client, int node, long number, long answered, long version)
      implements Event {}

  /** A saved write was sent again under its name, and was refused as too old to check. */
  record Forgotten(String client, int node, long number, long answered) implements Event {}

  /**
   * An answer to a SELECT. A client's reads carry their version from one session to the next.
   *
   * @param key the value that it asked for in the first column
   * @param waits whether it was read in the mode that waits for every saved write
   * @param queryVersion 0 if the answer had no row to carry it
   * @param warning what came with the answer, or nothing
   */
  record Read(
      String client,
      int node,
      Query query,
      long key,
      boolean waits,
      long sent,
      long answered,
      long version,
      long queryVersion,
      String warning,
      List<List<Long>> rows)
      implements Event {}

  /** A whole version that a subscriber was given. Its first is a snapshot. */
  record Received(
      String client,
      Query query,
      long at,
      long version,
      long queryVersion,
      List<ChangeOp> ops,
      List<List<Long>> rows)
      implements Event {}

  /** The table of a history sink, once it had recorded every version up to {@code through}. */
  record HistoryRead(Query view, long at, long through, List<ViewChange> changes)
      implements Event {}

  /** A view was created or dropped, and then a node was asked whether it exists. */
  record Probe(int node, String view, long at, boolean wasCreated, boolean exists)
      implements Event {}

  /**
   * A node was asked whether a user may read a view.
   *
   * @param after the last statement about that user, which had returned
   * @param source how the node was asked
   */
  record Access(
      int node, String user, String after, String source, long at, boolean expected, boolean found)
      implements Event {}

  /** A view was replaced, and its author was told this position. */
  record Replaced(Query view, long floor, long at, long version) implements Event {}

  /** A row of {@code dunlin.query_versions} on one node. */
  record QueryVersion(int node, Query view, long at, long number, long firstVersion, String sql)
      implements Event {}

  /**
   * A write of one item to a list that others write too. It has ended.
   *
   * @param sent in a transaction, when the COMMIT was, or else never
   * @param version one that holds it if it was saved, or 0 if its client was told none
   */
  record Append(
      Way way,
      ListTable table,
      long list,
      long item,
      long sent,
      long answered,
      Outcome outcome,
      long version)
      implements Event {}

  /** A saved append was sent again under its name, and succeeded. */
  record AnsweredAgain(String client, int node, String request, long at, String first, String again)
      implements Event {}

  /**
   * An answer to a SELECT of one list.
   *
   * @param isFresh whether it must hold every write that was acknowledged before it was sent
   * @param added each different run of cells that its rows had in the added columns
   */
  record ListRead(
      int node,
      ListTable table,
      long list,
      boolean isFresh,
      long sent,
      long answered,
      long version,
      List<Long> items,
      List<List<Long>> added)
      implements Event {}

  /** A follower of the keyed lists was given this new row. */
  record ListChange(Way way, long list, long at, long version, List<Long> items) implements Event {}

  /** An ALTER TABLE has returned. It added the column whose place and default are this number. */
  record Altered(ListTable table, int column, long at) implements Event {}

  /** An error for a request that was good. */
  record Failure(String client, int node, String doing, long at, String state, String message)
      implements Event {}

  /**
   * A fault that has been applied and undone.
   *
   * @param mustRideOut whether it left enough nodes to go on, and was kept up until they did, or
   *     had had ample time to
   * @param cutOff the nodes that could reach no majority from its start to its end
   */
  record Fault(String what, long start, long end, boolean mustRideOut, List<Integer> cutOff)
      implements Event {}

  /** Something that breaks a promise by itself, such as a node's crash. */
  record Breach(Promise promise, long at, String what) implements Event {}
}
