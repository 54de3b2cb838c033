package dev.dunlin.sim.client;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Query;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.ExpiringView;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The clients of {@link ExpiringView}s. They correct events of any age, change shops, create views
 * at any time, and change the retention. Each read compares a view with a recomputation at its
 * version.
 */
final class WindowDesk {
  private static final int SHOPS = 6;
  private static final int KEYS = 150;
  private static final String RETAIN =
      "ALTER TABLE events SET (event_time = 'at', retention = '%d seconds')";

  private record Recomputed(ExpiringView view, long version, List<Row> rows) {}

  private final Users users;
  private final LongSupplier clockMicros;

  private final boolean resets;

  private final Deque<String> definitions = new ArrayDeque<>();
  private final Map<ExpiringView, Watcher> watchers = new EnumMap<>(ExpiringView.class);
  private final Map<ExpiringView, Long> firstReadMicros = new EnumMap<>(ExpiringView.class);
  private final List<Recomputed> recomputed = new ArrayList<>();
  private long sequence;
  private int inFlight;

  WindowDesk(Users users, LongSupplier clockMicros) {
    this.users = users;
    this.clockMicros = clockMicros;
    resets = users.oneIn(3);
    definitions.add("CREATE TABLE IF NOT EXISTS shops (shop INT PRIMARY KEY, region INT)");
    definitions.add(
        "CREATE TABLE IF NOT EXISTS events (k INT PRIMARY KEY, shop INT, at TIMESTAMP, amount INT)");
    definitions.add(anyView().definition());
    definitions.add(RETAIN.formatted(4));
    for (int count = 0; count < 4; count++) {
      definitions.add(anyView().definition());
    }
    definitions.add(users.pick(ExpiringView.INDEXES));
    define(users.begin("the founding of events"));
  }

  void act() {
    if (definitions.isEmpty() && users.oneIn(25)) {
      if (resets && users.oneIn(3)) {
        definitions.add("ALTER TABLE events RESET (retention)");
        definitions.add(anyView().definition());
        definitions.add(RETAIN.formatted(4));
      } else {
        definitions.add(
            users.oneIn(4) ? RETAIN.formatted(users.random.nextInt(4, 8)) : anyView().definition());
        definitions.add(users.pick(ExpiringView.INDEXES));
      }
      define(users.begin(definitions.getFirst()));
    }
    users
        .visit()
        .filter(visit -> visit.catalog().find("events").isPresent() && inFlight < 8)
        .ifPresent(visit -> {
          List<ExpiringView> views = viewsOf(visit);
          if (views.isEmpty() || users.oneIn(2)) {
            write(visit);
          } else {
            read(visit, Invariant.WINDOWS_LEAVE_WHOLE, users.pick(views));
          }
        });
  }

  void audit(Invariant invariant) {
    Users.Visit visit = users.visitReady();
    viewsOf(visit).forEach(view -> read(visit, invariant, view));
  }

  List<String> behind(long version) {
    return watchers.values().stream()
        .filter(watcher -> watcher.lastVersion() < version)
        .map(Watcher::toString)
        .toList();
  }

  /** Compares what the subscribers held with what the reads have recomputed. */
  void verify() {
    for (Recomputed known : recomputed) {
      Watcher watcher = watchers.get(known.view());
      if (watcher != null && known.version() <= watcher.lastVersion()) {
        watcher.versions.stream()
            .filter(version -> version.number() <= known.version())
            .reduce((_, later) -> later)
            .ifPresent(version ->
                users.checker.compare(
                    Invariant.WINDOWS_LEAVE_WHOLE,
                    watcher.toString(),
                    known.version(),
                    version.held(),
                    Optional.of(known.rows())));
      }
    }
    watchers.values().stream()
        .flatMap(watcher -> watcher.versions.stream())
        .flatMap(version -> version.expired().stream())
        .forEach(_ -> users.checker.tally("rows expired"));
  }

  private ExpiringView anyView() {
    return users.pick(List.of(ExpiringView.values()));
  }

  private static List<ExpiringView> viewsOf(Users.Visit visit) {
    return Stream.of(ExpiringView.values())
        .filter(view -> visit.catalog().find(view.sqlName()).isPresent())
        .toList();
  }

