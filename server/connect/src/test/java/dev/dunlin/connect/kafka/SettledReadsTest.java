package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ListedCatalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A large write deletes the table's one row, which stays until somebody has waited for that. */
class SettledReadsTest {
  private static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(7),
          "t",
          List.of(new Field("note", Type.TEXT, true), new Field("id", Type.BIGINT, false)),
          List.of(1),
          List.of(new Expr.Literal(Type.TEXT, null), new Expr.Literal(Type.BIGINT, null)));
  private static final Query ALL = new Query(TABLE.scan(), TABLE.fields(), List.of(), 0, 10);

  private record Tables(List<Relation> relations) implements ListedCatalog {}

  private final List<Object> awaited = new ArrayList<>();

  @Test
  void aLookUpWaitsForItsKeysOnly() {
    KeyLookup lookup = new KeyLookup(beside(committed(stageFor(TABLE))));

    assertThat(lookup.find(_ -> List.of(List.of(5L))).rows().size()).isZero();
    assertThat(awaited).containsExactly(5L);
  }

  @Test
  void aKeyWithANullIsNotWaitedFor() {
    KeyLookup lookup = new KeyLookup(beside(committed(stageFor(TABLE))));
    List<Object> missing = Collections.singletonList(null);

    var _ = lookup.find(_ -> List.of(missing));
    var _ = lookup.find(_ -> List.of(missing, List.of(5L)));
    assertThat(awaited).containsExactly(5L);
  }

  @Test
  void aScanWaitsForTheWholeWrite() {
    Relation.Table stage = committed(stageFor(TABLE));

    assertThat(beside(stage).scan(ALL).size()).isZero();
    assertThat(awaited).containsExactly(stage.id());
  }

  @Test
  void nothingWaitsForAWriteThatIsUndecidedOrOfAnotherTable() {
    Relation.Table other = committed(stageFor(TABLE.withId(new RelationId(8))));

    assertThat(beside(stageFor(TABLE)).scan(ALL).size()).isOne();
    assertThat(beside(other).scan(ALL).size()).isOne();
    assertThat(awaited).isEmpty();
  }

  private static Relation.Table stageFor(Relation.Table table) {
    return StagingTable.tableFor(new StagedName(1, 1), table).withId(new RelationId(9));
  }

  private static Relation.Table committed(Relation.Table stage) {
    return stage.named(stage.name() + ", committed");
  }

  private SettledReads beside(Relation.Table stage) {
    Optional<Catalog> catalog = Optional.of(new Tables(List.of(TABLE, stage)));
    Database database =
        new ForwardingDatabase(null) {
          @Override
          public Caller caller() {
            return null;
          }

          @Override
          public CompletableFuture<Saved> commit(Commit trial, Caller caller) {
            awaited.add(trial.writes().getFirst().mutation().rows().column(1).cell(0));
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public CompletableFuture<Long> awaitStaged(RelationId staging) {
            awaited.add(staging);
            return CompletableFuture.completedFuture(0L);
          }
        };
    return new SettledReads(
        database,
        TABLE,
        _ -> new Database.Answer(1, false, rows(), Optional.empty(), catalog, Optional.empty()),
        wait -> assertThat(wait).isDone());
  }

  private Batch rows() {
    return awaited.isEmpty()
        ? new BatchBuilder(TABLE.types(), 1).add(1, "old", 5L).build()
        : Batch.empty(TABLE.types());
  }
}
