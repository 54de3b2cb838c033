package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What windows send between operators, which must follow the change and not the key's past. */
class TimeCostsTest {
  private static final int ROWS = 20_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id, lag(amount) OVER (PARTITION BY k ORDER BY t) FROM p                        | 30
          SELECT id, sum(amount) OVER (ORDER BY t RANGE '1 minute' PRECEDING) FROM p            | 30
          SELECT id, max(amount) OVER (PARTITION BY k) FROM p                                   | 30
          SELECT window_end, count(*) FROM SESSION(p, t, '1 second') GROUP BY window_start, 1   | 30
          SELECT window_end, count(*) FROM SESSION(p, t, '1 second') GROUP BY 1                 | 30
          SELECT window_end, sum(amount) FROM HOP(p, t, '1 minute', '10 minutes') GROUP BY 1    | 70
          """)
  void tenNewRowsOfOneBusyKeyMoveFewRows(String query, long rowsMax) {
    TimedPayments payments = new TimedPayments(query, true, 1);
    payments.append(ROWS);
    long before = payments.rowsMoved();

    payments.append(10);

    assertThat(payments.rowsMoved() - before).isBetween(10L, rowsMax);
  }

  @Test
  void aJoinBoundedInTimeDoesNotPairAllOfAKeysRows() {
    String query =
        "SELECT count(*) FROM p a, p b"
            + " WHERE a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '50 milliseconds'";
    TimedPayments bucketed = new TimedPayments(query, true, 1);
    TimedPayments plain = new TimedPayments(query, false, 1);

    bucketed.append(ROWS);
    plain.append(ROWS);

    assertThat(bucketed.changedRows()).isPositive();
    assertThat(bucketed.hasHalted()).isFalse();
    assertThat(plain.hasHalted()).isTrue();
  }

  @Test
  void aBurstIntoSlidingWindowsPassesButAVastSeriesHalts() {
    TimedPayments sliding =
        new TimedPayments(
            "SELECT id, window_start, count(*) FROM HOP(p, t, '1 minute', '1 hour') GROUP BY 1, 2",
            true,
            1);
    TimedPayments vast =
        new TimedPayments("SELECT id, i FROM p, generate_series(1, 5000000) i", true, 1);

    sliding.append(ROWS);
    vast.append(ROWS);

    assertThat(sliding.changedRows()).isEqualTo(60L * ROWS);
    assertThat(vast.hasHalted()).isTrue();
  }
}
