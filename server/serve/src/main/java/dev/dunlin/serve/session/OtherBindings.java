package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The try that has registered a name need not be the one that saves the write, and the shards keep
 * only the columns that the saving one returns. So a try whose RETURNING means something else first
 * logs a version that the cluster has reached. A write that was saved by then is the first
 * binding's.
 */
record OtherBindings(Session session, WriteId name) {
  /** Call before such a try is sent. */
  void announce() {
    var _ = Catalogs.confirmed(session.database());
    long reached = session.database().status().version();
    Bytes description =
        new Bytes(
            WireWriter.encode(
                out -> session.versions().returned().digest().write(out.writeLong(reached))));
    var _ = Waiter.outcome(session.database().register(key(), description));
  }

  /**
   * Whether a write that is saved at a version had the running try's binding, and not the first.
   * Throws, and says that it is saved, if that cannot be told.
   *
   * @param isFirstFencedOff whether the first try cannot have a version after the announced one, by
   *     a late copy or a restore
   */
  boolean hasOwnSaved(long version, boolean isFirstFencedOff) {
    Optional<Database.Receipt> first;
    try {
      first =
          Waiter.outcome(session.database().claim(key(), ThreadLocalRandom.current().nextLong()));
    } catch (SqlException error) {
      throw new SqlException(
          SqlState.OUTCOME_UNKNOWN,
          "the write is saved, but its answer could not be checked: " + error.getMessage());
    }
    WireReader in = first.map(found -> new WireReader(found.description().array())).orElse(null);
    if (in == null || version <= in.readLong()) {
      return false;
    }
    if (!isFirstFencedOff
        || session.versions().returned().differFrom(ReturnedColumns.Digest.read(in))) {
      throw ReturnedColumns.changed();
    }
    return true;
  }

  private WriteId key() {
    return session
        .principal()
        .scoped(new WriteId("another binding of " + name.producer(), name.sequence()));
  }
}
