package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a catalog state machine says until it may be heard: while it works on another thread,
 * or while an epoch may yet fail.
 */
final class HeldEvents implements CatalogStateMachine.Listener {
  private final List<Consumer<CatalogStateMachine.Listener>> held = new ArrayList<>();
  private CatalogStateMachine.@Nullable Listener listener;

  void release(CatalogStateMachine.Listener to) {
    listener = to;
    passTo(to);
  }

  void hold() {
    listener = null;
  }

  /** Passes on what it holds, and holds what comes later. */
  void passTo(CatalogStateMachine.Listener to) {
    held.forEach(event -> event.accept(to));
    discard();
  }

  void discard() {
    held.clear();
  }

  @Override
  public void failed(RuntimeException failure) {
    pass(to -> to.failed(failure));
  }

  @Override
  public void defined(long ticket, long version, boolean changed) {
    pass(to -> to.defined(ticket, version, changed));
  }

  @Override
  public void rejected(long ticket, SqlException error) {
    pass(to -> to.rejected(ticket, error));
  }

  @Override
  public void published(EpochCatalog epochCatalog) {
    pass(to -> to.published(epochCatalog));
  }

  @Override
  public void applied(List<Command.ControlRecord> controlRecords, long version) {
    pass(to -> to.applied(controlRecords, version));
  }

  private void pass(Consumer<CatalogStateMachine.Listener> event) {
    if (listener == null) {
      held.add(event);
    } else {
      event.accept(listener);
    }
  }
}
