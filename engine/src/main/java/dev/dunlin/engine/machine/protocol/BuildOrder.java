package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.PrefilterOrder;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Rebinder;
import java.util.List;

/**
 * What steers builds and runaways. Each is logged because of what some node happened to see, and
 * from then on counts the same everywhere. One that is late, or comes twice, does no harm.
 */
public sealed interface BuildOrder {
  byte LARGE = 1;
  byte MOVE = 2;
  byte PASS = 3;
  byte CANCEL = 4;
  byte SUSPEND = 5;
  byte STARVE = 6;
  byte SPREAD = 7;
  byte GATHER = 8;
  byte THRESHOLD = 9;
  byte UNCOPYABLE = 16;
  byte SUSPEND_VIEW = 32;
  byte REBIND = 60;
  byte RESUME = 61;
  byte REBUILD = 33;
  byte RETRY = 34;
  byte GIVE_UP = 35;
  byte FORGET_ROWS = 36;
  byte KEEP_ROWS = 37;
  byte REFUSE = 70;
  byte MOVE_FEEDS = 92;
  byte OVER_SHARE = 93;

  /** A table has too many rows for a new view to take in one epoch. */
  record Large(RelationId table) implements BuildOrder {}

  /** A table has too many rows for a new join to copy it to every shard. */
  record Uncopyable(RelationId table) implements BuildOrder {}

  /**
   * Moves the cursor of an operator's scan.
   *
   * @param feeds if there are any, only these move, ahead of the others
   */
  record Move(int operator, long cursor, List<Integer> feeds) implements BuildOrder {
    public Move(int operator, long cursor) {
      this(operator, cursor, List.of());
    }
  }

  /** One that sends a live operator's input through other feeds. */
  sealed interface OfMove extends BuildOrder {
    int operator();
  }

  /** A join or an aggregate has a hot key, and is to take its next step in spreading that. */
  record Spread(int operator) implements OfMove {}

  /** The side of a join that was copied has grown, and the join is to go back one layout. */
  record Gather(int operator) implements OfMove {}

  /** Aggregates with bounds are to take a step behind a threshold, or a step out. */
  record MovePrefilter(int operator, PrefilterOrder order) implements OfMove {}

  /** A view on trial has had all its input, and has not run away. */
  record Pass(RelationId view) implements BuildOrder {}

  /** Gives up the definition with this ticket, unless it has taken effect. */
  record Cancel(long ticket) implements BuildOrder {}

  /** Gives up all builds, because some node has little memory left for state. */
  record Starve() implements BuildOrder {}

  /**
   * Suspends the views that an operator's rows reach.
   *
   * @param haltedAt the first epoch that the operator lacks, or {@link #RUNNING}
   */
  record Suspend(int operator, long haltedAt, Cause cause) implements BuildOrder {
    public static final long RUNNING = Long.MAX_VALUE;
  }

  /** As {@link Rebuild}, with new plans for all the views that this takes. */
  record Rebind(List<Rebinder.Rebound> views) implements BuildOrder {}

  /**
   * Starts a replace that an upgrade has postponed, as its text is bound now. One with a ticket
   * below zero is no statement's: it renews a live view whose answers a level has changed.
   */
  record Resume(long ticket, Definition.Replace replace) implements BuildOrder {
    /** It is below the tickets of all rebuilds, so a build that fails leaves the view serving. */
    public static long renewalTicket(RelationId view) {
      return 2L * Integer.MIN_VALUE - view.number();
    }
  }

  /** Suspends one view, whose operator goes on for others. */
  record SuspendView(RelationId view, Cause cause) implements BuildOrder {}

  /** The same for a view that is over its share, at a time of day from which it has to wait. */
  record OverShare(RelationId view, long atMillis) implements BuildOrder {}

  /** Builds again those of these views that are suspended, and the views over them. */
  record Rebuild(List<RelationId> views) implements BuildOrder {}

