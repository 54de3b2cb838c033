package dev.dunlin.sim.client;

import static dev.dunlin.sim.model.ExpiringTable.FIRST_WIDTH;
import static dev.dunlin.sim.model.ExpiringTable.KEY;
import static dev.dunlin.sim.model.ExpiringTable.TIME;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.ExpiringTable;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The clients of one table whose rows expire, and of a view over it. They send revisions in any
 * order, add columns, shorten the retention, and look rows up.
 */
final class Archive {
  private static final long SECOND = Timestamps.SECOND;
  private static final long YEAR_2099 = 4_070_908_800L * SECOND;
  private static final int WIDTH_MAX = FIRST_WIDTH + 3;
  private static final int LASTING_KEYS = 12;

  /** A trial looks a second ahead. */
  private static final long REFUSAL_LEAD_MICROS = SECOND;

  private final Users users;
  private final LongSupplier clockMicros;
  private final String name;
  private final boolean hasKey;
  private final ExpiringTable model;
  private final Deque<String> definitions = new ArrayDeque<>();
  private final List<Watcher> watchers = new ArrayList<>();

  /** All revisions of a key have one time. */
  private final List<Long> timeOfKey =
      new ArrayList<>(Collections.nCopies(LASTING_KEYS, YEAR_2099));

  private final NavigableMap<Long, Long> shortestRetentionFrom = new TreeMap<>();
  private final Set<Object> keysSaved = new HashSet<>();
  private int width = FIRST_WIDTH;
  private long sequence;
  private int inFlight;
  private boolean isDefining;

  Archive(Users users, LongSupplier clockMicros, boolean hasKey) {
    this.users = users;
    this.clockMicros = clockMicros;
    this.hasKey = hasKey;
    name = hasKey ? "revised" : "keyless";
    model = new ExpiringTable(hasKey);
    definitions.add(
        "CREATE TABLE IF NOT EXISTS %s (k INT %s, rev BIGINT, at TIMESTAMP, v INT) WITH (%s event_time = 'at', %s)"
            .formatted(
                name,
                hasKey ? "PRIMARY KEY" : "",
                hasKey ? "revision = 'rev'," : "",
                retain(users.random.nextInt(2, 6))));
    definitions.add(
        "CREATE MATERIALIZED VIEW IF NOT EXISTS %s_totals AS SELECT v, count(*), sum(rev) FROM %s GROUP BY v"
            .formatted(name, name));
    define(users.begin("the founding of " + name));
  }

  void act() {
    if (watchers.isEmpty() || watchers.stream().anyMatch(watcher -> watcher.versions.isEmpty())) {
      return;
    }
    if (!isDefining && users.oneIn(60)) {
      alter();
    }
    users
        .visit()
        .filter(visit -> visit.catalog().find(name + "_totals").isPresent())
        .ifPresent(visit -> {
          if (users.oneIn(5)) {
            lookUp(visit);
          } else if (inFlight < 6) {
            write(visit);
          }
        });
  }

  /**
   * Reads the whole table, which by now must have let go of all that is long past its retention.
   */
  void audit(Invariant invariant) {
    long overdue = clockMicros.getAsLong() - 2 * retentionAt(0) - 4 * SECOND;
    read(
        users.visitReady(),
        invariant,
        "SELECT * FROM " + name,
        (version, columns) -> {
          List<Row> rows = model.rows(version, columns);
          Invariant.ONLY_OLD_ROWS_EXPIRE.require(
              rows.stream().allMatch(row -> row.exceeds(TIME, overdue)),
              () -> name + " still has " + rows);
          return rows;
        });
  }

  List<String> behind(long version) {
    return watchers.stream()
        .filter(watcher -> watcher.lastVersion() < version)
        .map(Watcher::toString)
        .toList();
  }

  /** Call once every write has its answer, and before the reads are compared. */
  void verify() {
    if (watchers.isEmpty()) {
      return;
    }
    long last = watchers.getFirst().lastVersion();
    for (Watcher.Version version : watchers.getFirst().versions) {
      long horizon = version.seenAtMicros() - retentionAt(version.seenAtMicros());
      Invariant.ONLY_OLD_ROWS_EXPIRE.require(
          version.expired().stream().noneMatch(row -> row.exceeds(TIME, horizon - 1)),
          () -> name + " gave " + version);
      model.expired(version.number(), version.expired());
      version.expired().forEach(_ -> users.checker.tally("rows expired"));
      compare(version, model.rows(version.number(), FIRST_WIDTH));
    }
    watchers.forEach(this::verifyCauses);
    for (Watcher.Version version : watchers.getLast().versions) {
      if (version.number() <= last) {
        compare(version, model.totals(version.number()));
      }
    }
  }

