package dev.dunlin.serve.system;

import dev.dunlin.sql.BindContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the catalog shows of the session that asks. */
public record SessionFacts(
    Map<String, String> settings,
    List<String> preparedStatements,
    List<String> cursors,
    BindContext names,
    Setter setter,
    Locks locks) {
  /** The session's advisory locks. */
  public interface Locks {
    /** Says whether it has the lock now. */
    boolean lock(String key, boolean forTransaction, boolean waits);

    /** Says whether it had it. */
    boolean unlock(String key);

    void unlockAll();
  }

  /** What {@code set_config} does. */
  public interface Setter {
    void set(String name, Optional<String> value, boolean isLocal);
  }
}
