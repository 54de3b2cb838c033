package dev.dunlin.sim.client;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tellers who move money between two tables, and race for the same few accounts. Each transfer is a
 * named commit or a statement, and is sent again until its outcome is known.
 */
final class Bank {
  private static final int ACCOUNTS = 8;
  private static final int TRANSFERS_AT_ONCE = 6;
  private static final long PATIENCE_MICROS = 100_000;
  private static final List<String> TABLES = List.of("payers", "payees");
  private static final String BALANCES =
      "SELECT 0::BIGINT, k, n, visits FROM payers UNION ALL SELECT 1::BIGINT, k, n, visits FROM payees";

  private final Users users;

  /** By table and account, after every transfer that is known to be saved. */
  private final long[][] balances = new long[TABLES.size()][ACCOUNTS];

  private long visits;
  private long sequence;
  private int underWay;
  private boolean isOpen;

  Bank(Users users) {
    this.users = users;
    Runnable finish = users.begin("opening the bank");
    open(
        TABLES.getFirst(),
        () ->
            open(
                TABLES.getLast(),
                () -> {
                  isOpen = true;
                  finish.run();
                }));
  }

  void act() {
    if (!isOpen || underWay == TRANSFERS_AT_ONCE) {
      return;
    }
    WriteId name = new WriteId("teller", ++sequence);
    Runnable finish = users.begin(name.toString());
    underWay++;
    Runnable done =
        () -> {
          underWay--;
          finish.run();
        };
    int from = users.random.nextInt(ACCOUNTS);
    int to = (from + users.random.nextInt(1, ACCOUNTS)) % ACCOUNTS;
    long amount = users.random.nextLong(1, 1000);
    switch (users.random.nextInt(4)) {
      case 0 ->
          write(
              name,
              "UPDATE payees SET visits = visits + 1 WHERE k = " + to,
              () -> {
                visits++;
                done.run();
              });
      case 1 ->
          write(
              name,
              "INSERT INTO payees VALUES (%d, %d, 0), (%d, %d, 0) ON CONFLICT (k) DO UPDATE SET n = payees.n + excluded.n"
                  .formatted(from, -amount, to, amount),
              () -> {
                balances[1][from] -= amount;
                balances[1][to] += amount;
                users.checker.tally("transfers by one statement");
                done.run();
              });
      default -> new Transfer(name, from, to, amount, done).tryAgain();
    }
  }

  /** Reads whatever version a node has. */
  void look() {
    if (isOpen) {
      users
          .visit()
          .filter(Bank::knowsTables)
          .ifPresent(visit -> read(visit, true, _ -> {}, () -> {}));
    }
  }

  void audit(Invariant invariant) {
    Runnable finish = users.begin("the audit");
    read(
        users.visitReady(),
        false,
        rows -> {
          long[][] found = new long[TABLES.size()][ACCOUNTS];
          for (int row = 0; row < rows.size(); row++) {
            found[(int) longs(rows, 0)[row]][(int) longs(rows, 1)[row]] = longs(rows, 2)[row];
          }
          long visited = Arrays.stream(longs(rows, 3)).sum();
          invariant.require(
              Arrays.deepEquals(found, balances) && visited == visits,
              () ->
                  "the bank has %s and %d visits, not %s and %d"
                      .formatted(
                          Arrays.deepToString(found),
                          visited,
                          Arrays.deepToString(balances),
                          visits));
          finish.run();
        },
        () ->
            users.within(
                50_000,
                () -> {
                  audit(invariant);
                  finish.run();
                }));
  }

  private void open(String table, Runnable then) {
    users.revisit(visit -> {
      String sql =
          "CREATE TABLE IF NOT EXISTS %s (k BIGINT PRIMARY KEY, n BIGINT, visits BIGINT)"
              .formatted(table);
      String rows =
          IntStream.range(0, ACCOUNTS)
              .mapToObj("(%d, 0, 0)"::formatted)
              .collect(Collectors.joining(", "));
      users.await(
          visit,
          visit.database().define(((Statement.Define) visit.bind(sql)).definition()),
          _ -> {
            if (table.equals(TABLES.getLast())) {
              write(
                  new WriteId("founder", 1),
                  "INSERT INTO payers VALUES " + rows,
                  () ->
                      write(new WriteId("founder", 2), "INSERT INTO payees VALUES " + rows, then));
            } else {
              then.run();
            }
          },
          error -> {
            Users.requireReason(Users.isPassing(error), sql, error);
            open(table, then);
          });
    });
  }

