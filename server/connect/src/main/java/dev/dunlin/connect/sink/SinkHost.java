package dev.dunlin.connect.sink;

import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;

/** What the node that runs a sink does for its writer. */
public interface SinkHost {
  Database database();

  Connector connector();

  /** Throws once the writer is to stop. So does {@link #await}. */
  void checkRunning();

  <T> T await(Future<T> future);

  /**
   * A writer shows as stalled if it has long called neither this nor the two above. Any thread may
   * call.
   */
  void noteWork();

  /**
   * The last version that any writer has reported, or 0. Later ones may have been delivered too.
   */
  long reportedVersion();

  /** Whether the last report, of any writer, has no stall and little lag. */
  boolean wasKeepingUp();

  /** Shows the sink as starting until the cluster has this version, and hastens that. */
  void awaitVersion(long version);

  /**
   * Shows the sink as stalled until its next delivery. Another thread may call, while the writer
   * reports nothing.
   */
  void reportWaiting(String cause);

  /** Shows an error, though the sink goes on. It returns once that is saved. */
  void reportLeftOut(String cause);

  /** Logs what the writer has found out. The writer is then replaced. */
  void alter(Map<Option, String> learned);

  /** If this try fails, the next waits at least so long. */
  void delayNextTry(Duration pause);

  /** Says that the sink works, and that its destination has everything up to a version. */
  void reportDelivered(long version);
}
