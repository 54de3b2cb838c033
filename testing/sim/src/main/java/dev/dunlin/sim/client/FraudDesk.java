package dev.dunlin.sim.client;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Query;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.model.TimedRule;
import dev.dunlin.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The clients of one table and of views over it that read {@code now()}. They insert, correct and
 * delete rows dated around the present, change the views' intervals, read, and subscribe.
 */
final class FraudDesk {
  private static final long SECOND = Timestamps.SECOND;
  private static final int KEYS = 40;
  private static final int CARDS = 6;

  /** An idle epoch of a large cluster, the whole second that clocks are cut to, and some slack. */
  private static final long LAG_MICROS_MAX = 6 * SECOND;

  private static final String TABLE =
      "CREATE TABLE IF NOT EXISTS timed (k INT PRIMARY KEY, card INT, at TIMESTAMPTZ)";

  private final Users users;
  private final LongSupplier clockMicros;
  private final long beganAtMicros;
  private final Deque<String> definitions = new ArrayDeque<>(List.of(TABLE));
  private final Map<TimedRule, Watcher> watchers = new EnumMap<>(TimedRule.class);
  private final KeyedInputs inputs;
  private final NavigableMap<Long, Long> timeOfVersion = new TreeMap<>();
  private boolean isDefining;

  FraudDesk(Users users, LongSupplier clockMicros) {
    this.users = users;
    inputs = new KeyedInputs(users, "timed");
    this.clockMicros = clockMicros;
    beganAtMicros = clockMicros.getAsLong();
    redefine();
  }

  void act() {
    if (!isDefining && users.oneIn(watchers.size() < 3 ? 8 : 30)) {
      redefine();
    }
    users
        .visit()
        .filter(visit -> visit.catalog().find("timed").isPresent())
        .ifPresent(visit -> {
          TimedRule rule = users.pick(List.of(TimedRule.values()));
          if (visit.catalog().find(rule.view()).isEmpty() || !users.oneIn(3)) {
            write(visit);
          } else if (watchers.containsKey(rule)) {
            read(visit, Invariant.RESULT_EQUALS_RECOMPUTATION, rule, beganAtMicros);
          } else {
            watchers.put(
                rule,
                new Watcher(users, visit.catalog().find(rule.view()).orElseThrow(), clockMicros));
          }
        });
  }

  /** Reads every view of a healthy cluster, whose time must by now have caught up. */
  void audit(Invariant invariant) {
    for (TimedRule rule : TimedRule.values()) {
      Users.Visit visit = users.visitReady();
      if (visit.catalog().find(rule.view()).isPresent()) {
        read(visit, invariant, rule, clockMicros.getAsLong());
      }
    }
  }

  List<String> behind(long version) {
    return watchers.values().stream()
        .filter(watcher -> watcher.lastVersion() < version)
        .map(Watcher::toString)
        .toList();
  }

  /** Call once every write has its answer. */
  void verify() {
    watchers.forEach(this::verify);
  }

  /**
   * A subscriber is not told the time. So this looks for the earliest that explains each version,
   * within what reads have been told and the true time allows.
   */
  private void verify(TimedRule rule, Watcher watcher) {
    long time = Math.floorDiv(beganAtMicros - LAG_MICROS_MAX, SECOND) * SECOND;
    for (Watcher.Version version : watcher.versions) {
      Map.Entry<Long, Long> before = timeOfVersion.floorEntry(version.number());
      Map.Entry<Long, Long> after = timeOfVersion.ceilingEntry(version.number());
      long latest =
          Math.min(version.seenAtMicros(), after == null ? Long.MAX_VALUE : after.getValue());
      List<Row> table = inputs.tableAt(version.number());
      time = before == null ? time : Math.max(time, before.getValue());
      while (!Row.bag(rule.rows(table, time, version.held().keySet())).equals(version.held())) {
        time += SECOND;
        Invariant.EACH_VERSION_HAS_ONE_TIME.require(
            time <= latest, () -> "no time explains that " + watcher + " got " + version);
      }
      ChangeCause cause =
          inputs.hasWriteIn(version.number()) ? ChangeCause.WRITE : ChangeCause.TIME;
      Invariant.CHANGES_NAME_THEIR_CAUSE.require(
          List.of(cause, ChangeCause.SNAPSHOT, ChangeCause.QUERY).containsAll(version.causes()),
          () -> watcher + " got " + version + ", which comes of " + cause);
      if (version.causes().contains(ChangeCause.TIME)) {
        users.checker.tally("versions that time has changed");
      }
    }
  }

