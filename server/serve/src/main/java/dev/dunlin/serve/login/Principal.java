package dev.dunlin.serve.login;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.User;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The user that a session acts as. Each check is by the node's newest catalog, so a revoke reaches
 * sessions that are open. Any thread may call.
 */
public final class Principal {
  /** PostgreSQL's state for a session that an administrator has ended. */
  public static final String ENDED = "57P01";

  private final Supplier<Catalog> catalog;

  /** No user has it, so the session ends as that of a dropped one does. */
  private static final long DROPPED_ID = Long.MAX_VALUE;

  private volatile String name;
  private volatile long id;

  /** On a cluster without credentials, until the client says who it is. */
  private volatile boolean isAnonymous;

  /** Set until the name that it took has been looked up on a node that knows all users. */
  private volatile @Nullable BooleanSupplier knowsAllUsers;

  /** Returns once this node's catalog is known to be the cluster's, or throws. */
  private Runnable confirmCatalog = () -> {};

  /** Returns once this node has the definitions that are done, which a guest may lack. */
  private Runnable catchUp = () -> {};

  /** Of the password that it logged in with. */
  private volatile String verifier;

  /** Of a password that its own session is setting. That may govern before the answer is here. */
  private volatile Optional<String> nextVerifier = Optional.empty();

  /** As it was at the login. It differs once the user has been shut out, even for a moment. */
  private volatile long logsInFrom;

  Principal(String name, User user, Supplier<Catalog> catalog) {
    this.name = name;
    this.catalog = catalog;
    id = user.id();
    verifier = user.verifier();
    logsInFrom = user.dates().logsInFrom();
  }

  /** For a cluster without credentials. It is an administrator, unless it gives a name. */
  static Principal anonymous(Supplier<Catalog> catalog, Runnable confirmCatalog) {
    Principal principal = new Principal("dunlin", User.ADMIN, catalog);
    principal.isAnonymous = true;
    principal.confirmCatalog = confirmCatalog;
    return principal;
  }

  Principal catchingUpBy(Runnable waiting) {
    catchUp = waiting;
    return this;
  }

  /**
   * Makes an anonymous client the user of this name. Any name is the administrator's until the
   * first user is created, and after that an unknown one is refused. A node may not know that user
   * yet: it may be recovering, or have been voted out and not know it. It lets the client in, so
   * that operators can look at it. But the client gets no right to a table or view until the
   * cluster has said whether it has such a user.
   */
  public void takeName(String claimed, Supplier<CompletableFuture<?>> startConfirming) {
    if (isAnonymous) {
      isAnonymous = false;
      name = claimed;
      if (!claimed.equals(User.ADMIN.name())) {
        knowsAllUsers = () -> false;
        lookUpName(false);
      }
      // Asking the cluster takes every shard, and HTTP gives a name with each request.
      if (knowsAllUsers != null) {
        CompletableFuture<?> confirming = startConfirming.get();
        knowsAllUsers = () -> confirming.state() == Future.State.SUCCESS;
        // Otherwise a session that stays idle would be judged by the users of a later time.
        var _ = confirming.thenRun(() -> lookUpName(false));
      }
    }
  }

  /**
   * For a client that has just taken a name. An error on a connection that has opened may not reach
   * it, so a name that this node would refuse is settled now.
   */
  public void checkMayLogIn() {
    if (knowsAllUsers != null && looksRefused()) {
      identify();
    }
    if (id == DROPPED_ID) {
      throw new SqlException(SqlState.LOGIN_REFUSED, "role \"" + name + "\" does not exist")
          .withDetail("Connect as a user of this cluster, or as " + User.ADMIN.name() + ".");
    }
    if (whyEnded().isPresent()) {
      throw Logins.mayNotLogIn(name);
    }
  }

  private boolean refusesIfUnknown(Access access) {
    return access.wasDropped(name) || access.users().size() > 1;
  }

  private boolean looksRefused() {
    try {
      return refusesIfUnknown(catalog.get().access());
    } catch (SqlException _) {
      return false;
    }
  }

  /** Waits for the cluster, if this node cannot tell who the client is. */
  private void identify() {
    lookUpName(false);
    if (knowsAllUsers != null) {
      confirmCatalog.run();
      lookUpName(true);
    }
  }

  private void lookUpName(boolean isCatalogConfirmed) {
    if (knowsAllUsers != null) {
      settleName(isCatalogConfirmed);
    }
  }

