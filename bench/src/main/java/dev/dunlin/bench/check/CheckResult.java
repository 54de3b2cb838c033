package dev.dunlin.bench.check;

import dev.dunlin.bench.support.Crew;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What the answer check found.
 *
 * @param views the views that were read by SELECT at the last position
 * @param viewsWithRows those of them that were not empty
 * @param subscribedViews those of them whose subscribers were checked at each of {@code positions}
 * @param sampledViews those of them that were too large, and had a sample of their keys compared
 * @param inexactViews those of them with a column that DuckDB computes in floating point
 * @param switches the replaces at which a subscriber was checked too, just before and just after
 * @param queries the one-off queries whose answers were compared
 * @param problems what was wrong, or why nothing could be checked
 */
public record CheckResult(
    int views,
    int viewsWithRows,
    int subscribedViews,
    int sampledViews,
    int inexactViews,
    List<Long> positions,
    int switches,
    int queries,
    long rowsCompared,
    List<String> problems) {
  private static final int PROBLEMS_SHOWN = 5;

  public static CheckResult impossible(String why) {
    return new CheckResult(0, 0, 0, 0, 0, List.of(), 0, 0, 0, List.of(why));
  }

  /** Of all generators together. Each has checked other views. */
  CheckResult pooled(Crew crew) {
    return new CheckResult(
        (int) crew.sum(views),
        (int) crew.sum(viewsWithRows),
        (int) crew.sum(subscribedViews),
        (int) crew.sum(sampledViews),
        (int) crew.sum(inexactViews),
        positions,
        (int) crew.sum(switches),
        (int) crew.sum(queries),
        crew.sum(rowsCompared),
        crew.union(problems));
  }

  public boolean isRight() {
    return problems.isEmpty();
  }

  /** The verdict and then its details, as lines. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    if (views == 0) {
      lines.add("NOT CHECKED");
    } else {
      lines.add(
          String.format(
              Locale.ROOT,
              "%s: %,d rows compared with DuckDB",
              isRight() ? "right" : "WRONG",
              rowsCompared));
      lines.add(
          "%d views by SELECT (%d not empty), and %d subscribers at positions %s"
              .formatted(views, viewsWithRows, subscribedViews, positions));
    }
    if (switches > 0) {
      lines.add("subscribers checked on both sides of a replace: " + switches);
    }
    if (queries > 0) {
      lines.add("one-off queries checked at their own positions: " + queries);
    }
    if (sampledViews > 0) {
      lines.add(
          "views too large to compare whole, checked by row count and a sample of keys: "
              + sampledViews);
    }
    if (inexactViews > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "views with averages or quotients, compared to a relative error of %.0e: %d",
              Answer.FLOAT_TOLERANCE,
              inexactViews));
    }
    problems.stream().limit(PROBLEMS_SHOWN).forEach(lines::add);
    if (problems.size() > PROBLEMS_SHOWN) {
      lines.add("and " + (problems.size() - PROBLEMS_SHOWN) + " more problems");
    }
    return lines;
  }
}
