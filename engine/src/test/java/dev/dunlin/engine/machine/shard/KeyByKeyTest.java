package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyByKeyTest {
  private static final RelationId TABLE = RandomPlans.TABLES.getFirst();
  private static final long TAKEN_KEY = 7;

  private final Script script = new Script(3);
  private final Shard whole =
      script.ring.roster().shards().get(script.ring.indexOf(Hashing.combine(0, TAKEN_KEY)));

  /** Another client has taken one of its keys since its trial. */
  @Test
  void theHalvesOfAShardReplayARejectedPieceToTheSameRows() {
    script.createTable("t");
    script.closeEpoch();
    List<Long> ofWhole = replay(whole);
    assertThat(ofWhole).containsExactlyInAnyOrderElementsOf(keys().boxed().toList());
    assertThat(whole.halves().stream().flatMap(half -> replay(half).stream()))
        .containsExactlyInAnyOrderElementsOf(ofWhole);
  }

  private List<Long> replay(Shard shard) {
    CatalogVersion catalog = script.newLedger().epochCatalog().catalog();
    Tables tables = new Tables(shard, SavedTree.empty());
    TableWrites writes = new TableWrites(shard, tables);
    writes.apply(insert(1, LongStream.of(TAKEN_KEY), "first"), 2, catalog);
    Outcome outcome = writes.apply(insert(2, keys(), "second"), 2, catalog);
    if (shard.holds(Hashing.combine(0, TAKEN_KEY))) {
      assertThat(((Outcome.Rejected) outcome).error().state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    }
    tables.close(2, catalog);
    List<Long> keys = new ArrayList<>();
    tables.scan(
        TABLE,
        2,
        CatalogVersion.EMPTY,
        Arc.WHOLE,
        ScanDemand.all(RandomPlans.TABLE_TYPES.size()),
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            keys.add((Long) rows.column(0).cell(row));
            assertThat(rows.column(3).cell(row))
                .isEqualTo(keys.getLast() == TAKEN_KEY ? "first" : "second");
          }
        });
    return keys;
  }

  private LongStream keys() {
    return LongStream.range(0, 200).filter(key -> whole.holds(Hashing.combine(0, key)));
  }

  private Command.Write insert(long sequence, LongStream keys, String text) {
    BatchBuilder rows = new BatchBuilder(RandomPlans.TABLE_TYPES, 0);
    keys.forEach(key -> rows.add(1, key, 2L, 3L, text));
    return new Command.Write(
        Script.GATEWAY,
        sequence,
        new WriteId("p", sequence),
        0,
        Command.Write.END,
        whole.id(),
        TABLE,
        Command.Report.COUNT,
        new Mutation.Insert(rows.build(), false));
  }
}
