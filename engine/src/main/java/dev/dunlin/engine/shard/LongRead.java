package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Type;
import dev.dunlin.engine.message.Allowance;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.operators.PiecewiseRun;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A read of state that may be on disk. It goes a slice at a time, so that epochs go on meanwhile,
 * and its version is kept until it is done.
 */
final class LongRead {
  /** The rows of a table or view at the read's version. */
  interface Slices {
    /** Gives the next slice, and says whether more are left. */
    boolean advance(Consumer<Batch> rows);

    /**
     * The rows of another version, less these. Both come in the order of their hashes, so most
     * cancel soon if neither gets far ahead.
     */
    default Batch changesTo(Slices later, List<Type> types) {
      List<Batch> held = new ArrayList<>(List.of(Batch.empty(types)));
      boolean hasMore = true;
      boolean laterHasMore = true;
      while (hasMore || laterHasMore) {
        if (!laterHasMore || (hasMore && Arrays.stream(held.getFirst().weights()).sum() > 0)) {
          hasMore = advance(rows -> held.add(rows.negate()));
        } else {
          laterHasMore = later.advance(held::add);
        }
        Batch left = Folding.consolidate(Batch.concat(held));
        held.clear();
        held.add(left);
      }
      return held.getFirst();
    }
  }

  final Message.Ask ask;
  final List<Tagged> answer = new ArrayList<>();
  private final List<PiecewiseRun> runs;
  private final List<Slices> inputs;
  private final Allowance allowance;
  private int fragment;

  /** There is one input for each fragment. */
  LongRead(Message.Ask ask, List<Rel> fragments, List<Slices> inputs, Allowance allowance) {
    this.ask = ask;
    this.inputs = inputs;
    this.allowance = allowance;
    runs = fragments.stream().map(PiecewiseRun::new).toList();
  }

  /** Does a slice, and says whether more are left. Throws an error for the client. */
  boolean advance() {
    List<Batch> slice = new ArrayList<>();
    boolean more = inputs.get(fragment).advance(slice::add);
    runs.get(fragment).add((_, rows) -> slice.forEach(rows), this::give);
    if (!more) {
      runs.get(fragment).finish(this::give);
      fragment++;
    }
    return fragment < runs.size();
  }

  private void give(Batch rows) {
    answer.add(Tagged.of(fragment, rows));
    allowance.take(answer.getLast());
  }
}
