package dev.dunlin.cli;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Crosses what fills a heap: wide rows, many views, a hot key, a large correction and a build that
 * runs meanwhile. None of it is careless, so every view must end with {@link #TOTAL} as the sum of
 * its column {@code n}.
 *
 * @param noteLength in each item, and in each rate once a correction has given it a label
 * @param hotPercent the share of the items that have one rate
 */
record CrossedLoad(
    int itemCount, int noteLength, int hotPercent, List<String> queries, String correction) {
  static final String TOTAL = "SELECT sum(amount) * (SELECT max(rate) FROM rates) FROM items";

  private static final List<Integer> NOTE_LENGTHS = List.of(32, 1_024, 32_768);
  private static final List<Integer> VIEW_COUNTS = List.of(2, 12, 4);
  private static final int RATE_COUNT = 100;
  private static final int BYTES_PER_ROW = 200;
  private static final int WRITE_BYTES = 1_000_000;

  /** Each has a filter of its own, so that views of one shape share no last operator. */
  private static final List<String> SHAPES =
      List.of(
          "SELECT id, note, amount * rate AS n FROM items JOIN rates USING (k) WHERE id <> %d",
          "SELECT id, label, amount * rate AS n FROM items JOIN rates USING (k) WHERE id <> %d",
          "SELECT note, sum(amount * rate) AS n FROM items JOIN rates USING (k) WHERE id <> %d GROUP BY 1",
          "SELECT k, rate, max(note), sum(amount * rate) AS n FROM items JOIN rates USING (k) WHERE id <> %d GROUP BY 1, 2",
          "SELECT a.id, b.note, a.amount * rate AS n FROM items a JOIN rates USING (k) JOIN items b ON b.id = a.k WHERE a.id <> %d");

  /** Wider items are fewer than {@code rowCount}. */
  static CrossedLoad draw(long seed, int rowCount) {
    // The first numbers of neighbouring seeds would be alike.
    Random random = new Random(new Random(seed).nextLong());
    // Any three seeds in a row have each width, and any nine each of those under each count of
    // views.
    int noteLength = NOTE_LENGTHS.get(Math.floorMod(seed, NOTE_LENGTHS.size()));
    int viewCount =
        VIEW_COUNTS.get(Math.floorMod(seed + seed / NOTE_LENGTHS.size(), VIEW_COUNTS.size()));
    List<String> corrections =
        List.of(
            "UPDATE rates SET rate = 3",
            "UPDATE rates SET rate = 3, label = repeat('y', %d)".formatted(noteLength),
            "UPDATE items SET amount = 9, note = upper(note)",
            "DELETE FROM items WHERE id >= %d AND id %% 3 > 0".formatted(RATE_COUNT));
    return new CrossedLoad(
        Math.clamp((long) rowCount * BYTES_PER_ROW / noteLength, RATE_COUNT, rowCount),
        noteLength,
        pick(random, List.of(0, 50, 99)),
        IntStream.rangeClosed(1, viewCount)
            .mapToObj(view -> pick(random, SHAPES).formatted(-view))
            .toList(),
        pick(random, corrections));
  }

  /** They may be repeated. */
  List<String> tables() {
    return List.of(
        "CREATE TABLE IF NOT EXISTS items (id INT PRIMARY KEY, k INT, amount INT, note TEXT)",
        "CREATE TABLE IF NOT EXISTS rates (k INT PRIMARY KEY, rate INT, label TEXT)",
        "INSERT INTO rates SELECT i, 1, '' FROM generate_series(0, %d) i"
            .formatted(RATE_COUNT - 1));
  }

  List<String> inserts() {
    int step = WRITE_BYTES / (noteLength + Long.BYTES);
    return IntStream.iterate(0, first -> first < itemCount, first -> first + step)
        .mapToObj(first ->
            "INSERT INTO items SELECT i, CASE WHEN i %% 100 < %d THEN 0 ELSE i %% %d END, i %% 7, repeat(md5(i::text), %d) FROM generate_series(%d, %d) i"
                .formatted(
                    hotPercent,
                    RATE_COUNT,
                    noteLength / 32,
                    first,
                    Math.min(itemCount, first + step) - 1))
        .toList();
  }

  @Override
  public String toString() {
    return "%d items of %d characters, %d%% with one rate, under %d views: %s"
        .formatted(itemCount, noteLength, hotPercent, queries.size(), correction);
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
