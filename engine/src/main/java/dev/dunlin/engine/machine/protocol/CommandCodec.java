package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command.Build;
import dev.dunlin.engine.machine.protocol.Command.CatalogSnapshot;
import dev.dunlin.engine.machine.protocol.Command.Claim;
import dev.dunlin.engine.machine.protocol.Command.Clock;
import dev.dunlin.engine.machine.protocol.Command.Cut;
import dev.dunlin.engine.machine.protocol.Command.Decide;
import dev.dunlin.engine.machine.protocol.Command.Define;
import dev.dunlin.engine.machine.protocol.Command.Forget;
import dev.dunlin.engine.machine.protocol.Command.Guard;
import dev.dunlin.engine.machine.protocol.Command.Horizon;
import dev.dunlin.engine.machine.protocol.Command.Interest;
import dev.dunlin.engine.machine.protocol.Command.Load;
import dev.dunlin.engine.machine.protocol.Command.OfPiece;
import dev.dunlin.engine.machine.protocol.Command.Prepare;
import dev.dunlin.engine.machine.protocol.Command.Refusal;
import dev.dunlin.engine.machine.protocol.Command.Register;
import dev.dunlin.engine.machine.protocol.Command.Renumber;
import dev.dunlin.engine.machine.protocol.Command.Report;
import dev.dunlin.engine.machine.protocol.Command.RestartHorizon;
import dev.dunlin.engine.machine.protocol.Command.RoutedWrites;
import dev.dunlin.engine.machine.protocol.Command.Seal;
import dev.dunlin.engine.machine.protocol.Command.Settle;
import dev.dunlin.engine.machine.protocol.Command.StagedWrite;
import dev.dunlin.engine.machine.protocol.Command.Tick;
import dev.dunlin.engine.machine.protocol.Command.Upgrade;
import dev.dunlin.engine.machine.protocol.Command.Watch;
import dev.dunlin.engine.machine.protocol.Command.Write;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.MutationCodec;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The bytes of each {@link Command}, as logs store them. */
final class CommandCodec {
  private CommandCodec() {}

