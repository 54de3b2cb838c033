package dev.dunlin.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AgedRowsTest {
  private static final long OLD = 0;
  private static final long YOUNG = Long.MAX_VALUE / 2;

  @Test
  void onlyTheAgedPaymentsOfARefusedWriteBecomeDeletes() {
    assertThat(mend(SqlState.CHECK_VIOLATION, "too old", YOUNG, OLD).orElseThrow().weights())
        .containsExactly(1, -1);
  }

  @Test
  void aWriteOfWhichTheClientGaveUpAPartIsSentAgain() {
    String why =
        "the write may be saved in part: the write was not sent, as an earlier write got no answer in time";
    assertThat(mend(SqlState.OUTCOME_UNKNOWN, why, YOUNG).orElseThrow().weights())
        .containsExactly(1);
  }

  @Test
  void anErrorThatAgeDoesNotExplainEndsTheRun() {
    assertThat(mend(SqlState.OUTCOME_UNKNOWN, "it got other positions", YOUNG)).isEmpty();
    assertThat(mend(SqlState.INTERNAL_ERROR, "a bug", OLD)).isEmpty();
  }

  private static Optional<Batch> mend(String state, String message, long... times) {
    BatchBuilder rows = new BatchBuilder(Table.PAYMENTS.types(), times.length);
    for (long time : times) {
      rows.add(
          1, (long) rows.size(), 1L, 5L, null, 99L, "USD", "US", "pos", "sale", "approved", time);
    }
    return AgedRows.mend(
        Table.PAYMENTS, rows.build(), new SqlException(state, message), Duration.ofMinutes(1));
  }
}
