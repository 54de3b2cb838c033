package dev.dunlin.bench.solo;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dunlin.bench.check.Answer;
import dev.dunlin.bench.check.FinalAnswers;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Census;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Pace;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one query at a time on an empty cluster, with a subscriber, and leaves it empty.
 *
 * @param beside views that run with each query, and of which some have a subscriber
 */
public record SoloRun(Suite suite, List<StandingQuery> beside, Duration warmUp, Duration length) {
  private static final int CHECKED_BESIDE_MAX = 50;
  private static final long CHECKED_ROWS_MAX = 200_000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** {@code seconds} lasts until the subscriber has the last result. */
  public record Outcome(
      String query,
      long events,
      double seconds,
      double cpuSeconds,
      long rowsCompared,
      List<String> problems) {
    @JsonProperty
    public long eventsPerCpuSecond() {
      return Math.round((double) events / cpuSeconds);
    }
  }

  public Outcome run(StandingQuery query, List<String> nodes, Path scratch)
      throws IOException, SQLException, InterruptedException {
    try (Connection sql = Jdbc.connect(nodes.getFirst());
        DunlinClient client = DunlinClient.connect(nodes)) {
      for (String statement : suite.schema()) {
        Jdbc.execute(sql, statement);
      }
      Jdbc.execute(sql, query.createStatement());
      for (StandingQuery other : beside) {
        Jdbc.execute(sql, other.createStatement());
      }
      Load load = new Load(client, client.subscribe(query.name()));
      load.offer(warmUp);
      long eventsBefore = load.pace.sent();
      long cpuNanosBefore = cpuNanos(nodes);
      long startNanos = System.nanoTime();
      load.offer(length);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      double cpuSeconds = (cpuNanos(nodes) - cpuNanosBefore) / 1e9;
      load.subscriber.close();
      load.others.forEach(Subscriber::close);

      Jdbc.execute(sql, "SET min_version = " + client.lastVersion());
      List<String> problems = new ArrayList<>();
      long compared = check(query, load, sql, scratch, problems);
      for (String statement : suite.schema()) {
        Jdbc.execute(sql, statement.replaceFirst("(?s)CREATE (TABLE \\w+).*", "DROP $1 CASCADE"));
      }
      return new Outcome(
          query.name(), load.pace.sent() - eventsBefore, seconds, cpuSeconds, compared, problems);
    }
  }

  /** Gives the number of rows compared. A large answer is sampled by its first column. */
  private long check(
      StandingQuery query, Load load, Connection sql, Path scratch, List<String> problems)
      throws IOException, SQLException {
    Path folder = Files.createTempDirectory(scratch, query.name());
    try (FinalAnswers reference = new FinalAnswers(folder, suite.schema())) {
      reference.addAll(load.pace.sent(), suite::events);
      String whole = "(" + TimeWindows.forDuckDb(query.select()) + ")";
      reference
          .of("SELECT count(*) FROM " + whole)
          .differenceOf(List.of(List.of(load.rowsHeld)))
          .ifPresent(problem -> problems.add("the subscriber's count of rows: " + problem));
      String key = load.subscriber.relation().fields().getFirst().name();
      String sample =
          load.rowsHeld <= CHECKED_ROWS_MAX
              ? ""
              : " WHERE " + key + " % " + (1 + load.rowsHeld / CHECKED_ROWS_MAX) + " = 1";
      Answer expected = reference.of("SELECT * FROM " + whole + sample);
      expected
          .differenceOf(Answer.query(sql, "SELECT * FROM " + query.name() + sample).rows())
          .ifPresent(problems::add);
      long compared = expected.rows().size();
      for (StandingQuery other : beside.stream().limit(CHECKED_BESIDE_MAX).toList()) {
        Answer right = reference.of(TimeWindows.forDuckDb(other.select()));
        right
            .differenceOf(Answer.query(sql, "SELECT * FROM " + other.name()).rows())
            .ifPresent(problem -> problems.add(other.name() + ": " + problem));
        compared += right.rows().size();
      }
      return compared;
    }
  }

  private static long cpuNanos(List<String> nodes) {
    Map<String, NodeInfo> live = Census.take(nodes);
    if (live.size() < nodes.size()) {
      throw new BenchException("a node does not answer, so its CPU time is unknown");
    }
    return live.values().stream().mapToLong(NodeInfo::cpuNanos).sum();
  }

  /** The events of one run, and the subscriber that takes their results. */
  private final class Load {
    private final Pace pace = new Pace(suite.rate());
    private final Map<String, RelationInfo> tables = new HashMap<>();
    private final DunlinClient client;
    private final Subscriber subscriber;
    private final List<Subscriber> others;
    private long version;
    private long rowsHeld;

    Load(DunlinClient client, Subscriber subscriber) {
      this.client = client;
      this.subscriber = subscriber;
      others =
          beside.stream()
              .filter(StandingQuery::isSubscribed)
              .map(other -> client.subscribe(other.name()))
              .toList();
    }

    /** Returns once the subscriber has every result. */
    void offer(Duration time) throws InterruptedException {
      List<CompletableFuture<Saved>> writes = new ArrayList<>();
      pace.run(
          time,
          (from, to, _) -> {
            for (TableRows inputs : suite.events(from, to)) {
              RelationInfo table = tables.computeIfAbsent(inputs.table(), client::describe);
              writes.add(client.write(table, inputs.rows()));
            }
            takeWaiting();
          });
      CompletableFuture<?> saved =
          CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new));
      while (!saved.isDone() || version < client.lastVersion()) {
        take(
            subscriber
                .poll(PATIENCE)
                .orElseThrow(() -> new BenchException("the subscriber hears nothing")));
      }
      saved.join();
    }

    private void takeWaiting() throws InterruptedException {
      for (Optional<Changes> next = subscriber.poll(Duration.ZERO);
          next.isPresent();
          next = subscriber.poll(Duration.ZERO)) {
        take(next.get());
      }
      for (Subscriber other : others) {
        boolean more = true;
        while (more) {
          more = other.poll(Duration.ZERO).isPresent();
        }
      }
    }

    private void take(Changes changes) {
      version = changes.version();
      for (ChangeOp op : changes.ops()) {
        rowsHeld += op == ChangeOp.INSERT ? 1 : op.removes() ? -1 : 0;
      }
    }
  }
}
