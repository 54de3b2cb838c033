package dev.dunlin.sim.client;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Clerks who add to every row of a table by staged writes, as large statements do, while others
 * change single rows. A raise is named, and sent until its outcome is known. A bonus is sent once.
 * Planners race to put all rows of another table, as POSTs do.
 */
final class Payroll {
  private static final int STAFF = 40;
  private static final int WRITES_AT_ONCE = 2;
  private static final int VISITS_AT_ONCE = 4;
  private static final long PATIENCE_MICROS = 300_000;

  private static final int FOLLOWERS_MAX = 9;
  private static final int PLANS_AT_ONCE = 4;

  private final Users users;
  private final PayrollReaders readers;
  private long raised;
  private long bonusesSaved;
  private long bonusesInDoubt;
  private long visits;
  private long sequence;
  private long lastSavedAt = 1;
  private int writesUnderWay;
  private int plansUnderWay;
  private int visitsUnderWay;
  private boolean isOpen;

  Payroll(Users users) {
    this.users = users;
    readers = new PayrollReaders(users, STAFF);
    open(users.begin("opening the payroll"));
  }

  void act() {
    if (!isOpen) {
      return;
    }
    if (users.oneIn(2)) {
      visit(readers::read);
    }
    while (plansUnderWay < PLANS_AT_ONCE && users.oneIn(2)) {
      plan();
    }
    if (users.oneIn(30) && readers.followerCount() < FOLLOWERS_MAX) {
      visit(readers::follow);
    }
    if (users.oneIn(4) && writesUnderWay < WRITES_AT_ONCE) {
      writesUnderWay++;
      Runnable finish = users.begin("a write to all staff");
      Runnable done =
          () -> {
            writesUnderWay--;
            finish.run();
          };
      if (users.oneIn(2)) {
        new Raise(done).send(true);
      } else {
        payBonus(done);
      }
    } else if (visitsUnderWay < VISITS_AT_ONCE) {
      visitsUnderWay++;
      Runnable finish = users.begin("a visit");
      insist(
          new WriteId("visitor", ++sequence),
          "UPDATE staff SET visits = visits + 1 WHERE k = " + users.random.nextInt(STAFF),
          () -> {
            visits++;
            visitsUnderWay--;
            finish.run();
          });
    }
  }

  /** It waits until the cluster has dropped or finished every stage. */
  void audit(Invariant invariant) {
    Runnable finish = users.begin("the audit");
    Runnable again =
        () ->
            users.within(
                50_000,
                () -> {
                  audit(invariant);
                  finish.run();
                });
    Users.Visit visit = users.visitReady();
    if (!StagingTable.allIn(visit.catalog()).isEmpty() || !readers.haveReached(lastSavedAt)) {
      again.run();
      return;
    }
    read(
        visit,
        rows -> {
          readers.audit();
          long bonus = longs(rows, 1)[0];
          invariant.require(
              rows.size() == STAFF
                  && Arrays.stream(longs(rows, 0)).allMatch(pay -> pay == raised)
                  && Arrays.stream(longs(rows, 1)).allMatch(other -> other == bonus)
                  && bonus >= bonusesSaved
                  && bonus <= bonusesSaved + bonusesInDoubt
                  && Arrays.stream(longs(rows, 2)).sum() == visits,
              () ->
                  "the staff are %s after raises of %d, %d bonuses (and %d in doubt) and %d visits"
                      .formatted(rows, raised, bonusesSaved, bonusesInDoubt, visits));
          finish.run();
        },
        again);
  }

  private void open(Runnable finish) {
    Runnable fill =
        () ->
            insist(
                new WriteId("founder", 1),
                addToAll(0, 0),
                () ->
                    visit(visit -> {
                      readers.follow(visit);
                      isOpen = true;
                      finish.run();
                    }));
    String table =
        "CREATE TABLE IF NOT EXISTS %s (k BIGINT PRIMARY KEY, pay BIGINT, bonus BIGINT, visits BIGINT)";
    Runnable view = () -> define(PayrollReaders.TEAMS, List.of("staff"), fill);
    define(
        table.formatted("staff"),
        List.of(),
        () -> define(table.formatted("rota"), List.of(), view));
  }

  /** Two that win one epoch must be applied in the same order on every shard. */
  private void plan() {
    plansUnderWay++;
    Runnable finish = users.begin("a new rota");
    Runnable done =
        () -> {
          plansUnderWay--;
          finish.run();
        };
    long number = ++sequence;
    visit(visit -> {
      Relation.Table rota = (Relation.Table) visit.catalog().find("rota").orElseThrow();
      BatchBuilder rows = new BatchBuilder(rota.types(), STAFF);
      IntStream.range(0, STAFF).forEach(k -> rows.add(1, (long) k, number, 0L, 0L));
      Mutation put = new Mutation.Put(rows.build());
      Database.Write write =
          new Database.Write(Optional.empty(), rota, put, false, Optional.empty(), true);
      if (users.oneIn(10)) {
        stage(visit, write, _ -> done.run(), _ -> done.run());
        return;
      }
      users.await(
          visit,
          visit.database().write(write),
          _ -> done.run(),
          error -> {
            Users.requireReason(users.isPassingForWrites(error), "a new rota", error);
            done.run();
          });
    });
  }

  private void define(String sql, List<String> needed, Runnable done) {
    visit(
        needed,
        visit ->
            users.await(
                visit,
                visit.database().define(((Statement.Define) visit.bind(sql)).definition()),
                _ -> done.run(),
                error -> {
                  // An earlier try may still be building.
                  Users.requireReason(
                      users.isPassingFor(sql, error)
                          || error.state().equals(SqlState.OUTDATED_PLAN),
                      sql,
                      error);
                  define(sql, needed, done);
                }));
  }

