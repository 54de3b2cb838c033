package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a result, which are taken a part at a time. */
interface Rows {
  /** Waits for 1 to {@code countMax} more rows. Returns null at the end. */
  @Nullable Batch next(int countMax) throws IOException;

  /** Whether a fetch should return now, with fewer rows than it asked for, and not wait. */
  default boolean hasCaughtUp() {
    return false;
  }

  /** A driver drops all the rows of a fetch that fails, so it has only those from before this. */
  default void beginFetch() {}

  default void close() {}

  /**
   * One fetch: the next rows, up to {@code count} of them, which end early once a subscription has
   * caught up. Closing it leaves these rows open.
   */
  default Rows take(long count) {
    beginFetch();
    return new Rows() {
      private long taken;

      @Override
      public @Nullable Batch next(int countMax) throws IOException {
        if (taken == count || (taken > 0 && Rows.this.hasCaughtUp())) {
          return null;
        }
        Batch part = Rows.this.next((int) Math.min(countMax, count - taken));
        taken += part == null ? 0 : part.size();
        return part;
      }
    };
  }

  /** These rows, but each part is given only if {@code guard} passes once it is at hand. */
  default Rows guardedBy(Runnable guard) {
    return new Rows() {
      private @Nullable SqlException denial;

      @Override
      public @Nullable Batch next(int countMax) throws IOException {
        if (denial != null) {
          throw denial;
        }
        Batch part = Rows.this.next(countMax);
        try {
          guard.run();
        } catch (SqlException denied) {
          // This part is lost, so a later grant must not let the rest follow.
          denial = denied;
          throw denied;
        }
        return part;
      }

      @Override
      public boolean hasCaughtUp() {
        return Rows.this.hasCaughtUp();
      }

      @Override
      public void beginFetch() {
        Rows.this.beginFetch();
      }

      @Override
      public void close() {
        Rows.this.close();
      }
    };
  }

  static Rows of(Batch all) {
    return new Rows() {
      private int taken;

      @Override
      public @Nullable Batch next(int countMax) {
        int from = taken;
        taken += Math.min(countMax, all.size() - from);
        return taken == from ? null : all.slice(from, taken);
      }
    };
  }
}
