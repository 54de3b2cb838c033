package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TicketOutcomesTest implements CatalogStateMachine.Listener {
  private final SplittableRandom random = new SplittableRandom(1);
  private CatalogStateMachine catalogStateMachine = new CatalogStateMachine(this);
  private long epoch = 1;
  private String heard = "";

  @BeforeEach
  void upgrade() {
    apply(new Command.Upgrade(Level.V6));
  }

  @Test
  void outcomesOutlastACatalogSnapshot() {
    Ticket made = ticket();
    Ticket refused = ticket();
    Ticket late = ticket();
    assertThat(drop(made, true)).isEqualTo("made");
    assertThat(drop(refused, false)).isEqualTo("42P01");
    assertThat(settle(late)).isEqualTo("40001");

    CatalogStateMachine resumed = new CatalogStateMachine(this);
    resumed.resume(catalogStateMachine.catalogSnapshot(), epoch);
    catalogStateMachine = resumed;
    assertThat(settle(made)).isEqualTo("made");
    assertThat(settle(refused)).isEqualTo("40001");
    assertThat(drop(late, true)).isEqualTo("40001");
  }

  @Test
  void oneThatIsForgottenIsNeverTakenForOneThatWasNotMade() {
    Ticket old = ticket();
    drop(old, true);
    epoch += CatalogStateMachine.TICKET_EPOCHS;
    for (int count = 1; count < TicketOutcomes.KEPT_MIN; count++) {
      drop(ticket(), true);
    }
    assertThat(settle(old)).isEqualTo("made");
    drop(ticket(), true);
    assertThat(settle(old)).isEqualTo("40003");
    assertThat(settle(ticket())).isEqualTo("40001");
  }

  private Ticket ticket() {
    return Ticket.draw(random, epoch);
  }

  private String drop(Ticket ticket, boolean ifExists) {
    return apply(
        new Command.Define(
            ticket.number(),
            new Definition.Drop(List.of("t"), Relation.Kind.TABLE, ifExists, false)));
  }

  private String settle(Ticket ticket) {
    return apply(new Command.Settle(ticket.number(), ticket.sinceVersion()));
  }

  private String apply(Command notice) {
    heard = "";
    catalogStateMachine.apply(
        List.of((Command.ControlRecord) Command.decode(notice.encode())), ++epoch);
    return heard;
  }

  @Override
  public void defined(long ticket, long version, boolean changed) {
    heard += "made";
  }

  @Override
  public void rejected(long ticket, SqlException error) {
    heard += error.state();
  }

  @Override
  public void applied(List<Command.ControlRecord> controlRecords, long version) {}
}
