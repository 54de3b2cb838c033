package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprCodec;
import dev.dunlin.expr.value.Timestamps;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a table has besides its columns and its key.
 *
 * @param revision the column whose highest value wins among the rows of a key
 * @param fills for each column that was added later, what the rows that were there got
 * @param formerZone while it has no retention, the zone that a new one starts from
 */
public record TableOptions(
    OptionalInt revision,
    Optional<Retention> retention,
    List<Expr.Literal> fills,
    List<Check> checks,
    RetentionZone formerZone) {

  public TableOptions(
      OptionalInt revision,
      Optional<Retention> retention,
      List<Expr.Literal> fills,
      List<Check> checks) {
    this(revision, retention, fills, checks, RetentionZone.UTC);
  }

  public static final TableOptions NONE =
      new TableOptions(OptionalInt.empty(), Optional.empty(), List.of(), List.of());

  /**
   * Rows leave once the time in {@code column} is more than {@code micros} ago. A TIMESTAMPTZ has
   * the zone UTC.
   *
   * @param isPaused whether old rows and tombstones stay for now. New rows are judged as ever
   */
  public record Retention(int column, long micros, RetentionZone zone, boolean isPaused) {
    /** A time at which no row is too old. */
    public static final long BEFORE_ALL_MICROS = Long.MIN_VALUE / 4 * 3;

    public Retention(int column, long micros, RetentionZone zone) {
      this(column, micros, zone, false);
    }

    /** How far the earliest time that is kept lies behind the clock of UTC. */
    public long lagMicros() {
      return micros - zone.offsetSeconds() * Timestamps.SECOND;
    }

    /** The earliest time that is kept. */
    public long horizon(long clockMicros) {
      return clockMicros - lagMicros();
    }

    /**
     * As {@link #lagMicros}, for tombstones. Their times are event times or the clock of UTC,
     * whichever was later, so they are judged by the scale that lies further west.
     */
    public long tombstoneLagMicros() {
      return Math.max(micros, lagMicros());
    }

    /**
     * Format 4 had no zone. The complement of the column says that one follows. A negated length
     * says that it is paused.
     */
    private void write(WireWriter out) {
      zone.write(out.writeInt(~column).writeLong(isPaused ? -micros : micros));
    }

    private static Retention read(WireReader in) {
      int column = in.readInt();
      long micros = in.readLong();
      return column < 0
          ? new Retention(~column, Math.abs(micros), RetentionZone.read(in), micros < 0)
          : new Retention(column, micros, RetentionZone.UTC);
    }

    /** Whether a row, given as its cells, is too old at this time. */
    public boolean isTooOld(@Nullable Object[] row, long clockMicros) {
      return row[column] instanceof Long time && time < horizon(clockMicros);
    }

    /** The first row to be stored that is too old at this time, or -1. */
    public int firstTooOld(Batch rows, long clockMicros) {
      LongColumn times = (LongColumn) rows.column(column);
      long horizon = horizon(clockMicros);
      for (int row = 0; row < rows.size(); row++) {
        if (times.values()[row] < horizon
            && times.mark(row) == Marks.VALUE
            && rows.weights()[row] > 0) {
          return row;
        }
      }
      return -1;
    }
  }

  /** A CHECK constraint: no row may make {@code condition} false. */
  public record Check(String name, Expr condition) {}

  public TableOptions withRetention(Optional<Retention> other) {
    return new TableOptions(revision, other, fills, checks);
  }

  /** It changes nothing if there is no retention. */
  TableOptions withExpiryPaused(boolean isPaused) {
    return new TableOptions(
        revision,
        retention.map(kept -> new Retention(kept.column(), kept.micros(), kept.zone(), isPaused)),
        fills,
        checks,
        formerZone);
  }

  public boolean isExpiryPaused() {
    return retention.filter(Retention::isPaused).isPresent();
  }

  /**
   * A later retention must not take western times for UTC. But no writer's time is converted
   * meanwhile, so the zone is only assumed from then on, and an eastern one is forgotten.
   */
  TableOptions withRetentionReset() {
    RetentionZone last = zone();
    return new TableOptions(
        revision,
        Optional.empty(),
        fills,
        checks,
        RetentionZone.UTC.then(new RetentionZone(last.name(), last.offsetSeconds(), false)));
  }

  RetentionZone zone() {
    return retention.map(Retention::zone).orElse(formerZone);
  }

  /** These options for rows that have more columns at their front. */
  TableOptions shifted(int by) {
    return with(
            fills,
            checks.stream()
                .map(each -> new Check(each.name(), each.condition().shifted(by)))
                .toList())
        .moved(column -> column + by);
  }

  /** With the revision and the event time at other places. */
  TableOptions moved(IntUnaryOperator place) {
    return new TableOptions(
        revision.stream().map(place).findFirst(),
        retention.map(kept ->
            new Retention(
                place.applyAsInt(kept.column()), kept.micros(), kept.zone(), kept.isPaused())),
        fills,
        checks,
        formerZone);
  }

  TableOptions with(List<Expr.Literal> otherFills, List<Check> otherChecks) {
    return new TableOptions(revision, retention, otherFills, otherChecks, formerZone);
  }

  /** A former zone is stored as a retention of no length. */
  void write(WireWriter out) {
    List<Retention> stored =
        formerZone.equals(RetentionZone.UTC)
            ? retention.stream().toList()
            : List.of(new Retention(0, 0, formerZone));
    out.writeInts(revision.stream().boxed().toList())
        .writeList(stored, Retention::write)
        .writeList(fills, ExprCodec::write)
        .writeList(
            checks, (each, to) -> ExprCodec.write(each.condition(), to.writeString(each.name())));
  }

  static TableOptions read(WireReader in) {
    OptionalInt revision = in.readInts().stream().mapToInt(Integer::intValue).findFirst();
    Optional<Retention> stored = in.readList(Retention::read).stream().findFirst();
    return new TableOptions(
        revision,
        stored.filter(kept -> kept.micros() != 0),
        in.readList(from -> (Expr.Literal) ExprCodec.read(from)),
        in.readList(from -> new Check(from.readString(), ExprCodec.read(from))),
        stored.filter(kept -> kept.micros() == 0).map(Retention::zone).orElse(RetentionZone.UTC));
  }
}
