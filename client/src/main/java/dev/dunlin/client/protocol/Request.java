package dev.dunlin.client.protocol;

import dev.dunlin.client.RelationInfo;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a client asks. A frame holds a call number and then the request. Answers carry the same
 * number, and come in any order.
 */
public sealed interface Request {
  /**
   * Always first, as call 0. It is answered only if the node does not speak this version. A client
   * that has not logged in may name its user.
   */
  record Hello(int version, Optional<String> user) implements Request {
    public Hello(int version) {
      this(version, Optional.empty());
    }
  }

  /** One of the two steps of SCRAM, which over TLS come before the hello. */
  record LogIn(String user, String text) implements Request {}

  /** For administrators. */
  record Status() implements Request {}

  /** Answered with a status that tells only of the roster. */
  record Members() implements Request {}

  /**
   * A heartbeat. With a cluster's id, or 0 while the client knows none, it asks for the node's, and
   * a node of another cluster then takes no request.
   */
  record Ping(OptionalLong cluster) implements Request {
    public Ping() {
      this(OptionalLong.empty());
    }
  }

  /** Answered with the status, once the node has begun to ask the cluster for it. */
  record Drain(NodeId node) implements Request {}

  /** Answered as a {@link Drain} is. */
  record Remove(NodeId node, boolean force) implements Request {}

  /** Answered with the level that governs, once the node has begun to ask for this one. */
  record RaiseLevel(int level) implements Request {}

  /**
   * Finds a relation by its name.
   *
   * @param asksStamp false only for clients that are too old to be served
   * @param after for a resume, the version at which the relation is to be described
   */
  record Describe(String name, boolean asksStamp, OptionalLong after) implements Request {
    public Describe(String name) {
      this(name, true, OptionalLong.empty());
    }
  }

  /**
   * {@code rows} is a batch in binary form, so that the client encodes it once for all attempts.
   * {@code stamp} is the table's {@link RelationInfo#stamp}. If it {@code isWhole}, all its rows
   * are saved in one version or none is.
   */
  record Write(WriteId id, RelationId table, Bytes rows, long stamp, boolean isWhole)
      implements Request {
    public Write(WriteId id, RelationInfo table, Bytes rows) {
      this(id, table.id(), rows, table.stamp(), false);
    }
  }

  /**
   * Starts with a snapshot at {@code version} or later, or else with the changes after it.
   *
   * @param isReconnection whether its columns fitted the relation at {@code version}. With no
   *     stamp, a node can judge that after any number of migrations, but must assume that it knows
   *     every column. With a stamp, the version is written inverted
   * @param name the name that the program has subscribed to. Clients of format 8 send none
   */
  record Subscribe(
      RelationId relation,
      boolean snapshot,
      long version,
      long stamp,
      boolean isReconnection,
      Optional<String> name)
      implements Request {
    public Subscribe(RelationInfo relation, boolean snapshot, long version) {
      this(relation.id(), snapshot, version, relation.stamp(), false, Optional.of(relation.name()));
    }

    public static Subscribe reconnection(RelationInfo relation, long version, boolean hasStamp) {
      long stamp = hasStamp ? relation.stamp() : 0;
      return new Subscribe(
          relation.id(), false, version, stamp, true, Optional.of(relation.name()));
    }

    public boolean isStampedReconnection() {
      return isReconnection && stamp != 0;
    }

    private static Subscribe read(WireReader in) {
      RelationId relation = RelationId.read(in);
      boolean snapshot = in.readBoolean();
      long version = in.readLong();
      long stamp = Frames.readStamp(in);
      Optional<String> name = in.remaining() > 0 ? Optional.of(in.readString()) : Optional.empty();
      return !snapshot && stamp != 0 && version < -1
          ? new Subscribe(relation, false, ~version, stamp, true, name)
          : new Subscribe(relation, snapshot, version, stamp, !snapshot && stamp == 0, name);
    }
  }

