package dev.dunlin.log;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Gathers notes, and sends each peer as few messages as their size allows. */
final class Post {
  private final InputLog.Outbox out;
  private final int pieceBytes;
  private final Map<NodeId, List<Note>> gathered = new TreeMap<>();

  private long roster;

  Post(InputLog.Outbox out, int pieceBytes) {
    this.out = out;
    this.pieceBytes = pieceBytes;
  }

  /** A message's notes, and the roster under which they were sent. */
  record Opened(long roster, List<Note> notes) {}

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
    return new Opened(message.readLong(), message.readList(Note::read));
  }

  void send(NodeId to, Note note) {
    gathered.computeIfAbsent(to, _ -> new ArrayList<>()).add(note);
  }

  /** Sends records in notes of about a piece each. */
  void sendRecords(NodeId to, int shard, List<LogRecord> records) {
    cut(records, LogRecord::storedBytes, piece -> send(to, new Note.Records(shard, piece)));
  }

  void sawClose(long epoch) {
    out.sawClose(epoch);
  }

  void log(String line) {
    out.log(line);
  }

  void flush() {
    gathered.forEach((to, notes) -> cut(notes, Post::bytesOf, piece -> transmit(to, piece)));
    gathered.clear();
  }

  private void transmit(NodeId to, List<Note> notes) {
    out.send(
        to,
        message ->
            message
                .writeByte(Header.FORMAT_VERSION)
                .writeLong(roster)
                .writeList(notes, Note::write));
  }

  private <T> void cut(List<T> items, ToLongFunction<T> bytesOf, Consumer<List<T>> pieces) {
    int first = 0;
    long bytes = 0;
    for (int i = 0; i < items.size(); i++) {
      bytes += bytesOf.applyAsLong(items.get(i));
      if (bytes >= pieceBytes || i == items.size() - 1) {
        pieces.accept(items.subList(first, i + 1));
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
