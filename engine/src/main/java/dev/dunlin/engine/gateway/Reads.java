package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.engine.rules.Lookup;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.Faults;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One-off queries: picks a version, runs the query's fragments on the shards, and finishes it here.
 */
final class Reads {
  /**
   * How long a read waits for the version with every saved write, before it settles for an older
   * one.
   */
  private static final long FRESH_WAIT_MILLIS = 2_000;

  private static final long ANSWER_WAIT_MILLIS = 60_000;

  private static final class Read {
    final Query query;
    final boolean latest;
    final long startedAtMillis;
    final CompletableFuture<Database.Answer> result;
    final Claim claim;
    long versionMin;

    /** 0 until the cluster is live. */
    long versionWanted;

    long wantedAtMillis;

    Read(
        Query query,
        long versionMin,
        boolean latest,
        long startedAtMillis,
        CompletableFuture<Database.Answer> result) {
      this.query = query;
      this.versionMin = versionMin;
      claim = new Claim(versionMin);
      this.latest = latest;
      this.startedAtMillis = startedAtMillis;
      this.result = result;
    }
  }

  private final Desk desk;
  private final Gathers gathers;
  private final List<Read> waiting = new ArrayList<>();
  private final Map<Read, Long> asked = new LinkedHashMap<>();

  Reads(Desk desk, Gathers gathers) {
    this.desk = desk;
    this.gathers = gathers;
  }

  void start(
      Query query, long versionMin, boolean latest, CompletableFuture<Database.Answer> result) {
    Read read = new Read(query, versionMin, latest, desk.nowMillis(), result);
    if (!leaves(read)) {
      waiting.add(read);
    }
  }

  /** Starts the reads whose version has come, and ends those that have waited too long. */
  void advance() {
    waiting.removeIf(this::leaves);
    asked
        .entrySet()
        .removeIf(entry -> {
          Read read = entry.getKey();
          if ((read.result.isDone() || isOverdue(read)) && gathers.cancel(entry.getValue())) {
            read.result.completeExceptionally(Desk.unavailable());
          }
          return read.result.isDone();
        });
  }

  /**
   * Reads choose their version afresh. A restored shard does not have the old one, and if this node
   * had been voted out, that one may lack writes that were saved before the read began.
   */
  void startOver() {
    asked.forEach((read, ticket) -> {
      if (gathers.cancel(ticket)) {
        waiting.add(read);
      }
    });
    asked.clear();
    for (Read read : waiting) {
      read.versionWanted = 0;
      read.claim.reset();
    }
  }

  private boolean isOverdue(Read read) {
    return desk.nowMillis() - read.startedAtMillis > ANSWER_WAIT_MILLIS;
  }

  private boolean leaves(Read read) {
    try {
      Cluster cluster = desk.cluster();
      if (read.result.isDone() || (cluster != null && tryAsk(read, cluster))) {
        return true;
      }
      boolean hasWaited = desk.nowMillis() - read.startedAtMillis >= FRESH_WAIT_MILLIS;
      Desk.Standstill still = desk.standstill;
      if (still != null && (hasWaited || read.latest) && tryAsk(read, still, hasWaited)) {
        return true;
      }
      if (cluster == null && desk.obstacle != null && hasWaited) {
        throw unreachable(desk.obstacle);
      }
      if (desk.outageOutlasts(read.startedAtMillis) || isOverdue(read)) {
        throw Desk.unavailable();
      }
    } catch (RuntimeException failure) {
      read.result.completeExceptionally(SqlException.of(failure));
    }
    return read.result.isDone();
  }

