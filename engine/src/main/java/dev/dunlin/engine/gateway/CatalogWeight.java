package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNullElse;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RestoreStep;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Bounds the memory that all definitions take together. Every node holds them all, planned and
 * compiled, and does so again at each start. So one that does not fit must never be logged.
 */
final class CatalogWeight {
  /**
   * It is held as objects, and a catalog snapshot has its plan three times. Several shards save
   * that at once.
   */
  private static final int COPIES = 8;

  /** A term of a materialized view is also compiled, and may be in an index. */
  private static final int TERM_BYTES = 128;

  /** Weighing encodes a definition, and a start must not do that to thousands in one turn. */
  private static final int WEIGHED_AT_ONCE_MAX = 64;

  private final IdentityHashMap<Relation, Long> weighed = new IdentityHashMap<>();
  private final Set<Relation> unweighed = Collections.newSetFromMap(new IdentityHashMap<>());
  private long weighedBytes;
  private CatalogVersion followed = CatalogVersion.EMPTY;
  private List<Relation.View> building = List.of();

  /** What a definition adds, or 0 if it is of a kind that adds next to nothing. */
  static long of(Definition definition) {
    if (definition instanceof Definition.Create create) {
      return of(create.relation());
    } else if (definition instanceof Definition.Uncommitted uncommitted) {
      return of(uncommitted.creation());
    } else if (definition instanceof Definition.Batch batch) {
      return batch.preparation().isPresent()
          ? 0
          : batch.steps().stream().mapToLong(CatalogWeight::of).sum();
    } else if (definition instanceof Definition.Prepare(Definition.Batch batch)) {
      return batch.steps().stream().mapToLong(CatalogWeight::of).sum();
    } else if (definition instanceof Definition.Replace || definition.needsPreparedCommit()) {
      return definition.viewsToBuild().stream().mapToLong(CatalogWeight::of).sum();
    } else if (definition instanceof Definition.Restore(RestoreStep.Begin begin)) {
      return begin.catalog().relations().stream().mapToLong(CatalogWeight::of).sum();
    }
    return definition instanceof Definition.ReplacePlain replace ? of(replace.view()) : 0;
  }

  /** Throws an error for the client if there is no room for so many more bytes. */
  void checkRoomFor(long bytes, EpochCatalog epochCatalog, long bytesMax) {
    weigh(epochCatalog, Integer.MAX_VALUE);
    long total = weighedBytes + bytes;
    if (total > bytesMax) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "with this one, the definitions of tables and views would take over %d MB of each node's memory"
                  .formatted(bytesMax >> 20))
          .withDetail(
              "Drop some, keep long lists of constants in a table, or give the nodes more memory.");
    }
  }

  /** What the definitions take. It may be several calls before new ones all count. */
  long bytesOf(EpochCatalog epochCatalog) {
    weigh(epochCatalog, WEIGHED_AT_ONCE_MAX);
    return weighedBytes;
  }

  private void weigh(EpochCatalog epochCatalog, int newCountMax) {
    CatalogChange change = epochCatalog.catalog().changeSince(followed);
    Set<Relation> gone = Collections.newSetFromMap(new IdentityHashMap<>());
    gone.addAll(change.gone());
    gone.addAll(building);
    followed = epochCatalog.catalog();
    building = epochCatalog.building().stream().flatMap(each -> each.views().stream()).toList();
    for (Relation relation : Lists.<Relation>concat(change.come(), building)) {
      if (!gone.remove(relation) && !weighed.containsKey(relation)) {
        unweighed.add(relation);
      }
    }
    for (Relation relation : gone) {
      unweighed.remove(relation);
      weighedBytes -= requireNonNullElse(weighed.remove(relation), 0L);
    }
    for (Relation relation :
        unweighed.isEmpty()
            ? List.<Relation>of()
            : unweighed.stream().limit(newCountMax).toList()) {
      unweighed.remove(relation);
      weighedBytes += weighed.computeIfAbsent(relation, CatalogWeight::of);
    }
  }

  private static long of(Relation relation) {
    WireWriter encoded = new WireWriter();
    DefinitionCodec.writeRelation(relation, encoded);
    long[] terms = {0};
    if (relation instanceof Relation.View view) {
      var _ =
          Rels.mapExpressions(
              view.query(),
              expression -> {
                terms[0] += termsOf(expression);
                return expression;
              });
    }
    return (long) COPIES * encoded.toBytes().length + TERM_BYTES * terms[0];
  }

  private static long termsOf(Expr expression) {
    return expression instanceof Expr.Call call
        ? 1 + call.arguments().stream().mapToLong(CatalogWeight::termsOf).sum()
        : 1;
  }
}
