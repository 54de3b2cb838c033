package dev.dunlin.sim.client;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Checker;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.model.ViewSpec;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** A session that reads: whole relations, single keys, and views' queries as one-off SELECTs. */
final class Reader {
  /** A SELECT, and the rows that it should give at a version. */
  private record Question(
      String sql, boolean mayBeDropped, LongFunction<Optional<List<Row>>> rows) {}

  private final Users users;
  private final Checker checker;
  private long lastVersion;
  private boolean isBusy;

  Reader(Users users) {
    this.users = users;
    checker = users.checker;
  }

  void act() {
    if (!isBusy) {
      users
          .visit()
          .filter(visit -> !visit.catalog().relations().isEmpty())
          .ifPresent(this::readAny);
    }
  }

  /** Reads a whole relation in a healthy cluster, where the answer must come, and be fresh. */
  void audit(Users.Visit visit, Relation relation, Invariant invariant) {
    Question question = whole(relation, visit.catalog());
    ask(
        visit,
        question,
        false,
        invariant,
        isFresh ->
            Invariant.CLUSTER_GETS_LIVE_AGAIN.require(
                isFresh, () -> question.sql() + " got no fresh answer"));
  }

  private void readAny(Users.Visit visit) {
    Relation relation = users.pick(visit.catalog().relations());
    Question question = whole(relation, visit.catalog());
    if (relation instanceof Relation.View && users.oneIn(3)) {
      ViewSpec view = ViewSpec.named(relation.name());
      question =
          new Question(
              view.select(view.firstWording()),
              question.mayBeDropped(),
              version -> checker.model().rows(view, view.firstWording(), visit.catalog(), version));
    } else if (isWholeNumber(relation.types().getFirst()) && users.oneIn(3)) {
      question = narrowed(question, relation.fields().getFirst().name());
    }
    isBusy = true;
    ask(
        visit,
        question,
        users.oneIn(4),
        Invariant.RESULT_EQUALS_RECOMPUTATION,
        _ -> isBusy = false);
  }

  private Question whole(Relation relation, Catalog catalog) {
    return new Question(
        "SELECT * FROM " + relation.name(),
        Users.mayBeDropped(relation),
        version -> {
          // The binder makes _query_version a constant of the plan.
          checker.queries().requireLabel(relation, catalog, version, relation.queryVersion());
          return checker.model().rows(relation, catalog, version);
        });
  }

  private Question narrowed(Question whole, String firstColumn) {
    int value = users.random.nextInt(4);
    Predicate<Row> matches = row -> row.pick(0).equals(Row.of(value));
    return new Question(
        whole.sql() + " WHERE " + firstColumn + " = " + value,
        whole.mayBeDropped(),
        version -> whole.rows().apply(version).map(rows -> rows.stream().filter(matches).toList()));
  }

  private static boolean isWholeNumber(Type type) {
    return type.equals(Type.INTEGER) || type.equals(Type.BIGINT);
  }

  /** {@code ended} is told whether the cluster gave its verdict on a fresh version. */
  private void ask(
      Users.Visit visit,
      Question question,
      boolean latest,
      Invariant invariant,
      Consumer<Boolean> ended) {
    String sql = question.sql();
    Query query = ((Statement.Select) visit.bind(sql)).query();
    long versionMin = users.oneIn(2) ? lastVersion : 0;
    long versionSaved = checker.versionSaved();
    Runnable finish = users.begin(sql);
    users.await(
        visit,
        visit.database().read(query, versionMin, latest),
        answer -> {
          finish.run();
          long version = answer.version();
          Invariant.VERSIONS_ONLY_GO_UP.require(
              version >= versionMin,
              () -> "%s read version %s, below %s".formatted(sql, version, versionMin));
          Invariant.READS_SEE_SAVED_WRITES.require(
              latest || answer.stale() || version >= versionSaved,
              () -> "%s read version %s, after %s was saved".formatted(sql, version, versionSaved));
          lastVersion = Math.max(lastVersion, version);
          checker.tally(answer.stale() ? "reads stale" : "reads answered");
          List<Row> rows = Row.allOf(answer.rows(), Field.types(query.fields()));
          checker.read(invariant, sql, version, rows, () -> question.rows().apply(version));
          ended.accept(!answer.stale());
        },
        error -> {
          finish.run();
          // A failure names no version, so only subscribers check where a ratio is an error.
          boolean isRatio =
              error.state().equals(SqlState.DIVISION_BY_ZERO)
                  && (sql.contains("ratios") || sql.contains(" / "));
          boolean isDropped =
              error.state().equals(SqlState.UNDEFINED_TABLE) && question.mayBeDropped();
          Users.requireReason(
              isRatio
                  || isDropped
                  || error.state().equals(SqlState.OUTDATED_PLAN)
                  || Users.isPassing(error),
              sql,
              error);
          ended.accept(isRatio);
        });
  }
}
