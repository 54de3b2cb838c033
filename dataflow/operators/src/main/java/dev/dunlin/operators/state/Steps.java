package dev.dunlin.operators.state;

import dev.dunlin.core.Batch;
import java.util.function.Consumer;

/** A read that goes a few milliseconds at a time, and may rest between those steps. */
public interface Steps {
  /** Gives the next rows, if the step gets to any, and says whether more may be left. */
  boolean advance(Consumer<Batch> rows);

  default void finish(Consumer<Batch> rows) {
    boolean more = true;
    while (more) {
      more = advance(rows);
    }
  }
}