  private void define(Runnable finish) {
    if (definitions.isEmpty()) {
      finish.run();
      return;
    }
    String sql = definitions.getFirst();
    users.revisit(visit -> {
      if (visit.catalog().find("events").isEmpty() && !sql.startsWith("CREATE TABLE")) {
        define(finish);
        return;
      }
      users.await(
          visit,
          visit.database().define(((Statement.Define) visit.bind(sql)).definition()),
          _ -> {
            definitions.removeFirst();
            define(finish);
          },
          error -> {
            Users.requireReason(
                users.isPassingFor(sql, error) || error.state().equals(SqlState.OUTDATED_PLAN),
                sql,
                error);
            define(finish);
          });
    });
  }

  private void write(Users.Visit visit) {
    String sql = anyWrite();
    Statement.Write bound = (Statement.Write) visit.bind(sql);
    inFlight++;
    users.await(
        visit,
        visit
            .database()
            .write(
                new Database.Write(
                    Optional.of(new WriteId("events", ++sequence)),
                    bound.table(),
                    bound.mutation(),
                    false)),
        _ -> inFlight--,
        error -> {
          inFlight--;
          // A row may be older than the retention, or get so on its way.
          Users.requireReason(
              users.isPassingForWrites(error) || error.state().equals(SqlState.CHECK_VIOLATION),
              sql,
              error);
        });
  }

  private String anyWrite() {
    int shop = users.random.nextInt(SHOPS);
    return switch (users.random.nextInt(12)) {
      case 0 -> "DELETE FROM shops WHERE shop = " + shop;
      case 1, 2, 3 ->
          "INSERT INTO shops VALUES (%d, %d) ON CONFLICT (shop) DO UPDATE SET region = excluded.region"
              .formatted(shop, users.random.nextInt(3));
      case 4 -> "DELETE FROM events WHERE k = " + users.random.nextInt(KEYS);
      default ->
          users
              .random
              .ints(users.random.nextInt(1, 12), 0, KEYS)
              .distinct()
              .mapToObj(this::anyEvent)
              .collect(
                  Collectors.joining(
                      ", ",
                      "INSERT INTO events VALUES ",
                      " ON CONFLICT (k) DO UPDATE SET shop = excluded.shop, at = excluded.at, amount = excluded.amount"));
    };
  }

  private String anyEvent(int key) {
    long ageMicros = users.random.nextLong((users.oneIn(15) ? 8 : 3) * Timestamps.SECOND);
    String at =
        users.oneIn(20)
            ? "NULL"
            : "'" + TextFormat.format(Type.TIMESTAMP, clockMicros.getAsLong() - ageMicros) + "'";
    return "(%d, %d, %s, %d)"
        .formatted(
            key, users.oneIn(2) ? 0 : users.random.nextInt(SHOPS), at, users.random.nextInt(8));
  }

  private void read(Users.Visit visit, Invariant invariant, ExpiringView view) {
    if (watchers.size() < 3 && users.oneIn(5)) {
      watchers.computeIfAbsent(
          view,
          _ -> new Watcher(users, visit.catalog().find(view.sqlName()).orElseThrow(), clockMicros));
    }
    long firstHorizonMax =
        firstReadMicros.computeIfAbsent(view, _ -> clockMicros.getAsLong()) - 4 * Timestamps.SECOND;
    String sql =
        "SELECT *, 0 FROM %s UNION ALL SELECT *, 1 FROM (%s) again"
            .formatted(view.sqlName(), view.recomputation(firstHorizonMax));
    Query query = ((Statement.Select) visit.bind(sql)).query();
    int width = query.fields().size() - 1;
    Runnable finish = users.begin(sql);
    inFlight++;
    users.await(
        visit,
        visit.database().read(query, 0, users.oneIn(2)),
        answer -> {
          Map<Boolean, List<Row>> byOrigin =
              Row.allOf(answer.rows(), Field.types(query.fields())).stream()
                  .collect(
                      Collectors.partitioningBy(
                          row -> row.exceeds(width, 0),
                          Collectors.mapping(
                              row -> row.pick(IntStream.range(0, width).toArray()),
                              Collectors.toList())));
          List<Row> expected = requireNonNull(byOrigin.get(true));
          recomputed.add(new Recomputed(view, answer.version(), expected));
          users.checker.read(
              invariant,
              sql,
              answer.version(),
              requireNonNull(byOrigin.get(false)),
              () -> Optional.of(expected));
          inFlight--;
          finish.run();
        },
        error -> {
          Users.requireReason(
              Users.isPassing(error)
                  || (resets && error.state().equals(SqlState.SUSPENDED))
                  || (resets && error.state().equals(SqlState.OUTDATED_PLAN)),
              sql,
              error);
          inFlight--;
          finish.run();
        });
  }
}
