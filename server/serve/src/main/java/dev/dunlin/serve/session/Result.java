package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What a statement has given: a command tag, and perhaps rows that are still to be sent. */
public final class Result {
  private static final int STEP_ROWS = 1024;

  /** Takes one row. */
  interface Sink {
    void accept(Batch rows, int row);
  }

  private final Rows rows;
  private final String tag;
  private final boolean counted;
  private Optional<List<Field>> fields = Optional.empty();
  private long lastCount;

  /** If {@code counted}, the tag is followed by the number of rows that were sent last. */
  Result(Rows rows, String tag, boolean counted) {
    this.rows = rows;
    this.tag = tag;
    this.counted = counted;
  }

  static Result done(String tag) {
    return new Result(_ -> null, tag, false);
  }

  /** Notes the columns that the rows have, unless a statement inside this one has said so. */
  Result withFields(Optional<List<Field>> bound) {
    fields = fields.or(() -> bound);
    return this;
  }

  /** They may not be those that were described, if a view has been replaced since. */
  Optional<List<Field>> fields() {
    return fields;
  }

  Rows rows() {
    return rows;
  }

  String tag() {
    return counted ? tag + " " + lastCount : tag;
  }

  /**
   * Gives rows to {@code sink}, up to {@code countMax} of them, and returns whether they ended.
   * With no limit, a subscription goes on for ever. With one, it stops once it has caught up.
   */
  boolean drain(Session session, OptionalLong countMax, Sink sink) throws IOException {
    long limit = countMax.orElse(Long.MAX_VALUE);
    lastCount = 0;
    while (lastCount < limit) {
      if (countMax.isPresent() && lastCount > 0 && rows.hasCaughtUp()) {
        return false;
      }
      Batch part = rows.next((int) Math.min(STEP_ROWS, limit - lastCount));
      if (part == null) {
        return true;
      }
      for (int row = 0; row < part.size(); row++) {
        sink.accept(part, row);
        session.replies().flushIfFull();
      }
      lastCount += part.size();
    }
    return false;
  }
}
