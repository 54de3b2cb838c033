package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * How rows travel to aggregates that share a key. Each epoch is also compared with a recomputation.
 */
class ShuffleTest {
  private static final int SHARDS = 8;
  private static final int ROWS = 4_000;
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TIMESTAMP);

  private final SqlViews sql = new SqlViews();
  private final RelationId table =
      sql.table("CREATE TABLE t (id BIGINT PRIMARY KEY, shop BIGINT, price BIGINT, at TIMESTAMP)")
          .id();
  private final Random random = new Random(1);
  private final CheckedRun run = new CheckedRun(1, SHARDS);
  private long nextId;

  @Test
  void aRowTravelsOnceForAllFiltersAndWindows() {
    addViews("price >= ", Relation.View.PLAN_VERSION);
    assertThat(rowsSent(0)).isEqualTo(ROWS);
  }

  @Test
  void aRowThatNoFilterTakesStays() {
    addViews("id % 4 = 0 AND price >= ", Relation.View.PLAN_VERSION);
    assertThat(rowsSent(0)).isEqualTo(ROWS / 4);
  }

  @Test
  void aHotKeyIsFoldedAndBurdensNoRoot() {
    addViews("price >= ", Relation.View.PLAN_VERSION);
    assertThat(rowsSent(50)).isLessThan(ROWS * 6 / 10);
    long[] taken = run.cluster().rowsTaken();
    Arrays.sort(taken);
    assertThat(taken[SHARDS - 1]).isLessThan(2 * taken[SHARDS / 2]);
  }

  @Test
  void viewsOfTheFirstPlanVersionKeepTheirPlaces() {
    addViews("price >= ", Relation.View.FIRST_PLAN_VERSION);
    assertThat(rowsSent(0)).isGreaterThan(8 * ROWS);
  }

  private void addViews(String filter, int planVersion) {
    for (int least = 0; least < 10; least++) {
      String window = least % 2 == 0 ? "minute" : "hour";
      run.add(
          sql.view(
                  "SELECT shop, date_trunc('%s', at), count(*), sum(price) FROM t WHERE %s%d GROUP BY 1, 2"
                      .formatted(window, filter, least))
              .withPlanVersion(planVersion));
    }
    run.finish();
  }

  private long rowsSent(int hotPercent) {
    BatchBuilder rows = new BatchBuilder(TYPES, ROWS);
    for (int row = 0; row < ROWS; row++) {
      long shop = random.nextInt(100) < hotPercent ? 0 : random.nextLong(1_000_000);
      rows.add(1, nextId++, shop, random.nextLong(100), random.nextLong(60_000_000));
    }
    run.change(table, rows.build());
    assertThat(run.finish()).isPositive();
    return run.cluster().sentRows();
  }
}