  private void write(WriteId name, String sql, Runnable saved) {
    visit(visit -> {
      Statement.Write bound = (Statement.Write) visit.bind(sql);
      Database.Write write =
          new Database.Write(
              Optional.of(name), bound.table(), bound.mutation(), false, Optional.empty(), true);
      users.await(
          visit,
          visit.database().write(write),
          _ -> saved.run(),
          error -> {
            Users.requireReason(users.isPassingForWrites(error), sql, error);
            write(name, sql, saved);
          });
    });
  }

  private void visit(Consumer<Users.Visit> task) {
    users.revisit(visit -> {
      if (knowsTables(visit)) {
        task.accept(visit);
      } else {
        visit(task);
      }
    });
  }

  private static boolean knowsTables(Users.Visit visit) {
    return TABLES.stream().allMatch(table -> visit.catalog().find(table).isPresent());
  }

  private void read(Users.Visit visit, boolean latest, Consumer<Batch> fresh, Runnable otherwise) {
    Query query = ((Statement.Select) visit.bind(BALANCES)).query();
    users.await(
        visit,
        visit.database().read(query, 0, latest),
        answer -> {
          long total = Arrays.stream(longs(answer.rows(), 2)).sum();
          Invariant.TRANSFERS_TOTAL_ZERO.require(
              total == 0,
              () -> "the bank totals %d at version %d".formatted(total, answer.version()));
          users.checker.tally("totals of the bank");
          if (answer.stale()) {
            otherwise.run();
          } else {
            fresh.accept(answer.rows());
          }
        },
        _ -> otherwise.run());
  }

  private static long[] longs(Batch rows, int column) {
    return rows.isEmpty() ? new long[0] : ((LongColumn) rows.column(column)).values();
  }

  /** A transaction that debits a payer and credits a payee. Its tries may overlap. */
  private final class Transfer {
    private final WriteId name;
    private final int from;
    private final int to;
    private final long amount;
    private final Runnable done;
    private long savedAt;

    Transfer(WriteId name, int from, int to, long amount, Runnable done) {
      this.name = name;
      this.from = from;
      this.to = to;
      this.amount = amount;
      this.done = done;
      if (users.oneIn(3)) {
        users.within(PATIENCE_MICROS, () -> visit(visit -> claim(visit, () -> {})));
      }
    }

    void tryAgain() {
      if (savedAt == 0) {
        visit(visit -> claim(visit, this::tryAgain));
      }
    }

    private void claim(Users.Visit visit, Runnable failed) {
      long token = users.random.nextLong();
      users.await(
          visit,
          visit.database().claim(name, token),
          first ->
              first.ifPresentOrElse(
                  receipt -> {
                    users.checker.tally("receipts found");
                    saved(receipt.version());
                  },
                  () ->
                      users.within(
                          1000,
                          () ->
                              read(
                                  visit,
                                  false,
                                  rows ->
                                      users.within(1000, () -> commit(visit, token, rows, failed)),
                                  failed))),
          _ -> failed.run());
    }

    private void commit(Users.Visit visit, long token, Batch rows, Runnable failed) {
      Database.Commit commit =
          new Database.Commit(
              List.of(change(visit, rows, 0, from, -amount), change(visit, rows, 1, to, amount)),
              Optional.of(
                  new Database.Naming(name, OptionalLong.of(token), new Bytes(new byte[0]))),
              false);
      users.await(
          visit,
          visit.database().commit(commit, visit.database().caller()),
          answer -> saved(answer.version()),
          error -> {
            Users.requireReason(
                users.isPassingForWrites(error) || Conflicts.isConflict(error),
                name.toString(),
                error);
            failed.run();
          });
    }

    private void saved(long version) {
      if (savedAt == 0) {
        savedAt = version;
        balances[0][from] -= amount;
        balances[1][to] += amount;
        users.checker.tally("transfers by a commit");
        done.run();
      }
      Invariant.REPEATS_GET_FIRST_POSITIONS.require(
          version == savedAt, () -> "%s got %d, and then %d".formatted(name, savedAt, version));
    }

    private static Database.Write change(
        Users.Visit visit, Batch all, int side, long account, long by) {
      Relation.Table table = (Relation.Table) visit.catalog().find(TABLES.get(side)).orElseThrow();
      Batch one = all.where(row -> longs(all, 0)[row] == side && longs(all, 1)[row] == account);
      Batch read = one.withColumns(one.columns(List.of(1, 2, 3)));
      Batch put =
          new BatchBuilder(table.types(), 1)
              .add(1, account, longs(read, 1)[0] + by, longs(read, 2)[0])
              .build();
      Mutation change =
          Mutation.CompareAndSet.of(
              put, new LongColumn(new long[] {Mutation.CompareAndSet.THE_ROW_READ}), read);
      return new Database.Write(Optional.empty(), table, change, false, Optional.empty(), true);
    }
  }
}