  private void verifyCauses(Watcher watcher) {
    for (int place = 0; place < watcher.versions.size(); place++) {
      Watcher.Version version = watcher.versions.get(place);
      ChangeCause later =
          model.hasInputAt(version.number()) ? ChangeCause.WRITE : ChangeCause.EXPIRY;
      ChangeCause expected = place == 0 ? ChangeCause.SNAPSHOT : later;
      Invariant.CHANGES_NAME_THEIR_CAUSE.require(
          version.causes().stream().allMatch(expected::equals),
          () -> watcher + " got " + version + ", which comes of " + expected);
    }
  }

  private void compare(Watcher.Version version, List<Row> expected) {
    Invariant.ONLY_OLD_ROWS_EXPIRE.require(
        version.expired().isEmpty() || !model.hasInputAt(version.number()),
        () -> "a write is part of the expiry in " + version);
    users.checker.compare(
        Invariant.RESULT_EQUALS_RECOMPUTATION,
        "a subscriber of " + name,
        version.number(),
        version.held(),
        Optional.of(expected));
  }

  private String retain(long seconds) {
    shortestRetentionFrom.put(
        shortestRetentionFrom.isEmpty() ? 0 : clockMicros.getAsLong(), seconds * SECOND);
    return "retention = '%d seconds'".formatted(seconds);
  }

  private long retentionAt(long micros) {
    return requireNonNull(shortestRetentionFrom.floorEntry(micros)).getValue();
  }

  private void alter() {
    long seconds = retentionAt(Long.MAX_VALUE) / SECOND;
    if (seconds > 1 && users.oneIn(3)) {
      definitions.add("ALTER TABLE %s SET (%s)".formatted(name, retain(seconds - 1)));
    } else if (width < WIDTH_MAX) {
      definitions.add(
          "ALTER TABLE %s ADD IF NOT EXISTS c%d INT NOT NULL DEFAULT %d"
              .formatted(name, width, ExpiringTable.fill(width)));
      width++;
    } else {
      return;
    }
    users.checker.tally("tables altered");
    define(users.begin(definitions.getFirst()));
  }

  private void define(Runnable finish) {
    isDefining = true;
    users.revisit(visit -> {
      if (visit.catalog().find(name).isEmpty()
          && !definitions.getFirst().startsWith("CREATE TABLE")) {
        define(finish);
        return;
      }
      Definition definition = ((Statement.Define) visit.bind(definitions.getFirst())).definition();
      users.await(
          visit,
          visit.database().define(definition),
          _ -> {
            definitions.removeFirst();
            users.within(1000, () -> defined(visit, finish));
          },
          error -> {
            // The view may be there, and still building, from a try that got no answer.
            Users.requireReason(
                users.isPassingFor(definitions.getFirst(), error)
                    || error.state().equals(SqlState.OUTDATED_PLAN),
                definitions.getFirst(),
                error);
            define(finish);
          });
    });
  }

  private void defined(Users.Visit visit, Runnable finish) {
    if (!definitions.isEmpty()) {
      define(finish);
      return;
    }
    if (watchers.isEmpty()) {
      for (String relation : List.of(name, name + "_totals")) {
        watchers.add(
            new Watcher(
                users, visit.database().catalog().find(relation).orElseThrow(), clockMicros));
      }
    }
    isDefining = false;
    finish.run();
  }

  /**
   * Only rows that never expire share a write, since one that ages while it is sent is saved in
   * part.
   */
  private void write(Users.Visit visit) {
    if (users.oneIn(3)) {
      timeOfKey.add(clockMicros.getAsLong() - users.random.nextLong(retentionAt(0) * 5 / 4));
    }
    int known = visit.catalog().find(name).orElseThrow().fields().size();
    List<Row> rows =
        (users.oneIn(4)
                ? users.random.ints(4, 0, LASTING_KEYS).distinct()
                : IntStream.of(timeOfKey.size() - 1 - users.random.nextInt(LASTING_KEYS)))
            .mapToObj(key -> draw(key, users.random.nextInt(FIRST_WIDTH, known + 1)))
            .toList();
    Row first = rows.getFirst();
    // A delete outlasts only the revisions that are dated before it, or no later than one it has
    // seen.
    boolean isDatable = !first.exceeds(TIME, YEAR_2099 - 1) || keysSaved.contains(first.get(KEY));
    boolean deletes = hasKey && rows.size() == 1 && isDatable && users.oneIn(4);
    String sql =
        deletes
            ? "DELETE FROM %s WHERE k = %s AND rev <= %s"
                .formatted(
                    name,
                    first.number(KEY).toPlainString(),
                    first.number(ExpiringTable.REVISION).toPlainString())
            : "INSERT INTO %s VALUES %s"
                .formatted(
                    name,
                    rows.stream().map(row -> text(row, known)).collect(Collectors.joining(", ")));
    Statement.Write bound = (Statement.Write) visit.bind(sql);
    Mutation mutation =
        users.oneIn(2) ? new Mutation.Put(bound.mutation().rows()) : bound.mutation();
    // A put leaves alone the columns that are added while it is on its way.
    int columnsSet = mutation instanceof Mutation.Put ? known : WIDTH_MAX;
    inFlight++;
    send(
        visit,
        new Database.Write(
            Optional.of(new WriteId(name, ++sequence)), bound.table(), mutation, false),
        rows.stream().map(row -> new ExpiringTable.Input(row, deletes, columnsSet)).toList(),
        users.begin(sql));
  }

