package dev.dunlin.plan.access;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What one user may do under one catalog. Each check throws an error for the client. */
public final class Permissions {
  private final User user;
  private final Catalog catalog;

  /** {@code isLent} if the way to it leads through a view that is not the user's own. */
  private record Use(User reader, String relation, boolean isLent) {}

  public Permissions(User user, Catalog catalog) {
    this.user = user;
    this.catalog = catalog;
  }

  public static SqlException denied(String what) {
    return new SqlException(SqlState.PERMISSION_DENIED, "permission denied " + what);
  }

  public User user() {
    return user;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Whether it is told of a relation's columns and definition. */
  public boolean sees(Relation relation) {
    if (relation.kind() == Relation.Kind.INDEX) {
      return catalog.find(Index.indexedName(relation)).filter(this::sees).isPresent();
    }
    return owns(relation.name())
        || Stream.of(Privilege.values()).anyMatch(privilege -> holds(user, privilege, relation));
  }

  public void check(Privilege privilege, Relation relation) {
    checkMayUseSchemaOf(nameOf(relation));
    if (privilege == Privilege.SELECT) {
      checkRead(relation);
    } else if (!holds(user, privilege, relation)) {
      throw deniedFor(relation).withDetail("It takes the privilege " + privilege + ".");
    }
  }

  /** {@code what} is as in "to create a table". */
  public void check(Power power, String what) {
    if (!user.has(power)) {
      throw denied(what);
    }
  }

  public void checkMayCreate(String view) {
    if (!mayCreate(view)) {
      throw denied("for schema " + catalog.access().schemas().schemaOf(view));
    }
  }

  public boolean mayCreate(String view) {
    return catalog
        .access()
        .schemas()
        .holding(view)
        .map(schema -> schema.letsCreate(user))
        .orElse(user.has(Power.CREATE_VIEWS));
  }

  /** For a view that a statement names. */
  public void checkOwns(String view) {
    if (catalog.level().isAtLeast(Level.V8)) {
      checkMayUseSchemaOf(view);
    }
    checkOwnsDependent(view);
  }

  /** A cascade needs no right on the schema, as in PostgreSQL. */
  public void checkOwnsDependent(String view) {
    if (!owns(view)) {
      throw new SqlException(SqlState.PERMISSION_DENIED, "must be owner of " + view);
    }
  }

  /**
   * For rows that are still to be sent of a relation that an earlier catalog had. A dropped
   * relation's grants are gone, and one of them may have been revoked first.
   */
  public void checkStillReads(Relation was) {
    if (user.has(Power.READ_ALL)) {
      return;
    }
    checkRead(
        catalog
            .find(nameOf(was))
            .filter(now ->
                now.origin().equals(was.origin())
                    || was instanceof Relation.PlainView
                    || catalog.queryVersions(now).endOf(was.origin()).isPresent())
            .orElseThrow(Violations::dropped));
  }

  /**
   * The position of the newest grant by which it has a privilege, or -1 if it has none. This and
   * {@link #checkHoldsSince} are not for TRUNCATE.
   */
  public long lastGrantOf(Privilege privilege, Relation relation) {
    return holdingDates(privilege, relation).max().orElse(-1);
  }

  /**
   * Throws if every grant that it had by that position has been revoked since, even for a while.
   */
  public void checkHoldsSince(Privilege privilege, Relation relation, long position) {
    if (holdingDates(privilege, relation).noneMatch(date -> date <= position)) {
      throw deniedFor(relation)
          .withDetail("The privilege " + privilege + " was revoked meanwhile. Ask again.");
    }
  }

  private LongStream holdingDates(Privilege privilege, Relation relation) {
    boolean reads = privilege == Privilege.SELECT;
    if (reads && relation.kind() == Relation.Kind.FUNCTION) {
      // Anyone may call it, and nothing revokes that.
      return LongStream.of(0);
    }
    return LongStream.concat(
        grantDates(privilege, relation),
        user.has(reads ? Power.READ_ALL : Power.WRITE_ALL)
            ? LongStream.of(reads ? user.dates().readsAllFrom() : user.dates().writesAllFrom())
            : LongStream.empty());
  }

  private LongStream grantDates(Privilege privilege, Relation relation) {
    Access.Rights rights = catalog.access().rights(nameOf(relation));
    return user.grantees().stream()
        .filter(id -> rights.lets(id, privilege))
        .mapToLong(
            id -> Math.max(rights.dateOf(id, privilege), user.roles().since().getOrDefault(id, 0L)))
        .map(date -> Math.max(date, rights.openings().of(user.id())));
  }

  public OptionalLong firstReadableVersion(Relation relation) {
    return user.has(Power.READ_ALL)
        ? OptionalLong.of(0)
        : grantDates(Privilege.SELECT, relation).map(catalog.numbering()::versionOf).min();
  }

  /** The changes after a version tell of the rows at it, which may have been masked since. */
  public void checkMayLookBack(Relation relation, long version) {
    if (firstReadableVersion(relation).stream().noneMatch(first -> first <= version)) {
      throw new SqlException(
              SqlState.VERSION_TOO_OLD,
              "version %d is from before this user could read \"%s\""
                  .formatted(version, relation.name()))
          .withDetail("Subscribe again, and start from a snapshot.");
    }
  }

  /**
   * Only an administrator gives rows away. So whoever a view reaches must have the right to read
   * the inputs of its new query.
   */
  public void checkGivesNothingAway(Relation view) {
    long owner = catalog.access().rights(view.name()).owner();
    // A view is read with its owner's rights, so nobody in that role could read it or replace it.
    if (owner != user.id() && view.kind() != Relation.Kind.FUNCTION && !readsInputs(owner, view)) {
      throw denied("to replace " + view.name())
          .withDetail("The role that owns it may not read its inputs. Ask an administrator.");
    }
    for (String name : Readers.withAllNaming(Set.of(view.name()), catalog)) {
      Access.Rights rights = catalog.access().rights(name);
      if (rights.grants().keySet().stream()
              .anyMatch(id -> rights.letsRead(id) && !readsInputs(id, view))
          || catalog.connectors().all().stream().anyMatch(sink -> sink.uses(name))) {
        throw denied("to replace " + view.name())
            .withDetail(
                "It reaches a sink, or a user who may not read its inputs. Ask an administrator.");
      }
    }
  }

  /** The default privileges on a new view must give no rows away either. */
  public void checkDefaultsGiveNothingAway(Relation relation) {
    Access access = catalog.access();
    for (Policies.DefaultGrant grant :
        access.policies().defaultsFor(user, access.schemas().schemaOf(relation.name()))) {
      if (getsDefaultGrants(relation)
          && grant.privilege() == Privilege.SELECT
          && !readsInputs(grant.grantee(), relation)) {
        throw denied("to create " + relation.name())
            .withDetail(
                "A default privilege would give it to a user who may not read its inputs. Create it in another schema, or ask an administrator.");
      }
    }
  }

  /** For a new materialized view or index. The catalog must have no names of dropped ones. */
  public void checkHasRoomForView() {
    if (!user.has(Power.SUPERUSER)) {
      catalog
          .access()
          .policies()
          .limitsOn(user, Limit.MAX_VIEWS)
          .forEach(this::checkHasRoomForView);
    }
  }

  public static boolean getsDefaultGrants(Relation relation) {
    return relation.kind() != Relation.Kind.INDEX && relation.kind() != Relation.Kind.FUNCTION;
  }

  /** A name that has an owner and no relation is that of a view that is being built. */
  private void checkHasRoomForView(long role, long viewsMax) {
    Access access = catalog.access();
    long count =
        access.relationNames().stream()
            .filter(
                name -> access.user(access.rights(name).owner()).orElseThrow().isOrBelongsTo(role))
            .filter(name -> catalog.find(name).map(Relation.View.class::isInstance).orElse(true))
            .count();
    if (count >= viewsMax) {
      throw new SqlException(
              "53400",
              "role \"%s\" may have at most %d materialized views and indexes"
                  .formatted(access.user(role).orElseThrow().name(), viewsMax))
          .withDetail("Drop one, or ask an administrator to raise its max_views.");
    }
  }

  private boolean readsInputs(long id, Relation view) {
    Permissions other = new Permissions(catalog.access().user(id).orElse(User.ANYONE), catalog);
    return Readers.inputsOf(view).stream()
        .allMatch(input -> catalog.find(input.name()).filter(other::mayRead).isPresent());
  }

  public boolean mayRead(Relation relation) {
    try {
      checkRead(relation);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * Empty unless it may read every table that these relations are computed from. Otherwise it is
   * the version from which that is known, since an earlier query may have read other tables.
   */
  public OptionalLong readsTablesFrom(List<RelationId> relations) {
    if (user.has(Power.READ_ALL)) {
      return OptionalLong.of(0);
    }
    long from = 0;
    Set<RelationId> seen = new HashSet<>(relations);
    Deque<RelationId> waiting = new ArrayDeque<>(seen);
    while (!waiting.isEmpty()) {
      RelationId id = waiting.remove();
      Relation relation =
          catalog
              .find(id)
              .or(() -> catalog.findByOrigin(id))
              .or(() -> catalog.successorOf(id))
              .orElse(null);
      if (relation instanceof Relation.View view) {
        Rels.relations(view.query()).stream().filter(seen::add).forEach(waiting::add);
        from = Math.max(from, catalog.queryVersions(view).live().firstVersion());
      } else if (relation != null && holds(Privilege.SELECT, relation)) {
        from = Math.max(from, grantDates(Privilege.SELECT, relation).min().orElse(0));
      } else {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(catalog.numbering().versionOf(from));
  }

  private boolean owns(String relation) {
    // An index belongs to the owner of what it is on.
    String owned =
        catalog
            .find(relation)
            .filter(found -> found.kind() == Relation.Kind.INDEX)
            .map(Index::indexedName)
            .orElse(relation);
    return user.has(Power.SUPERUSER) || user.isOrBelongsTo(catalog.access().rights(owned).owner());
  }

  /**
   * A view goes on computing after its owner has lost an input, so that is checked on each read.
   */
  private void checkRead(Relation relation) {
    if (relation.kind() == Relation.Kind.INDEX) {
      throw Index.notReadable(relation);
    }
    if (!holds(user, Privilege.SELECT, relation)) {
      throw deniedFor(relation).withDetail("It takes the privilege SELECT.");
    }
    if (!user.has(Power.READ_ALL) && !mayReadThrough(relation, false)) {
      throw deniedFor(relation)
          .withDetail(
              "It rests on a relation that the owner of a view or function may no longer read.");
    }
  }

  /**
   * Whether each input is open to its reader, at any depth. A view reads with its owner's rights,
   * and a function with its caller's. Where those are lent, the function's owner needs them too,
   * since she chooses what it reads. Throws if an input is gone.
   */
  boolean mayReadThrough(Relation top, boolean isTopLent) {
    boolean followsAll = catalog.level().isAtLeast(Level.V8);
    Use first = new Use(user, nameOf(top), isTopLent);
    Set<Use> seen = new HashSet<>(List.of(first));
    Deque<Use> waiting = new ArrayDeque<>(seen);
    while (!waiting.isEmpty()) {
      Use use = waiting.remove();
      Relation relation =
          use.equals(first)
              ? catalog.find(top.id()).orElse(top)
              : catalog.find(use.relation()).orElseThrow(Violations::dropped);
      if (!use.equals(first) && !holds(use.reader(), Privilege.SELECT, relation)) {
        return false;
      }
      if (!followsAll && use.reader().has(Power.READ_ALL)) {
        continue;
      }
      User owner =
          catalog
              .access()
              .user(catalog.access().rights(use.relation()).owner())
              .orElse(User.ANYONE);
      boolean isFunction = relation.kind() == Relation.Kind.FUNCTION;
      boolean isLent = use.isLent() || (!isFunction && owner.id() != user.id());
      List<User> readers =
          isFunction && isLent && followsAll
              ? List.of(use.reader(), owner)
              : List.of(isFunction ? use.reader() : owner);
      for (Relation.PlainView.Input input : Readers.inputsOf(relation)) {
        readers.stream()
            .map(reader -> new Use(reader, input.name(), isLent))
            .filter(seen::add)
            .forEach(waiting::add);
      }
    }
    return true;
  }

  public boolean holds(Privilege privilege, Relation relation) {
    return holds(user, privilege, relation);
  }

  private boolean holds(User holder, Privilege privilege, Relation relation) {
    return catalog.access().schemas().letUse(holder, nameOf(relation))
        && isGranted(holder, privilege, relation);
  }

  /** Whether or not it may use the schema. */
  public boolean isGranted(Privilege privilege, Relation relation) {
    return isGranted(user, privilege, relation);
  }

  private boolean isGranted(User holder, Privilege privilege, Relation relation) {
    Access.Rights rights = catalog.access().rights(nameOf(relation));
    boolean writesAll =
        privilege != Privilege.TRUNCATE
            && relation instanceof Relation.Table
            && holder.has(Power.WRITE_ALL);
    return holder.has(Power.SUPERUSER)
        || (privilege == Privilege.SELECT && relation.kind() == Relation.Kind.FUNCTION)
        || (privilege == Privilege.SELECT ? holder.has(Power.READ_ALL) : writesAll)
        || rights.lets(holder.id(), privilege)
        || rights.lets(Access.PUBLIC, privilege)
        || holder.roles().since().keySet().stream().anyMatch(role -> rights.lets(role, privilege));
  }

  public void checkMayUseSchemaOf(String relation) {
    Schemas schemas = catalog.access().schemas();
    if (!schemas.letUse(user, relation)) {
      throw denied("for schema " + schemas.schemaOf(relation));
    }
  }

  /** A statement that is under way may know it by an earlier name. */
  private String nameOf(Relation relation) {
    return catalog.findByOrigin(relation.origin()).orElse(relation).name();
  }

  private static SqlException deniedFor(Relation relation) {
    return denied("for " + relation.kind().words() + " " + relation.name());
  }
}
