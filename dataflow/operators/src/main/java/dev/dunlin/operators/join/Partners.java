package dev.dunlin.operators.join;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import java.util.List;

/** Some rows of one side of a join, each known by an id, and chained by key. */
interface Partners {
  /** The id of no row. */
  int NONE = -1;

  /** Whether it stands for a step of reading that has found nothing. */
  default boolean isPause() {
    return false;
  }

  /** For each key, the first row that has it. */
  int[] heads(List<Column> keys, int size);

  /** The next row with the same key. */
  int next(int id);

  long weight(int id);

  /** One cell of each of these rows. */
  Column column(int[] ids, int cell);

  /** These rows, with their weights. */
  Batch read(int[] ids);
}
