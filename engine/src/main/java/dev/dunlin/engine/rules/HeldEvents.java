package dev.dunlin.engine.rules;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps what a rulebook says while it is built on another thread, until it has a listener. */
final class HeldEvents implements Rulebook.Listener {
  private final List<Consumer<Rulebook.Listener>> held = new ArrayList<>();
  private Rulebook.@Nullable Listener listener;

  void release(Rulebook.Listener to) {
    listener = to;
    held.forEach(event -> event.accept(to));
    held.clear();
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
  public void published(Rules rules) {
    pass(to -> to.published(rules));
  }

  @Override
  public void applied(List<Command.Notice> notices, long version) {
    pass(to -> to.applied(notices, version));
  }

  private void pass(Consumer<Rulebook.Listener> event) {
    if (listener == null) {
      held.add(event);
    } else {
      event.accept(listener);
    }
  }
}
