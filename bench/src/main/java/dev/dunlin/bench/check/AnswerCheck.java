package dev.dunlin.bench.check;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Parallel;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.client.RelationInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares what a cluster answered with what DuckDB computes from the recorded inputs. */
public final class AnswerCheck {
  private static final int SELECTED_ROWS_MAX = 200_000;
  private static final int THREADS = 4;
  private static final int SWITCHES_CHECKED_MAX = 10;
  private static final Duration TIME_PATIENCE = Duration.ofMinutes(1);

  /** Opens a connection to the cluster on which reads see at least this position. */
  public interface Cluster {
    Connection connect(long position) throws SQLException;
  }

  /** One comparison of one view. */
  private record Finding(KeySample sample, long rows, boolean isInexact, Optional<String> problem) {
    static Finding of(KeySample sample, Answer expected, String how, Optional<String> problem) {
      return new Finding(
          sample,
          expected.rows().size(),
          !expected.floats().isEmpty(),
          problem.map(text -> sample.view().name() + ", " + how + ": " + text));
    }
  }

  private static final String NOW = "now()";

  /** What the cluster gave for a view at the last position. */
  private record Selected(KeySample sample, long size, Answer answer) {}

  /** Where a subscriber was taken from one query version to the next. */
  private record Switch(ChangeRecord changes, long position) {}

  private final Cluster cluster;
  private final List<RelationInfo> views;
  private final List<ChangeRecord> subscribers;
  private final QueryHistory history;
  private final Optional<Kept> kept;
  private final List<AskedQuery> asked;

  /** {@code subscribers} follow some of {@code views}. */
  public AnswerCheck(
      Cluster cluster,
      List<RelationInfo> views,
      List<ChangeRecord> subscribers,
      QueryHistory history,
      Optional<Kept> kept,
      List<AskedQuery> asked) {
    this.asked = asked;
    this.kept = kept;
    this.history = history;
    this.cluster = cluster;
    this.views = views;
    this.subscribers = subscribers;
  }

  /**
   * Nothing may have been written after the last of {@code positions}, which every subscriber has
   * reached. The cluster is read first, and {@code clusterRead} runs once it is no longer needed.
   */
  public CheckResult run(
      InputRecord inputs,
      Crew crew,
      List<StandingQuery> queries,
      List<Long> positions,
      Path folder,
      Runnable clusterRead)
      throws InterruptedException {
    List<String> problems = new ArrayList<>(history.problems());
    subscribers.forEach(changes -> wrongLabel(changes).ifPresent(problems::add));
    // Which rows had expired is known only at the last position.
    List<Switch> switches = kept.isPresent() ? List.of() : switchesBefore(positions.getLast());
    List<Finding> findings = new ArrayList<>();
    Map<String, String> timed =
        queries.stream()
            .filter(query -> query.select().contains(NOW))
            .collect(Collectors.toMap(StandingQuery::name, StandingQuery::select));
    // The time of a version is known only to a read of it.
    List<ChangeRecord> replayed =
        subscribers.stream()
            .filter(changes -> !timed.containsKey(changes.sample().view().name()))
            .toList();
    try (Reference reference = new Reference(folder, kept, asked)) {
      if (views.stream().anyMatch(view -> timed.containsKey(view.name()))) {
        try (Connection dunlin = cluster.connect(positions.getLast())) {
          TimeCheck.problem(dunlin, TIME_PATIENCE).ifPresent(problems::add);
        }
      }
      List<Selected> selected =
          Parallel.map(
              "could not read a view",
              views,
              THREADS,
              view -> select(view, positions.getLast(), timed.containsKey(view.name())));
      crew.meet();
      clusterRead.run();
      long reordered = reference.load(inputs, crew, queries);
      if (reordered > 0) {
        problems.add(
            reordered
                + " inputs got an earlier position than one sent before them for the same key");
      }
      for (AskedQuery query : asked) {
        query.problem(reference).ifPresent(problems::add);
      }
      for (Switch one : switches) {
        for (long position : List.of(one.position() - 1, one.position())) {
          moveTo(reference, position);
          findings.add(checkSubscriber(reference, one.changes(), position));
        }
      }
      for (long position : positions) {
        moveTo(reference, position);
        findings.addAll(
            Parallel.map(
                "could not check a subscriber",
                replayed,
                THREADS,
                changes -> checkSubscriber(reference, changes, position)));
      }
      reference.define(history.at(Long.MAX_VALUE));
      findings.addAll(
          Parallel.map(
              "could not recompute a view",
              selected,
              THREADS,
              given ->
                  timed.containsKey(given.sample().view().name())
                      ? checkAtItsTime(reference, given, timed.get(given.sample().view().name()))
                      : checkSelect(reference, given)));
    } catch (SQLException e) {
      return CheckResult.impossible("DuckDB failed: " + e.getMessage());
    } catch (BenchException | IOException e) {
      return CheckResult.impossible(String.valueOf(e.getMessage()));
    }
    findings.forEach(finding -> finding.problem().ifPresent(problems::add));
    return new CheckResult(
            views.size(),
            countViews(findings, finding -> finding.rows() > 0),
            replayed.size(),
            countViews(findings, finding -> !finding.sample().isWhole()),
            countViews(findings, Finding::isInexact),
            positions,
            switches.size(),
            asked.size(),
            findings.stream().mapToLong(Finding::rows).sum(),
            problems)
        .pooled(crew);
  }

