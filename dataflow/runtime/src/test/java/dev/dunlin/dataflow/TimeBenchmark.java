package dev.dunlin.dataflow;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;

/**
 * Measures one thread's CPU time for payments that come in order, and then for single corrections.
 * Its arguments are the number of rows, the number of keys, and the names of queries. A name that
 * ends in {@code !} runs without shortcuts.
 */
final class TimeBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int EPOCH_ROWS = 500;
  private static final int CORRECTIONS = 50;
  private static final String ORDERED = "OVER (PARTITION BY k ORDER BY t";
  private static final Map<String, String> QUERIES =
      Map.ofEntries(
          Map.entry("sum", "SELECT k, count(*), sum(amount) FROM p GROUP BY 1"),
          Map.entry("max", "SELECT k, max(amount) FROM p GROUP BY 1"),
          Map.entry("distinct", "SELECT k, count(DISTINCT amount) FROM p GROUP BY 1"),
          Map.entry("float-sum", "SELECT k, sum(amount::float8) FROM p GROUP BY 1"),
          Map.entry(
              "top",
              "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY k ORDER BY amount DESC) AS n FROM p) r WHERE n <= 10"),
          Map.entry(
              "latest",
              "SELECT * FROM (SELECT k, id, row_number() OVER (PARTITION BY k ORDER BY t DESC) AS n FROM p) r WHERE n = 1"),
          Map.entry("kept", "SELECT id, amount FROM p"),
          Map.entry("lag", "SELECT id, lag(amount) " + ORDERED + ") FROM p"),
          Map.entry(
              "trailing",
              "SELECT id, count(*) OVER w, sum(amount) OVER w, max(amount) OVER w FROM p"
                  + " WINDOW w AS (PARTITION BY k ORDER BY t RANGE '10 minutes' PRECEDING)"),
          Map.entry("running-sum", "SELECT id, sum(amount) " + ORDERED + ") FROM p"),
          Map.entry("running-max", "SELECT id, max(amount) " + ORDERED + ") FROM p"),
          Map.entry(
              "tumble",
              "SELECT k, window_start, sum(amount) FROM TUMBLE(p, t, '1 minute') GROUP BY 1, 2"),
          Map.entry(
              "zoned",
              "SELECT k, window_start, sum(amount) FROM"
                  + " TUMBLE(p, t AT TIME ZONE 'UTC', '1 day', 'America/New_York') GROUP BY 1, 2"),
          Map.entry(
              "hop",
              "SELECT k, window_start, sum(amount) FROM HOP(p, t, '1 minute', '1 hour') GROUP BY 1, 2"),
          Map.entry(
              "session",
              "SELECT k, window_start, window_end, sum(amount)"
                  + " FROM SESSION(p PARTITION BY k, t, '5 minutes') GROUP BY 1, 2, 3"),
          Map.entry(
              "band",
              "SELECT a.k, count(*) FROM p a JOIN p b"
                  + " ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '1 second' GROUP BY 1"),
          Map.entry(
              "median",
              "SELECT k, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM p GROUP BY 1"));

  private TimeBenchmark() {}

  public static void main(String[] arguments) {
    int rows = Integer.parseInt(arguments[0]);
    int keys = Integer.parseInt(arguments[1]);
    for (String name : List.of(arguments).subList(2, arguments.length)) {
      String query = QUERIES.get(name.replace("!", ""));
      // The first run warms the compiler.
      measure(new TimedPayments(query, !name.endsWith("!"), keys), Math.min(rows, 200_000));
      System.out.println(
          name + ": " + measure(new TimedPayments(query, !name.endsWith("!"), keys), rows));
    }
  }

  private static String measure(TimedPayments payments, int rows) {
    long start = THREADS.getCurrentThreadCpuTime();
    for (int added = 0; added < rows; added += EPOCH_ROWS) {
      payments.append(EPOCH_ROWS);
    }
    long loaded = THREADS.getCurrentThreadCpuTime();
    long changedBefore = payments.changedRows();
    for (int correction = 0; correction < CORRECTIONS; correction++) {
      payments.correct((long) correction * rows / CORRECTIONS);
    }
    return "%,.0f rows/s; a correction takes %,d us and gives %,d rows%s"
        .formatted(
            rows * 1e9 / (loaded - start),
            (THREADS.getCurrentThreadCpuTime() - loaded) / 1000 / CORRECTIONS,
            (payments.changedRows() - changedBefore) / CORRECTIONS,
            payments.hasHalted() ? " (halted)" : "");
  }
}
