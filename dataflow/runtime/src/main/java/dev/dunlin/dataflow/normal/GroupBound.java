package dev.dunlin.dataflow.normal;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.RelCodec;
import java.util.List;

/**
 * What a group of one aggregate behind a {@link Step.HavingPrefilter} must reach before any view
 * shows it.
 *
 * @param conditions the aggregate's filter, over the threshold's input
 * @param strideMicros the length of its windows, which divides that of the threshold's
 * @param totals a group may show if it reaches any of these
 */
public record GroupBound(
    int aggregate, List<Expr> conditions, long strideMicros, List<Total> totals) {
  /**
   * The sum of a column's positive values, the number of its distinct values, or the number of
   * rows. That is at least the result of the aggregate's {@code call}.
   */
  public record Total(int call, int column, boolean isDistinct, long least) {
    /** In place of a column, for the number of rows. */
    public static final int ROWS = -1;

    /** Values and bounds are cut to this, so that the totals of small groups cannot overflow. */
    public static final long MAX = 1L << 53;
  }

  static GroupBound read(WireReader in) {
    return new GroupBound(
        in.readInt(),
        RelCodec.readExpressions(in),
        in.readLong(),
        in.readList(from ->
            new Total(from.readInt(), from.readInt(), from.readBoolean(), from.readLong())));
  }

  void write(WireWriter out) {
    RelCodec.writeExpressions(conditions, out.writeInt(aggregate));
    out.writeLong(strideMicros)
        .writeList(
            totals,
            (total, to) ->
                to.writeInt(total.call())
                    .writeInt(total.column())
                    .writeBoolean(total.isDistinct())
                    .writeLong(total.least()));
  }
}
