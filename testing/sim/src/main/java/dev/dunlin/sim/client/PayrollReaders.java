package dev.dunlin.sim.client;

import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sql.Statement;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Reads and follows the {@link Payroll}'s tables, and a view. Every write changes all rows alike,
 * so a version in which they differ has part of one.
 */
final class PayrollReaders {
  static final String TEAMS =
      "CREATE MATERIALIZED VIEW IF NOT EXISTS teams AS SELECT k % 4 AS team, sum(pay) AS pay,"
          + " sum(bonus) AS bonus, sum(visits) AS visits FROM staff GROUP BY 1";

  private static final List<String> RELATIONS = List.of("staff", "teams", "rota");
  private static final int TEAM_COUNT = 4;
  private static final int READS_AT_ONCE = 3;

  private record Seen(String relation, String by, long version, Map<Row, Integer> rows) {}

  private record Follower(String relation, Watcher watcher) {}

  private final Users users;
  private final int staffCount;
  private final List<Follower> followers = new ArrayList<>();
  private final List<Seen> reads = new ArrayList<>();
  private int readsUnderWay;

  PayrollReaders(Users users, int staffCount) {
    this.users = users;
    this.staffCount = staffCount;
  }

  /** Each has its own first version, which may be in the middle of a write. */
  void follow(Users.Visit visit) {
    for (String name : RELATIONS) {
      Relation relation = visit.catalog().find(name).orElseThrow();
      followers.add(new Follower(name, new Watcher(users, relation, () -> 0)));
    }
  }

  int followerCount() {
    return followers.size();
  }

  void read(Users.Visit visit) {
    if (readsUnderWay == READS_AT_ONCE) {
      return;
    }
    readsUnderWay++;
    Runnable finish = users.begin("a read of the payroll");
    Runnable done =
        () -> {
          readsUnderWay--;
          finish.run();
        };
    String name = users.pick(RELATIONS);
    Statement.Select select = (Statement.Select) visit.bind("TABLE " + name);
    users.await(
        visit,
        visit.database().read(select.query(), 0, users.oneIn(2)),
        answer -> {
          List<Row> rows =
              Row.allOf(answer.rows(), visit.catalog().find(name).orElseThrow().types());
          reads.add(requireWhole(new Seen(name, "a read", answer.version(), Row.bag(rows))));
          users.checker.tally("reads of the payroll");
          done.run();
        },
        error -> {
          Users.requireReason(Users.isPassing(error), "a read of " + name, error);
          done.run();
        });
  }

  boolean haveReached(long version) {
    return followers.stream().allMatch(follower -> follower.watcher().lastVersion() >= version);
  }

  /** Every version is whole, and all agree on it with the first subscriber of the table. */
  void audit() {
    NavigableMap<Long, Map<Row, Integer>> staff = new TreeMap<>();
    followers.getFirst().watcher().versions.forEach(one -> staff.put(one.number(), one.held()));
    List<Seen> all = new ArrayList<>(reads);
    for (Follower follower : followers) {
      for (Watcher.Version version : follower.watcher().versions) {
        all.add(new Seen(follower.relation(), "a subscriber", version.number(), version.held()));
      }
    }
    for (Seen seen : all) {
      requireWhole(seen);
      if (!seen.relation().equals("rota")
          && staff.firstKey() <= seen.version()
          && seen.version() <= staff.lastKey()) {
        Map<Row, Integer> rows = staff.floorEntry(seen.version()).getValue();
        Map<Row, Integer> right = seen.relation().equals("staff") ? rows : teamsOf(rows);
        Invariant.RESULT_EQUALS_RECOMPUTATION.require(
            seen.rows().equals(right), () -> "%s, and not %s".formatted(seen, right));
      }
    }
  }

  private Seen requireWhole(Seen seen) {
    int count = seen.relation().equals("teams") ? TEAM_COUNT : staffCount;
    Invariant.NO_VERSION_HAS_PART_OF_A_WRITE.require(
        seen.rows().isEmpty()
            || (seen.rows().size() == count
                && seen.rows().keySet().stream().map(row -> row.pick(1, 2)).distinct().count()
                    == 1),
        seen::toString);
    return seen;
  }

  private static Map<Row, Integer> teamsOf(Map<Row, Integer> staff) {
    return Row.bag(
        staff.keySet().stream()
            .collect(Collectors.groupingBy(row -> row.number(0).intValue() % TEAM_COUNT))
            .entrySet()
            .stream()
            .map(team ->
                Row.of(
                    team.getKey(),
                    sum(team.getValue(), 1),
                    sum(team.getValue(), 2),
                    sum(team.getValue(), 3)))
            .toList());
  }

  private static BigDecimal sum(List<Row> rows, int column) {
    return rows.stream().map(row -> row.number(column)).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
