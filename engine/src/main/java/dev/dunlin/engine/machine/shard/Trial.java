package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.plan.Mutation;
import java.util.OptionalLong;

/**
 * Finds how many of a piece's first rows a shard can take at once. A logged piece must be applied
 * on every replay, and a few bytes of keys may stand for gigabytes of stored rows.
 */
final class Trial {
  /** Whether any key of the rows that have passed has a stored row. */
  boolean hasFoundRows;

  private final Table table;
  private final Command.Write write;
  private final Mutation mutation;
  private final OptionalLong judgedAtMicros;

  /** With no time to judge them at, the rows are only weighed. */
  Trial(Table table, Command.Write write, OptionalLong judgedAtMicros) {
    this.table = table;
    this.write = write;
    mutation = write.mutation();
    this.judgedAtMicros = judgedAtMicros;
  }

  /** Throws if one of those rows must be rejected. */
  Outcome.Passed run() {
    int fewest = mutation.rows().isEmpty() ? 0 : endOfKey(1);
    for (int count = mutation.rows().size(); ; ) {
      Outcome.Passed weighed =
          weigh(count, count == fewest ? Long.MAX_VALUE : Outcome.Passed.BYTES_MAX);
      if (count == fewest || weighed.bytes() <= Outcome.Passed.BYTES_MAX) {
        return weighed;
      }
      long fitting = weighed.rowCount() * Outcome.Passed.BYTES_MAX / weighed.bytes();
      int fewer = endOfKey(Math.clamp(fitting * 7 / 8, 1, count - 1));
      count = fewer < count ? fewer : fewest;
    }
  }

  /** If the stored rows are over the limit, it tells only of those that it has read by then. */
  private Outcome.Passed weigh(int count, long bytesMax) {
    Batch rows = mutation.rows().slice(0, count);
    TableRows.Read read = table.read(rows, bytesMax);
    hasFoundRows = read.rowCount() > 0;
    if (read.bytes() > bytesMax) {
      return new Outcome.Passed(read.rowCount(), read.bytes());
    }
    if (judgedAtMicros.isEmpty()) {
      return new Outcome.Passed(count, read.bytes(), write.report().hasRows() ? read.bytes() : 0);
    }
    Effects effects =
        new TrialMeter(count, read::bytes)
            .during(() ->
                table
                    .judgeFor(read)
                    .effectsOf(mutation.withRows(rows), judgedAtMicros.getAsLong()));
    return new Outcome.Passed(
        count,
        Math.max(read.bytes(), RowBytes.of(effects.puts())),
        write.report().hasRows() ? RowBytes.of(table.returned(write, effects.puts())) : 0);
  }

  /** Partial rows of one key lie over each other, and come to a trial side by side. */
  private int endOfKey(int count) {
    Batch keys =
        mutation.rows().withColumns(mutation.rows().columns(table.definition().primaryKey()));
    int end = count;
    while (end < keys.size() && keys.sameRow(end, keys, end - 1)) {
      end++;
    }
    return end;
  }
}
