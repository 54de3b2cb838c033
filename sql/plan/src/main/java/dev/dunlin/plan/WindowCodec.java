package dev.dunlin.plan;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprCodec;

/** The binary form of window functions, as a part of {@link RelCodec}. */
final class WindowCodec {
  private static final byte UNBOUNDED = 1;
  private static final byte PEERS = 2;
  private static final byte ROWS = 3;
  private static final byte RANGE = 4;

  private WindowCodec() {}

  static void write(WindowCall call, WireWriter out) {
    ExprCodec.write(call.argument(), out.writeEnum(call.kind()));
    writeEdge(call.frame().start(), out);
    writeEdge(call.frame().end(), out);
    call.type().write(out);
    out.writeLong(call.gap());
    if (call.nth() instanceof WindowCall.Nth(Expr counts, int place)) {
      ExprCodec.write(counts, out);
      out.writeLong(place);
    }
  }

  static WindowCall read(WireReader in) {
    WindowCall.Kind kind = in.readEnum(WindowCall.Kind.class);
    return new WindowCall(
        kind,
        ExprCodec.read(in),
        new Frame(readEdge(in), readEdge(in)),
        Type.read(in),
        in.readLong(),
        kind == WindowCall.Kind.NTH
            ? new WindowCall.Nth(ExprCodec.read(in), (int) in.readLong())
            : null);
  }

  private static void writeEdge(Frame.Edge edge, WireWriter out) {
    switch (edge) {
      case Frame.Unbounded _ -> out.writeByte(UNBOUNDED);
      case Frame.Peers _ -> out.writeByte(PEERS);
      case Frame.Rows rows -> out.writeByte(ROWS).writeLong(rows.offset());
      case Frame.Range range -> {
        ExprCodec.write(range.key(), out.writeByte(RANGE));
        ExprCodec.write(range.limit(), out);
        out.writeBoolean(range.following()).writeLong(range.slack());
      }
    }
  }

  private static Frame.Edge readEdge(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case UNBOUNDED -> Frame.UNBOUNDED;
      case PEERS -> Frame.PEERS;
      case ROWS -> new Frame.Rows(in.readLong());
      case RANGE ->
          new Frame.Range(ExprCodec.read(in), ExprCodec.read(in), in.readBoolean(), in.readLong());
      default -> throw new MalformedException("unknown edge of a frame " + tag);
    };
  }
}
