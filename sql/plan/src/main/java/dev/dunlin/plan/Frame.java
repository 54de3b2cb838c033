package dev.dunlin.plan;

import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The rows of its partition that a row's window function reads. Both edges are included. */
public record Frame(Edge start, Edge end) {
  public static final Edge UNBOUNDED = new Unbounded();
  public static final Edge PEERS = new Peers();
  public static final Frame WHOLE = new Frame(UNBOUNDED, UNBOUNDED);

  /** Where a frame starts or ends. */
  public sealed interface Edge {}

  /** The partition's own start or end. */
  public record Unbounded() implements Edge {}

  /** The first or last of the rows that tie with the current one. */
  public record Peers() implements Edge {}

  /** So many rows after the current one, or before it if negative. */
  public record Rows(long offset) implements Edge {}

  /**
   * Where {@code key} reaches the current row's {@code limit}. The key sorts as the last term of
   * the order does, and both are held alike. A NULL key has its peers for a frame.
   *
   * @param following which way the limit lies. One that overflows is past every value that way
   * @param slack how far a later row's limit may be behind an earlier one's, in microseconds. A
   *     month before 31 March at 01:00 is earlier than a month before 30 March at 23:00
   */
  public record Range(Expr key, Expr limit, boolean following, long slack) implements Edge {}

  /** Whether equal rows can have different frames. */
  public boolean countsRows() {
    return start instanceof Rows || end instanceof Rows;
  }

  /** The expressions that the edges read. */
  public List<Expr> expressions() {
    return Stream.of(start, end)
        .flatMap(
            edge -> edge instanceof Range range ? Stream.of(range.key, range.limit) : Stream.of())
        .toList();
  }

  public Frame map(UnaryOperator<Expr> change) {
    return new Frame(map(start, change), map(end, change));
  }

  private static Edge map(Edge edge, UnaryOperator<Expr> change) {
    return edge instanceof Range range
        ? new Range(
            change.apply(range.key), change.apply(range.limit), range.following, range.slack)
        : edge;
  }
}
