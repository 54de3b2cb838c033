package dev.dunlin.engine.message;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.MutationCodec;
import dev.dunlin.store.Age;
import java.util.List;

/**
 * What a shard's log holds. Commands are logged first and judged afterwards, the same way on every
 * replay.
 */
public sealed interface Command {
  byte WRITE = 1;
  byte DEFINE = 2;
  byte WATCH = 3;
  byte CUT = 5;
  byte REFUSAL = 4;
  byte TICK = 20;

  /** A command that settles one piece of a write, unless an earlier one has. Its shard answers. */
  sealed interface OfPiece extends Command {
    NodeId gateway();

    long ticket();

    WriteId id();

    int slice();
  }

  /**
   * One shard's piece of a write.
   *
   * @param ticket tells the gateway which piece an answer is for
   * @param slice counts this write's pieces on this shard
   */
  record Write(
      NodeId gateway,
      long ticket,
      WriteId id,
      int slice,
      RelationId table,
      boolean returning,
      Mutation mutation)
      implements OfPiece {}

  /** A piece has failed its trial. Once this is logged, no copy of the piece can be applied. */
  record Refusal(NodeId gateway, long ticket, WriteId id, int slice, SqlException error)
      implements OfPiece {}

  /**
   * Tells one shard the cluster's time, by which it judges the age of rows from now on, and has it
   * remove the rows of these slices that are past their retention.
   */
  record Tick(long clockMicros, List<Slice> slices) implements Command {}

  /** A table's oldest rows and tombstones, named by where they end. */
  record Slice(RelationId table, Age rowsEnd, Age tombstonesEnd) {
    void write(WireWriter out) {
      rowsEnd.write(out.writeInt(table.number()));
      tombstonesEnd.write(out);
    }

    static Slice read(WireReader in) {
      return new Slice(new RelationId(in.readInt()), Age.read(in), Age.read(in));
    }
  }

  /** Makes the next epoch end a checkpoint on every shard. It travels as a notice does. */
  record Cut() implements Command {}

  /**
   * A change to the rules, which every node applies. It travels with the word that its epoch has
   * closed.
   */
  sealed interface Notice extends Command {}

  /** A change to the catalog. One ticket counts once. */
  record Define(long ticket, Definition definition) implements Notice {}

  /** What one node wants of a relation's changes. */
  record Watch(NodeId node, long ticket, RelationId relation, Interest interest)
      implements Notice {}

  /** PUSH sends changes to the node and keeps them for those who resume. KEEP only keeps them. */
  enum Interest {
    PUSH,
    KEEP,
    NONE
  }

  static boolean isOfPiece(byte[] encoded) {
    return encoded[0] == WRITE || encoded[0] == REFUSAL;
  }

  static boolean isTick(byte[] encoded) {
    return encoded[0] == TICK;
  }

  static boolean isCut(byte[] encoded) {
    return encoded[0] == CUT;
  }

  default byte[] encode() {
    WireWriter out =
        new WireWriter(
            this instanceof Write write
                ? (int) (write.mutation().rows().estimatedBytes() / 2)
                : 128);
    switch (this) {
      case Write write -> {
        write
            .id()
            .write(
                out.writeByte(WRITE).writeInt(write.gateway().number()).writeLong(write.ticket()));
        out.writeInt(write.slice())
            .writeInt(write.table().number())
            .writeBoolean(write.returning());
        MutationCodec.write(write.mutation(), out);
      }
      case Refusal refusal -> {
        out.writeByte(REFUSAL).writeInt(refusal.gateway().number()).writeLong(refusal.ticket());
        refusal.id().write(out);
        refusal.error().write(out.writeInt(refusal.slice()));
      }
      case Define define ->
          DefinitionCodec.write(
              define.definition(), out.writeByte(DEFINE).writeLong(define.ticket()));
      case Cut _ -> out.writeByte(CUT);
      case Tick tick ->
          out.writeByte(TICK).writeLong(tick.clockMicros()).writeList(tick.slices(), Slice::write);
      case Watch watch ->
          out.writeByte(WATCH)
              .writeInt(watch.node().number())
              .writeLong(watch.ticket())
              .writeInt(watch.relation().number())
              .writeEnum(watch.interest());
    }
    return out.toBytes();
  }

  static Command decode(byte[] encoded) {
    WireReader in = new WireReader(encoded);
    byte tag = in.readByte();
    return switch (tag) {
      case WRITE ->
          new Write(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              in.readInt(),
              new RelationId(in.readInt()),
              in.readBoolean(),
              MutationCodec.read(in));
      case REFUSAL ->
          new Refusal(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              in.readInt(),
              SqlException.read(in));
      case DEFINE -> new Define(in.readLong(), DefinitionCodec.read(in));
      case CUT -> new Cut();
      case TICK -> new Tick(in.readLong(), in.readList(Slice::read));
      case WATCH ->
          new Watch(
              new NodeId(in.readInt()),
              in.readLong(),
              new RelationId(in.readInt()),
              in.readEnum(Interest.class));
      default -> throw new MalformedException("unknown kind of command " + tag);
    };
  }
}
