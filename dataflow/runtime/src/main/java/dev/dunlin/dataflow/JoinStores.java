package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.join.Iterators;
import dev.dunlin.operators.join.StoredRows;
import dev.dunlin.segment.KeyCursor;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.StoreHorizon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One side of a join in a shard's LSM tree. Each exchange input that the side has had keeps a
 * store, with the columns that it carries. Rows are given with all columns that any of them
 * carries.
 */
final class JoinStores implements StoredRows {
  /** The columns of the side's input that no store has. */
  final BitSet omitted;

  /** Of the columns that are left. */
  final List<Type> types;

  final Batch noRows;

  private final List<Part> parts = new ArrayList<>();

  /** {@code places} says where each column of the store is among the side's. */
  private record Part(ExchangeInput.JoinSide input, RowSet rows, List<Integer> places) {
    int number() {
      return input.part();
    }
  }

  /** A join's rows expire by a column of its result, which its horizon's cutoffs name. */
  record Expiry(StoreHorizon horizon, int column) {
    RowSet open(long store, Layout layout, Step.Join step, ExchangeInput.JoinSide way) {
      IntUnaryOperator placeOf = ofResult -> placeIn(way, step, ofResult);

      return horizon.open(store, layout.withTime(placeOf.applyAsInt(column)), placeOf);
    }
  }

  JoinStores(Operator join, int side, LsmTree tree, @Nullable Expiry expiry) {
    Step.Join step = (Step.Join) join.step();
    List<Type> all = FilterProject.types(step.inputs().get(side));
    List<ExchangeInput.JoinSide> exchangeInputs =
        join.exchangeInputs().stream()
            .map(ExchangeInput.JoinSide.class::cast)
            .filter(it -> it.side() == side)
            .toList();
    omitted = new BitSet();
    omitted.set(0, all.size());
    exchangeInputs.forEach(exchangeInput -> omitted.and(exchangeInput.omitted()));
    types = ExchangeInput.JoinSide.without(omitted, all);
    noRows = Batch.empty(types);
    for (ExchangeInput.JoinSide exchangeInput : exchangeInputs) {
      long store = StoreNumbers.inTree(join.number(), exchangeInput.part());
      Layout layout = layoutOf(step, exchangeInput);
      parts.add(
          new Part(
              exchangeInput,
              expiry == null
                  ? tree.open(store, layout)
                  : expiry.open(store, layout, step, exchangeInput),
              placesOf(exchangeInput.carried(Lineage.places(0, all.size())))));
    }
  }

  static Layout layoutOf(Step.Join join, ExchangeInput.JoinSide exchangeInput) {
    Layout layout =
        Layout.keyed(
            ExchangeInput.JoinSide.placesOf(
                join.key(exchangeInput.side()), exchangeInput.omitted()));
    return layout
        .withSums(exchangeInput.preaggregation().summed().size())
        .withPlacement(
            exchangeInput.target() instanceof Section.ByKey(List<Integer> placedBy)
                ? Placement.by(placedBy)
                : Placement.everywhere());
  }

  /** Where a store has a column of the join's result, or {@link Layout#NO_TIME}. */
  private static int placeIn(ExchangeInput.JoinSide way, Step.Join step, int ofResult) {
    int inSide = JoinInputs.inSide(step, ofResult);
    return JoinInputs.sideOf(step, ofResult) != way.side() || way.omitted().get(inSide)
        ? Layout.NO_TIME
        : ExchangeInput.JoinSide.placesOf(List.of(inSide), way.omitted()).getFirst();
  }

  /** Gives the stores that have a column of the join's result, each with its place. */
  void forEachWith(Step.Join step, int ofResult, ObjIntConsumer<RowSet> out) {
    for (Part part : parts) {
      int place = placeIn(part.input(), step, ofResult);
      if (place != Layout.NO_TIME) {
        out.accept(part.rows(), place);
      }
    }
  }

  /** Where some columns of the side's input are in its rows. */
  List<Integer> placesOf(List<Integer> columns) {
    return ExchangeInput.JoinSide.placesOf(columns, omitted);
  }

  /** Stores what came through an exchange input, with no read, and gives it as the side's rows. */
  Batch add(long epoch, int number, Batch rows) {
    Part part = part(number);
    // A backfill brings the rows of the last version, of which some may expire in this one.
    Batch kept = part.rows().cutoffAt(epoch).kept(rows);
    part.rows().add(epoch, kept);
    return asSideRows(part, kept);
  }

  /** About how many rows another owner has added to this side. */
  long rowCountIn(Warming.Added added) {
    return parts.stream()
        .map(part -> added.parts().get(part.number()))
        .mapToLong(rows -> rows == null ? 0 : rows.rowCount())
        .sum();
  }

  /** Those rows. */
  Iterator<Batch> rowsIn(Warming.Added added) {
    return read(part -> {
      Snapshot rows = added.parts().get(part.number());
      return rows == null
          ? Collections.emptyIterator()
          : Iterators.map(
              Iterators.ofSteps(rows.cursor(Arc.WHOLE)::advance),
              part.rows().cutoffAt(added.through())::kept);
    });
  }

  /**
   * A step that finds nothing gives an empty batch, so that a turn can end there. A key whose rows
   * have been spread leaves as many that cancel, until they are merged.
   */
  @Override
  public Iterator<Batch> get(List<Column> keys, int size, long version) {
    return Iterators.flatten(
        Iterators.map(
            parts.iterator(),
            part -> {
              KeyCursor cursor = part.rows().at(version).cursor(keys, size);
              return Iterators.ofSteps(
                  out -> cursor.advance(rows -> out.accept(asSideRows(part, rows))),
                  List.of(noRows));
            }));
  }

  @Override
  public Iterator<Batch> scan(Arc arc, long version) {
    return read(part -> Iterators.ofSteps(part.rows().at(version).cursor(arc)::advance));
  }

  @Override
  public Iterator<Batch> expiringIn(long epoch) {
    // A store that lacks the time is empty, since its rows have moved to a later one.
    return read(part ->
        part.rows().layout().timeColumn() == Layout.NO_TIME
            ? Collections.emptyIterator()
            : Iterators.ofSteps(part.rows().expiringIn(epoch).cursor(Arc.WHOLE)::advance));
  }

  @Override
  public long rowCount() {
    return parts.stream().mapToLong(part -> part.rows().latest().rowCount()).sum();
  }

  /** About the sum of all weights. */
  long weight() {
    return parts.stream().mapToLong(part -> part.rows().latest().estimatedWeight()).sum();
  }

  /** Whether it has ever given stand-ins. Those would not cancel in a cache. */
  boolean hasSums() {
    return parts.stream().anyMatch(part -> !part.input().preaggregation().summed().isEmpty());
  }

  boolean isPreaggregated(int number) {
    return !part(number).input().preaggregation().isNone();
  }

  private Part part(int number) {
    for (Part part : parts) {
      if (part.number() == number) {
        return part;
      }
    }
    throw new IllegalArgumentException("no exchange input has part " + number);
  }

  private Batch asSideRows(Part part, Batch stored) {
    return part.input()
        .preaggregation()
        .toStandIns(stored, part.input().omitted())
        .padded(part.places(), types);
  }

  private Iterator<Batch> read(Function<Part, Iterator<Batch>> reader) {
    return Iterators.flatten(
        Iterators.map(
            parts.iterator(),
            part -> Iterators.map(reader.apply(part), rows -> asSideRows(part, rows))));
  }
}
