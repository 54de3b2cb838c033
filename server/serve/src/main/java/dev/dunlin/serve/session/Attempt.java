package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import java.io.IOException;
import java.util.Optional;

/** A client's request, whose failure costs only that request. */
public interface Attempt {
  void run() throws IOException;

  /** Runs it, and returns the error to tell the client, if any. */
  static Optional<SqlException> errorOf(Attempt attempt) throws IOException {
    try {
      attempt.run();
      return Optional.empty();
    } catch (SqlException error) {
      return Optional.of(error);
    } catch (StackOverflowError _) {
      return Optional.of(new SqlException("54001", "the statement is nested too deeply"));
    } catch (RuntimeException bug) {
      return Optional.of(SqlException.of(bug));
    }
  }
}
