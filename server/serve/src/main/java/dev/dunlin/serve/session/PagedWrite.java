package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * An UPDATE or a DELETE that finds more keys than one read may give. It is read and written for a
 * few shards at a time. Each shard gets its whole part at once, under the statement's one name, so
 * a repeat counts once however it is paged. All pages are read and tried before any is saved.
 */
final class PagedWrite {
  private static final int PAGES_FOR_EACH = 4;

  /** Takes the keys that were found on a stretch of the ring. */
  private interface Page {
    void take(Mutation found, Database.Stretch stretch);
  }

  private final Writes writes;
  private final Statement.Write write;
  private final Query search;
  private final Optional<WriteId> id;
  private long rowCount;

  /** The last version at which a page was logged. */
  private long version;

  PagedWrite(Writes writes, Statement.Write write) {
    this.writes = writes;
    this.write = write;
    id = writes.session().versions().nextWriteId();
    search = writes.session().deferred().overlaid(write.rows().orElseThrow());
  }

  /** Later pages must not read what earlier ones wrote, by a subquery or through a view. */
  static boolean mayRescue(Statement.Write write, SqlException error, Catalog catalog) {
    Rel search = write.rows().orElseThrow().rows();
    return isTooLarge(error)
        && write.verb() != Statement.Verb.INSERT
        && write.returning().isEmpty()
        && scanCount(search, write.table().id()) == 1
        && Rels.relations(search).stream()
            .allMatch(id -> catalog.find(id).orElse(null) instanceof Relation.Table);
  }

  /** Returns the number of rows that it changed. */
  long run() throws IOException {
    Session session = writes.session();
    if (session.deferred().isDeferring()) {
      forEachPage(this::save);
      return rowCount;
    }
    // The rows of an earlier try would stand in the way of a trial.
    if (id.isEmpty()
        || session
            .waiter()
            .await(session.database().claim(session.principal().scoped(id.get()), 0))
            .isEmpty()) {
      forEachPage((found, _) -> tryOut(found));
    }
    Versions versions = session.versions();
    id.ifPresent(
        name -> new NamedWrite(writes, name, versions.request(), write.table()).registerSearch());
    try {
      forEachPage(this::save);
    } catch (SqlException error) {
      // An earlier try under this name may have saved other pages.
      throw rowCount == 0 && id.isEmpty()
          ? error
          : Violations.unknownOutcome(error.getMessage()).withDetail(error.detail());
    }
    versions.setWriteId(Optional.empty());
    if (rowCount == 0) {
      versions.wrote(version);
    }
    return rowCount;
  }

  private void tryOut(Mutation found) {
    Database database = writes.session().database();
    Database.Write page =
        new Database.Write(Optional.empty(), write.table(), TextGrowth.limit(found), false);
    var _ =
        Writes.outcome(
            database.commit(
                new Database.Commit(List.of(page), Optional.empty(), true), database.caller()));
  }

  private void save(Mutation found, Database.Stretch stretch) {
    Database.Saved saved = writes.save(id, write.table(), found, false, Optional.of(stretch));
    rowCount += saved.rowCount();
    version = Math.max(version, saved.version());
  }

  private void forEachPage(Page action) throws IOException {
    divide(writes.session().database().status().roster().shards(), action);
  }

  private void divide(List<Shard> shards, Page action) throws IOException {
    int step = Math.ceilDiv(shards.size(), PAGES_FOR_EACH);
    for (int from = 0; from < shards.size(); from += step) {
      List<Shard> page = shards.subList(from, Math.min(shards.size(), from + step));
      Database.Stretch stretch =
          new Database.Stretch(page.getFirst().first(), page.getLast().last());
      Batch rows;
      try {
        rows = writes.reads().readForWrite(within(stretch));
      } catch (SqlException error) {
        if (page.size() == 1 || !isTooLarge(error)) {
          throw error;
        }
        divide(page, action);
        continue;
      }
      action.take(write.mutation().withRows(rows), stretch);
    }
  }

  private Query within(Database.Stretch stretch) {
    List<Expr> columns = Ops.identity(search.rows().types());
    List<Expr> key = RowIds.stored(write.table()).primaryKey().stream().map(columns::get).toList();
    Expr hash = new Expr.Call(Ops.KEY_HASH, key, Type.BIGINT);
    Expr isWithin =
        Ops.and(
            List.of(
                compare(Ops.GREATER_OR_EQUAL, hash, stretch.first()),
                compare(Ops.LESS_OR_EQUAL, hash, stretch.last())));
    return new Query(
        new Rel.Filter(search.rows(), isWithin),
        search.fields(),
        List.of(),
        0,
        Long.MAX_VALUE,
        search.overlays());
  }

  private static Expr compare(String comparison, Expr value, long bound) {
    return new Expr.Call(
        comparison, List.of(value, new Expr.Literal(Type.BIGINT, bound)), Type.BOOLEAN);
  }

  private static boolean isTooLarge(SqlException error) {
    return error.state().equals(SqlState.LIMIT_EXCEEDED);
  }

  private static int scanCount(Rel rel, RelationId table) {
    return rel instanceof Rel.Scan scan && scan.relation().equals(table)
        ? 1
        : Rels.inputs(rel).stream().mapToInt(input -> scanCount(input, table)).sum();
  }
}
