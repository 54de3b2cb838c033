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
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.access.User;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a shard's log holds. Commands are logged first and judged afterwards, the same way on every
 * replay.
 */
public sealed interface Command {
  byte WRITE = 1;
  byte DEFINE = 2;
  byte WATCH = 3;
  byte CUT = 5;
  byte BUILD = 6;
  byte RECAP = 7;
  byte REFUSAL = 4;
  byte FORMAT_4_TICK = 20;
  byte TICK = 22;
  byte FORMAT_4_FORGET = 21;
  byte FORMAT_5_FORGET = 23;
  byte FORGET = 24;
  byte REGISTER = 40;
  byte CLAIM = 41;
  byte PREPARE = 42;
  byte DECIDE = 43;
  byte STAGE = 44;
  byte SEAL = 45;
  byte GUARD = 114;
  byte SETTLE = 46;
  byte RENUMBER = 59;
  byte UPGRADE = 60;
  byte LOAD = 70;
  byte CLOCK = 80;
  byte ROUTED_WRITES = 90;
  byte FORWARD = 91;
  byte DECLINE = 92;
  byte HORIZON = 81;
  byte RESTART_HORIZON = 82;
  byte HORIZON_BEHIND = 111;
  byte CLOCK_RESTART = 112;

  /** Never logged. A replay gives it to the writes that format 4 logged. */
  byte FORMAT_4_WRITE = 61;

  /** A command that settles one piece of a write, unless an earlier one has. Its shard answers. */
  sealed interface OfPiece extends Command {
    NodeId gateway();

    long ticket();

    WriteId id();

    /** Where the piece starts among the places of the write's rows. */
    int from();

    /** The shard that it was sent to. After a split, both halves have it in their logs. */
    ShardId shard();
  }

  /**
   * One shard's piece of a write.
   *
   * @param ticket tells the gateway which piece an answer is for
   * @param to where it ends. It has all of the shard's rows from one place up to the other
   * @param unreturned the columns, as users count them, that are NULL in the rows that it reports
   */
  record Write(
      NodeId gateway,
      long ticket,
      WriteId id,
      int from,
      int to,
      ShardId shard,
      RelationId table,
      Report report,
      List<Integer> unreturned,
      Mutation mutation)
      implements OfPiece {
    public static final int END = Integer.MAX_VALUE;

    public Write(
        NodeId gateway,
        long ticket,
        WriteId id,
        int from,
        int to,
        ShardId shard,
        RelationId table,
        Report report,
        Mutation mutation) {
      this(gateway, ticket, id, from, to, shard, table, report, List.of(), mutation);
    }

    public Write with(Mutation other) {
      return new Write(gateway, ticket, id, from, to, shard, table, report, unreturned, other);
    }
  }

  /**
   * The pieces that the write route has brought to one shard in one epoch. They are applied in
   * order, each as a {@link Write} would be.
   *
   * @param shard the one that they were sent to. After a split, both halves have the record
   */
  record RoutedWrites(ShardId shard, List<RoutedRows> tables) implements Command {}

  /**
   * Writes of this shard's gateways, for any shards. Once the epoch has closed here, they go to
   * their keys as {@link Forwarded} rows. They change nothing on this shard by themselves.
   *
   * @param point of the ring. After a split, only the half that holds it forwards them
   * @param shards all that the ring had. A replay must cut the writes into the same pieces
   * @param time by which their age is judged
   * @param keys for each table, the columns of its primary key
   */
  record Forward(
      long point,
      List<ShardId> shards,
      ClusterTime time,
      List<RoutedRows> tables,
      List<List<Integer>> keys)
      implements Command {}

  /**
   * Which {@link Forwarded} pieces of this epoch the shard sends back unjudged. That depends on how
   * far its owner has got, so it is logged, and every replay sends back the same.
   *
   * @param rowBytesMin for some tables, how wide the stored rows may be that a piece would replace
   */
  record Decline(boolean isOfAll, Map<RelationId, Long> rowBytesMin) implements Command {
    public static final Decline NONE = new Decline(false, Map.of());
    public static final Decline ALL = new Decline(true, Map.of());

    boolean covers(RoutedRows rows, int row) {
      return isOfAll || rows.rowBytesMaxAt(row) < rowBytesMin.getOrDefault(rows.table(), 0L);
    }
  }

