package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import java.io.IOException;

/** An error that ends the connection, once the client has been told of it. */
public final class FatalException extends IOException {
  private static final long serialVersionUID = 1L;

  private final SqlException error;

  public FatalException(SqlException error) {
    super(error);
    this.error = error;
  }

  public SqlException error() {
    return error;
  }
}
