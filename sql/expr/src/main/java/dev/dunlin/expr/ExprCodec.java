package dev.dunlin.expr;

import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** The binary form of an expression. Whatever holds it carries the format's version. */
public final class ExprCodec {
  /** Deeper than any expression that a statement may hold, and well within a thread's stack. */
  private static final int DEPTH_MAX = 1000;

  private static final String TOO_DEEP = "an expression is nested too deeply";

  private static final byte INPUT = 0;
  private static final byte LITERAL = 1;
  private static final byte CALL = 2;
  private static final byte PARAMETER = 3;
  private static final byte READ_VERSION = 4;
  private static final byte VERSION_TIME = 5;

  private ExprCodec() {}

  /** It refuses what {@link #read} would, since a logged command must be readable. */
  public static void write(Expr expression, WireWriter out) {
    write(expression, out, 0);
  }

  private static void write(Expr expression, WireWriter out, int depth) {
    if (depth > DEPTH_MAX) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, TOO_DEEP);
    }
    expression.type().write(out);
    switch (expression) {
      case Expr.Input input -> out.writeByte(INPUT).writeInt(input.index());
      case Expr.Literal literal -> BatchCodec.writeCell(literal.cell(), out.writeByte(LITERAL));
      case Expr.Call call ->
          out.writeByte(CALL)
              .writeString(call.function())
              .writeList(call.arguments(), (argument, to) -> write(argument, to, depth + 1));
      case Expr.Parameter parameter -> out.writeByte(PARAMETER).writeInt(parameter.index());
      case Expr.ReadVersion _ -> out.writeByte(READ_VERSION);
      case Expr.TableHorizon _ -> throw new IllegalArgumentException("a horizon has no value yet");
      case Expr.VersionTime _ -> out.writeByte(VERSION_TIME);
    }
  }

  public static Expr read(WireReader in) {
    return read(in, 0);
  }

  private static Expr read(WireReader in, int depth) {
    if (depth > DEPTH_MAX) {
      throw new MalformedException(TOO_DEEP);
    }
    Type type = Type.read(in);
    byte tag = in.readByte();
    return switch (tag) {
      case INPUT -> new Expr.Input(in.readInt(), type);
      case LITERAL -> new Expr.Literal(type, BatchCodec.readCell(in));
      case CALL -> new Expr.Call(in.readString(), in.readList(rest -> read(rest, depth + 1)), type);
      case PARAMETER -> new Expr.Parameter(in.readInt(), type);
      case READ_VERSION -> new Expr.ReadVersion();
      case VERSION_TIME -> new Expr.VersionTime();
      default -> throw new MalformedException("unknown kind of expression " + tag);
    };
  }
}
