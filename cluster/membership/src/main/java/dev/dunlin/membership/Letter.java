package dev.dunlin.membership;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.RosterCodec;

/**
 * A message as it travels.
 *
 * @param level the floor of the sender's newest roster, which decides the form of the rest. It and
 *     the cluster come first in every release, so that any node can tell that it is left behind
 * @param rosterNumber the sender's newest, or 0 if it has none and so knows no cluster
 * @param branch that roster's, as in {@link dev.dunlin.overlay.Descent#branch}
 */
record Letter(int level, long cluster, long rosterNumber, long branch, Message message) {

  /** More than a jumbo frame. */
  private static final byte[] PADDING = new byte[10_000];

  private enum Kind {
    PING,
    PONG,
    COMPARE,
    NEWEST,
    PLEA,
    NOTED,
    PREPARE,
    PROMISE,
    ACCEPT,
    ACCEPTED,
    OUTBID,
    CHOSEN,
    RELAY,
    STALLED
  }

  static Letter under(Roster roster, Message message) {
    return new Letter(
        roster.levels().floor(),
        roster.cluster(),
        roster.number(),
        roster.descent().branch(),
        message);
  }

  void write(WireWriter out) {
    out.writeInt(level).writeLong(cluster).writeLong(rosterNumber).writeLong(branch);
    write(message, out);
  }

  private static void write(Message message, WireWriter out) {
    switch (message) {
      case Message.Relay relay ->
          write(
              relay.message(),
              out.writeEnum(Kind.RELAY)
                  .writeInt(relay.origin().number())
                  .writeInts(relay.to().stream().map(NodeId::number).toList()));
      case Message.Ping ping ->
          pad(ping.isPadded(), out.writeEnum(Kind.PING).writeLong(ping.sentMillis()));
      case Message.Stalled stalled -> out.writeEnum(Kind.STALLED).writeBoolean(stalled.isAnswer());
      case Message.Pong pong ->
          pad(
              pong.isPadded(),
              out.writeEnum(Kind.PONG)
                  .writeLong(pong.pingSentMillis())
                  .writeLong(pong.process())
                  .writeLong(pong.openEpoch())
                  .writeBytes(pong.ages()));
      case Message.Compare _ -> out.writeEnum(Kind.COMPARE);
      case Message.Newest newest -> {
        RosterCodec.write(newest.roster(), out.writeEnum(Kind.NEWEST));
        out.writeBoolean(newest.isInterim());
      }
      case Message.Plea plea -> plea.changeRequest().write(out.writeEnum(Kind.PLEA));
      case Message.Noted _ -> out.writeEnum(Kind.NOTED);
      case Message.Prepare prepare -> {
        prepare.ballot().write(out.writeEnum(Kind.PREPARE));
        out.writeBoolean(prepare.hasQuorum())
            .writeInts(prepare.awaited().stream().map(NodeId::number).toList());
      }
      case Message.Promise promise -> {
        promise.acceptorState().write(out.writeEnum(Kind.PROMISE));
        promise.changeRequest().write(out.writeEnum(promise.memory()));
      }
      case Message.Accept accept -> accept.vote().write(out.writeEnum(Kind.ACCEPT));
      case Message.Accepted accepted -> {
        accepted.ballot().write(out.writeEnum(Kind.ACCEPTED));
        out.writeEnum(accepted.memory());
      }
      case Message.Outbid outbid -> outbid.promised().write(out.writeEnum(Kind.OUTBID));
      case Message.Chosen chosen -> {
        chosen.amendment().write(out.writeEnum(Kind.CHOSEN));
        out.writeList(chosen.grounds(), (line, list) -> list.writeString(line));
      }
    }
  }

  private static void pad(boolean isPadded, WireWriter out) {
    out.writeBytes(isPadded ? PADDING : new byte[0]);
  }

  static Letter read(WireReader in) {
    return new Letter(
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        readMessage(in.readEnum(Kind.class), in));
  }

  private static Message.OfRoster readRelayed(WireReader in) {
    Kind kind = in.readEnum(Kind.class);
    if (kind != Kind.RELAY && readMessage(kind, in) instanceof Message.OfRoster message) {
      return message;
    }
    throw new MalformedException("only petitions and votes are relayed");
  }

  private static Message readMessage(Kind kind, WireReader in) {
    return switch (kind) {
      case RELAY ->
          new Message.Relay(
              new NodeId(in.readInt()),
              in.readInts().stream().map(NodeId::new).toList(),
              readRelayed(in));
      case PING -> new Message.Ping(in.readLong(), in.readBytes().length > 0);
      case STALLED -> new Message.Stalled(in.readBoolean());
      case PONG ->
          new Message.Pong(
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readBytes(),
              in.readBytes().length > 0);
      case COMPARE -> new Message.Compare();
      case NEWEST -> new Message.Newest(RosterCodec.read(in), in.readBoolean());
      case PLEA -> new Message.Plea(ChangeRequest.read(in));
      case NOTED -> new Message.Noted();
      case PREPARE ->
          new Message.Prepare(
              Ballot.read(in), in.readBoolean(), in.readInts().stream().map(NodeId::new).toList());
      case PROMISE ->
          new Message.Promise(
              AcceptorState.read(in), in.readEnum(Memory.class), ChangeRequest.read(in));
      case ACCEPT -> new Message.Accept(AcceptorState.Vote.read(in));
      case ACCEPTED -> new Message.Accepted(Ballot.read(in), in.readEnum(Memory.class));
      case OUTBID -> new Message.Outbid(Ballot.read(in));
      case CHOSEN -> new Message.Chosen(Amendment.read(in), in.readList(WireReader::readString));
    };
  }
}
