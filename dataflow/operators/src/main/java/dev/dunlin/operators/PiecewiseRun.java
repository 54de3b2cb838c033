package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one of {@link SplitQuery#fragments} on a shard's rows, a piece at a time, and holds no more
 * than its result needs. All changes of a row must be in one piece.
 */
public final class PiecewiseRun {
  private final Rel fragment;
  private final Charges charges = new Charges();
  private final OneOff.@Nullable Grouped groups;
  private List<Batch> result = new ArrayList<>();
  private long rowCount;
  private long rankedCount;
  private long heldWeight;

  public PiecewiseRun(Rel fragment) {
    this.fragment = fragment;
    groups =
        fragment instanceof Rel.Aggregate whole
            ? new OneOff.Grouped(whole, hasJoin(whole), charges)
            : null;
  }

  /** Gives what is sure to be in the result. */
  public void add(OneOff.Source piece, Consumer<Batch> out) {
    if (groups != null) {
      new OneOff(withoutDeletes(piece), charges).stream(groups.input, groups::add);
    } else if (fragment instanceof Rel.Project(Rel.Rank rank, List<?> _)) {
      OneOff.run(fragment, piece).forEach(this::hold);
      if (rowCount > 2 * rankedCount) {
        rankAgain(rank);
      }
    } else {
      OneOff.run(fragment, piece).forEach(out);
    }
  }

  /** Whether the fragment has a LIMIT with no order, and the pieces so far have filled that. */
  public boolean hasEnough() {
    return fragment instanceof Rel.Project(Rel.Rank rank, List<?> _)
        && rank.kind() == Rel.RankKind.ROW_NUMBER
        && rank.partition().isEmpty()
        && rank.order().isEmpty()
        && heldWeight >= rank.placeMax();
  }

  /** Gives the rest. */
  public void finish(Consumer<Batch> out) {
    if (groups != null) {
      groups.run.finish(out);
    }
    result.forEach(out);
  }

  /** A piece has the row of each of its deletes, so they all cancel. */
  private static OneOff.Source withoutDeletes(OneOff.Source piece) {
    return (scan, out) -> {
      List<Batch> rows = new ArrayList<>();
      piece.scan(scan, rows::add);
      if (rows.stream().anyMatch(Batch::hasDeletes)) {
        out.accept(Batches.net(rows));
      } else {
        rows.forEach(out);
      }
    };
  }

  /** No other step takes back a row that it has given. */
  private static boolean hasJoin(Rel rel) {
    return rel instanceof Rel.Join || Rels.inputs(rel).stream().anyMatch(PiecewiseRun::hasJoin);
  }

  private void hold(Batch rows) {
    result.add(rows);
    rowCount += rows.size();
    heldWeight += Arrays.stream(rows.weights()).sum();
  }

  /** The best rows of all are among the best of the pieces. */
  private void rankAgain(Rel.Rank rank) {
    Rel held = new Rel.Scan(new RelationId(0), rank.input().types());
    Rel again = Rels.map(fragment, _ -> Rels.map(rank, _ -> held, expr -> expr), expr -> expr);
    List<Batch> contenders = result;
    result = new ArrayList<>();
    rowCount = 0;
    heldWeight = 0;
    OneOff.run(again, (_, rows) -> contenders.forEach(rows)).forEach(this::hold);
    rankedCount = rowCount;
  }
}
