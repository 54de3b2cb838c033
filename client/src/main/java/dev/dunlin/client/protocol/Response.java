package dev.dunlin.client.protocol;

import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What a node answers. A frame holds the request's call number and then the response. */
public sealed interface Response {
  /** Ends a call. As call 0, it ends the connection. */
  record Failed(SqlException error) implements Response {}

  /** Answers a {@link Request.LogIn}. */
  record Challenge(String text) implements Response {}

  record Status(NodeInfo node) implements Response {}

  /**
   * Also sent unasked, as call 0, while a request is slow to arrive.
   *
   * @param cluster its id, or 0 if the ping did not ask or the node has none yet
   */
  record Pong(boolean ready, long rosterNumber, long version, long cluster) implements Response {
    public Pong(boolean ready, long rosterNumber, long version) {
      this(ready, rosterNumber, version, 0);
    }
  }

  record Level(int number) implements Response {}

  record Described(RelationInfo relation) implements Response {}

  record Written(long version, LongColumn positions) implements Response {}

  /** Answers a {@link Request.Backup}. */
  record Backup(Bytes encoded) implements Response {}

  /** Some or all of one version of a subscription, so its rows have one cause. */
  record Changed(Changes changes) implements Response {}

  /**
   * A complete version with no rows. It is by far the commonest frame, and takes under ten bytes.
   */
  record Progress(long version, int queryVersion) implements Response {}

  default byte[] encode(long call) {
    WireWriter out = new WireWriter().writeLong(call);
    switch (this) {
      case Failed failed -> failed.error().write(out.writeByte('E'));
      case Challenge challenge -> out.writeByte('U').writeString(challenge.text());
      case Status status -> writeNode(status.node(), out.writeByte('T'));
      case Pong pong -> {
        out.writeByte('O')
            .writeBoolean(pong.ready())
            .writeLong(pong.rosterNumber())
            .writeLong(pong.version());
        if (pong.cluster() != 0) {
          out.writeLong(pong.cluster());
        }
      }
      case Level level -> out.writeByte('V').writeInt(level.number());
      case Described described -> writeRelation(described.relation(), out.writeByte('D'));
      case Written written ->
          out.writeByte('W')
              .writeLong(written.version())
              .writeInt(written.positions().size())
              .writePacked(written.positions().values());
      case Backup backup -> out.writeByte('B').writeBytes(backup.encoded().array());
      case Changed changed -> writeChanged(changed, out.writeByte('C'));
      case Progress progress ->
          out.writeByte('P').writeLong(progress.version()).writeInt(progress.queryVersion());
    }
    return out.toBytes();
  }

  /** Reads the rest of a frame, after its call number. */
  static Response decode(WireReader in) {
    byte tag = in.readByte();
    Response response =
        switch (tag) {
          case 'E' -> new Failed(SqlException.read(in));
          case 'U' -> new Challenge(in.readString());
          case 'T' -> new Status(readNode(in));
          case 'O' ->
              new Pong(
                  in.readBoolean(),
                  in.readLong(),
                  in.readLong(),
                  in.remaining() > 0 ? in.readLong() : 0);
          case 'V' -> new Level(in.readInt());
          case 'D' -> new Described(readRelation(in));
          case 'W' -> new Written(in.readLong(), readPositions(in));
          case 'B' -> new Backup(new Bytes(in.readBytes()));
          case 'C' -> readChanged(in);
          case 'P' -> new Progress(in.readLong(), in.readInt());
          default -> throw new MalformedException("unknown kind of response " + tag);
        };
    Frames.expectEnd(in);
    return response;
  }

  private static LongColumn readPositions(WireReader in) {
    int count = in.readInt();
    if (count < 0 || count > CellCheck.CELLS_MAX) {
      throw new MalformedException("no write has " + count + " rows");
    }
    return new LongColumn(in.readPacked(count));
  }

