package dev.dunlin.connect.subscription;

import dev.dunlin.core.Batch;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.room.ClientMemory;
import java.util.Map;
import java.util.concurrent.Future;

/** What the node that runs a subscription does for its reader. */
public interface ReaderHost {
  Database database();

  Connector connector();

  ClientMemory memory();

  /** Throws once the reader is to stop. So do all the waits. */
  void checkRunning();

  <T> T await(Future<T> future);

  /** A long wait for the other database shows as a stall, as a call that blocks does. */
  <T> T awaitDatabase(Future<T> future);

  /** Shows the subscription as stalled until it next reports that it runs. */
  void reportWaiting(String cause);

  /** The rows of a query, with every write that has been saved. */
  Batch read(Query query);

  /** Says that the subscription works, and how much of the database's WAL it has yet to pass. */
  void reportRunning(long lagBytes);

  /** Logs what the reader has found out. The reader is then replaced. */
  void alter(Map<Option, String> learned);
}