  private void redefine() {
    definitions.add(users.pick(List.of(TimedRule.values())).definition(users.random.nextInt(1, 4)));
    isDefining = true;
    define(users.begin(definitions.getLast()));
  }

  private void define(Runnable finish) {
    users.revisit(visit -> {
      String sql = definitions.getFirst();
      if (visit.catalog().find("timed").isEmpty() && !sql.equals(TABLE)) {
        define(finish);
        return;
      }
      users.await(
          visit,
          visit.database().define(((Statement.Define) visit.bind(sql)).definition()),
          _ -> {
            definitions.removeFirst();
            isDefining = !definitions.isEmpty();
            users.within(1000, isDefining ? () -> define(finish) : finish);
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

  /** Some rows lie exactly on a bound. */
  private void write(Users.Visit visit) {
    int key = users.random.nextInt(KEYS);
    if (!inputs.tryReserve(key)) {
      return;
    }
    long near = clockMicros.getAsLong() + users.random.nextLong(-4 * SECOND, 2 * SECOND);
    long at = users.oneIn(3) ? near - near % SECOND : near;
    int card = users.random.nextInt(CARDS);
    boolean deletes = users.oneIn(6);
    String sql =
        deletes
            ? "DELETE FROM timed WHERE k = " + key
            : "INSERT INTO timed VALUES (%d, %d, '%s') ON CONFLICT (k) DO UPDATE SET card = excluded.card, at = excluded.at"
                .formatted(key, card, TextFormat.format(Type.TIMESTAMPTZ, at));
    inputs.send(visit, sql, deletes ? Row.of(key) : Row.of(key, card, at));
  }

  /** The version's time must be no more than a little before {@code reachedMicros}. */
  private void read(Users.Visit visit, Invariant invariant, TimedRule rule, long reachedMicros) {
    String sql = "SELECT a, b, version_time() FROM " + rule.view();
    Query query = ((Statement.Select) visit.bind(sql)).query();
    Runnable finish = users.begin(sql);
    users.await(
        visit,
        visit.database().read(query, 0, false),
        answer -> {
          List<Row> dated = Row.allOf(answer.rows(), Field.types(query.fields()));
          List<Row> rows = dated.stream().map(row -> row.pick(0, 1)).toList();
          long time = dated.getFirst().number(2).longValueExact();
          noteTime(answer.version(), time, reachedMicros - LAG_MICROS_MAX);
          users.checker.read(
              invariant,
              sql + " with the time " + time,
              answer.version(),
              rows,
              () -> Optional.of(rule.rows(inputs.tableAt(answer.version()), time, rows)));
          finish.run();
        },
        error -> {
          Users.requireReason(
              Users.isPassing(error) || error.state().equals(SqlState.OUTDATED_PLAN), sql, error);
          finish.run();
        });
  }

  private void noteTime(long version, long time, long earliest) {
    Map.Entry<Long, Long> before = timeOfVersion.floorEntry(version);
    Map.Entry<Long, Long> after = timeOfVersion.ceilingEntry(version);
    Invariant.EACH_VERSION_HAS_ONE_TIME.require(
        time >= Math.max(earliest, before == null ? 0 : before.getValue())
            && time
                <= Math.min(
                    clockMicros.getAsLong(), after == null ? Long.MAX_VALUE : after.getValue()),
        () ->
            "at %d, version %d has the time %d, between %s and %s"
                .formatted(clockMicros.getAsLong(), version, time, before, after));
    timeOfVersion.put(version, time);
  }
}
