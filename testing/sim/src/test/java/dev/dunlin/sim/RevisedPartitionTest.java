package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Relation;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One correction revises every row of a partition, which is far more than a stage may hold. */
class RevisedPartitionTest {
  private static final int ROWS = 50_000;

  private final Payments shop = new Payments(Settings.DEFAULT, 1L << 30);
  private final Console console = shop.console;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, memo, sum(amount) OVER (ORDER BY id) AS n FROM pay",
        "SELECT id, memo, row_number() OVER (ORDER BY amount, id) AS n FROM pay",
        "SELECT sum(amount) OVER (ORDER BY id) * 3 AS n FROM pay"
      })
  void aLiveSubscriberAndOneThatResumesGetAllOfIt(String query) {
    shop.view("v", query);
    shop.load(0, ROWS, id -> "(%d, 0, 2, '%032d')".formatted(id, id));
    correctFirstRow(query, 1_000_000);
  }

  @Test
  void soDoThoseOfWideRows() {
    String query = "SELECT id, memo, sum(amount) OVER (ORDER BY id) AS n FROM pay";
    shop.view("v", query);
    shop.load(0, 20_000, id -> "(%d, 0, 2, '%01000d')".formatted(id, id));
    correctFirstRow(query, 6_000_000);
  }

  private void correctFirstRow(String query, long passBytes) {
    Replica live = subscribe(OptionalLong.empty());
    console.awaitUntil(() -> live.version > 0);
    long before = live.version;
    shop.limitPasses(passBytes);

    shop.write("UPDATE pay SET amount = 3 WHERE id = 0");
    Database.Answer answer = console.read(shop.database(), query, false);
    Replica resumed = subscribe(OptionalLong.of(before));
    console.awaitUntil(() -> hasReached(live, answer) && hasReached(resumed, answer));

    assertThat(live.hasEnded).as("the subscription has ended").isFalse();
    assertThat(live.counts()).isEqualTo(Replica.countsOf(answer.rows()));
    assertThat(resumed.hasEnded).isFalse();
    assertThat(resumed.counts()).containsAllEntriesOf(live.counts());
  }

  private static boolean hasReached(Replica replica, Database.Answer answer) {
    return replica.hasEnded || replica.version >= answer.version();
  }

  private Replica subscribe(OptionalLong after) {
    Relation view = shop.find("v");
    return new Replica(view, shop.database().subscribe(view, after, after.isEmpty(), 0));
  }
}
