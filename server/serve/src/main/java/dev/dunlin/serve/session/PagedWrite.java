package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Pages;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.machine.shard.Conflicts;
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
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.rows.transaction.KeyProbe;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * An UPDATE or a DELETE that finds more keys than one read may give. It is read at one version onto
 * this node's disk, and written for a few shards at a time. Each shard gets its whole part at once,
 * under the statement's one name, so a repeat counts once however it is paged. The pages are
 * {@linkplain Database#stage staged}, and saved together.
 */
final class PagedWrite {
  private static final int PAGES_FOR_EACH = 4;

  /** It starts over if it meets an older large write, or if a row has changed since its search. */
  private static final int TRIES_MAX = 20;

  /** Takes the keys that were found on a stretch of the ring. */
  private interface Page {
    void take(Mutation found, Database.Stretch stretch);
  }

  /** Gives the keys that a query finds on some shards. */
  private interface Source {
    Batch read(Query query, List<Shard> shards) throws IOException;
  }

  private final Writes writes;
  private final Statement.Write write;
  private final Query search;
  private final Optional<WriteId> id;

  /** The same, as the engine knows it. */
  private final Optional<WriteId> name;

  private long rowCount;

  /** The last version at which a page was logged. */
  private long version;

  private boolean hasStagedRows;

  /** Present once a delete has found no room to stage its keys. */
  private Optional<Expr> condition;

  PagedWrite(Writes writes, Statement.Write write, Optional<Expr> condition) {
    this.condition = condition;
    this.writes = writes;
    this.write = write;
    id = writes.session().versions().nextWriteId();
    name = id.map(writes.session().principal()::scoped);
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
    Versions versions = session.versions();
    id.ifPresent(
        given -> new NamedWrite(writes, given, versions.request(), write.table()).registerSearch());
    for (int tries = 1; !tryWhole(tries); tries++) {
      Catalogs.awaitChange(session, tries);
    }
    versions.setWriteId(Optional.empty());
    if (id.isPresent()) {
      versions.wroteUnderName(version);
    } else {
      versions.wrote(version);
    }
    return rowCount;
  }

  /** False if nothing is saved, and another try may do better. */
  private boolean tryWhole(int tries) throws IOException {
    try {
      if (tries > 1) {
        // A trial holds no key, so it can wait for any other large write.
        probePages(Optional.empty());
      }
      saveStaged(tries > 1);
    } catch (SqlException error) {
      if (Conflicts.isConflict(error) && tries < TRIES_MAX) {
        return false;
      }
      if (condition.isPresent()) {
        throw error;
      }
      condition = Optional.of(DeleteCondition.inPlaceOf(error, write));
      return false;
    }
    return true;
  }

  private void saveStaged(boolean holdsFirst) throws IOException {
    Database database = writes.session().database();
    RelationId table = write.table().id();
    Database.Staging staging =
        Writes.outcome(
            condition.isPresent()
                ? database.stageDelete(table, condition.get(), name, database.caller())
                : database.stage(List.of(write.table()), name, database.caller()));
    try {
      if (holdsFirst) {
        probePages(Optional.of(staging));
      }
      rowCount = 0;
      hasStagedRows = false;
      forEachPage((found, stretch) -> {
        // Only a named write can be repeated, and so needs every shard that it has searched.
        Database.Write page = page(found, name.map(_ -> stretch));
        Database.Saved saved = Writes.outcome(database.write(page.into(staging)));
        hasStagedRows |= saved.isStaged();
        count(saved);
      });
      if (hasStagedRows) {
        Database.Commit commit = Database.Commit.of(staging, Optional.empty(), Optional.empty());
        version = writes.await(database.commit(commit, database.caller())).version();
        writes.session().transaction().noteWrite();
      }
    } finally {
      var _ = Writes.outcome(database.unstage(staging));
    }
  }

  private Database.Write page(Mutation found, Optional<Database.Stretch> searched) {
    return new Database.Write(name, write.table(), TextGrowth.limit(found), false, searched, false);
  }

  private void probePages(Optional<Database.Staging> holder) throws IOException {
    Database database = writes.session().database();
    forEachPage((found, _) -> {
      var _ = Writes.outcome(KeyProbe.of(database, write.table(), found.rows(), holder));
    });
  }

  private void save(Mutation found, Database.Stretch stretch) {
    count(writes.save(id, write.table(), found, Writes.Returned.NONE, Optional.of(stretch)));
  }

  private void count(Database.Saved saved) {
    rowCount += saved.rowCount();
    version = Math.max(version, saved.version());
  }

  private void forEachPage(Page action) throws IOException {
    Reads reads = writes.reads();
    Database.Answer all;
    try {
      all = reads.readInPages(within(Database.Stretch.WHOLE), write.table().id());
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.DISK_FULL) || !mayReadApart()) {
        throw error;
      }
      forEachPageApart(action);
      return;
    }
    try (Spool _ = all.more().orElseThrow()) {
      Pages pages = all.pages().orElseThrow();
      divide(pages.shards(), (query, page) -> reads.finishPage(pages, query, page), action);
    }
  }

  /** Deletes are how room is made. If each row decides for itself, they can do without the disk. */
  private boolean mayReadApart() {
    return write.mutation() instanceof Mutation.Delete
        && Rels.relations(search.rows()).stream().allMatch(write.table().id()::equals);
  }

  /**
   * Each page has a version of its own. The stage of a condition has fixed its rows already. With
   * none, this throws in the end unless the pages had just the keys of one version.
   */
  private void forEachPageApart(Page action) throws IOException {
    Reads reads = writes.reads();
    Optional<KeyDigest> digest =
        condition.isPresent()
            ? Optional.empty()
            : Optional.of(new KeyDigest(reads, search, hash()));
    divide(
        writes.session().database().status().roster().shards(),
        (query, _) -> reads.readForWrite(query),
        (found, stretch) -> {
          digest.ifPresent(keys -> keys.subtract(found.rows()));
          action.take(found, stretch);
        });
    if (!digest.map(KeyDigest::isMatched).orElse(true)) {
      throw StagingTable.noRoom();
    }
  }

  private void divide(List<Shard> shards, Source source, Page action) throws IOException {
    int step = Math.ceilDiv(shards.size(), PAGES_FOR_EACH);
    for (int from = 0; from < shards.size(); from += step) {
      List<Shard> page = shards.subList(from, Math.min(shards.size(), from + step));
      Database.Stretch stretch =
          new Database.Stretch(page.getFirst().first(), page.getLast().last());
      Batch rows;
      try {
        rows = source.read(within(stretch), page);
      } catch (SqlException error) {
        if (page.size() == 1 || !isTooLarge(error)) {
          throw error;
        }
        divide(page, source, action);
        continue;
      }
      action.take(write.mutation().withRows(rows), stretch);
    }
  }

  private Expr hash() {
    List<Expr> columns = Ops.identity(search.rows().types());
    List<Expr> key = RowIds.stored(write.table()).primaryKey().stream().map(columns::get).toList();
    return new Expr.Call(Ops.KEY_HASH, key, Type.BIGINT);
  }

  private Query within(Database.Stretch stretch) {
    Expr isWithin = Ops.and(between(hash(), stretch.first(), stretch.last()));
    return new Query(
        new Rel.Filter(search.rows(), isWithin),
        search.fields(),
        List.of(),
        0,
        Long.MAX_VALUE,
        search.overlays());
  }

  static List<Expr> between(Expr hash, long first, long last) {
    return List.of(
        compare(Ops.GREATER_OR_EQUAL, hash, first), compare(Ops.LESS_OR_EQUAL, hash, last));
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
