package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DecisionsTest {
  private static final long EPOCH = 9;

  @Test
  void theOldestRivalWinsAndALateDecisionCountsForNothing() {
    List<Bytes> notices =
        List.of(
            decide(1, EPOCH, 9, List.of()),
            decide(2, EPOCH, 7, List.of(1L)),
            decide(3, EPOCH, 9, List.of(1L)),
            decide(4, EPOCH, 8, List.of(2L)),
            decide(5, EPOCH - 1, 1, List.of()));
    List<Bytes> settled = new Decisions(notices, EPOCH).settled(Set.of());
    assertThat(Decisions.winnersIn(settled)).containsExactly(2L, 3L);
    assertThat(new Decisions(settled, EPOCH).settled(Set.of())).isEqualTo(settled);
  }

  @Test
  void aCommitWinsOnlyWithItsDefinition() {
    Command.Define define =
        new Command.Define(77, new Definition.ChangeTables(List.of(), List.of()));
    List<Bytes> notices =
        List.of(
            new Bytes(
                new Command.Decide(1, EPOCH, EPOCH, List.of(), Optional.of(define)).encode()));
    Decisions decisions = new Decisions(notices, EPOCH);
    assertThat(decisions.toApply()).containsExactly(new Bytes(define.encode()));
    assertThat(Decisions.winnersIn(decisions.settled(Set.of()))).isEmpty();
    List<Bytes> settled = decisions.settled(Set.of(77L));
    assertThat(Decisions.winnersIn(settled)).containsExactly(1L);
    assertThat(new Decisions(settled, EPOCH).settled(Set.of(77L))).isEqualTo(settled);
    assertThat(new Decisions(notices, EPOCH + 1).toApply()).isEmpty();
  }

  private static Bytes decide(long attempt, long epoch, long since, List<Long> rivals) {
    return new Bytes(new Command.Decide(attempt, epoch, since, rivals, Optional.empty()).encode());
  }
}