  /** Starts the build of this view over, if it is held up by a passing suspension. */
  record Retry(RelationId view) implements BuildOrder {}

  /** Ends such a build. The views that hold it up are suspended for this cause instead. */
  record GiveUp(RelationId view, Cause cause) implements BuildOrder {}

  /**
   * Says which of the views that a build replaces need their last rows, by the first of its own. A
   * replace waits for this if one of them shares its last operator, or if its own views must first
   * be checked for errors.
   */
  record KeepRows(RelationId build, List<RelationId> views) implements BuildOrder {}

  /** Gives up a replace, by its first view, with this error. */
  record Refuse(RelationId build, String state, String message, String detail)
      implements BuildOrder {}

  /** Frees the last rows of some past query versions, or of flooded views. */
  record ForgetRows(List<RelationId> views) implements BuildOrder {}

  /** Why views are suspended. Logs hold the places of these, so add only at the end. */
  enum Cause {
    BURST("a join, series or sliding window in it gave far too many rows at once", true),
    PAIRS("a join in it pairs each of its rows with thousands of others", true),
    MEMORY("a join in it multiplies rows, and what comes of them no longer fits in memory", false),
    SLOW_EXPRESSION(
        "an expression in it takes too long for each row. Simplify it, or compute in DOUBLE PRECISION",
        false),
    LONG_VALUES(
        "an expression in it makes far more text or digits than it reads. Shorten its values",
        false),
    MANY_ROWS(
        "it makes too many rows of each row that it reads. Use fewer grouping sets, windows or join partners",
        false),
    FALLS_BEHIND(
        "each new row makes it revise very many others, so it cannot keep up. Give its joins a key, its window functions a PARTITION BY, or its sliding windows a longer step",
        false),
    STOPPED_NODE(
        "a node has twice stopped by itself while it ran this view. See that node's log", false),
    LARGE_PARTITIONS(
        "a few partitions or groups in it take more memory than a node has for them. Partition it by more columns",
        false),
    NEW_ZONE_RULES(
        "the nodes now have other time zone rules than those that it was built under", false),
    /** Only logs of format 5 have it. */
    LARGE_CORRECTION(Suspension.LARGE_CORRECTION, false),
    FLOOD(Suspension.FLOOD, true),
    ABANDONED(Suspension.ABANDONED, false),
    RECOVERY(Suspension.RECOVERY, false),
    UPGRADE(Suspension.UPGRADE, false),
    REBUILD_FAILED(Suspension.REBUILD_FAILED, false),
    LARGE_STEPS(
        "even the smallest step of its build changes more rows than fit in memory. Give its window functions a PARTITION BY, or its joins a key with fewer rows",
        false),
    LARGE_JSON(
        "it reads a JSON value with more parts than fit in memory. Split that value, or give the nodes more memory",
        false),
    NO_DISK(Suspension.NO_DISK, false),
    FAILED_EXPRESSION("an expression in it has met an internal error. See the nodes' logs", false),
    FAILED_PLANNING("its planning has met an internal error. See the nodes' logs", false),
    /** Only logs of format 8 have it. */
    FUTURE_TIME(Suspension.FUTURE_TIME, false),
    TIME_AHEAD(Suspension.TIME_AHEAD, false);

    public final String reason;
    public final boolean keepsRows;

    Cause(String reason, boolean keepsRows) {
      this.reason = reason;
      this.keepsRows = keepsRows;
    }
  }

