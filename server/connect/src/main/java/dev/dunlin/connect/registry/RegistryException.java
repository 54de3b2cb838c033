package dev.dunlin.connect.registry;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;

/** The registry does not give or take a schema. That says nothing against the record itself. */
public final class RegistryException extends Exception {
  private static final long serialVersionUID = 1;

  /** Whether the registry has answered, so that asking again is unlikely to help. */
  public final boolean isLasting;

  RegistryException(String message, boolean isLasting) {
    super(message);
    this.isLasting = isLasting;
  }

  public SqlException forClient() {
    return new SqlException(SqlState.CONNECTION_FAILURE, String.valueOf(getMessage()));
  }
}
