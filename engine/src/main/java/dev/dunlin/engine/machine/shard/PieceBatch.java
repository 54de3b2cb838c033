package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.plan.Mutation;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Applies the pieces of many small writes to one table. The rows and the outcomes are those that
 * applying them one by one, in order, would give. But all share one lookup of their idempotency
 * keys, and a run of new pieces shares one lookup of its rows.
 */
final class PieceBatch {
  /** Where new pieces go, with the shard's time and the version of its open epoch. */
  record Target(Table table, DeduplicationStore outcomes, long clockMicros, long version) {}

  private final RoutedRows rows;
  private final ShardId sentTo;
  private final long epoch;
  private final Function<Command.Write, Outcome> applyAlone;
  private final Consumer<RoutedOutcome> unusual;
  private final int[] starts;
  private final List<WriteId> ids;

  PieceBatch(
      RoutedRows rows,
      ShardId sentTo,
      long epoch,
      Function<Command.Write, Outcome> applyAlone,
      Consumer<RoutedOutcome> unusual) {
    this.rows = rows;
    this.sentTo = sentTo;
    this.epoch = epoch;
    this.applyAlone = applyAlone;
    this.unusual = unusual;
    starts = rows.pieceStarts();
    ids = Arrays.stream(starts, 0, starts.length - 1).mapToObj(rows::idAt).toList();
  }

  void applyOneByOne() {
    IntStream.range(0, ids.size()).forEach(this::applyAlone);
  }

  void applyTo(Target target) {
    Set<WriteId> unseen = target.outcomes().unseenOf(ids);
    int first = 0;
    for (int piece = 0; piece < ids.size(); piece++) {
      WriteId id = ids.get(piece);
      // Taking the key out makes a second copy in this batch a repeat.
      if (!unseen.remove(id) || id.isDatedAfter(target.version())) {
        applyNew(first, piece, target);
        applyAlone(piece);
        first = piece + 1;
      }
    }
    applyNew(first, ids.size(), target);
  }

  /** Halving finds the few pieces that need an outcome of their own. */
  private void applyNew(int from, int to, Target target) {
    if (from == to || applyTogether(from, to, target)) {
      return;
    }
    if (to - from == 1) {
      applyAlone(from);
    } else {
      int middle = (from + to) >>> 1;
      applyNew(from, middle, target);
      applyNew(middle, to, target);
    }
  }

  /** Changes nothing, and says so, if some row is rejected or loses to a higher revision. */
  private boolean applyTogether(int from, int to, Target target) {
    Batch puts = rows.puts().slice(starts[from], starts[to]);
    Judge judge = target.table().judgeFor(puts);
    Effects effects;
    try {
      effects =
          judge.effectsOf(new Mutation.Put(puts), target.table().clockFor(target.clockMicros()));
    } catch (RuntimeException _) {
      return false;
    }
    if (effects.puts().size() < puts.size()) {
      return false;
    }
    target.table().apply(epoch, judge, effects);
    ids.subList(from, to).forEach(id -> target.outcomes().rememberUsual(id, epoch));
    return true;
  }

  private void applyAlone(int piece) {
    Outcome outcome = applyAlone.apply(rows.piece(sentTo, starts[piece], starts[piece + 1]));
    if (!outcome.equals(RoutedOutcome.usual(epoch))) {
      unusual.accept(rows.answerAt(starts[piece], sentTo, outcome));
    }
  }
}
