package dev.dunlin.connect.kafka;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.rows.transaction.KeyProbe;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A source's reads of its table. They give no row that a committed large write has yet to change,
 * since a record would be judged by it.
 *
 * @param reader reads with every write that has been saved
 */
record SettledReads(
    Database database,
    Relation.Table table,
    Function<Query, Database.Answer> reader,
    Consumer<Future<?>> waiter) {
  static SettledReads of(Shift shift, Relation.Table table) {
    return new SettledReads(shift.database, table, shift::answer, shift::await);
  }

  /** For a query of the keys of these rows, which need not wait for the write's other rows. */
  Batch lookUp(Query query, Batch keys) {
    return settled(
        query.takingPartialVersions(),
        _ -> waiter.accept(KeyProbe.of(database, table, keys, Optional.empty())));
  }

  Batch scan(Query query) {
    return settled(
        query,
        stagingTables ->
            stagingTables.forEach(
                stagingTable -> waiter.accept(database.awaitStaged(stagingTable.id()))));
  }

  /** The catalog of the read's own version tells which writes that version may have in part. */
  private Batch settled(Query query, Consumer<List<StagingTable>> wait) {
    List<StagingTable> awaited = List.of();
    while (true) {
      Database.Answer answer = reader.apply(query);
      List<StagingTable> committed =
          answer.catalog().map(StagingTable::allIn).orElse(List.of()).stream()
              .filter(stagingTable ->
                  stagingTable.isCommitted() && stagingTable.target().equals(table.id()))
              .toList();
      if (awaited.containsAll(committed)) {
        return answer.rows();
      }
      wait.accept(committed);
      awaited = committed;
    }
  }
}