  /** What the outcome of a piece must tell. */
  enum Report {
    /** How many rows it changed, which for most pieces is just how many they had. */
    COUNT(0),
    /** The rows that it changed. */
    ROWS(1),
    /** The hashes of those rows, because a repeat may bring other rows and cannot count its own. */
    HASHES(2),
    /** Only how an earlier copy ended. If none was logged, none can be applied from now on. */
    EARLIER_OUTCOME(3),
    /** As ROWS, with only some of their columns. The others are listed after it. */
    COLUMNS(4);

    /** Format 4 had a boolean in this place, for the first two. */
    private final int code;

    Report(int code) {
      this.code = code;
    }

    int code() {
      return code;
    }

    public boolean hasRows() {
      return this == ROWS || this == COLUMNS;
    }

    static Report read(WireReader in) {
      byte code = in.readByte();
      for (Report report : values()) {
        if (report.code == code) {
          return report;
        }
      }
      throw new MalformedException("unknown kind of report " + code);
    }
  }

  /**
   * Tells the home shard of a write's name what request the name stands for. The first description
   * stays, and is the answer to all later ones. It is remembered and forgotten as a piece is.
   */
  record Register(NodeId gateway, long ticket, WriteId id, ShardId shard, Bytes description)
      implements OfPiece {
    /** Before the place of any row. */
    public static final int PLACE = -1;

    @Override
    public int from() {
      return PLACE;
    }
  }

  /**
   * Tells the home shard of a name that a new try of its transaction begins. No earlier try can be
   * committed from then on. The same token again only asks how things stand.
   */
  record Claim(NodeId gateway, long ticket, WriteId id, ShardId shard, long token)
      implements OfPiece {
    @Override
    public int from() {
      return Register.PLACE;
    }
  }

  /**
   * A piece that is applied at the close of {@code epoch}, if that epoch's barrier lets its attempt
   * win. Otherwise, and if it is logged in any other epoch, it leaves no trace.
   *
   * @param token the {@link Claim} that its name must still have, if any
   * @param piece a {@link Write}, a {@link Register}, a {@link Seal} or a {@link Guard}
   */
  record Prepare(long ticket, long attempt, long epoch, OptionalLong token, OfPiece piece)
      implements OfPiece {
    /** Wraps a piece that is encoded already. */
    public static Bytes encode(
        long ticket, long attempt, long epoch, OptionalLong token, byte[] piece) {
      WireWriter out = new WireWriter(piece.length + 64);
      out.writeByte(PREPARE).writeLong(ticket).writeLong(attempt).writeLong(epoch);
      out.writeBoolean(token.isPresent());
      token.ifPresent(out::writeLong);
      return new Bytes(out.writeRaw(piece, 0, piece.length).toBytes());
    }

    @Override
    public NodeId gateway() {
      return piece.gateway();
    }

    @Override
    public WriteId id() {
      return piece.id();
    }

    @Override
    public int from() {
      return piece.from();
    }

    @Override
    public ShardId shard() {
      return piece.shard();
    }
  }

  /**
   * A piece of a large write. What it comes to is kept in a {@link dev.dunlin.plan.StagingTable},
   * and counts only after a {@link Seal}.
   */
  record StagedWrite(RelationId stage, Write piece) implements OfPiece {
    /** Wraps a piece that is encoded already. */
    public static Bytes encode(RelationId stage, byte[] piece) {
      WireWriter out = new WireWriter(piece.length + 8).writeByte(STAGE).writeInt(stage.number());
      return new Bytes(out.writeRaw(piece, 0, piece.length).toBytes());
    }

    @Override
    public NodeId gateway() {
      return piece.gateway();
    }

    @Override
    public long ticket() {
      return piece.ticket();
    }

    @Override
    public WriteId id() {
      return piece.id();
    }

    @Override
    public int from() {
      return piece.from();
    }

    @Override
    public ShardId shard() {
      return piece.shard();
    }
  }

  /**
   * Commits the stages of a large write. Every shard prepares it, and passes it unless another
   * write has overtaken a staged row. The pieces that were staged under {@code id} then count as
   * settled.
   *
   * @param targets the table of each stage
   */
  record Seal(
      NodeId gateway,
      long ticket,
      WriteId id,
      ShardId shard,
      List<RelationId> stages,
      List<RelationId> targets)
      implements OfPiece {
    @Override
    public int from() {
      return Register.PLACE;
    }
  }

