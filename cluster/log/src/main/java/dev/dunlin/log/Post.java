package dev.dunlin.log;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Gathers notes, and sends each peer as few messages as their size allows. */
final class Post {
  private final InputLog.Outbox out;
  private final int pieceBytes;
  private final IntFunction<Ballot> ballotOf;
  private final Map<NodeId, List<Sent>> gathered = new TreeMap<>();

  private long roster;

  Post(InputLog.Outbox out, int pieceBytes, IntFunction<Ballot> ballotOf) {
    this.ballotOf = ballotOf;
    this.out = out;
    this.pieceBytes = pieceBytes;
  }

  /** A message's notes, and the roster under which they were sent. */
  record Opened(long roster, List<Sent> notes) {}

  /** A note, and the round in which it was sent. */
  record Sent(int round, Note note) {
    static Sent read(WireReader in) {
      int round = in.readInt();
      if (round < 0 || round > Ballot.ROUND_MAX) {
        throw new MalformedException("a log message has the round " + round);
      }
      return new Sent(round, Note.read(in));
    }

    void write(WireWriter out) {
      note.write(out.writeInt(round));
    }
  }

  /** Notes from now on are sent under this roster. Earlier ones must not pass for its. */
  void adopt(long number) {
    flush();
    roster = number;
  }

  static Opened open(WireReader message) {
    int version = message.readByte();
    if (version != Header.FORMAT_VERSION) {
      throw new MalformedException("a peer's log messages have format version " + version);
    }
    return new Opened(message.readLong(), message.readList(Sent::read));
  }

  void send(NodeId to, Note note) {
    gathered
        .computeIfAbsent(to, _ -> new ArrayList<>())
        .add(new Sent(ballotOf.apply(note.shard()).round(), note));
  }

  void sawClose(long epoch) {
    out.sawClose(epoch);
  }

  void log(String line) {
    out.log(line);
  }

  void flush() {
    gathered.forEach(this::sendInPieces);
    gathered.clear();
  }

  private void transmit(NodeId to, List<Sent> notes) {
    out.send(
        to,
        message ->
            message
                .writeByte(Header.FORMAT_VERSION)
                .writeLong(roster)
                .writeList(notes, Sent::write));
  }

  private void sendInPieces(NodeId to, List<Sent> notes) {
    int first = 0;
    long bytes = 0;
    for (int i = 0; i < notes.size(); i++) {
      bytes += bytesOf(notes.get(i).note());
      if (bytes >= pieceBytes || i == notes.size() - 1) {
        transmit(to, notes.subList(first, i + 1));
        first = i + 1;
        bytes = 0;
      }
    }
  }

  private static long bytesOf(Note note) {
    long bytes = 0;
    if (note instanceof Note.Records records) {
      for (LogRecord record : records.records()) {
        bytes += record.storedBytes();
      }
    }
    return bytes;
  }
}