  private boolean tryAsk(Read read, Cluster cluster) {
    CatalogVersion catalog = cluster.rules().catalog();
    if (read.versionWanted == 0) {
      if (!read.claim.isReached(cluster)) {
        return false;
      }
      read.wantedAtMillis = desk.nowMillis();
      raiseFloor(read, catalog);
      read.versionWanted =
          Math.max(
              read.versionMin, read.latest ? cluster.finished() : cluster.versionWithAllSaved());
    }
    cluster.want(read.versionWanted);
    long version = cluster.finished();
    if (version < read.versionWanted || read.latest) {
      version = cluster.finishedFor(Rels.relations(read.query.rows()));
    }
    boolean stale = version < read.versionWanted;
    if (version < read.versionMin
        || !gathers.hasRoom()
        || (stale && desk.nowMillis() - read.wantedAtMillis < FRESH_WAIT_MILLIS)) {
      return false;
    }
    return tryAskAt(read, version, stale, cluster.rules());
  }

  private boolean tryAsk(Read read, Desk.Standstill still, boolean hasWaited) {
    CatalogVersion catalog = still.cluster().rules().catalog();
    raiseFloor(read, catalog);
    if (still.version() < read.versionMin && hasWaited) {
      throw unreachable(
          "Some shard lacks three replicas, so the cluster stays at version %d, and this read needs %d."
              .formatted(still.version(), read.versionMin));
    }
    if (still.version() < read.versionMin || !gathers.hasRoom()) {
      return false;
    }
    return tryAskAt(read, still.version(), !read.latest, still.cluster().rules());
  }

  private boolean tryAskAt(Read read, long version, boolean stale, Rules rules) {
    Optional<Suspension> suspended = ViewStates.suspension(read.query, read.latest, rules);
    if (suspended.isEmpty()) {
      ask(read, version, stale, rules);
    } else if (version >= suspended.get().since()) {
      ask(read, suspended.get().lastVersion(), true, rules);
    }
    return asked.containsKey(read);
  }

  private static void raiseFloor(Read read, CatalogVersion catalog) {
    // The query may read a column that earlier versions lack.
    read.versionMin = Math.max(read.versionMin, catalog.tableDates().lastAltered());
    for (RelationId relation : Rels.relations(read.query.rows())) {
      read.versionMin = Math.max(read.versionMin, catalog.firstVersion(relation));
    }
  }

  private static SqlException unreachable(String why) {
    return Desk.unavailable().withDetail(why);
  }

  private void ask(Read read, long version, boolean stale, Rules rules) {
    SplitQuery split = split(read.query, version, rules.catalog()::require);
    asked.put(
        read,
        gathers.ask(
            version,
            new Question.Rows(split.fragments()),
            Lookup.homes(split.fragments(), rules),
            parts -> {
              gathers.hold(parts, read.result);
              desk.queries.execute(
                  new LastStep<>(
                      parts,
                      () -> new Database.Answer(version, stale, finish(split, parts)),
                      read.result));
            },
            error -> failed(read, error)));
  }

  /** A shard that is short of memory keeps versions only briefly. A newer one will do as well. */
  private void failed(Read read, SqlException error) {
    if (error.state().equals(SqlState.VERSION_TOO_OLD)) {
      asked.remove(read);
      waiting.add(read);
    } else {
      read.result.completeExceptionally(error);
    }
  }

  static SplitQuery split(Query query, long version, Function<RelationId, Relation> relations) {
    UnaryOperator<Expr> withVersion =
        expr ->
            expr.mapLeaves(leaf ->
                leaf instanceof Expr.ReadVersion ? new Expr.Literal(Type.BIGINT, version) : leaf);
    Rel rows = Faults.carry(Rels.mapExpressions(query.rows(), withVersion), relations);
    return SplitQuery.of(
        new Query(
            rows,
            query.fields(),
            query.order().stream().map(key -> key.map(withVersion)).toList(),
            query.offset(),
            query.limit(),
            query.overlays()));
  }

  static Batch finish(SplitQuery split, List<Tagged> parts) {
    List<List<Batch>> results = new ArrayList<>();
    for (int i = 0; i < split.fragments().size(); i++) {
      results.add(new ArrayList<>());
    }
    for (Tagged part : parts) {
      results.get((int) part.tag()).add(part.rows());
    }
    return split.finish(results);
  }
}
