package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.RelCodec;
import dev.dunlin.plan.StagingTable;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** What a gateway asks of every shard, about one version. */
public sealed interface Question {
  /**
   * The rows of each fragment, tagged with its place in the list. With none, just "are you there
   * yet?".
   */
  record Rows(List<Rel> fragments, long partBytes) implements Question {
    public static final long IN_ONE_PART = Long.MAX_VALUE;

    public Rows(List<Rel> fragments) {
      this(fragments, IN_ONE_PART);
    }
  }

  /**
   * A shard sends the rows that it has once they take {@link Rows#partBytes}, and then waits. This
   * says that so many parts have been put away, and has it go on.
   */
  record More(int partsTaken) implements Question {}

  /** The changes in each range, with {@link ChangeRange#tag tags}. */
  record History(List<ChangeRange> ranges) implements Question {}

  /** The net change of any relation since a recent version, tagged with the version asked about. */
  record Difference(RelationId relation, long after) implements Question {}

  /** Samples of the keys that a shard has lately sent. */
  record Samples() implements Question {}

  /**
   * The note that each owner has posted, tagged with its number. Its first shard answers with it.
   */
  record Notes() implements Question {}

  /** Each owner's SQL sessions, given as its note is. It may name one whose statement to cancel. */
  record Sessions(OptionalLong toCancel) implements Question {}

  /**
   * Whether a name was used before the upgrade. It comes first, and then its <em>plain</em> form if
   * it is a user's own. A shard that knows anything answers with these bits in one tag.
   */
  record OldUses(List<WriteId> names) implements Question {
    /** It is registered or claimed, so its repeats are known. */
    public static final long REGISTERED = 1;

    /** Also if it may be among the forgotten ones, which have no dates. */
    public static final long USED = 2;

    public static final long PLAIN_REMEMBERED = 4;

    /** By format 5, so the write was an administrator's. */
    public static final long PLAIN_REGISTERED = 8;

    /** Or the trace of what may have been a {@link #POST}. Format 5 can have left either. */
    public static final long PLAIN_FORGOTTEN = 16;

    /** The shard may remember other names from before the upgrade. */
    public static final long OTHERS = 32;

    /** It has not looked through all of those yet. Each such question takes it a step further. */
    public static final long SCANNING = 64;

    /**
     * It remembers what may be the good rows of a {@code POST} of format 4 under that name. The
     * tag's higher bits then have their epoch, and otherwise that of the shard's first
     * registration.
     */
    public static final long POST = 128;

    public static final int EPOCH_SHIFT = 8;

    /** Format 5 registered each name before its rows, and format 4 none. */
    public static boolean showPostOfFormat4(List<Long> tags) {
      long firstRegistration =
          tags.stream()
              .filter(tag -> (tag & POST) == 0)
              .mapToLong(tag -> tag >>> EPOCH_SHIFT)
              .filter(epoch -> epoch > 0)
              .min()
              .orElse(Long.MAX_VALUE);
      return tags.stream()
          .anyMatch(tag -> (tag & POST) != 0 && tag >>> EPOCH_SHIFT < firstRegistration);
    }
  }

  /**
   * The keys of one kind of a stage's rows as they are now, on an {@link dev.dunlin.core.Arc arc}
   * that starts at {@code from}. Each shard ends it after about so many rows at most, and gives
   * that end as its tag. One outside the two points of the ring gives only the tag.
   *
   * @param stepBytesMin what the step may cause on a shard, if that is more than the shard allows
   */
  record StagedKeys(
      RelationId stage,
      List<StagingTable.Kind> kinds,
      long from,
      int rowsMax,
      long firstPoint,
      long lastPoint,
      long stepBytesMin)
      implements Question {}

  /** The tombstones that some distinct keys of a table have now. */
  record Tombstones(RelationId table, Tagged keys) implements Question {}

  /** The first place of a source's partition that a shard would take now, as its tag. */
  record SourcePlace(int source, long partition) implements Question {}

  /** Asks for a key whose last records from a source are in no known order. */
  record SourceTie(int source, RelationId table) implements Question {}

