package dev.dunlin.serve.session;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.access.User;
import dev.dunlin.rows.wire.FatalException;
import dev.dunlin.serve.system.SessionFacts;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A session's advisory locks, by which migration programs take turns. A lock is an {@linkplain
 * Definition.Uncommitted uncommitted} plain view that is named after its key, and is never
 * committed. So the catalog gives it to one session at a time, shows it to nobody, and takes it
 * back once that session or its node has gone.
 */
final class AdvisoryLocks implements SessionFacts.Locks {
  private static final int LOCKS_MAX = 64;

  /** Longer than any name in SQL. */
  private static final String NAME_PREFIX =
      "the advisory lock that one of this cluster's sessions holds on the key ";

  /** As in PostgreSQL, a session may take a lock several times, and in both ways. */
  private static final class Held {
    final StagedName holder;
    long sessionCount;
    boolean isOfTransaction;

    Held(StagedName holder) {
      this.holder = holder;
    }
  }

  private final Session session;
  private final Map<String, Held> byKey = new HashMap<>();

  AdvisoryLocks(Session session) {
    this.session = session;
  }

  @Override
  public boolean lock(String key, boolean forTransaction, boolean waits) {
    try {
      for (int attempt = 1; !byKey.containsKey(key) && !take(key); attempt++) {
        if (!waits) {
          return false;
        }
        Catalogs.awaitChange(session, attempt);
      }
    } catch (IOException gone) {
      throw new SqlException(SqlState.CANCELED, "the client has gone: " + gone);
    }
    Held held = requireNonNull(byKey.get(key));
    held.isOfTransaction |= forTransaction;
    held.sessionCount += forTransaction ? 0 : 1;
    return true;
  }

  private boolean take(String key) throws IOException {
    Catalog catalog = Catalogs.confirmed(session.database());
    User user = session.principal().user();
    if (!user.has(Power.CREATE_VIEWS)
        && catalog.access().schemas().byName().keySet().stream()
            .noneMatch(schema ->
                new Permissions(user, catalog).mayCreate(Schemas.fullName(schema, key)))) {
      throw Permissions.denied("to take an advisory lock")
          .withDetail("A lock is a change of the catalog, so it takes CREATE on some schema.");
    }
    if (byKey.size() >= LOCKS_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "a session may hold at most " + LOCKS_MAX + " advisory locks");
    }
    if (catalog.find(NAME_PREFIX + key).isPresent()) {
      return false;
    }
    StagedName holder = session.database().stagedNames().take();
    Relation sign =
        new Relation.PlainView(
            Relation.UNASSIGNED,
            NAME_PREFIX + key,
            List.of(new Field("holder", Type.TEXT, true)),
            textOf(holder),
            ZoneOffset.UTC,
            false,
            List.of());
    Definition creation = new Definition.Uncommitted(new Definition.Create(sign, false), holder);
    try {
      var _ = session.waiter().await(session.database().define(creation, User.ADMIN.id()));
      byKey.put(key, new Held(holder));
      return true;
    } catch (SqlException error) {
      if (error.state().equals(SqlState.OUTDATED_PLAN)) {
        return false;
      }
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? new SqlException(SqlState.UNAVAILABLE, "the cluster is not available for a lock")
          : error;
    } finally {
      if (!byKey.containsKey(key)) {
        session.database().stagedNames().release(holder);
      }
    }
  }

  @Override
  public boolean unlock(String key) {
    Held held = byKey.get(key);
    if (held == null || held.sessionCount == 0) {
      session.warn(new SqlException(Session.WARNING, "you don't own a lock of type ExclusiveLock"));
      return false;
    }
    held.sessionCount--;
    releaseUnused();
    return true;
  }

  @Override
  public void unlockAll() {
    byKey.values().forEach(held -> held.sessionCount = 0);
    releaseUnused();
  }

  void endTransaction() {
    if (!byKey.isEmpty()) {
      byKey.values().forEach(held -> held.isOfTransaction = false);
      releaseUnused();
    }
  }

  /**
   * The cluster takes back the locks of a node that stops serving, even for a moment. Their session
   * must not go on as if it had them, so it is ended. Call before each request.
   */
  void checkNoneIsLost() throws FatalException {
    try {
      if (byKey.isEmpty()
          || areAllIn(session.database().catalog())
          || areAllIn(Catalogs.confirmed(session.database()))) {
        return;
      }
    } catch (SqlException _) {
      // This node is cut off, and the others take them back.
    }
    throw new FatalException(
        new SqlException(
            SqlState.UNAVAILABLE,
            "this node was out of service, and the session has lost its advisory locks"));
  }

  private boolean areAllIn(Catalog catalog) {
    return byKey.entrySet().stream()
        .allMatch(lock ->
            catalog.find(NAME_PREFIX + lock.getKey()).orElse(null)
                    instanceof Relation.PlainView sign
                && sign.sql().equals(textOf(lock.getValue().holder)));
  }

  private void releaseUnused() {
    List<StagedName> unused =
        byKey.values().stream()
            .filter(held -> held.sessionCount == 0 && !held.isOfTransaction)
            .map(held -> held.holder)
            .toList();
    byKey.values().removeIf(held -> unused.contains(held.holder));
    unused.forEach(session.database().stagedNames()::release);
    session.deferred().definitions().rollBack(unused);
  }

  private static String textOf(StagedName holder) {
    return "SELECT '%d %d'".formatted(holder.process(), holder.serial());
  }
}
