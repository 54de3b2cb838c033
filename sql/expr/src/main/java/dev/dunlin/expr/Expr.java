package dev.dunlin.expr;

import dev.dunlin.core.Type;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression over the columns of one row. Expressions are values: two that are equal
 * compute the same, which is how queries come to share work.
 */
public sealed interface Expr {
  Type type();

  /** A column of the input, counted from 0. */
  record Input(int index, Type type) implements Expr {
    public Input {
      type = type.ofValues();
    }
  }

  /** A constant: a boxed cell (see {@link Type}), or null for NULL. */
  record Literal(Type type, @Nullable Object cell) implements Expr {
    public Literal {
      type = type.ofValues();
    }
  }

  /**
   * A function, operator or cast, with its arguments already of the types that it takes. {@link
   * Ops} names those that planners look for.
   */
  record Call(String function, List<Expr> arguments, Type type) implements Expr {}

  /** A statement's parameter, counted from 0. It appears only while a statement is described. */
  record Parameter(int index, Type type) implements Expr {}

  /** The version that a one-off query reads. The engine replaces it before the query runs. */
  record ReadVersion() implements Expr {
    @Override
    public Type type() {
      return Type.BIGINT;
    }
  }

  /**
   * The logged time of a version, which is {@code now()} in a materialized view. The engine
   * replaces it before anything is computed.
   */
  record VersionTime() implements Expr {
    @Override
    public Type type() {
      return Type.TIMESTAMPTZ;
    }
  }

  /**
   * The horizon of the table with this number, or else the start of its retention, at the version
   * that a query reads.
   */
  record TableHorizon(int table, boolean isStart, Type type) implements Expr {}

  /** This expression with each leaf, which is anything but a call, replaced. */
  default Expr mapLeaves(UnaryOperator<Expr> change) {
    if (this instanceof Call call) {
      return new Call(
          call.function(),
          call.arguments().stream().map(argument -> argument.mapLeaves(change)).toList(),
          call.type());
    }
    return change.apply(this);
  }

  /** This expression over a projection's input, given that projection's columns. */
  default Expr through(List<Expr> projection) {
    return mapLeaves(leaf -> leaf instanceof Input input ? projection.get(input.index()) : leaf);
  }

  /** This expression over a row that has gained, or lost, columns at its front. */
  default Expr shifted(int by) {
    return mapLeaves(
        leaf -> leaf instanceof Input(int index, Type type) ? new Input(index + by, type) : leaf);
  }

  /** The input columns that this expression reads. */
  default BitSet inputs() {
    BitSet read = new BitSet();
    addInputsTo(read);
    return read;
  }

  private void addInputsTo(BitSet read) {
    if (this instanceof Input input) {
      read.set(input.index());
    } else if (this instanceof Call call) {
      for (Expr argument : call.arguments()) {
        argument.addInputsTo(read);
      }
    }
  }
}