  /**
   * No two revisions of a key are equal. Rows with no key are often the same. Their revision spells
   * out the added columns, which the subscriber that reports their expiry does not see.
   */
  private Row draw(int key, int columns) {
    long revision = hasKey ? users.random.nextLong(50) * 1_000_000 + sequence : 1;
    int value = users.random.nextInt(3);
    int[] added = users.random.ints(columns - FIRST_WIDTH, 0, 3).toArray();
    for (int i = 0; !hasKey && i < added.length; i++) {
      revision = 10 * revision + added[i];
    }
    return Row.of(key, revision, timeOfKey.get(key), value)
        .plus(IntStream.of(added).boxed().toArray());
  }

  private static String text(Row row, int columns) {
    return IntStream.range(0, columns)
        .mapToObj(c ->
            c >= row.values().size()
                ? "DEFAULT"
                : c == TIME
                    ? "'" + TextFormat.format(Type.TIMESTAMP, row.number(c).longValueExact()) + "'"
                    : row.number(c).toPlainString())
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private void send(
      Users.Visit visit, Database.Write write, List<ExpiringTable.Input> inputs, Runnable finish) {
    users.await(
        visit,
        visit.database().write(write),
        saved -> {
          if (users.oneIn(6)) {
            // As if the answer had been lost.
            users.revisit(next -> send(next, write, inputs, finish));
            return;
          }
          users.checker.tally("writes saved");
          for (int row = 0; row < inputs.size(); row++) {
            long position = saved.positions().values()[row];
            ExpiringTable.Input input = inputs.get(row);
            model.saved(position, hasKey ? logIndexOf(write, input, position) : 0, input);
            keysSaved.add(input.row().get(KEY));
          }
          inFlight--;
          finish.run();
        },
        error -> {
          if (users.isPassingForWrites(error)) {
            users.revisit(next -> send(next, write, inputs, finish));
            return;
          }
          long now = clockMicros.getAsLong();
          boolean isOld =
              !inputs.getFirst().row().exceeds(TIME, now + REFUSAL_LEAD_MICROS - retentionAt(now));
          Users.requireReason(
              error.state().equals(SqlState.CHECK_VIOLATION) && isOld, inputs.toString(), error);
          inFlight--;
          finish.run();
        });
  }

  private long logIndexOf(Database.Write write, ExpiringTable.Input input, long position) {
    return users.checker.logIndexOf(
        write.id().orElseThrow(), write.table(), input.row().pick(KEY), position);
  }

  private void lookUp(Users.Visit visit) {
    List<Row> keys =
        users
            .random
            .ints(users.random.nextInt(1, 4), 0, timeOfKey.size())
            .mapToObj(Row::of)
            .toList();
    String list =
        keys.stream().map(key -> key.number(0).toPlainString()).collect(Collectors.joining(", "));
    boolean ofView = users.oneIn(3);
    read(
        visit,
        Invariant.RESULT_EQUALS_RECOMPUTATION,
        (ofView ? "SELECT * FROM %s_totals WHERE v IN (%s)" : "SELECT * FROM %s WHERE k IN (%s)")
            .formatted(name, list),
        (version, columns) ->
            (ofView ? model.totals(version) : model.rows(version, columns))
                .stream().filter(row -> keys.contains(row.pick(0))).toList());
  }

  private void read(
      Users.Visit visit,
      Invariant invariant,
      String sql,
      BiFunction<Long, Integer, List<Row>> expected) {
    Query query = ((Statement.Select) visit.bind(sql)).query();
    Runnable finish = users.begin(sql);
    users.await(
        visit,
        visit
            .database()
            .read(query, 0, invariant == Invariant.RESULT_EQUALS_RECOMPUTATION && users.oneIn(2)),
        answer -> {
          users.checker.read(
              invariant,
              sql,
              answer.version(),
              Row.allOf(answer.rows(), Field.types(query.fields())),
              () -> Optional.of(expected.apply(answer.version(), query.fields().size())));
          finish.run();
        },
        error -> {
          Users.requireReason(Users.isPassing(error), sql, error);
          finish.run();
        });
  }
}
