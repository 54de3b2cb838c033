package dev.dunlin.log;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;

/** What one replica of a shard tells another. A message holds notes for any number of shards. */
sealed interface Note {
  int shard();

  /** Leader to holder: I have taken over. Any note of a later round would say the same. */
  record Claim(int shard) implements Note {}

  /** Holder to leader, on learning of a ballot: what I have. I heed no earlier one from now on. */
  record Report(int shard, Summary summary) implements Note {}

  /** Leader to keeper: send a piece of your records, from this index. */
  record Fetch(int shard, long first) implements Note {}

  /** Consecutive records: the owner's, or the answer to a fetch. */
  record Records(int shard, List<LogRecord> records) implements Note {}

  /** Keeper to leader, and after a close to the spares: I have synced its records up to here. */
  record Synced(int shard, long index) implements Note {}

  /** Leader to a replica that runs the shard: my records up to this index are committed. */
  record Committed(int shard, long index) implements Note {}

  /** Leader to keeper: my log starts after this base. */
  record Trim(int shard, Base base) implements Note {}

  /** Leader to keeper: answer at once, if you still heed me. See {@link LeadProof}. */
  record Probe(int shard, long moment) implements Note {}

  /** Keeper to leader: I still did after that moment of yours. */
  record Heeded(int shard, long moment) implements Note {}

  /** Leader to replica: I am at work, and there is no need to take over. */
  record Busy(int shard) implements Note {}

  static Note read(WireReader in) {
    int shard = in.readInt();
    byte code = in.readByte();
    return switch (code) {
      case 1 -> new Trim(shard, Base.read(in));
      case 2 -> new Report(shard, Summary.read(in));
      case 3 -> new Fetch(shard, in.readLong());
      case 4 -> new Records(shard, in.readList(LogRecord::read));
      case 5 -> new Synced(shard, in.readLong());
      case 6 -> new Committed(shard, in.readLong());
      case 7 -> new Claim(shard);
      case 8 -> new Probe(shard, in.readLong());
      case 9 -> new Heeded(shard, in.readLong());
      case 10 -> new Busy(shard);
      default -> throw new MalformedException("unknown kind of log message " + code);
    };
  }

  default void write(WireWriter out) {
    out.writeInt(shard());
    switch (this) {
      case Claim _ -> out.writeByte(7);
      case Probe probe -> out.writeByte(8).writeLong(probe.moment());
      case Heeded heeded -> out.writeByte(9).writeLong(heeded.moment());
      case Busy _ -> out.writeByte(10);
      case Trim trim -> trim.base().write(out.writeByte(1));
      case Report report -> report.summary().write(out.writeByte(2));
      case Fetch fetch -> out.writeByte(3).writeLong(fetch.first());
      case Records records -> out.writeByte(4).writeList(records.records(), LogRecord::write);
      case Synced synced -> out.writeByte(5).writeLong(synced.index());
      case Committed committed -> out.writeByte(6).writeLong(committed.index());
    }
  }
}