  static byte[] encode(Command command) {
    WireWriter out =
        new WireWriter(
            command instanceof Write write
                ? (int) (write.mutation().rows().estimatedBytes() / 2)
                : 128);
    switch (command) {
      case Write write -> {
        write
            .id()
            .write(
                out.writeByte(Command.WRITE)
                    .writeInt(write.gateway().number())
                    .writeLong(write.ticket()));
        out.writeInt(write.from())
            .writeInt(write.to())
            .writeInt(write.shard().number())
            .writeInt(write.table().number())
            .writeByte(write.report().code());
        if (write.report() == Report.COLUMNS) {
          out.writeInts(write.unreturned());
        }
        MutationCodec.write(write.mutation(), out);
      }
      case Refusal refusal -> {
        out.writeByte(Command.REFUSAL)
            .writeInt(refusal.gateway().number())
            .writeLong(refusal.ticket());
        refusal.id().write(out);
        refusal.error().write(out.writeInt(refusal.shard().number()));
      }
      case Register register -> {
        out.writeByte(Command.REGISTER)
            .writeInt(register.gateway().number())
            .writeLong(register.ticket());
        register.id().write(out);
        out.writeInt(register.shard().number()).writeBytes(register.description().array());
      }
      case Claim claim -> {
        out.writeByte(Command.CLAIM).writeInt(claim.gateway().number()).writeLong(claim.ticket());
        claim.id().write(out);
        out.writeInt(claim.shard().number()).writeLong(claim.token());
      }
      case Prepare(long ticket, long attempt, long epoch, OptionalLong token, OfPiece piece) -> {
        return Prepare.encode(ticket, attempt, epoch, token, piece.encode()).array();
      }
      case StagedWrite(RelationId stage, Write piece) -> {
        return StagedWrite.encode(stage, piece.encode()).array();
      }
      case Seal seal -> {
        out.writeByte(Command.SEAL).writeInt(seal.gateway().number()).writeLong(seal.ticket());
        seal.id().write(out);
        out.writeInt(seal.shard().number())
            .writeList(seal.stages(), (stage, to) -> to.writeInt(stage.number()))
            .writeList(seal.targets(), (table, to) -> to.writeInt(table.number()));
      }
      case Guard guard -> {
        out.writeByte(Command.GUARD).writeInt(guard.gateway().number()).writeLong(guard.ticket());
        guard.id().write(out);
        out.writeInt(guard.shard().number())
            .writeInt(guard.table().number())
            .writeLong(guard.readEpoch())
            .writeList(guard.stages(), RelationId::write);
      }
      case Load load ->
          load.block()
              .write(
                  out.writeByte(Command.LOAD)
                      .writeInt(load.gateway().number())
                      .writeLong(load.ticket())
                      .writeInt(load.shard().number())
                      .writeLong(load.backup()));
      case Decide decide ->
          out.writeByte(Command.DECIDE)
              .writeLong(decide.attempt())
              .writeLong(decide.epoch())
              .writeLong(decide.since())
              .writeList(decide.rivals(), (rival, to) -> to.writeLong(rival))
              .writeList(
                  decide.definition().stream().toList(), (define, to) -> writeDefine(define, to));
      case Define define -> writeDefine(define, out.writeByte(Command.DEFINE));
      case Forget forget ->
          out.writeByte(forget.spills() ? Command.FORGET : Command.FORMAT_5_FORGET)
              .writeLong(forget.through())
              .writeInt(forget.producersMax())
              .writeLong(forget.arc().from())
              .writeLong(forget.arc().to());
      case RoutedWrites routed ->
          out.writeByte(Command.ROUTED_WRITES)
              .writeInt(routed.shard().number())
              .writeList(routed.tables(), RoutedRows::write);
      case Command.Forward forward ->
          out.writeByte(Command.FORWARD)
              .writeLong(forward.point())
              .writeInts(forward.shards().stream().map(ShardId::number).toList())
              .writeLong(forward.time().earliestMicros())
              .writeLong(forward.time().latestMicros())
              .writeList(forward.tables(), RoutedRows::write)
              .writeList(forward.keys(), (key, to) -> to.writeInts(key));
      case Command.Decline decline ->
          out.writeByte(Command.DECLINE)
              .writeBoolean(decline.isOfAll())
              .writeMap(
                  new TreeMap<>(decline.rowBytesMin()),
                  RelationId::write,
                  (bytes, to) -> to.writeLong(bytes));
      case Cut _ -> out.writeByte(Command.CUT);
      case CatalogSnapshot _ -> out.writeByte(Command.RECAP);
      case Horizon horizon -> {
        boolean isBehind =
            horizon.micros() != horizon.startMicros() || horizon.micros() != horizon.leftMicros();
        horizon.table().write(out.writeByte(isBehind ? Command.HORIZON_BEHIND : Command.HORIZON));
        out.writeLong(horizon.micros())
            .writeLong(horizon.retentionMicros())
            .writeLong(horizon.now().earliestMicros())
            .writeLong(horizon.now().latestMicros())
            .writeBoolean(horizon.isDraining());
        if (isBehind) {
          out.writeLong(horizon.startMicros()).writeLong(horizon.leftMicros());
        }
      }
      case RestartHorizon restart -> restart.table().write(out.writeByte(Command.RESTART_HORIZON));
      case Clock clock ->
          out.writeByte(clock.isRestart() ? Command.CLOCK_RESTART : Command.CLOCK)
              .writeLong(clock.micros());
      case Settle settle ->
          out.writeByte(Command.SETTLE).writeLong(settle.ticket()).writeLong(settle.sinceVersion());
      case Upgrade upgrade -> upgrade.level().write(out.writeByte(Command.UPGRADE));
      case Renumber renumber ->
          out.writeByte(Command.RENUMBER)
              .writeLong(renumber.roster())
              .writeLong(renumber.lastSharedEpoch())
              .writeLong(renumber.firstVersion());
      case Build build -> build.order().write(out.writeByte(Command.BUILD));
      case Tick tick ->
          out.writeByte(Command.TICK)
              .writeLong(tick.time().earliestMicros())
              .writeLong(tick.time().latestMicros())
              .writeList(tick.slices(), (slice, to) -> ((Slice.OnArc) slice).write(to));
      case Watch watch ->
          out.writeByte(Command.WATCH)
              .writeInt(watch.node().number())
              .writeLong(watch.ticket())
              .writeInt(watch.relation().number())
              .writeEnum(watch.interest());
    }
    return out.toBytes();
  }

  private static void writeDefine(Define define, WireWriter out) {
    out.writeLong(define.ticket()).writeLong(define.author());
    if (define.micros() != 0) {
      out.writeByte(DefinitionCodec.DATED).writeLong(define.micros());
    }
    DefinitionCodec.write(define.definition(), out);
  }

  private static Define readDefine(WireReader in) {
    long ticket = in.readLong();
    long author = in.readLong();
    long micros = 0;
    if (in.fork().readByte() == DefinitionCodec.DATED) {
      var _ = in.readByte();
      micros = in.readLong();
    }
    return new Define(ticket, author, micros, DefinitionCodec.read(in));
  }

  private static Write readWrite(WireReader in) {
    NodeId gateway = new NodeId(in.readInt());
    long ticket = in.readLong();
    WriteId id = WriteId.read(in);
    int from = in.readInt();
    int to = in.readInt();
    ShardId shard = new ShardId(in.readInt());
    RelationId table = new RelationId(in.readInt());
    Report report = Report.read(in);
    List<Integer> unreturned = report == Report.COLUMNS ? in.readInts() : List.of();
    return new Write(
        gateway, ticket, id, from, to, shard, table, report, unreturned, MutationCodec.read(in));
  }

