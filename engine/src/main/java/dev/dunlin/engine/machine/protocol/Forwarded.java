package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Ring;
import dev.dunlin.tree.SectionCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the write route brings one shard in one epoch, from the {@link Command.Forward}s of all
 * logs. The shard judges it after the epoch's own inputs. What it makes of it follows from those
 * logs alone, whichever ring and grid have carried it.
 *
 * <p>A write is cut into pieces by the ring under which it was logged, since a piece has one
 * outcome. So in a replay after a split, both halves get all of their parent's piece. Such rows go
 * to every shard, with the parent's number in a last column.
 *
 * @param to the shard that it was delivered to. A half that mirrors its parent gets the parent's
 */
public record Forwarded(ShardId to, List<Section> sections) {
  public static final Forwarded NONE = new Forwarded(new ShardId(0), List.of());

  /** Goes to every shard. Each record's time has the weight of its rows. */
  private static final int SUMMARY_LANE = Integer.MAX_VALUE;

  private static final List<Type> TIME_TYPES = List.of(Type.BIGINT, Type.BIGINT);

  /** What a shard sends for a record of its log, under the present ring. */
  public static List<Section> sectionsOf(Command.Forward record, Ring ring) {
    boolean hasSplit = ring.roster().shards().size() != record.shards().size();
    List<Section> sections = new ArrayList<>();
    long rowCount = 0;
    for (int index = 0; index < record.tables().size(); index++) {
      RoutedRows table = record.tables().get(index);
      List<Integer> key = record.keys().get(index);
      Section whole =
          new Section(
              table.table().number(), new Section.ByKey(key), Section.NO_FOLD, table.rows());
      sections.addAll(
          hasSplit ? acrossSplits(whole, key, Set.copyOf(record.shards()), ring) : List.of(whole));
      rowCount += table.rows().size();
    }
    Batch time =
        new BatchBuilder(TIME_TYPES, 1)
            .add(rowCount, record.time().earliestMicros(), record.time().latestMicros())
            .build();
    sections.add(new Section(SUMMARY_LANE, new Section.EveryShard(), 0, time));
    return sections;
  }

  private static List<Section> acrossSplits(
      Section whole, List<Integer> key, Set<ShardId> earlier, Ring ring) {
    Batch rows = whole.rows();
    long[] homes = Hashing.hash(rows.columns(key), rows.size());
    Arrays.setAll(
        homes,
        row ->
            ring.roster().shards().get(ring.indexOf(homes[row])).id().lineage().stream()
                .filter(earlier::contains)
                .findFirst()
                .orElseThrow()
                .number());
    IntPredicate isIntact = row -> ring.has(new ShardId((int) homes[row]));
    Batch marked = rows.withColumns(Lists.concat(rows.columns(), List.of(new LongColumn(homes))));
    return Stream.of(
            whole.withRows(where(rows, isIntact)),
            new Section(
                whole.lane(),
                new Section.EveryShard(),
                Section.NO_FOLD,
                where(marked, isIntact.negate())))
        .filter(section -> !section.rows().isEmpty())
        .toList();
  }

  /** How many rows the epoch has for all shards together. */
  public long totalRowCount() {
    return summaries().flatMapToLong(rows -> Arrays.stream(rows.weights(), 0, rows.size())).sum();
  }

  /** How many of those came by their keys. */
  public long rowCount() {
    return sections.stream()
        .filter(section -> section.target() instanceof Section.ByKey)
        .mapToLong(section -> section.rows().size())
        .sum();
  }

  /** The latest of the records' times. There must be rows for some shard. */
  public ClusterTime time() {
    return summaries()
        .flatMap(rows ->
            IntStream.range(0, rows.size())
                .mapToObj(row -> new ClusterTime(longAt(rows, 0, row), longAt(rows, 1, row))))
        .max(
            Comparator.comparingLong(ClusterTime::earliestMicros)
                .thenComparingLong(ClusterTime::latestMicros))
        .orElseThrow();
  }

  /**
   * The pieces to judge, in the one order of all runners. {@code declined} gets the answers for the
   * others. All records of an epoch have the same ring, so all its pieces are for one shard.
   */
  public Command.RoutedWrites pieces(Command.Decline decline, Consumer<RoutedOutcome> declined) {
    ShardId sentTo = to;
    List<RoutedRows> tables = new ArrayList<>();
    for (Section section : sections) {
      Batch rows = section.rows();
      if (section.target() instanceof Section.ByKey) {
        tables.add(RoutedRows.of(section));
      } else if (section.lane() != SUMMARY_LANE) {
        int last = rows.width() - 1;
        List<ShardId> lineage = to.lineage();
        Batch own =
            where(rows, row -> lineage.contains(new ShardId((int) longAt(rows, last, row))));
        if (!own.isEmpty()) {
          sentTo = new ShardId((int) longAt(own, last, 0));
          tables.add(RoutedRows.of(section.withRows(own.withColumns(0, last))));
        }
      }
    }
    tables.sort(Comparator.comparing(RoutedRows::table));
    tables.replaceAll(rows ->
        rows.inOrder(row -> {
          boolean isDeclined = decline.covers(rows, row);
          if (isDeclined) {
            declined.accept(rows.answerAt(row, to, new Outcome.Postponed()));
          }
          return !isDeclined;
        }));
    tables.removeIf(rows -> rows.rows().isEmpty());
    return new Command.RoutedWrites(sentTo, tables);
  }

  public long bytes() {
    return sections.stream().mapToLong(section -> section.rows().estimatedBytes()).sum();
  }

  public void write(WireWriter out) {
    out.writeInt(to.number()).writeList(sections, SectionCodec::write);
  }

  public static Forwarded read(WireReader in) {
    return new Forwarded(new ShardId(in.readInt()), SectionCodec.readAll(in));
  }

  private Stream<Batch> summaries() {
    return sections.stream().filter(section -> section.lane() == SUMMARY_LANE).map(Section::rows);
  }

  private static long longAt(Batch rows, int column, int row) {
    return ((LongColumn) rows.column(column)).values()[row];
  }

  private static Batch where(Batch rows, IntPredicate keeps) {
    int[] kept = IntStream.range(0, rows.size()).filter(keeps).toArray();
    return rows.gather(kept, 0, kept.length);
  }
}