  private void moveTo(Reference reference, long position) throws SQLException {
    reference.moveTo(position);
    reference.define(history.at(position));
  }

  /** A few, evenly spread over the run. */
  private List<Switch> switchesBefore(long end) {
    List<Switch> all =
        subscribers.stream()
            .flatMap(changes ->
                history.of(changes.sample().view().name()).headMap(end).keySet().stream()
                    .filter(position -> position > changes.labels().firstKey())
                    .map(position -> new Switch(changes, position)))
            .sorted(Comparator.comparingLong(Switch::position))
            .toList();
    int count = Math.min(all.size(), SWITCHES_CHECKED_MAX);
    return IntStream.range(0, count).mapToObj(i -> all.get(i * all.size() / count)).toList();
  }

  private Optional<String> wrongLabel(ChangeRecord changes) {
    String view = changes.sample().view().name();
    return changes.labels().entrySet().stream()
        .filter(label -> label.getValue() != history.numberAt(view, label.getKey()))
        .findFirst()
        .map(label ->
            "%s, as subscribed at position %d, had query version %d, not %d"
                .formatted(
                    view,
                    label.getKey(),
                    label.getValue(),
                    history.numberAt(view, label.getKey())));
  }

  private static int countViews(List<Finding> findings, Predicate<Finding> test) {
    return (int)
        findings.stream()
            .filter(test)
            .map(finding -> finding.sample().view().name())
            .distinct()
            .count();
  }

  private static Finding checkSubscriber(Reference reference, ChangeRecord changes, long position)
      throws SQLException, IOException {
    KeySample sample = changes.sample();
    HeldRows held = changes.replay(sample, position);
    try (Connection duck = reference.connect()) {
      Answer expected = Answer.query(duck, sample.select());
      return Finding.of(
          sample,
          expected,
          "as subscribed at position " + position,
          held.nonsense().or(() -> expected.differenceOf(held.rows())));
    }
  }

  private Selected select(RelationInfo view, long position, boolean isTimed) throws SQLException {
    try (Connection dunlin = cluster.connect(position)) {
      long size = count(dunlin, view);
      KeySample sample = KeySample.whole(view);
      for (long rows = size; rows > SELECTED_ROWS_MAX; rows /= 2) {
        sample = sample.halved();
      }
      return new Selected(
          sample,
          size,
          Answer.query(
              dunlin, isTimed ? withTime("version_time()::text", sample) : sample.select()));
    }
  }

  /** A query of the rows with a time before each. With no rows, it has the time and NULLs. */
  private static String withTime(String time, KeySample sample) {
    return "SELECT %s, sampled.* FROM (VALUES (1)) one LEFT JOIN (%s) sampled ON true"
        .formatted(time, sample.select());
  }

  /** For a view that reads {@code now()}, and no other view that does. */
  private static Finding checkAtItsTime(Reference reference, Selected given, String select)
      throws SQLException {
    try (Connection duck = reference.connect()) {
      KeySample sample = given.sample();
      String time = "'" + given.answer().rows().getFirst().getFirst() + "'";
      Answer expected =
          Answer.query(
              duck,
              "WITH %s AS (%s) %s"
                  .formatted(
                      sample.view().name(),
                      select.replace(NOW, "TIMESTAMP " + time),
                      withTime(time, sample)));
      Finding finding =
          Finding.of(sample, expected, "by SELECT", expected.differenceOf(given.answer().rows()));
      // The row that only carries the time must not count as one that was compared.
      return given.size() == 0
          ? new Finding(sample, 0, finding.isInexact(), finding.problem())
          : finding;
    }
  }

  private static Finding checkSelect(Reference reference, Selected given) throws SQLException {
    try (Connection duck = reference.connect()) {
      KeySample sample = given.sample();
      Answer expected = Answer.query(duck, sample.select());
      Optional<String> problem = expected.differenceOf(given.answer().rows());
      long size = sample.isWhole() ? expected.rows().size() : count(duck, sample.view());
      if (problem.isEmpty() && given.size() != size) {
        problem = Optional.of("it has " + given.size() + " rows, not " + size);
      }
      return Finding.of(sample, expected, "by SELECT", problem);
    }
  }

  private static long count(Connection connection, RelationInfo view) throws SQLException {
    return Jdbc.number(connection, "SELECT count(*) FROM " + view.name());
  }
}
