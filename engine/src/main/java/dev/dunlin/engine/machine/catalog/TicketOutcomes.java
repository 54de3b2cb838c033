package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.protocol.Command;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Remembers which definitions with a {@link Ticket} were made, as their outcomes pass to a
 * listener, and can tell it those again.
 */
public final class TicketOutcomes implements CatalogStateMachine.Listener {
  /** It keeps this many at least, however old. */
  static final int KEPT_MIN = 4096;

  private final CatalogStateMachine.Listener listener;

  /** With the epoch from which each governs, the oldest first. */
  private final SequencedMap<Long, Long> made = new LinkedHashMap<>();

  /** The last epoch of which one was forgotten, or 0. */
  private long forgottenThrough;

  TicketOutcomes(CatalogStateMachine.Listener listener) {
    this.listener = listener;
  }

  /** Its statement is bound again, and then finds the try that has settled it. */
  public static SqlException notMade() {
    return new SqlException(
        SqlState.OUTDATED_PLAN, "another try under its name has taken this definition's place");
  }

  long forgottenThrough() {
    return forgottenThrough;
  }

  /** A backup has no tickets, so none from before its restore is known not to have been made. */
  void forgetThrough(long epoch) {
    forgottenThrough = epoch;
  }

  /** For a ticket that can no longer take effect, and that has not been forgotten. */
  void tellAgain(long ticket) {
    Long epoch = made.get(ticket);
    if (epoch != null) {
      listener.defined(ticket, epoch, true);
    } else {
      listener.rejected(ticket, notMade());
    }
  }

  boolean isMade(long ticket) {
    return made.containsKey(ticket);
  }

  @Override
  public void defined(long ticket, long version, boolean changed) {
    if (Ticket.isDrawn(ticket)) {
      made.put(ticket, version);
      while (made.size() > KEPT_MIN
          && made.firstEntry().getValue() < version - CatalogStateMachine.TICKET_EPOCHS) {
        forgottenThrough = made.pollFirstEntry().getValue();
      }
    }
    listener.defined(ticket, version, changed);
  }

  @Override
  public void rejected(long ticket, SqlException error) {
    listener.rejected(ticket, error);
  }

  @Override
  public void published(EpochCatalog epochCatalog) {
    listener.published(epochCatalog);
  }

  @Override
  public void applied(List<Command.ControlRecord> controlRecords, long version) {
    listener.applied(controlRecords, version);
  }

  void write(WireWriter out) {
    out.writeLong(forgottenThrough)
        .writeMap(made, (ticket, to) -> to.writeLong(ticket), (epoch, to) -> to.writeLong(epoch));
  }

  void read(WireReader in) {
    forgottenThrough = in.readLong();
    made.clear();
    made.putAll(in.readMap(WireReader::readLong, WireReader::readLong));
  }
}