  /** Reads the command within another, which has one of these tags. */
  private static OfPiece readInner(WireReader in, Byte... tags) {
    byte tag = in.fork().readByte();
    if (!List.of(tags).contains(tag)) {
      throw new MalformedException("a command of kind " + tag + " cannot be within that one");
    }
    return (OfPiece) read(in);
  }

  static Command read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case Command.WRITE, Command.FORMAT_4_WRITE -> readWrite(in);
      case Command.REFUSAL ->
          new Refusal(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              new ShardId(in.readInt()),
              SqlException.read(in));
      case Command.REGISTER ->
          new Register(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              new ShardId(in.readInt()),
              new Bytes(in.readBytes()));
      case Command.CLAIM ->
          new Claim(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              new ShardId(in.readInt()),
              in.readLong());
      case Command.PREPARE ->
          new Prepare(
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readBoolean() ? OptionalLong.of(in.readLong()) : OptionalLong.empty(),
              readInner(in, Command.WRITE, Command.REGISTER, Command.SEAL, Command.GUARD));
      case Command.STAGE ->
          new StagedWrite(new RelationId(in.readInt()), (Write) readInner(in, Command.WRITE));
      case Command.SEAL ->
          new Seal(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              new ShardId(in.readInt()),
              in.readList(from -> new RelationId(from.readInt())),
              in.readList(from -> new RelationId(from.readInt())));
      case Command.GUARD ->
          new Guard(
              new NodeId(in.readInt()),
              in.readLong(),
              WriteId.read(in),
              new ShardId(in.readInt()),
              new RelationId(in.readInt()),
              in.readLong(),
              in.readList(RelationId::read));
      case Command.LOAD ->
          new Load(
              new NodeId(in.readInt()),
              in.readLong(),
              new ShardId(in.readInt()),
              in.readLong(),
              BackupBlock.read(in));
      case Command.DECIDE ->
          new Decide(
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readList(WireReader::readLong),
              in.readList(CommandCodec::readDefine).stream().findFirst());
      case Command.DEFINE -> readDefine(in);
      case Command.FORGET, Command.FORMAT_5_FORGET ->
          new Forget(
              in.readLong(),
              in.readInt(),
              new Arc(in.readLong(), in.readLong()),
              tag == Command.FORGET);
      case Command.FORMAT_4_FORGET -> new Forget(in.readLong(), in.readInt(), Arc.WHOLE, false);
      case Command.ROUTED_WRITES ->
          new RoutedWrites(new ShardId(in.readInt()), in.readList(RoutedRows::read));
      case Command.FORWARD ->
          new Command.Forward(
              in.readLong(),
              in.readInts().stream().map(ShardId::new).toList(),
              new ClusterTime(in.readLong(), in.readLong()),
              in.readList(RoutedRows::read),
              in.readList(WireReader::readInts));
      case Command.DECLINE ->
          new Command.Decline(in.readBoolean(), in.readMap(RelationId::read, WireReader::readLong));
      case Command.CUT -> new Cut();
      case Command.HORIZON -> readHorizon(in, false);
      case Command.HORIZON_BEHIND -> readHorizon(in, true);
      case Command.RESTART_HORIZON -> new RestartHorizon(RelationId.read(in));
      case Command.CLOCK -> new Clock(in.readLong());
      case Command.CLOCK_RESTART -> new Clock(in.readLong(), true);
      case Command.RECAP -> new CatalogSnapshot();
      case Command.UPGRADE -> new Upgrade(Level.read(in));
      case Command.SETTLE -> new Settle(in.readLong(), in.readLong());
      case Command.RENUMBER -> new Renumber(in.readLong(), in.readLong(), in.readLong());
      case Command.BUILD -> new Build(BuildOrder.read(in));
      case Command.TICK, Command.FORMAT_4_TICK ->
          new Tick(
              new ClusterTime(in.readLong(), in.readLong()),
              tag == Command.TICK
                  ? in.readList(Slice.OnArc::read)
                  : in.readList(Slice.Oldest::read));

      case Command.WATCH ->
          new Watch(
              new NodeId(in.readInt()),
              in.readLong(),
              new RelationId(in.readInt()),
              in.readEnum(Interest.class));
      default -> throw new MalformedException("unknown kind of command " + tag);
    };
  }

  private static Horizon readHorizon(WireReader in, boolean isBehind) {
    RelationId table = RelationId.read(in);
    long micros = in.readLong();
    return new Horizon(
        table,
        micros,
        in.readLong(),
        new ClusterTime(in.readLong(), in.readLong()),
        in.readBoolean(),
        isBehind ? in.readLong() : micros,
        isBehind ? in.readLong() : micros);
  }
}
