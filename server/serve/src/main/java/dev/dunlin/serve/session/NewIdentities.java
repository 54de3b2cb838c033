package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.plan.HiddenTables;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.copy.RowLoader;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The numbers that one write has taken for its serial and identity columns. A statement is bound
 * with a stand-in, which is replaced just before the rows are sent. A named write logs this with
 * its name, since a retry must bring the same keys to the same shards.
 */
record NewIdentities(List<Run> runs, Set<Gap> gaps) {
  static final NewIdentities NONE = new NewIdentities(List.of());

  /** It is never stored. */
  static final long STAND_IN = new SecureRandom().nextLong(1L << 62, Long.MAX_VALUE);

  record Run(int column, long first, long increment) {
    private Mutation.Insert.Numbers limit(long count) {
      return new Mutation.Insert.Numbers(column, first, first + (count - 1) * increment, increment);
    }
  }

  /** A number of a run that no row gets. */
  record Gap(int column, long number) {}

  private NewIdentities(List<Run> runs) {
    this(runs, Set.of());
  }

  /** Blocks. The numbers are used up, whatever becomes of the write. */
  static NewIdentities take(Mutation mutation, Relation.Table table, Session session) {
    List<Run> runs = new ArrayList<>(0);
    for (int column : columnsOf(mutation, table)) {
      long count = standInCount(mutation, column);
      if (count > 0) {
        runs.add(take(count, table, column, session));
      }
    }
    return new NewIdentities(runs);
  }

  /** With 0 for each number, so that every node makes the same rows of one request. */
  static Mutation blanked(Mutation mutation, Relation.Table table) {
    return new NewIdentities(
            columnsOf(mutation, table).stream().map(column -> new Run(column, 0, 0)).toList())
        .replaceStandIns(mutation);
  }

  /** Under a revision column, an INSERT also tells the shards which of its keys must be new. */
  Mutation fill(Mutation mutation, Relation.Table table) {
    Mutation filled = replaceStandIns(mutation);
    if (runs.isEmpty()
        || table.options().revision().isEmpty()
        || !(mutation instanceof Mutation.Insert insert)
        || insert.skipConflicts()) {
      return filled;
    }
    return new Mutation.Insert(
        filled.rows(),
        false,
        runs.stream()
            .filter(run -> table.primaryKey().contains(run.column()))
            .map(run -> run.limit(standInCount(mutation, run.column())))
            .toList());
  }

  /** The numbers for the good rows of a load. A row that was refused for its own leaves a gap. */
  NewIdentities leavingGaps(RowLoader.Loaded all, RowLoader.Loaded good) {
    Set<Gap> left = new LinkedHashSet<>();
    for (Run run : runs) {
      long[] cells = ((LongColumn) all.rows().column(run.column())).values();
      long next = run.first();
      for (int row = 0; row < cells.length && good.lines().size() < cells.length; row++) {
        if (cells[row] == STAND_IN) {
          if (Arrays.binarySearch(good.lines().values(), all.lines().values()[row]) < 0) {
            left.add(new Gap(run.column(), next));
          }
          next += run.increment();
        }
      }
    }
    return new NewIdentities(runs, left);
  }

  private static long standInCount(Mutation mutation, int column) {
    return Arrays.stream(((LongColumn) mutation.rows().column(column)).values())
        .filter(cell -> cell == STAND_IN)
        .count();
  }

  private Mutation replaceStandIns(Mutation mutation) {
    if (runs.isEmpty()) {
      return mutation;
    }
    List<Column> columns = new ArrayList<>(mutation.rows().columns());
    for (Run run : runs) {
      LongColumn given = (LongColumn) columns.get(run.column());
      long[] cells = given.values().clone();
      long next = run.first();
      for (int row = 0; row < cells.length; row++) {
        if (cells[row] == STAND_IN) {
          while (!gaps.isEmpty() && gaps.contains(new Gap(run.column(), next))) {
            next += run.increment();
          }
          cells[row] = next;
          next += run.increment();
        }
      }
      columns.set(run.column(), new LongColumn(cells, given.marks()));
    }
    return mutation.withRows(mutation.rows().withColumns(columns));
  }

  /** A gap is written as a run with no increment. */
  void write(WireWriter out) {
    out.writeList(
        Lists.concat(
            runs, gaps.stream().map(gap -> new Run(gap.column(), gap.number(), 0)).toList()),
        (run, to) -> to.writeInt(run.column()).writeLong(run.first()).writeLong(run.increment()));
  }

  static NewIdentities read(WireReader in) {
    List<Run> all = in.readList(from -> new Run(from.readInt(), from.readLong(), from.readLong()));
    return new NewIdentities(
        all.stream().filter(run -> run.increment() != 0).toList(),
        all.stream()
            .filter(run -> run.increment() == 0)
            .map(run -> new Gap(run.column(), run.first()))
            .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  private static List<Integer> columnsOf(Mutation mutation, Relation.Table table) {
    return NewRows.areIn(mutation) ? columnsOf(table) : List.of();
  }

  /** Of a table as it was bound for a write. */
  static List<Integer> columnsOf(Relation.Table table) {
    List<Integer> columns = new ArrayList<>(0);
    for (int c = 0; c < table.defaults().size(); c++) {
      if (table.defaults().get(c) instanceof Expr.Literal(Type _, Long cell) && cell == STAND_IN) {
        columns.add(c);
      }
    }
    return columns;
  }

  private static Run take(long count, Relation.Table table, int column, Session session) {
    Identity identity =
        session
            .deferred()
            .visible(session.database().catalog())
            .find(table.id())
            .flatMap(stored -> Identity.of(stored, column))
            .orElseThrow(Violations::dropped);
    Batch wanted =
        new BatchBuilder(HiddenTables.IDENTITIES.types(), 1)
            .add(1, (long) table.id().number(), (long) column, identity.counter(), count)
            .build();
    long taken = addToCounter(wanted, session.database());
    try {
      var _ = Integers.fit(table.types().get(column), identity.numberAfter(taken - 1));
    } catch (SqlException | ArithmeticException _) {
      throw new SqlException(
              "2200H",
              "column \"%s\" has run out of numbers".formatted(table.fields().get(column).name()))
          .withDetail("Give it a wider type with ALTER TABLE.");
    }
    return new Run(column, identity.numberAfter(taken - count), identity.increment());
  }

  /** Gives the counter's new value. */
  private static long addToCounter(Batch row, Database database) {
    int last = row.width() - 1;
    List<Expr> added = new ArrayList<>(Ops.identity(HiddenTables.IDENTITIES.types()));
    added.set(
        last,
        Functions.call(
            "+", List.of(added.get(last), new Expr.Input(row.width() + last, Type.BIGINT))));
    Database.Write write =
        new Database.Write(
            Optional.empty(),
            HiddenTables.IDENTITIES,
            new Mutation.Upsert(row, Ops.TRUE, added),
            true);
    try {
      return ((LongColumn) Writes.outcome(database.write(write)).returned().column(last))
          .values()[0];
    } catch (SqlException error) {
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? new SqlException(
              SqlState.UNAVAILABLE, "the cluster is not available, and no row was sent")
          : error;
    }
  }
}