  private static void writeNode(NodeInfo node, WireWriter out) {
    out.writeInt(node.node().number())
        .writeBoolean(node.ready())
        .writeLong(node.version())
        .writeLong(node.rosterNumber())
        .writeList(node.roster(), Response::writeMember)
        .writeLong(node.processId())
        .writeInt(node.cores())
        .writeLong(node.cpuNanos())
        .writeLong(node.heapUsedBytes())
        .writeLong(node.heapBytesMax());
  }

  private static NodeInfo readNode(WireReader in) {
    return new NodeInfo(
        new NodeId(in.readInt()),
        in.readBoolean(),
        in.readLong(),
        in.readLong(),
        in.readList(Response::readMember),
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }

  private static void writeMember(MemberInfo member, WireWriter out) {
    out.writeInt(member.node().number())
        .writeString(member.address())
        .writeBoolean(member.up())
        .writeBoolean(member.draining())
        .writeInt(member.owned())
        .writeInt(member.kept())
        .writeInt(member.copying());
  }

  private static MemberInfo readMember(WireReader in) {
    return new MemberInfo(
        new NodeId(in.readInt()),
        in.readString(),
        in.readBoolean(),
        in.readBoolean(),
        in.readInt(),
        in.readInt(),
        in.readInt());
  }

  private static void writeRelation(RelationInfo relation, WireWriter out) {
    out.writeInt(relation.id().number())
        .writeString(relation.name())
        .writeBoolean(relation.isTable())
        .writeList(relation.fields(), Field::write)
        .writeBoolean(relation.key().isPresent());
    relation.key().ifPresent(out::writeInts);
    out.writeInts(relation.revision().stream().boxed().toList())
        .writeList(
            relation.retention().stream().toList(),
            (kept, to) -> to.writeInt(kept.column()).writeLong(kept.length().toMillis()));
    out.writeLong(relation.stamp());
  }

  private static RelationInfo readRelation(WireReader in) {
    return new RelationInfo(
        new RelationId(in.readInt()),
        in.readString(),
        in.readBoolean(),
        in.readList(Field::read),
        in.readBoolean() ? Optional.of(in.readInts()) : Optional.empty(),
        in.readInts().stream().mapToInt(Integer::intValue).findFirst(),
        in
            .readList(from ->
                new RelationInfo.Retention(from.readInt(), Duration.ofMillis(from.readLong())))
            .stream()
            .findFirst(),
        in.readLong());
  }

  private static void writeChanged(Changed changed, WireWriter out) {
    Changes changes = changed.changes();
    out.writeLong(changes.version())
        .writeInt(changes.queryVersion())
        .writeBoolean(changes.complete());
    out.writeInt(changes.ops().size());
    for (ChangeOp op : changes.ops()) {
      out.writeByte(
          switch (op) {
            case INSERT -> 'i';
            case REPLACE -> 'r';
            case DELETE -> 'd';
            case ERROR -> 'e';
            case CLEAR -> 'c';
            case EXPIRE -> 'x';
          });
    }
    BatchCodec.write(changes.rows(), out);
    if (!changes.causes().isEmpty()) {
      out.writeEnum(changes.causes().getFirst());
    }
  }

  private static Changed readChanged(WireReader in) {
    long version = in.readLong();
    int queryVersion = in.readInt();
    boolean complete = in.readBoolean();
    List<ChangeOp> ops = in.readList(Response::readOp);
    Batch rows = BatchCodec.read(in);
    ChangeCause cause = in.remaining() > 0 ? in.readEnum(ChangeCause.class) : ChangeCause.WRITE;
    return new Changed(new Changes(version, queryVersion, ops, cause, rows, complete));
  }

  private static ChangeOp readOp(WireReader in) {
    return switch (in.readByte()) {
      case 'i' -> ChangeOp.INSERT;
      case 'r' -> ChangeOp.REPLACE;
      case 'd' -> ChangeOp.DELETE;
      case 'e' -> ChangeOp.ERROR;
      case 'c' -> ChangeOp.CLEAR;
      case 'x' -> ChangeOp.EXPIRE;
      default -> throw new MalformedException("unknown kind of change");
    };
  }
}