  /**
   * Lets a commit win only if no other write has changed a table after an epoch. Every shard
   * prepares it. If it wins, the writes that have waited behind it are refused.
   *
   * @param stages the commit's own
   */
  record Guard(
      NodeId gateway,
      long ticket,
      WriteId id,
      ShardId shard,
      RelationId table,
      long readEpoch,
      List<RelationId> stages)
      implements OfPiece {
    @Override
    public int from() {
      return Register.PLACE;
    }
  }

  /**
   * Every {@link Prepare} of an attempt has passed. It travels as a notice does, and counts only in
   * the epoch of those.
   *
   * @param since the epoch of the write's first attempt. The oldest goes first, so none starves
   * @param rivals the attempts that had prepared one of its keys before it
   * @param definition made if the attempt wins, which it does only if this can be made
   */
  record Decide(
      long attempt, long epoch, long since, List<Long> rivals, Optional<Define> definition)
      implements Command {}

  /**
   * A shard's part of a block of a backup. It leaves no outcome, since a repeat changes nothing. It
   * counts only while that backup is being restored.
   */
  record Load(NodeId gateway, long ticket, ShardId shard, long backup, BackupBlock block)
      implements OfPiece {
    private static final WriteId NAME = new WriteId(WriteId.GATEWAY_MARK + "restore", 0);

    @Override
    public WriteId id() {
      return NAME;
    }

    @Override
    public int from() {
      return 0;
    }
  }

  /** A write has failed its trial. Once this is logged, no copy of it can start on this shard. */
  record Refusal(NodeId gateway, long ticket, WriteId id, ShardId shard, SqlException error)
      implements OfPiece {
    @Override
    public int from() {
      return 0;
    }
  }

  /**
   * This shard lets go of the outcomes of the pieces that it settled up to an epoch, as far as
   * their names hash onto an arc. It keeps a trace of at most this many producers in memory.
   *
   * @param spills whether the other traces go to disk. Formats 4 and 5 let a floor stand for them
   */
  record Forget(long through, int producersMax, Arc arc, boolean spills) implements Command {
    public Forget(long through, int producersMax, Arc arc) {
      this(through, producersMax, arc, true);
    }
  }

  /**
   * Tells one shard the cluster's time, by which it judges the age of rows from now on, and has it
   * remove the rows of these slices that are past their retention.
   */
  record Tick(ClusterTime time, List<? extends Slice> slices) implements Command {}

  /** Makes the next epoch end a checkpoint on every shard. It travels as a notice does. */
  record Cut() implements Command {}

  /**
   * A change to the rules, which every node applies. It travels with the word that its epoch has
   * closed.
   */
  sealed interface ControlRecord extends Command {}

  /** A change to the catalog. One ticket counts once. */
  record Define(long ticket, long author, long micros, Definition definition)
      implements ControlRecord {
    /** {@code micros} is when it was sent, by its node's clock, or 0 if it makes no view. */
    public Define(long ticket, long author, Definition definition) {
      this(ticket, author, 0, definition);
    }

    /** By the administrator. */
    public Define(long ticket, Definition definition) {
      this(ticket, User.ADMIN.id(), definition);
    }
  }

  /** Uses a ticket up if it is new, and has its outcome told once there is one. */
  record Settle(long ticket, long sinceVersion) implements ControlRecord {}

  /** A step of a build, or the end of a runaway. */
  record Build(BuildOrder order) implements ControlRecord {}

  /**
   * From this epoch on, checkpoints keep the state of the rules in place of the notices that led to
   * it.
   */
  record CatalogSnapshot() implements ControlRecord {}

  /** Raises the level. One that is no higher than the present one does nothing. */
  record Upgrade(Level level) implements ControlRecord {}

  /**
   * Has versions skip ahead, from the next epoch on.
   *
   * @param lastSharedEpoch the last one that a forced removal has surely left whole, if there was
   *     one
   */
  record Renumber(long roster, long lastSharedEpoch, long firstVersion) implements ControlRecord {}

  /**
   * Moves the time of versions forward, from the next epoch on.
   *
   * @param isRestart whether it replaces a time that is far in the future, and that no running view
   *     reads. Otherwise an earlier time does nothing
   */
  record Clock(long micros, boolean isRestart) implements ControlRecord {
    public Clock(long micros) {
      this(micros, false);
    }
  }