  private synchronized void settleName(boolean isCatalogConfirmed) {
    BooleanSupplier isConfirmed = knowsAllUsers;
    if (isConfirmed == null) {
      return;
    }
    boolean isFinal = isCatalogConfirmed || isConfirmed.getAsBoolean();
    Access access;
    try {
      access = catalog.get().access();
    } catch (SqlException _) {
      // A node that is starting has no catalog, and so no table to protect.
      return;
    }
    Optional<User> user = access.user(name);
    if (user.isPresent()) {
      verifier = user.get().verifier();
      logsInFrom = user.get().dates().logsInFrom();
      id = user.get().id();
    } else if (isFinal && refusesIfUnknown(access)) {
      id = DROPPED_ID;
    }
    if (isFinal || user.isPresent()) {
      knowsAllUsers = null;
    }
  }

  public String name() {
    return name;
  }

  public long id() {
    identify();
    return id;
  }

  /** As far as this node knows now. It grants no right. */
  public long knownId() {
    return id;
  }

  /** Throws if the user has been dropped or shut out, or has another password now. */
  public Permissions permissions() {
    identify();
    Catalog now = catalog.get();
    return new Permissions(user(now), now);
  }

  /** The administrator needs no catalog, so it can look at a node that is starting or cut off. */
  public User user() {
    return isAdmin() ? User.ADMIN : user(catalog.get());
  }

  /** The error that ends its session, if it must end. */
  public Optional<SqlException> whyEnded() {
    try {
      user();
      return Optional.empty();
    } catch (SqlException error) {
      return Optional.of(error).filter(_ -> error.state().equals(ENDED));
    }
  }

  /** Whether it is the administrator of the nodes' credentials, whom no statement can bar. */
  public boolean isBuiltIn() {
    return id == User.ADMIN.id() && knowsAllUsers == null && !isAnonymous;
  }