  private static String addToAll(long pay, long bonus) {
    return IntStream.range(0, STAFF)
        .mapToObj(k -> "(%d, %d, %d, 0)".formatted(k, pay, bonus))
        .collect(
            Collectors.joining(
                ", ",
                "INSERT INTO staff VALUES ",
                " ON CONFLICT (k) DO UPDATE SET pay = staff.pay + excluded.pay, bonus = staff.bonus + excluded.bonus"));
  }

  private void payBonus(Runnable done) {
    visit(visit ->
        stage(
            visit,
            bind(visit, Optional.empty(), addToAll(0, 1)),
            _ -> {
              bonusesSaved++;
              done.run();
            },
            error -> {
              if (!Conflicts.isConflict(error)) {
                bonusesInDoubt++;
              }
              done.run();
            }));
  }

  /** The steps of a session that has a large write. */
  private void stage(
      Users.Visit visit, Database.Write write, LongConsumer saved, Consumer<SqlException> failed) {
    Database database = visit.database();
    Consumer<SqlException> checked =
        error -> {
          Users.requireReason(
              users.isPassingForWrites(error) || Conflicts.isConflict(error), "staging", error);
          failed.accept(error);
        };
    users.await(
        visit,
        database.stage(List.of(write.table()), write.id(), database.caller()),
        staging -> {
          Consumer<Database.Saved> ended =
              answer -> {
                var _ = database.unstage(staging);
                saved.accept(answer.version());
              };
          Consumer<SqlException> givenUp =
              error -> {
                var _ = database.unstage(staging);
                checked.accept(error);
              };
          Database.Commit seal = Database.Commit.of(staging, Optional.empty(), Optional.empty());
          users.await(
              visit,
              database.write(write.into(staging)),
              rows -> {
                Invariant.WRITES_REPORT_THEIR_ROWS.require(
                    rows.rowCount() == STAFF, () -> "it counts " + rows.rowCount());
                if (rows.isStaged()) {
                  users.checker.tally("writes staged");
                  users.within(
                      30_000,
                      () ->
                          users.await(
                              visit, database.commit(seal, database.caller()), ended, givenUp));
                } else {
                  users.checker.tally("staged writes that were repeats");
                  ended.accept(rows);
                }
              },
              givenUp);
        },
        checked);
  }

  private void insist(WriteId name, String sql, Runnable saved) {
    visit(visit ->
        users.await(
            visit,
            visit.database().write(bind(visit, Optional.of(name), sql)),
            _ -> saved.run(),
            error -> {
              Users.requireReason(users.isPassingForWrites(error), sql, error);
              insist(name, sql, saved);
            }));
  }

  private static Database.Write bind(Users.Visit visit, Optional<WriteId> name, String sql) {
    Statement.Write bound = (Statement.Write) visit.bind(sql);
    return new Database.Write(name, bound.table(), bound.mutation(), false, Optional.empty(), true);
  }

  private void visit(Consumer<Users.Visit> task) {
    visit(List.of("staff", "teams", "rota"), task);
  }

  private void visit(List<String> needed, Consumer<Users.Visit> task) {
    users.revisit(visit -> {
      if (needed.stream().allMatch(name -> visit.catalog().find(name).isPresent())) {
        task.accept(visit);
      } else {
        visit(needed, task);
      }
    });
  }

  private void read(Users.Visit visit, Consumer<Batch> fresh, Runnable otherwise) {
    Statement.Select select = (Statement.Select) visit.bind("SELECT pay, bonus, visits FROM staff");
    users.await(
        visit,
        visit.database().read(select.query(), 0, false),
        answer -> {
          if (answer.stale()) {
            otherwise.run();
          } else {
            fresh.accept(answer.rows());
          }
        },
        _ -> otherwise.run());
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }

  /** Its tries may overlap, and some are not staged. */
  private final class Raise {
    private final WriteId name = new WriteId("clerk", ++sequence);
    private final long amount = users.random.nextLong(1, 1000);
    private final Runnable done;
    private long savedAt;

    Raise(Runnable done) {
      this.done = done;
      if (users.oneIn(2)) {
        users.within(PATIENCE_MICROS, () -> send(false));
      }
    }

    void send(boolean insists) {
      Consumer<SqlException> failed =
          _ -> {
            if (insists && savedAt == 0) {
              send(true);
            }
          };
      visit(visit -> {
        Database.Write write = bind(visit, Optional.of(name), addToAll(amount, 0));
        if (insists || users.oneIn(2)) {
          stage(visit, write, this::saved, failed);
        } else {
          users.await(
              visit, visit.database().write(write), answer -> saved(answer.version()), failed);
        }
      });
    }

    private void saved(long version) {
      if (savedAt == 0) {
        savedAt = version;
        lastSavedAt = Math.max(lastSavedAt, version);
        raised += amount;
        long least = raised;
        visit(visit ->
            read(
                visit,
                rows ->
                    Invariant.READS_SEE_SAVED_WRITES.require(
                        Arrays.stream(longs(rows, 0)).allMatch(pay -> pay >= least),
                        () -> "the staff are %s after raises of %d".formatted(rows, least)),
                () -> {}));
        done.run();
      }
      Invariant.REPEATS_GET_FIRST_POSITIONS.require(
          version == savedAt, () -> "%s got %d, and then %d".formatted(name, savedAt, version));
    }
  }
}
