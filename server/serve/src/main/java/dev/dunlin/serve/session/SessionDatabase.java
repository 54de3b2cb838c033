package dev.dunlin.serve.session;

import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;

/** The database as one session sees it: its writes carry its {@link Setting#WRITE_MODE}. */
final class SessionDatabase extends ForwardingDatabase {
  private final Database connection;
  private final Settings settings;

  SessionDatabase(Database connection, Settings settings) {
    super(connection);
    this.connection = connection;
    this.settings = settings;
  }

  @Override
  public Caller caller() {
    Caller caller = connection.caller();
    return settings.get(Setting.WRITE_MODE).equals("parts") ? caller.showingInParts() : caller;
  }
}
