package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Makes one client's rows. A key is taken out while a write to it is under way, and is given back
 * only if nothing that was sent can still change it. That is what lets a checker place every write.
 */
final class Rows {
  static final int MERCHANTS = 40;
  private static final int TIERS = 6;
  private static final int AMOUNT_MAX = 10_000;

  /** Half of the payments name one of the first cards, so that correcting one fans out. */
  private static final int HOT_CARDS = 4;

  /** Some rows are never revised again, so that no later write can hide their loss. */
  private static final int SETTLE_ONE_IN = 40;

  private final Stage stage;
  private final Query table;
  private final int keysWanted;
  private final Random random;
  private final List<List<Long>> idle = new ArrayList<>();

  /** Only one client writes cards. They are numbered from 0, so that payments can name them. */
  private long nextCard;

  Rows(Stage stage, Query table, int keysWanted, Random random) {
    this.stage = stage;
    this.table = table;
    this.keysWanted = keysWanted;
    this.random = random;
  }

  static boolean isAbsent(List<Long> row) {
    return row.size() == 1;
  }

  /** The present row of a key, or the key alone if it has none. */
  synchronized List<Long> take() {
    if (random.nextInt(keysWanted) >= idle.size()) {
      return newKey();
    }
    Collections.swap(idle, random.nextInt(idle.size()), idle.size() - 1);
    return idle.removeLast();
  }

  synchronized List<Long> newKey() {
    return List.of(table == Query.CARDS ? nextCard++ : stage.nextNumber());
  }

  synchronized void giveBack(List<Long> row) {
    if (table == Query.CARDS || random.nextInt(SETTLE_ONE_IN) != 0) {
      idle.add(row);
    }
  }

  /** What a write makes of a row: other values, or sometimes a delete. */
  List<Long> next(List<Long> row) {
    return !isAbsent(row) && random.nextInt(6) == 0 ? List.of(row.getFirst()) : put(row);
  }

  List<Long> put(List<Long> row) {
    if (table == Query.CARDS) {
      return List.of(row.getFirst(), random.nextLong(TIERS), stage.nextNumber());
    }
    return List.of(
        row.getFirst(),
        random.nextInt(3) == 0 ? 0 : random.nextLong(MERCHANTS),
        random.nextLong(random.nextBoolean() ? HOT_CARDS : BatchWriter.CARDS),
        random.nextLong(AMOUNT_MAX),
        stage.nextNumber());
  }
}
