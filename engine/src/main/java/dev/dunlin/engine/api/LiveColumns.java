package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A subscription whose rows lack the columns that its table had dropped when it began. */
public final class LiveColumns implements Subscription {
  private final Subscription inner;
  private final List<Integer> places;

  private LiveColumns(Subscription inner, Relation relation) {
    this.inner = inner;
    places = DroppedColumns.livePlaces(relation.fields());
  }

  public static Subscription of(Relation relation, Subscription whole) {
    return DroppedColumns.areIn(relation) ? new LiveColumns(whole, relation) : whole;
  }

  @Override
  public CompletableFuture<Changes> next() {
    return inner.next().thenApply(this::narrowed);
  }

  private Changes narrowed(Changes whole) {
    Batch rows = whole.rows().withColumns(places.stream().map(whole.rows()::column).toList());
    return new Changes(
        whole.version(), whole.queryVersion(), whole.ops(), whole.causes(), rows, whole.complete());
  }

  @Override
  public void reportProgressEvery(long millis) {
    inner.reportProgressEvery(millis);
  }

  @Override
  public void hideFailedRows() {
    inner.hideFailedRows();
  }

  @Override
  public void close() {
    inner.close();
  }
}