  /** Says false also if that cannot be told now. */
  public boolean administers() {
    try {
      return user().has(Power.SUPERUSER);
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * By id, the values of a limit for it and its roles. An administrator has none, and nor has
   * anybody while the node has no catalog.
   */
  public Map<Long, Long> limits(Limit limit) {
    try {
      User user = user();
      return user.has(Power.SUPERUSER)
          ? Map.of()
          : catalog.get().access().policies().limitsOn(user, limit);
    } catch (SqlException _) {
      return Map.of();
    }
  }

  /** Its id and those of its roles, as far as this node knows now. */
  List<Long> knownIds() {
    try {
      return user().ids();
    } catch (SqlException _) {
      return List.of();
    }
  }

  String nameOfRole(long role) {
    return catalog.get().access().user(role).map(User::name).orElse(name);
  }

  public void checkAdministers(String what) {
    if (!isAdmin()) {
      catchUp.run();
    }
    if (!user().has(Power.SUPERUSER)) {
      throw Permissions.denied(what);
    }
  }

  public void check(Privilege privilege, Relation relation) {
    identify();
    if (!isAdmin()) {
      permissions().check(privilege, relation);
    }
  }

  public void checkMayPut(Relation.Table table, Batch rows) {
    identify();
    if (!user().has(Power.WRITE_ALL)) {
      neededToPut(rows).forEach(privilege -> check(privilege, table));
    }
  }

  /** A row of positive weight may replace a stored one. */
  public static List<Privilege> neededToPut(Batch rows) {
    List<Privilege> needed = new ArrayList<>();
    if (rows.isEmpty()
        || Arrays.stream(rows.weights(), 0, rows.size()).anyMatch(weight -> weight > 0)) {
      needed.addAll(List.of(Privilege.INSERT, Privilege.UPDATE));
    }
    if (Arrays.stream(rows.weights(), 0, rows.size()).anyMatch(weight -> weight <= 0)) {
      needed.add(Privilege.DELETE);
    }
    return needed;
  }

  /**
   * Call as an upload begins. The result throws for a privilege that the user has now, if that has
   * been revoked by then, even for a while.
   */
  public Consumer<Privilege> uploadGuard(Relation.Table table) {
    identify();
    if (isAdmin()) {
      return _ -> {};
    }
    Permissions atStart = permissions();
    Map<Privilege, Long> lastGrants = new EnumMap<>(Privilege.class);
    for (Privilege privilege : List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE)) {
      lastGrants.put(privilege, atStart.lastGrantOf(privilege, table));
    }
    return privilege -> {
      long lastGrant = lastGrants.getOrDefault(privilege, -1L);
      if (lastGrant >= 0) {
        permissions().checkHoldsSince(privilege, table, lastGrant);
      }
    };
  }

  /** Throws unless it may be given the changes after this version. */
  public void checkMayResume(Relation relation, long version) {
    identify();
    if (!isAdmin()) {
      permissions().checkMayLookBack(relation, version);
    }
  }

  /**
   * What it may be told of a failed write. Only rows that leave columns out reach stored values
   * without the privilege SELECT, and an error about such a row would show them.
   */
  public SqlException told(SqlException error, Relation.Table table, Mutation mutation) {
    boolean isOfRow =
        error.state().startsWith("23")
            || (error.state().equals(SqlState.OUTCOME_UNKNOWN) && !error.detail().isEmpty());
    if (!isOfRow || !(mutation instanceof Mutation.Put put && put.isPartial()) || mayRead(table)) {
      return error;
    }
    return new SqlException(
            error.state(),
            (error.state().equals(SqlState.OUTCOME_UNKNOWN)
                    ? "the write may be saved in part: "
                    : "")
                + "a row that leaves columns out would wipe a stored value, or break a constraint")
        .withDetail(
            "Only a user who may read the table is told which. Send whole rows, or choose ?partial=merge or ?partial=replace.");
  }

  /** Says false also if that cannot be told now. */
  public boolean mayRead(Relation relation) {
    try {
      check(Privilege.SELECT, relation);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** As {@link Permissions#readsTablesFrom}. */
  public OptionalLong readsTablesFrom(List<RelationId> relations) {
    identify();
    return isAdmin() ? OptionalLong.of(0) : permissions().readsTablesFrom(relations);
  }

  /** A check to run before each part of these relations' rows is sent, by one thread. */
  public Runnable guard(List<Relation> read) {
    return isAdmin() ? () -> {} : new Guard(read);
  }

  /** The name that the shards know a write by, which no other user's write can have. */
  public WriteId scoped(WriteId given) {
    identify();
    return isAdmin() && !given.producer().startsWith(WriteId.SCOPE_MARK)
        ? given
        : given.scopedTo(id());
  }

  /** Call before a change is sent, and {@link #noteChange} once it is made. */
  public void expectChange(AccessChange change) {
    if (change instanceof AccessChange.SetUser set && set.name().equals(name)) {
      nextVerifier = set.verifier();
    }
  }

  /** A session that changes its own user's password goes on. */
  public void noteChange(AccessChange change) {
    if (change instanceof AccessChange.SetUser set && set.name().equals(name)) {
      verifier = set.verifier().orElse(verifier);
    }
  }

  private boolean isAdmin() {
    lookUpName(false);
    return id == User.ADMIN.id();
  }

  private boolean isAsAtLogin(User user) {
    return user.has(Power.LOGIN)
        && user.dates().logsInFrom() == logsInFrom
        && (user.verifier().equals(verifier) || nextVerifier.equals(Optional.of(user.verifier())));
  }

  private User user(Catalog now) {
    lookUpName(false);
    return now.access()
        .user(id)
        .filter(user -> isAdmin() || isAsAtLogin(user))
        .orElseThrow(() ->
            new SqlException(
                ENDED,
                "terminating connection: user \"%s\" was dropped, may not log in, or has a new password"
                    .formatted(name)));
  }

  private final class Guard implements Runnable {
    private final List<Relation> read;

    /** Weak, since a subscription that is not read must not keep an old catalog. */
    private WeakReference<@Nullable Catalog> passed = new WeakReference<>(null);

    /** For each relation. A revoke and a new grant may both come between two checks. */
    private long[] lastGrants;

    Guard(List<Relation> read) {
      this.read = read;
      lastGrants =
          read.stream()
              .mapToLong(relation -> permissions().lastGrantOf(Privilege.SELECT, relation))
              .toArray();
    }

    @Override
    public void run() {
      if (!passed.refersTo(catalog.get())) {
        Permissions now = permissions();
        for (int place = 0; place < lastGrants.length; place++) {
          now.checkStillReads(read.get(place));
          now.checkHoldsSince(Privilege.SELECT, read.get(place), lastGrants[place]);
        }
        lastGrants =
            read.stream()
                .mapToLong(relation -> now.lastGrantOf(Privilege.SELECT, relation))
                .toArray();
        passed = new WeakReference<>(now.catalog());
      }
    }
  }
}