  default void write(WireWriter out) {
    switch (this) {
      case Large large -> out.writeByte(LARGE).writeInt(large.table().number());
      case Uncopyable large -> out.writeByte(UNCOPYABLE).writeInt(large.table().number());
      case Move move when move.feeds().isEmpty() ->
          out.writeByte(MOVE).writeInt(move.operator()).writeLong(move.cursor());
      case Move move ->
          out.writeByte(MOVE_FEEDS)
              .writeInt(move.operator())
              .writeLong(move.cursor())
              .writeInts(move.feeds());
      case Spread spread -> out.writeByte(SPREAD).writeInt(spread.operator());
      case Gather gather -> out.writeByte(GATHER).writeInt(gather.operator());
      case MovePrefilter move ->
          out.writeByte(THRESHOLD).writeInt(move.operator()).writeEnum(move.order());
      case Pass pass -> out.writeByte(PASS).writeInt(pass.view().number());
      case Cancel cancel -> out.writeByte(CANCEL).writeLong(cancel.ticket());
      case Rebind rebind ->
          out.writeByte(REBIND).writeList(rebind.views(), Rebinder.Rebound::write);
      case Resume resume ->
          DefinitionCodec.write(resume.replace(), out.writeByte(RESUME).writeLong(resume.ticket()));
      case Starve _ -> out.writeByte(STARVE);
      case Rebuild rebuild -> out.writeByte(REBUILD).writeList(rebuild.views(), RelationId::write);
      case ForgetRows forget ->
          out.writeByte(FORGET_ROWS).writeList(forget.views(), RelationId::write);
      case KeepRows keep ->
          out.writeByte(KEEP_ROWS)
              .writeInt(keep.build().number())
              .writeList(keep.views(), RelationId::write);
      case Refuse refuse ->
          out.writeByte(REFUSE)
              .writeInt(refuse.build().number())
              .writeString(refuse.state())
              .writeString(refuse.message())
              .writeString(refuse.detail());
      case Retry retry -> out.writeByte(RETRY).writeInt(retry.view().number());
      case GiveUp end ->
          out.writeByte(GIVE_UP).writeInt(end.view().number()).writeEnum(end.cause());
      case OverShare over ->
          out.writeByte(OVER_SHARE).writeInt(over.view().number()).writeLong(over.atMillis());
      case SuspendView one ->
          out.writeByte(SUSPEND_VIEW).writeInt(one.view().number()).writeEnum(one.cause());
      case Suspend suspend ->
          out.writeByte(SUSPEND)
              .writeInt(suspend.operator())
              .writeLong(suspend.haltedAt())
              .writeEnum(suspend.cause());
    }
  }

  static BuildOrder read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case LARGE -> new Large(new RelationId(in.readInt()));
      case UNCOPYABLE -> new Uncopyable(new RelationId(in.readInt()));
      case MOVE -> new Move(in.readInt(), in.readLong());
      case MOVE_FEEDS -> new Move(in.readInt(), in.readLong(), in.readInts());
      case SPREAD -> new Spread(in.readInt());
      case GATHER -> new Gather(in.readInt());
      case THRESHOLD -> new MovePrefilter(in.readInt(), in.readEnum(PrefilterOrder.class));
      case PASS -> new Pass(new RelationId(in.readInt()));
      case CANCEL -> new Cancel(in.readLong());
      case REBIND -> new Rebind(in.readList(Rebinder.Rebound::read));
      case RESUME -> new Resume(in.readLong(), (Definition.Replace) DefinitionCodec.read(in));
      case STARVE -> new Starve();
      case REBUILD -> new Rebuild(in.readList(RelationId::read));
      case FORGET_ROWS -> new ForgetRows(in.readList(RelationId::read));
      case KEEP_ROWS -> new KeepRows(RelationId.read(in), in.readList(RelationId::read));
      case REFUSE ->
          new Refuse(RelationId.read(in), in.readString(), in.readString(), in.readString());
      case RETRY -> new Retry(new RelationId(in.readInt()));
      case GIVE_UP -> new GiveUp(new RelationId(in.readInt()), in.readEnum(Cause.class));
      case OVER_SHARE -> new OverShare(RelationId.read(in), in.readLong());
      case SUSPEND_VIEW -> new SuspendView(new RelationId(in.readInt()), in.readEnum(Cause.class));
      case SUSPEND -> new Suspend(in.readInt(), in.readLong(), in.readEnum(Cause.class));
      default -> throw new MalformedException("unknown order for builds " + tag);
    };
  }
}
