package dev.dunlin.log;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads a shard's entries in order, beside its cursor. It holds no record back from a trim. */
public final class Lookahead {
  private final Cursor cursor;
  private final LongSupplier readable;

  Lookahead(Cursor cursor, LongSupplier readable) {
    this.cursor = cursor;
    this.readable = readable;
  }

  /** Takes the next entry, if {@link InputLog#peek} could give it. */
  public @Nullable Entry next() {
    long last = readable.getAsLong();
    Entry entry = cursor.peek(last);
    if (entry != null) {
      cursor.pop(last);
    }
    return entry;
  }
}
