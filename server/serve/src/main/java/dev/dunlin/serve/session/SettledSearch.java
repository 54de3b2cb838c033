package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Stage;
import dev.dunlin.plan.Violations;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a write's search from seeing part of a large write, whose rows are committed and still on
 * their way to their tables. The rest would land after this write, even if one session sent both.
 */
record SettledSearch(Session session, Query query) {
  /** Large writes that are committed later still began after the statement, and could starve it. */
  private static final int READS_MAX = 3;

  interface Read {
    Batch run() throws IOException;
  }

  interface LookUp {
    Batch run(boolean mustBeFresh) throws IOException;
  }

  /** For a query of some keys, which need not wait for the other rows of a large write. */
  Batch lookUp(Relation.Table table, Batch keys, LookUp read) throws IOException {
    Database database = session.database();
    for (int reads = 1; ; reads++) {
      List<Stage> before = stages();
      boolean waits = before.stream().anyMatch(Stage::isCommitted);
      if (waits) {
        var _ = session.waiter().await(HeldRows.probe(database, table, keys, Optional.empty()));
      }
      Batch rows = read.run(waits || reads > 1);
      if (reads == READS_MAX
          || stages().stream().filter(Stage::isCommitted).allMatch(before::contains)) {
        return rows;
      }
    }
  }

  Batch run(Read read) throws IOException {
    for (int reads = 1; ; reads++) {
      for (Stage stage : stages()) {
        if (stage.isCommitted()) {
          await(stage);
        }
      }
      List<Stage> before = stages();
      Batch rows = read.run();
      List<Stage> after = stages();
      if (reads == READS_MAX
          || (after.containsAll(before) && after.stream().noneMatch(Stage::isCommitted))) {
        return rows;
      }
    }
  }

  private void await(Stage stage) throws IOException {
    try {
      var _ = session.waiter().await(session.database().awaitStaged(stage.id()));
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        throw error;
      }
      String why = "an earlier large write has yet to reach a table that this one reads";
      String remedy = "That write needs the cluster to be available, and to have room.";
      // A named transaction has asked for its earlier tries by now, but a lone write has not.
      throw session.versions().nextWriteId().isPresent() && !session.deferred().isDeferring()
          ? Violations.unknownOutcome(why)
              .withDetail(remedy + " It may be an earlier try under this name.")
          : new SqlException(SqlState.UNAVAILABLE, why).withDetail("Nothing was saved. " + remedy);
    }
  }

  /** Those of the tables that the query reads, by itself or through views. */
  private List<Stage> stages() {
    if (!Reads.asksShards(query)) {
      return List.of();
    }
    Catalog catalog = session.database().catalog();
    List<Stage> all = Stage.allIn(catalog);
    Set<RelationId> read = new HashSet<>();
    if (!all.isEmpty()) {
      Rels.relations(query.rows()).forEach(id -> addWithInputs(id, catalog, read));
    }
    return all.stream().filter(stage -> read.contains(stage.target())).toList();
  }

  private static void addWithInputs(RelationId id, Catalog catalog, Set<RelationId> read) {
    if (read.add(id) && catalog.find(id).orElse(null) instanceof Relation.View view) {
      Rels.relations(view.query()).forEach(input -> addWithInputs(input, catalog, read));
    }
  }
}
