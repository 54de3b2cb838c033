package dev.dunlin.serve.session;

import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Numbering;
import dev.dunlin.serve.fanout.SharingSubscription;
import dev.dunlin.serve.login.FailedRows;
import dev.dunlin.sql.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Opens the engine's subscriptions for one SUBSCRIBE, as its user may see them.
 *
 * @param snapshot whether the first one begins with all the relation's rows
 * @param versionMin the newest version that the session has seen
 */
record SubscriptionSource(
    Database database,
    Statement.Subscribe statement,
    FailedRows failedRows,
    Optional<ChangeFilter> filter,
    boolean snapshot,
    long versionMin)
    implements SharingSubscription.Host {
  @Override
  public Subscription open() {
    return subscribe(statement.after(), snapshot);
  }

  @Override
  public Subscription resume(long after) {
    return subscribe(OptionalLong.of(after), false);
  }

  @Override
  public boolean hasPassed(long version) {
    NodeStatus status = database.status();
    Numbering numbering = database.knownNumbering();
    return status.ready()
        && version >= 0
        && Math.max(version, versionMin) <= status.version()
        && numbering.epochOf(version).isPresent()
        && !numbering.isInDoubt(version);
  }

  @Override
  public int queryVersionAt(long version) {
    long epoch = database.knownNumbering().firstEpochFrom(version);
    return database.catalog().lineageOf(statement.relation()).at(epoch).number();
  }

  @Override
  public Collection<List<@Nullable Object>> shownKeys() {
    return filter.orElseThrow().shownKeys();
  }

  private Subscription subscribe(OptionalLong after, boolean withRows) {
    return failedRows.applyTo(
        database.subscribe(statement.relation(), after, withRows, versionMin), database, withRows);
  }
}
