package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.operators.Aggregation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A way into a stage's operators: one or more lanes of the stage's route. */
sealed interface ExchangeInput {
  int stage();

  int firstLane();

  Section.Target target();

  default int laneCount() {
    return this instanceof Partials partials ? partials.atLeaf().partCount() : 1;
  }

  /** Rows as they travel, not yet folded. */
  default List<Section> sections(Batch rows) {
    return switch (this) {
      case JoinSide side when !side.preaggregation().isNone() ->
          List.of(
              new Section(
                  firstLane(),
                  target(),
                  side.preaggregation().summed().size(),
                  side.preaggregation().toFolded(rows, side.omitted())));
      case JoinSide _, SourceRows _ ->
          List.of(new Section(firstLane(), target(), Section.NO_FOLD, rows));
      case Rows exchangeInput ->
          List.of(
              new Section(
                  firstLane(),
                  target(),
                  exchangeInput.isForThresholds() ? Section.NO_FOLD : 0,
                  rows));
      case Partials partials -> {
        List<Section> sections = new ArrayList<>();
        for (Aggregation.Part part : partials.parts(rows)) {
          sections.add(
              new Section(firstLane() + part.number(), target(), part.sumCount(), part.rows()));
        }
        yield sections;
      }
    };
  }

  /**
   * One input of one join.
   *
   * @param part numbers its store. Even parts are of the left side, and the first two of each four
   *     are placed by the join's key
   * @param omitted the input's columns that it leaves out
   */
  record JoinSide(
      int stage,
      int firstLane,
      Section.Target target,
      int join,
      int part,
      BitSet omitted,
      Preaggregation preaggregation)
      implements ExchangeInput {
    private static final int ROLES = 4;

    /**
     * The part for the next exchange input of a side that is placed so, after a number of earlier
     * ones.
     */
    static int part(int side, boolean isByKey, int earlier) {
      return ROLES * earlier + (isByKey ? 0 : 2) + side;
    }

    /** Where some of an input's columns are among those that are left. */
    static List<Integer> placesOf(List<Integer> columns, BitSet omitted) {
      return columns.stream().map(column -> column - omitted.get(0, column).cardinality()).toList();
    }

    /** 0 is the left. */
    int side() {
      return part % 2;
    }

    static boolean isByKey(int part) {
      return part % ROLES < 2;
    }

    boolean isByKey() {
      return isByKey(part);
    }

    /** Of one item for each of the input's columns, those for the columns that it carries. */
    <T> List<T> carried(List<T> all) {
      return without(omitted, all);
    }

    static <T> List<T> without(BitSet omitted, List<T> all) {
      return IntStream.range(0, all.size())
          .filter(at -> !omitted.get(at))
          .mapToObj(all::get)
          .toList();
    }
  }

  /** A source's rows for all the aggregates of a {@link Shuffle}. */
  record SourceRows(int stage, int firstLane, Section.Target target) implements ExchangeInput {}

  /**
   * A family's rows, each after its operator's number. Those for thresholds seldom repeat, so they
   * are not folded.
   */
  record Rows(int stage, int firstLane, Section.Target target, boolean isForThresholds)
      implements ExchangeInput {}

  /**
   * A family's partial aggregates, each after its operator's number. That number is part of the key
   * at the leaf, but not at the root, where each operator has a state of its own.
   */
  record Partials(
      Family family, int firstLane, Section.Target target, Aggregation atLeaf, Aggregation atRoot)
      implements ExchangeInput {
    Partials(Family family, int firstLane, Section.Target target) {
      this(
          family,
          firstLane,
          target,
          family.aggregation(List.of(Type.BIGINT)),
          family.aggregation(List.of()));
    }

    /** Gives the folded sections for some matches, unless their rows need {@link #sections}. */
    boolean tryFold(Fanout.Matches matches, Consumer<Section> out) {
      return family.kind() == Family.Kind.PARTIALS
          && atRoot.isPlain()
          && atRoot.tryFoldTagged(
              matches.selections(Family.TAG_COLUMNS),
              (part, sumCount, rows) ->
                  out.accept(new Section(firstLane + part, target, sumCount, rows)));
    }

    private List<Aggregation.Part> parts(Batch rows) {
      return switch (family.kind()) {
        case PARTIALS, ROWS -> atLeaf.partials(rows);
        case VALUES -> atLeaf.values(rows);
        case COUNTS -> atLeaf.counts(rows);
      };
    }

    @Override
    public int stage() {
      return family.stage();
    }
  }
}
