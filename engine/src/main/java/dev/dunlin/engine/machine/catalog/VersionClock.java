package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * The logged time of versions, which is {@code now()} in materialized views. It moves only by
 * {@link Command.Clock} notices, so every shard has the same time for an epoch, also in a replay.
 * Immutable.
 *
 * <p>While the catalog has a view that reads it, the time moves only in epochs that are set aside
 * for that and take no write. A version's number thus tells a subscriber why its rows changed.
 *
 * @param micros 0 until the first notice
 * @param since the first epoch that has this time
 * @param readers the views of the catalog whose own plans read the time
 * @param spans when there were any, oldest first. A subscriber may resume in an earlier one
 */
public record VersionClock(long micros, long since, Set<RelationId> readers, List<Span> spans) {
  public static final VersionClock NONE = new VersionClock(0, 0, Set.of(), List.of());

  /** From the first version with such a view, until the first with none. */
  public record Span(long from, long until) {}

  /** At full load, that is about once a second. */
  private static final int PERIOD_EPOCHS = 8;

  /** A time that some node logs moves within so many epochs. */
  public static final int STALL_EPOCHS = 2 * PERIOD_EPOCHS;

  /** As far as can be from the epochs that are set aside for expiry. */
  private static final int PHASE = 2;

  /** A time that is no further ahead waits for the true time, which costs less than rebuilds. */
  private static final long LEAD_MICROS_MAX = 60 * Timestamps.SECOND;

  private static final long LEVEL_8_LEAD_MICROS_MAX = Timestamps.DAY;

  private static final int SPANS_MAX = 256;
  private static final long OPEN = Long.MAX_VALUE;

  public static boolean isReadBy(Relation relation) {
    return relation instanceof Relation.View view && Rels.isTimed(view.query());
  }

  public boolean isRead() {
    return !readers.isEmpty();
  }

  /**
   * Whether an epoch is set aside for the time. The rules of the epoch before are enough to tell.
   */
  public boolean isForTime(long epoch) {
    return epoch % PERIOD_EPOCHS == PHASE
        && spans.stream().anyMatch(span -> span.from() < epoch && epoch < span.until());
  }

  public boolean mayMoveIn(long epoch) {
    return !isRead() || isForTime(epoch);
  }

  /** The time of an epoch up to the one that this clock is of, if it has one and that is this. */
  public OptionalLong timeOf(long epoch) {
    return micros > 0 && since <= epoch ? OptionalLong.of(micros) : OptionalLong.empty();
  }

  public boolean isFarAheadOf(long otherMicros) {
    return micros - LEAD_MICROS_MAX > otherMicros;
  }

  /** Whether it has moved in one of its last two chances before an epoch. */
  public boolean hasJustMoved(long epoch) {
    return micros > 0 && epoch - since <= STALL_EPOCHS;
  }

  VersionClock after(Command.Clock notice, long epoch, Level level) {
    long leadMax = level.isAtLeast(Level.V9) ? LEAD_MICROS_MAX : LEVEL_8_LEAD_MICROS_MAX;
    long next = Math.min(notice.micros(), TimeBounds.LATEST_MICROS);
    boolean counts = next > micros || (notice.isRestart() && micros - leadMax > next);
    return counts && mayMoveIn(epoch) ? set(next, epoch) : this;
  }

  /** Takes the time of a notice that counts. */
  VersionClock set(long nextMicros, long epoch) {
    return new VersionClock(nextMicros, epoch, readers, spans);
  }

  /** A notice with the effect of all so far, which checkpoints keep in their place. */
  List<CatalogStateMachine.Dated> standing() {
    return micros == 0
        ? List.of()
        : List.of(new CatalogStateMachine.Dated(since, new Command.Clock(micros)));
  }

  /** The catalog has changed, from this epoch on. A view's plan never changes under its id. */
  VersionClock after(CatalogVersion before, CatalogVersion catalog, long epoch) {
    CatalogChange change = catalog.changeSince(before);
    Set<RelationId> next = new HashSet<>(readers);
    next.removeIf(id -> catalog.find(id).isEmpty());
    for (Relation relation : change.come()) {
      if (before.find(relation.id()).isEmpty() && isReadBy(relation)) {
        next.add(relation.id());
      }
    }
    List<Span> all = spans;
    if (next.isEmpty() && isRead()) {
      all =
          Lists.concat(
              spans.subList(0, spans.size() - 1), List.of(new Span(spans.getLast().from(), epoch)));
    } else if (!next.isEmpty() && !isRead()) {
      all =
          Lists.concat(
              spans.subList(Math.max(0, spans.size() + 1 - SPANS_MAX), spans.size()),
              List.of(new Span(epoch, OPEN)));
    }
    return new VersionClock(micros, since, next, all);
  }

  /** Writes what follows from the lasting notices. */
  void write(WireWriter out) {
    out.writeList(new TreeSet<>(readers), RelationId::write)
        .writeList(spans, (span, to) -> to.writeLong(span.from()).writeLong(span.until()));
  }

  /** The same time, with what {@link #write} has written. */
  VersionClock read(WireReader in) {
    return new VersionClock(
        micros,
        since,
        new HashSet<>(in.readList(RelationId::read)),
        in.readList(from -> new Span(from.readLong(), from.readLong())));
  }
}
