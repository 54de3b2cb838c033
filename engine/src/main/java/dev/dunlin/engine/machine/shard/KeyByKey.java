package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a piece to a table, each key whatever becomes of the others. After a split, each half
 * replays only its own rows of the piece, and must come to what the whole shard did.
 */
final class KeyByKey {
  private final Table table;
  private final Command.Write write;
  private final long clockMicros;
  private final List<Integer> key;
  private final List<Batch> puts = new ArrayList<>(1);
  private @Nullable SqlException error;

  KeyByKey(Table table, Command.Write write, long clockMicros) {
    this.table = table;
    this.write = write;
    this.clockMicros = table.clockFor(clockMicros);
    key = table.definition().primaryKey();
  }

  /** The piece's rows that belong to this shard, which may be a half of the one that it was for. */
  Batch rowsOn(Shard shard) {
    Batch all = write.mutation().rows();
    return write.shard().equals(shard.id()) ? all : within(all, shard::holds);
  }

  Outcome apply(Shard shard, long epoch) {
    Batch rows = rowsOn(shard);
    return apply(
        rows, rows, epoch,
        // A bound: a repeat that has lost its outcome would be saved again.
        dev.dunlin.core.Trials.has("nolookup") && dev.dunlin.plan.RowIds.widthIn(table.definition()) > 0 && write.mutation() instanceof dev.dunlin.plan.Mutation.Put ? _ -> table.judgeOfEmpty() : table::judgeFor, (judge, effects) -> table.apply(epoch, judge, effects));
  }

  /** The same for only some of its {@link #rowsOn rows}, whose effects go elsewhere. */
  Outcome apply(
      Batch rows,
      Batch some,
      long epoch,
      Function<Batch, Judge> judges,
      BiConsumer<Judge, Effects> out) {
    Batch all = write.mutation().rows();
    if (some.isEmpty()) {
      return untouched(epoch);
    }
    apply(some, judges.apply(some), out);
    if (error != null) {
      return new Outcome.Rejected(all.size() == 1 ? error : Violations.inPart(error));
    }
    return applied(rows, Batch.concat(puts), epoch);
  }

  /**
   * What {@link #apply} would give on the shard that the piece was sent to. Throws if a key fails.
   */
  Outcome foresee(long epoch) {
    Batch rows = write.mutation().rows();
    if (rows.isEmpty()) {
      return untouched(epoch);
    }
    TableRows.Read read = table.read(rows, Long.MAX_VALUE);
    Effects effects =
        new TrialMeter(rows.size(), read::bytes)
            .during(() -> table.judgeFor(read).effectsOf(write.mutation(), clockMicros));
    return applied(rows, effects.puts(), epoch);
  }

  long[] keyHashes() {
    return hashes(write.mutation().rows());
  }

  Outcome untouched(long epoch) {
    return new Outcome.Applied(
        epoch, write.to(), Optional.of(new LongColumn(new long[0])), Optional.empty());
  }

  private Outcome applied(Batch rows, Batch touched, long epoch) {
    return new Outcome.Applied(
        epoch,
        write.to(),
        write.report() != Command.Report.COUNT || touched.size() != rows.size()
            ? Optional.of(new LongColumn(hashes(touched)))
            : Optional.empty(),
        write.report().hasRows() ? Optional.of(table.returned(write, touched)) : Optional.empty());
  }

  /** A piece has passed its trial, so it seldom has to be halved to find the keys that fail. */
  private void apply(Batch rows, Judge judge, BiConsumer<Judge, Effects> out) {
    Effects effects;
    try {
      effects = judge.effectsOf(write.mutation().withRows(rows), clockMicros);
    } catch (RuntimeException failure) {
      // No row has changed yet. The write is logged, so a bug here would stop every later owner
      // too.
      long[] hashes = Arrays.stream(hashes(rows)).distinct().sorted().toArray();
      if (hashes.length > 1) {
        long middle = hashes[hashes.length / 2];
        apply(within(rows, hash -> hash < middle), judge, out);
        apply(within(rows, hash -> hash >= middle), judge, out);
      } else if (error == null) {
        error = SqlException.of(failure);
      }
      return;
    }
    out.accept(judge, effects);
    puts.add(effects.puts());
  }

  private long[] hashes(Batch rows) {
    return Hashing.hash(rows.columns(key), rows.size());
  }

  private Batch within(Batch rows, LongPredicate holds) {
    return Hashing.within(rows, rows.columns(key), holds);
  }
}
