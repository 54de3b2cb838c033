package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.sql.ParsedStatement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * The failures of a named transaction that are no write's answer: of statements that did not bind,
 * of reads, and of a COPY's data. Under a savepoint it can go on after one. They are saved with its
 * commit, so that a repeat can tell them from those that later changes have caused.
 */
final class OtherFailures {
  /** The repeat of any further one is left in doubt. */
  private static final int COUNT_MAX = 256;

  private final Map<Bytes, String> states = new LinkedHashMap<>();
  private final IntSupplier writeCount;
  private Optional<Bytes> last = Optional.empty();
  private boolean hasCausedDoubt;

  /** {@code writeCount} gives how many of the transaction's writes stand so far. */
  OtherFailures(IntSupplier writeCount) {
    this.writeCount = writeCount;
  }

  /**
   * One statement may fail at one place, and succeed at another. So a failure is known by how many
   * writes came before it, and how many failures like it.
   */
  void add(ParsedStatement parsed, SqlException error) {
    Fingerprint failure =
        new Fingerprint()
            .add("failed after " + writeCount.getAsInt())
            .add(parsed.text())
            .add(error.state());
    while (states.containsKey(failure.finish())) {
      failure.add("again");
    }
    last = Optional.of(failure.finish());
    if (states.size() < COUNT_MAX) {
      states.put(last.get(), error.state());
    }
  }

  /** Whether a committed try has had the very failure that was added last. */
  boolean isLastIn(NameUse use) {
    return last.flatMap(failure -> use.answers().map(first -> first.has(failure))).orElse(false);
  }

  void saveIn(Transcript transcript) {
    states.forEach((statement, state) ->
        transcript.add(new Transcript.Failed(statement, new SqlException(state, "")), statement));
  }

  /** The repeat may now lack a write of the first try, and still be the same request. */
  void noteDoubt() {
    hasCausedDoubt = true;
  }

  boolean hasCausedDoubt() {
    return hasCausedDoubt;
  }

  void clear() {
    states.clear();
    last = Optional.empty();
    hasCausedDoubt = false;
  }
}
