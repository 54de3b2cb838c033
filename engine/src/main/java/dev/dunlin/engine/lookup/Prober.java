package dev.dunlin.engine.lookup;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers the small queries that a read needs before its own, at that read's version. */
public interface Prober {
  /** Finds no rows, and at once. A plan that is made with it shows which ways a read would take. */
  Prober DRY_RUN =
      query -> CompletableFuture.completedFuture(Optional.of(Batch.empty(query.rows().types())));

  /** With more keys than this, a scan is likely to cost less. */
  int KEYS_MAX = 10_000;

  /** Empty if the query fails on its rows. The read then goes without it. */
  CompletableFuture<Optional<Batch>> read(Query query);

  /** The first rows of a plan. Empty if over {@link #KEYS_MAX} of them would be needed. */
  default CompletableFuture<Optional<Batch>> first(Rel rows, List<SortKey> order, long count) {
    List<Field> fields = rows.types().stream().map(type -> new Field("", type, true)).toList();
    return read(new Query(rows, fields, order, 0, Math.min(count, KEYS_MAX + 1)))
        .thenApply(answer -> answer.filter(found -> found.size() <= KEYS_MAX));
  }
}
