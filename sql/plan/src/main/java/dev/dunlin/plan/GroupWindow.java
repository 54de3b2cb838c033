package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.function.EventTime;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A key of an aggregate or a set operation that is a window of a table's time. If the table has a
 * retention by that time, and the window is short, its groups leave whole.
 *
 * @param key its place among the aggregate's keys, or in the rank's partition
 * @param column the place of the time in the table's {@linkplain RowIds#stored stored} rows
 * @param joinedTables the tables that its rows are joined to, in order. None may have a retention
 */
public record GroupWindow(
    int key, RelationId table, int column, EventTime time, List<RelationId> joinedTables) {
  /** The first plan version whose steps name the windows by which they may leave whole. */
  public static final int SINCE_PLAN_VERSION = 8;

  /** A window is short if it is at most this part of the retention. */
  private static final int RETENTION_PART = 4;

  /** The retention of each table that has one, over its stored rows. */
  public interface Retentions {
    Optional<TableOptions.Retention> of(RelationId table);

    static Retentions in(Catalog catalog) {
      return id ->
          catalog.find(id).orElse(null) instanceof Relation.Table table
                  && table.options().retention().isPresent()
              ? RowIds.stored(table).options().retention()
              : Optional.empty();
    }
  }

  /** Those that {@link WindowFinder} has given to one step. */
  public static List<GroupWindow> of(Rel step) {
    return switch (step) {
      case Rel.Aggregate groups -> groups.windows();
      case Rel.Rank rank -> rank.windows();
      default -> List.of();
    };
  }

  public static boolean isShort(EventTime window, long retentionMicros) {
    return window.spanMicros() <= retentionMicros / RETENTION_PART;
  }

  /** Of an aggregate's windows, the one by which its groups leave whole. */
  public static Optional<GroupWindow> leavingWhole(List<GroupWindow> all, Retentions retentions) {
    return all.stream()
        .filter(each ->
            retentions
                .of(each.table)
                .filter(kept -> kept.column() == each.column && isShort(each.time, kept.micros()))
                .isPresent())
        .filter(
            each -> each.joinedTables.stream().allMatch(other -> retentions.of(other).isEmpty()))
        .min(Comparator.comparingLong(each -> each.time.spanMicros()));
  }

  public GroupWindow at(int otherKey) {
    return at(otherKey, time);
  }

  public GroupWindow at(int otherKey, EventTime otherTime) {
    return new GroupWindow(otherKey, table, column, otherTime, joinedTables);
  }

  GroupWindow joinedTo(Collection<RelationId> more) {
    return new GroupWindow(
        key,
        table,
        column,
        time,
        Stream.concat(joinedTables.stream(), more.stream()).distinct().sorted().toList());
  }

  public void write(WireWriter out) {
    table.write(out.writeInt(key));
    time.write(out.writeInt(column));
    out.writeList(joinedTables, RelationId::write);
  }

  public static GroupWindow read(WireReader in) {
    return new GroupWindow(
        in.readInt(),
        RelationId.read(in),
        in.readInt(),
        EventTime.read(in),
        in.readList(RelationId::read));
  }
}
