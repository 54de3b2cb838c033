package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.sql.ParsedStatement;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The failures of a named transaction that are no write's answer: of statements that did not bind,
 * of reads, and of a COPY's data. Under a savepoint it can go on after one. They are saved with its
 * commit, so that a repeat can tell them from those that later changes have caused.
 */
final class OtherFailures {
  /** The repeat of any further one is left in doubt. */
  private static final int COUNT_MAX = 256;

  private final Map<Bytes, String> states = new LinkedHashMap<>();
  private boolean hasCausedDoubt;

  /** Whether a committed try has had this very failure. */
  static boolean isIn(Transcript.Reader first, ParsedStatement parsed, SqlException error) {
    return first.has(fingerprint(parsed, error));
  }

  void add(ParsedStatement parsed, SqlException error) {
    if (states.size() < COUNT_MAX) {
      states.put(fingerprint(parsed, error), error.state());
    }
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
    hasCausedDoubt = false;
  }

  private static Bytes fingerprint(ParsedStatement parsed, SqlException error) {
    return new Fingerprint().add("failed").add(parsed.text()).add(error.state()).finish();
  }
}
