package dev.dunlin.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Violations;
import org.junit.jupiter.api.Test;

class FailuresTest {
  @Test
  void onlyAWriteThatARepeatCanSettleIsToBeSentAgain() {
    SqlException unheard = Violations.unknownOutcome("a node has gone");
    assertThat(Failures.code(unheard)).isEqualTo(504);
    assertThat(Failures.code(Violations.inPart(unheard))).isEqualTo(504);
    assertThat(
            Failures.code(Violations.inPart(new SqlException(SqlState.UNIQUE_VIOLATION, "taken"))))
        .isEqualTo(410);
  }
}
