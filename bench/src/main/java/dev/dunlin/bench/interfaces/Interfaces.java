package dev.dunlin.bench.interfaces;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Census;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.NodeInfo;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves the same rows by each way, checks them, and reports the rates. */
public record Interfaces(List<String> contacts, Scripts scripts, Consumer<String> out) {
  static final String TABLE = "dunlin_interfaces";

  /** Each way makes {@code calls} calls of {@code rows} rows, one after another, in each round. */
  public record Plan(List<Way> ways, Shape shape, int rows, int calls, int rounds, long seed) {}

  private record Rates(double perSecond, double perCpuSecond) {}

  /** The ways take turns, and one round comes first to warm up. Wrong rows end the run. */
  public void run(Plan plan) throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(plan.seed());
    List<List<@Nullable Object>> rows =
        LongStream.range(0, (long) plan.rows() * plan.calls())
            .mapToObj(id -> plan.shape().draw(id, random))
            .toList();
    List<String> nodes = Census.addresses(contacts);
    List<List<Rates>> rounds = new ArrayList<>();
    try (Connection sql = connect(nodes.getFirst());
        DunlinClient client = DunlinClient.connect(nodes)) {
      Calls calls = new Calls(nodes.getFirst(), sql, client, scripts);
      for (int round = 0; round <= plan.rounds(); round++) {
        rounds.add(new ArrayList<>());
        for (Way way : plan.ways()) {
          Jdbc.execute(sql, "DROP TABLE IF EXISTS " + TABLE);
          Jdbc.execute(sql, "CREATE TABLE " + TABLE + " (" + plan.shape().columns() + ")");
          rounds.getLast().add(measure(calls, way, plan, rows));
        }
      }
      Jdbc.execute(sql, "DROP TABLE " + TABLE);
    } catch (SQLException e) {
      throw new BenchException("a statement failed", e);
    }
    report(plan.ways(), rounds.subList(1, rounds.size()));
  }

  static Connection connect(String address) throws SQLException {
    Connection connection = Jdbc.connect(address);
    Jdbc.execute(connection, "SET TimeZone = 'UTC'");
    return connection;
  }

  private Rates measure(Calls calls, Way way, Plan plan, List<List<@Nullable Object>> all)
      throws IOException, SQLException, InterruptedException {
    List<List<@Nullable Object>> rows =
        all.subList(0, way.isIn ? Math.min(all.size(), way.rowsMax) : plan.rows());
    if (!way.isIn) {
      calls.prepare(Way.JAVA_COLUMNS, rows).run().close();
    }
    List<Calls.Call> prepared =
        (way.isIn ? rows : all)
            .stream()
                .gather(Gatherers.windowFixed(plan.rows()))
                .map(part -> calls.prepare(way, part))
                .toList();
    List<Stream<String>> answers = new ArrayList<>();
    long cpuNanos = -cpuNanos();
    long nanos = -System.nanoTime();
    for (Calls.Call call : prepared) {
      answers.add(call.run());
    }
    nanos += System.nanoTime();
    cpuNanos += cpuNanos();
    if (way.isIn) {
      check(way, Way.COPY_TO_BINARY, rows, calls.prepare(Way.COPY_TO_BINARY, rows).run());
    } else {
      answers.forEach(answer -> check(way, way, rows, answer));
    }
    double moved = way.isIn ? rows.size() : all.size();
    return new Rates(moved * 1e9 / (double) nanos, moved * 1e9 / (double) cpuNanos);
  }

  private static void check(
      Way way, Way readBy, List<List<@Nullable Object>> rows, Stream<String> found) {
    if (!Arrays.equals(hashes(rows.stream().map(row -> Calls.image(readBy, row))), hashes(found))) {
      throw new BenchException("the rows that " + way + " moved are not those that were sent");
    }
  }

  private static int[] hashes(Stream<String> images) {
    return images.mapToInt(String::hashCode).sorted().toArray();
  }

  private long cpuNanos() {
    return Census.take(contacts).values().stream().mapToLong(NodeInfo::cpuNanos).sum();
  }

  private void report(List<Way> ways, List<List<Rates>> rounds) {
    String line = "%-15s %36s %36s";
    out.accept(line.formatted("way", "rows/s: median (range)", "rows for each CPU-second"));
    for (int i = 0; i < ways.size(); i++) {
      int place = i;
      List<Rates> runs = rounds.stream().map(round -> round.get(place)).toList();
      out.accept(
          line.formatted(
              ways.get(i), spread(runs, Rates::perSecond), spread(runs, Rates::perCpuSecond)));
    }
  }

  private static String spread(List<Rates> runs, ToDoubleFunction<Rates> figure) {
    double[] sorted = runs.stream().mapToDouble(figure).sorted().toArray();
    int last = sorted.length - 1;
    double median = (sorted[last / 2] + sorted[(last + 1) / 2]) / 2;
    return String.format(Locale.ROOT, "%,.0f (%,.0f to %,.0f)", median, sorted[0], sorted[last]);
  }
}