  /**
   * A part of a step of {@code dunlin backup} or {@code dunlin restore}, for administrators. Only
   * the last part is answered.
   */
  record Backup(Bytes part, boolean isLast) implements Request {}

  /**
   * Lets the subscription with this call number send so many more bytes. One below zero is ignored.
   */
  record Credit(int bytes) implements Request {}

  /** Ends the subscription with this call number. */
  record Cancel() implements Request {}

  default byte[] encode(long call) {
    WireWriter out = new WireWriter().writeLong(call);
    switch (this) {
      case Hello hello -> {
        out.writeByte('H').writeInt(hello.version());
        hello.user().ifPresent(out::writeString);
      }
      case LogIn step -> out.writeByte('U').writeString(step.user()).writeString(step.text());
      case Status _ -> out.writeByte('T');
      case Members _ -> out.writeByte('M');
      case Ping ping -> {
        out.writeByte('P');
        ping.cluster().ifPresent(out::writeLong);
      }
      case Drain drain -> out.writeByte('L').writeInt(drain.node().number());
      case Remove remove ->
          out.writeByte('R').writeInt(remove.node().number()).writeBoolean(remove.force());
      case RaiseLevel raise -> out.writeByte('V').writeInt(raise.level());
      case Describe describe -> {
        out.writeByte('D').writeString(describe.name()).writeBoolean(describe.asksStamp());
        describe.after().ifPresent(out::writeLong);
      }
      case Write write -> {
        write.id().write(out.writeByte(write.isWhole() ? 'A' : 'W'));
        out.writeInt(write.table().number()).writeBytes(write.rows().array());
        out.writeLong(write.stamp());
      }
      case Subscribe subscribe -> {
        out.writeByte('S')
            .writeInt(subscribe.relation().number())
            .writeBoolean(subscribe.snapshot())
            .writeLong(
                subscribe.isStampedReconnection()
                    ? ~subscribe.version()
                    : Math.max(-1, subscribe.version()));
        out.writeLong(subscribe.stamp());
        subscribe.name().ifPresent(out::writeString);
      }
      case Backup backup ->
          out.writeByte('B').writeBytes(backup.part().array()).writeBoolean(backup.isLast());
      case Credit credit -> out.writeByte('C').writeInt(credit.bytes());
      case Cancel _ -> out.writeByte('X');
    }
    return out.toBytes();
  }

  /** Reads the rest of a frame, after its call number. */
  static Request decode(WireReader in) {
    byte tag = in.readByte();
    Request request =
        switch (tag) {
          case 'H' ->
              new Hello(
                  in.readInt(),
                  in.remaining() > 0 ? Optional.of(in.readString()) : Optional.empty());
          case 'U' -> new LogIn(in.readString(), in.readString());
          case 'T' -> new Status();
          case 'M' -> new Members();
          case 'P' -> new Ping(readOptionalLong(in));
          case 'L' -> new Drain(new NodeId(in.readInt()));
          case 'R' -> new Remove(new NodeId(in.readInt()), in.readBoolean());
          case 'V' -> new RaiseLevel(in.readInt());
          case 'D' ->
              new Describe(
                  in.readString(), in.remaining() > 0 && in.readBoolean(), readOptionalLong(in));
          case 'W', 'A' ->
              new Write(
                  WriteId.read(in),
                  new RelationId(in.readInt()),
                  new Bytes(in.readBytes()),
                  Frames.readStamp(in),
                  tag == 'A');
          case 'S' -> Subscribe.read(in);
          case 'C' -> new Credit(in.readInt());
          case 'B' -> new Backup(new Bytes(in.readBytes()), in.readBoolean());
          case 'X' -> new Cancel();
          default -> throw new MalformedException("unknown kind of request " + tag);
        };
    Frames.expectEnd(in);
    return request;
  }

  private static OptionalLong readOptionalLong(WireReader in) {
    return in.remaining() > 0 ? OptionalLong.of(in.readLong()) : OptionalLong.empty();
  }
}