  /**
   * A table's rows from before a time expire in the next epoch, if that is set aside for expiry.
   *
   * @param micros {@link #NO_TIME} after the restore of a backup that had no horizon
   * @param now dates their tombstones
   * @param isDraining whether the rows of the last microsecond before it are too many for one
   *     version. Their windows leave now, sweeps then take the rows, and a later step ends that
   * @param startMicros the rows before it have passed the retention. It is after the horizon if
   *     views have short windows
   * @param leftMicros format 7 has dropped the short windows that start before it, whether they had
   *     ended or not. It is {@link #NO_TIME} once no such window can be left
   */
  record Horizon(
      RelationId table,
      long micros,
      long retentionMicros,
      ClusterTime now,
      boolean isDraining,
      long startMicros,
      long leftMicros)
      implements ControlRecord {
    public static final long NO_TIME = Long.MIN_VALUE;

    /** The stores hide the rows before this time. */
    public long cutoffMicros() {
      return isDraining ? micros - 1 : micros;
    }
  }

  /**
   * A table has no horizon from the next epoch on, since wrong clocks had put that in the future.
   */
  record RestartHorizon(RelationId table) implements ControlRecord {}

  /** What one node wants of a relation's changes. */
  record Watch(NodeId node, long ticket, RelationId relation, Interest interest)
      implements ControlRecord {}

  /** PUSH sends changes to the node and keeps them for those who resume. KEEP only keeps them. */
  enum Interest {
    PUSH,
    KEEP,
    NONE
  }

  static boolean isOfPiece(byte[] encoded) {
    return switch (encoded[0]) {
      case WRITE, FORMAT_4_WRITE, REFUSAL, REGISTER, CLAIM, PREPARE, STAGE, LOAD -> true;
      default -> false;
    };
  }

  /** Whether a control record is small, and yet may have every view encoded or planned. */
  static boolean takesWholeCatalog(byte[] encoded) {
    return switch (encoded[0]) {
      case RECAP, UPGRADE -> true;
      case BUILD -> encoded[1] == BuildOrder.REBUILD;
      default -> false;
    };
  }

  static boolean isRoutedWrites(byte[] encoded) {
    return encoded[0] == ROUTED_WRITES;
  }

  static boolean isForward(byte[] encoded) {
    return encoded[0] == FORWARD;
  }

  static boolean isDecline(byte[] encoded) {
    return encoded[0] == DECLINE;
  }

  static boolean isRegister(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == REGISTER;
  }

  static boolean isDecide(byte[] encoded) {
    return encoded[0] == DECIDE;
  }

  static boolean isPrepare(byte[] encoded) {
    return encoded[0] == PREPARE;
  }

  /** A command that format 4 has logged, such that {@link #meaningOf} can tell. */
  static byte[] asOfFormat4(byte[] encoded) {
    byte[] marked = encoded.clone();
    marked[0] = encoded[0] == WRITE ? FORMAT_4_WRITE : encoded[0];
    return marked;
  }

  /** What the functions in a write meant when it was logged, at that level. */
  static Meaning meaningOf(byte[] encoded, Level level) {
    return switch (level) {
      case V5 -> encoded[0] == FORMAT_4_WRITE ? Meaning.FORMAT_4 : Meaning.FORMAT_5;
      case V6 -> Meaning.FORMAT_6;
      case V7 -> Meaning.FORMAT_7;
      case V8 -> Meaning.FORMAT_8;
      case V9 -> Meaning.NEWEST;
    };
  }

  static boolean isTick(byte[] encoded) {
    return encoded[0] == TICK || encoded[0] == FORMAT_4_TICK;
  }

  static boolean isForget(byte[] encoded) {
    return encoded[0] == FORGET || encoded[0] == FORMAT_5_FORGET || encoded[0] == FORMAT_4_FORGET;
  }

  static boolean isCut(byte[] encoded) {
    return encoded[0] == CUT;
  }

  default byte[] encode() {
    return CommandCodec.encode(this);
  }

  static Command decode(byte[] encoded) {
    return CommandCodec.read(new WireReader(encoded));
  }

  /**
   * Reads a command that a log has taken. One that cannot be read stops the node, and must not pass
   * for a damaged message: another release may have acknowledged it.
   */
  static Command decodeLogged(byte[] encoded) {
    try {
      return decode(encoded);
    } catch (MalformedException unknown) {
      throw new IllegalStateException(
          "the log has a command that this release cannot read: run the release that wrote it",
          unknown);
    }
  }
}