  /** Asks which records of a source have lost to newer ones of other partitions. */
  record SourceLosers(int source, RelationId table, Map<Long, Long> firstPlaces)
      implements Question {}

  /**
   * Whether a write has changed any of some tables after an epoch, up to the one asked about. Only
   * a shard that is sure of none answers with nothing.
   */
  record Written(List<RelationId> tables, long after) implements Question {}

  /** Whether the version's definitions govern each owner and its guests. The answer has no rows. */
  record Governs() implements Question {}

  /** What each operator costs. */
  record Uses() implements Question {}

  /** Nobody waits any more for the question that was asked with this ticket. It has no answer. */
  record Withdrawal() implements Question {}

  default void write(WireWriter out) {
    switch (this) {
      case Rows rows ->
          out.writeByte(1).writeList(rows.fragments(), RelCodec::write).writeLong(rows.partBytes());
      case More more -> out.writeByte(5).writeInt(more.partsTaken());
      case Samples _ -> out.writeByte(4);
      case Notes _ -> out.writeByte(20);
      case Sessions sessions -> out.writeByte(23).writeLong(sessions.toCancel().orElse(-1));
      case OldUses old -> out.writeByte(60).writeList(old.names(), WriteId::write);
      case StagedKeys keys ->
          out.writeByte(40)
              .writeInt(keys.stage().number())
              .writeList(keys.kinds(), (kind, to) -> to.writeEnum(kind))
              .writeLong(keys.from())
              .writeInt(keys.rowsMax())
              .writeLong(keys.firstPoint())
              .writeLong(keys.lastPoint())
              .writeLong(keys.stepBytesMin());
      case Tombstones graves ->
          graves.keys().write(out.writeByte(41).writeInt(graves.table().number()));
      case SourceTie tie -> out.writeByte(90).writeInt(tie.source()).writeInt(tie.table().number());
      case SourceLosers losers ->
          out.writeByte(119)
              .writeInt(losers.source())
              .writeInt(losers.table().number())
              .writeMap(
                  new TreeMap<>(losers.firstPlaces()),
                  (partition, to) -> to.writeLong(partition),
                  (place, to) -> to.writeLong(place));
      case SourcePlace place ->
          out.writeByte(81).writeInt(place.source()).writeLong(place.partition());
      case Written written ->
          out.writeByte(120)
              .writeList(written.tables(), RelationId::write)
              .writeLong(written.after());
      case Governs _ -> out.writeByte(24);
      case Uses _ -> out.writeByte(21);
      case Withdrawal _ -> out.writeByte(22);
      case History history -> out.writeByte(2).writeList(history.ranges(), ChangeRange::write);
      case Difference difference ->
          out.writeByte(3).writeInt(difference.relation().number()).writeLong(difference.after());
    }
  }

  static Question read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 1 -> new Rows(in.readList(RelCodec::read), in.readLong());
      case 5 -> new More(in.readInt());
      case 2 -> new History(in.readList(ChangeRange::read));
      case 3 -> new Difference(new RelationId(in.readInt()), in.readLong());
      case 4 -> new Samples();
      case 20 -> new Notes();
      case 23 -> new Sessions(LongStream.of(in.readLong()).filter(id -> id >= 0).findFirst());
      case 60 -> new OldUses(in.readList(WriteId::read));
      case 40 ->
          new StagedKeys(
              new RelationId(in.readInt()),
              in.readList(from -> from.readEnum(StagingTable.Kind.class)),
              in.readLong(),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              in.readLong());
      case 41 -> new Tombstones(new RelationId(in.readInt()), Tagged.read(in));
      case 90 -> new SourceTie(in.readInt(), new RelationId(in.readInt()));
      case 119 ->
          new SourceLosers(
              in.readInt(),
              new RelationId(in.readInt()),
              in.readMap(WireReader::readLong, WireReader::readLong));
      case 81 -> new SourcePlace(in.readInt(), in.readLong());
      case 120 -> new Written(in.readList(RelationId::read), in.readLong());
      case 24 -> new Governs();
      case 21 -> new Uses();
      case 22 -> new Withdrawal();
      default -> throw new MalformedException("unknown question " + tag);
    };
  }
}
