package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.ExprCodec;
import java.util.OptionalLong;

/** The logged form of mutations. */
public final class MutationCodec {
  private static final byte PUT = 1;
  private static final byte INSERT = 2;
  private static final byte UPSERT = 3;
  private static final byte UPDATE = 4;
  private static final byte DELETE = 5;
  private static final byte SOURCED = 6;
  private static final byte CHECKED_PUT = 7;
  private static final byte MERGED_PUT = 8;
  private static final byte SOURCED_WINS_TIES = 9;
  private static final byte GUARDED_SOURCED = 10;
  private static final byte STAMPED_SOURCED = 11;
  private static final byte COMPARE_AND_SET = 16;
  private static final byte JOINED_DELETE = 24;
  private static final byte NUMBERED_INSERT = 25;
  private static final byte ORDERED_SOURCED = 119;
  private static final byte ORDERED_STAMPED_SOURCED = 120;

  private MutationCodec() {}

  public static void write(Mutation mutation, WireWriter out) {
    BatchCodec.write(mutation.rows(), out);
    switch (mutation) {
      case Mutation.Put put ->
          out.writeByte(
              switch (put.omissions()) {
                case NONE -> PUT;
                case CHECKED -> CHECKED_PUT;
                case MERGED -> MERGED_PUT;
              });
      case Mutation.CompareAndSet _ -> out.writeByte(COMPARE_AND_SET);
      case Mutation.Sourced sourced when sourced.settledVersion().isPresent() ->
          out.writeByte(sourced.beatsTombstones() ? ORDERED_STAMPED_SOURCED : STAMPED_SOURCED)
              .writeInt(sourced.source())
              .writeBoolean(sourced.passes())
              .writeBoolean(sourced.winsTies())
              .writeBoolean(sourced.isGuarded())
              .writeLong(sourced.settledVersion().getAsLong());
      case Mutation.Sourced sourced when sourced.beatsTombstones() ->
          out.writeByte(ORDERED_SOURCED)
              .writeInt(sourced.source())
              .writeBoolean(sourced.passes())
              .writeBoolean(sourced.isGuarded());
      case Mutation.Sourced sourced when sourced.isGuarded() ->
          out.writeByte(GUARDED_SOURCED)
              .writeInt(sourced.source())
              .writeBoolean(sourced.passes())
              .writeBoolean(sourced.winsTies());
      case Mutation.Sourced sourced ->
          out.writeByte(sourced.winsTies() ? SOURCED_WINS_TIES : SOURCED)
              .writeInt(sourced.source())
              .writeBoolean(sourced.passes());
      case Mutation.Insert insert when !insert.generated().isEmpty() ->
          out.writeByte(NUMBERED_INSERT)
              .writeList(
                  insert.generated(),
                  (run, to) ->
                      to.writeInt(run.column())
                          .writeLong(run.first())
                          .writeLong(run.last())
                          .writeLong(run.increment()));
      case Mutation.Insert insert -> out.writeByte(INSERT).writeBoolean(insert.skipConflicts());
      case Mutation.Upsert upsert -> {
        ExprCodec.write(upsert.condition(), out.writeByte(UPSERT));
        RelCodec.writeExpressions(upsert.newRow(), out);
      }
      case Mutation.Update update -> {
        ExprCodec.write(update.condition(), out.writeByte(UPDATE));
        RelCodec.writeExpressions(update.newRow(), out);
      }
      case Mutation.Delete delete ->
          ExprCodec.write(
              delete.condition(),
              delete.argumentCount() == 0
                  ? out.writeByte(DELETE)
                  : out.writeByte(JOINED_DELETE).writeInt(delete.argumentCount()));
    }
  }

  public static Mutation read(WireReader in) {
    Batch rows = BatchCodec.read(in);
    byte tag = in.readByte();
    return switch (tag) {
      case PUT -> new Mutation.Put(rows);
      case CHECKED_PUT -> new Mutation.Put(rows, Mutation.Put.Omissions.CHECKED);
      case MERGED_PUT -> new Mutation.Put(rows, Mutation.Put.Omissions.MERGED);
      case COMPARE_AND_SET -> new Mutation.CompareAndSet(rows);
      case SOURCED, SOURCED_WINS_TIES ->
          new Mutation.Sourced(rows, in.readInt(), in.readBoolean(), tag == SOURCED_WINS_TIES);
      case GUARDED_SOURCED ->
          new Mutation.Sourced(rows, in.readInt(), in.readBoolean(), in.readBoolean(), true);
      case ORDERED_SOURCED ->
          new Mutation.Sourced(
              rows,
              in.readInt(),
              in.readBoolean(),
              true,
              in.readBoolean(),
              OptionalLong.empty(),
              true);
      case STAMPED_SOURCED, ORDERED_STAMPED_SOURCED ->
          new Mutation.Sourced(
              rows,
              in.readInt(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              OptionalLong.of(in.readLong()),
              tag == ORDERED_STAMPED_SOURCED);
      case INSERT -> new Mutation.Insert(rows, in.readBoolean());
      case NUMBERED_INSERT ->
          new Mutation.Insert(
              rows,
              false,
              in.readList(from ->
                  new Mutation.Insert.Numbers(
                      from.readInt(), from.readLong(), from.readLong(), from.readLong())));
      case UPSERT -> new Mutation.Upsert(rows, ExprCodec.read(in), RelCodec.readExpressions(in));
      case UPDATE -> new Mutation.Update(rows, ExprCodec.read(in), RelCodec.readExpressions(in));
      case DELETE -> new Mutation.Delete(rows, ExprCodec.read(in));
      case JOINED_DELETE -> {
        int argumentCount = in.readInt();
        yield new Mutation.Delete(rows, ExprCodec.read(in), argumentCount);
      }
      default -> throw new MalformedException("unknown kind of mutation " + tag);
    };
  }
}
