package dev.dunlin.serve.session;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which of its table's columns a RETURNING reads. A repeat's answer is worked out from the rows
 * that the first try has left, so its names must stand for the columns and functions that they did
 * then.
 *
 * @param width how many columns the table has
 * @param functionsHash of the texts of the users' functions that it calls
 */
record ReturnedColumns(int width, List<Expr> outputs, long functionsHash) {
  static final ReturnedColumns NONE = new ReturnedColumns(0, List.of(), 0);

  /** What a first try logs of them. */
  record Digest(int width, long hash) {
    void write(WireWriter out) {
      out.writeInt(width).writeLong(hash);
    }

    static Digest read(WireReader in) {
      return new Digest(in.readInt(), in.readLong());
    }
  }

  static ReturnedColumns of(Statement.Write write, long functionsHash) {
    return write
        .returning()
        .map(returning ->
            new ReturnedColumns(write.table().fields().size(), returning.columns(), functionsHash))
        .orElse(NONE);
  }

  Digest digest() {
    return new Digest(width, hashBelow(width));
  }

  /** A star may have come to cover further columns. */
  boolean differFrom(Digest first) {
    return hashBelow(Math.min(width, first.width())) != first.hash();
  }

  static SqlException changed() {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN,
        "the write is saved, but its RETURNING stood for other columns or functions at the first try");
  }

  private IntStream places() {
    return outputs.stream().flatMapToInt(ReturnedColumns::placesIn).filter(place -> place < width);
  }

  private long hashBelow(int end) {
    return places()
        .filter(place -> place < end)
        .mapToLong(place -> place + 1L)
        .reduce(
            outputs.stream().allMatch(Expr.Input.class::isInstance) ? 0 : functionsHash,
            Hashing::combine);
  }

  private static IntStream placesIn(Expr expr) {
    return switch (expr) {
      case Expr.Input input -> IntStream.of(input.index());
      case Expr.Call call -> call.arguments().stream().flatMapToInt(ReturnedColumns::placesIn);
      default -> IntStream.empty();
    };
  }
}
