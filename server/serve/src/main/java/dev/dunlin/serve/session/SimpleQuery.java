package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Runs the statements of one text in order, up to the first error, as one transaction. A new view
 * waits for two epochs, so the views that follow it are started meanwhile. One that looks for a
 * started one, or does not bind yet, waits for its turn.
 */
public final class SimpleQuery {
  private static final int STARTED_MAX = 32;

  private final Session session;
  private final List<Command> commands;

  /** The views of the next statements, by name. */
  private final SequencedMap<String, PendingDefinition> started = new LinkedHashMap<>();

  public SimpleQuery(Session session, List<Command> commands) {
    this.session = session;
    this.commands = commands;
  }

  public void run() throws IOException {
    try {
      for (int place = 0; place < commands.size(); place++) {
        startViewsFrom(place);
        session.setIsLast(endsTransaction(place));
        Portal portal = portalOf(commands.get(place));
        session.portals().put("", portal, 0);
        portal.executeWhole();
      }
    } catch (SqlException error) {
      // They go with the transaction, or with its savepoint.
      started.values().forEach(PendingDefinition::cancel);
      throw error;
    }
    session.finishRequest();
  }

  /** Whether what waits would be committed right after this statement. */
  private boolean endsTransaction(int place) {
    return place == commands.size() - 1
        || (session.versions().nextWriteId().isPresent()
            && commands.get(place + 1) instanceof Command.Parsed next
            && next.parsed().endsNamedWrite());
  }

  private void startViewsFrom(int place) {
    while (place < commands.size() - 1
        && place + started.size() < commands.size()
        && started.size() < STARTED_MAX
        && started.values().stream().noneMatch(PendingDefinition::hasFailed)) {
      Optional<Definition.Create> view = newView(commands.get(place + started.size()));
      if (view.isEmpty()) {
        return;
      }
      started.put(
          view.get().relation().name(), session.deferred().definitions().create(view.get()));
    }
  }

  /** Empty for any other statement, and for one with an error, which it then gives in its turn. */
  private Optional<Definition.Create> newView(Command command) {
    if (!(command instanceof Command.Parsed sql && sql.parsed().createsMaterializedView())
        || session.versions().nextWriteId().isPresent()) {
      return Optional.empty();
    }
    session.saveHeld();
    try {
      session.transaction().checkNotFailed();
      session.transaction().checkWritable("CREATE MATERIALIZED VIEW");
      SessionContext context = new SessionContext(session, List.of());
      return Binder.bind(sql.parsed(), context)
                  instanceof Statement.Define(Definition.Create create)
              && !started.containsKey(create.relation().name())
              && context.wasCurrent(true)
              && context.missedNames().stream().noneMatch(started::containsKey)
              && session.deferred().definitions().mayCreateNow(create)
              && !ViewPauses.isAnyOnInputsOf(create, session.database().catalog())
          ? Optional.of(create)
          : Optional.empty();
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private Portal portalOf(Command command) {
    Map.Entry<String, PendingDefinition> view = started.pollFirstEntry();
    if (view == null) {
      return command.bind(session, List.of(), Formats.TEXT);
    }
    return new Portal(
        session, Optional.empty(), Formats.TEXT, _ -> finish(view.getValue(), command));
  }

  private Result finish(PendingDefinition view, Command command) throws IOException {
    try {
      return session.runner().finish(view);
    } catch (SqlException error) {
      // A replaced function or plain view looks like a dropped one.
      if (!error.state().equals(SqlState.OUTDATED_PLAN) && !Violations.isDropped(error)) {
        throw error;
      }
      return command.bind(session, List.of(), Formats.TEXT).result();
    }
  }
}
