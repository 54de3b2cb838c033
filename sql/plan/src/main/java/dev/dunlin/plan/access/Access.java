package dev.dunlin.plan.access;

import dev.dunlin.core.HashTrie;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The users, who owns and may use each schema and relation, and the comments on those, at one
 * position. Immutable.
 */
public final class Access {
  public static final Access NONE =
      new Access(
          new TreeMap<>(),
          new HashTrie<>(),
          0,
          new TreeSet<>(),
          Schemas.NONE,
          Comments.NONE,
          Policies.NONE);

  /** In place of a user's id, for a grant to all users. */
  public static final long PUBLIC = -1;

  /** Set in the stored last id if the schemas and comments follow, which format 6 did not have. */
  private static final long HAS_SCHEMAS = 1L << 62;

  /** The same for the relations' {@link Openings}, which format 7 did not have. */
  private static final long HAS_OPENINGS = 1L << 61;

  /**
   * The same for the users' {@link Roles} and the {@link Policies}, which format 8 did not have.
   */
  private static final long HAS_ROLES = 1L << 60;

  /** A privilege that a user, or {@link #PUBLIC}, has on a relation. */
  public record Holding(long user, Privilege privilege) {}

  /**
   * One relation's owner, and its privileges by user id.
   *
   * @param readsFrom by user id, the position at which it was given the right to read. That is not
   *     known for the first owner, or for a grant of format 5 or earlier
   * @param writesFrom the same for the other privileges. It is not stored, since it is only for
   *     uploads that are under way, and those end with their node
   */
  public record Rights(
      long owner,
      SortedMap<Long, Set<Privilege>> grants,
      SortedMap<Long, Long> readsFrom,
      Map<Holding, Long> writesFrom,
      Openings openings) {
    static final Rights NONE = new Rights(User.ADMIN.id(), Collections.emptySortedMap());

    public Rights {
      // Any later grant has a later date of its own.
      if (owner == User.ADMIN.id() && grants.isEmpty()) {
        openings = Openings.NONE;
      }
    }

    public Rights(long owner, SortedMap<Long, Set<Privilege>> grants) {
      this(owner, grants, Collections.emptySortedMap(), Map.of(), Openings.NONE);
    }

    boolean lets(long user, Privilege privilege) {
      return user == owner || of(user).contains(privilege);
    }

    boolean letsRead(long user) {
      return lets(user, Privilege.SELECT);
    }

    /** The position at which it was given a privilege that it has, or 0 if that is not known. */
    long dateOf(long user, Privilege privilege) {
      return privilege == Privilege.SELECT
          ? readsFrom.getOrDefault(user, 0L)
          : writesFrom.getOrDefault(new Holding(user, privilege), 0L);
    }

    /** These rights, with this position for each that the earlier ones did not have. */
    Rights dated(Rights before, long version) {
      SortedMap<Long, Long> next = new TreeMap<>(readsFrom);
      Stream.concat(Stream.of(owner), grants.keySet().stream())
          .filter(user -> !before.letsRead(user))
          .forEach(user -> next.put(user, version));
      next.keySet().removeIf(user -> user == User.ADMIN.id() || !letsRead(user));
      return new Rights(
          owner,
          grants,
          Collections.unmodifiableSortedMap(next),
          datedWrites(before, version),
          openings);
    }

    private Map<Holding, Long> datedWrites(Rights before, long version) {
      Map<Holding, Long> next = new HashMap<>();
      grants.forEach((user, privileges) -> {
        for (Privilege privilege : privileges) {
          if (privilege != Privilege.SELECT) {
            next.put(
                new Holding(user, privilege),
                before.lets(user, privilege) ? dateOf(user, privilege) : version);
          }
        }
      });
      return Collections.unmodifiableMap(next);
    }

    Set<Privilege> of(long user) {
      return grants.getOrDefault(user, Set.of());
    }

    Rights with(long user, Set<Privilege> privileges) {
      SortedMap<Long, Set<Privilege>> next = new TreeMap<>(grants);
      next.put(user, privileges);
      next.values().removeIf(Set::isEmpty);
      return new Rights(
          owner, Collections.unmodifiableSortedMap(next), readsFrom, writesFrom, openings);
    }

    Rights with(Openings others) {
      return new Rights(owner, grants, readsFrom, writesFrom, others);
    }
  }

  private final SortedMap<Long, User> users;

  /** By name, which a view keeps when it is replaced, and has before it is built. */
  private final HashTrie<String, Rights> relations;

  private final long lastId;

  /** With no credentials, a name that is nobody's has all rights. These must not get them. */
  private final SortedSet<String> droppedNames;

  private final Schemas schemas;
  private final Comments comments;
  private final Policies policies;

  private Access(
      SortedMap<Long, User> users,
      HashTrie<String, Rights> relations,
      long lastId,
      SortedSet<String> droppedNames,
      Schemas schemas,
      Comments comments,
      Policies policies) {
    this.policies = policies;
    this.schemas = schemas;
    this.comments = comments;
    this.droppedNames = droppedNames;
    this.users = users;
    this.relations = relations;
    this.lastId = lastId;
  }

  /** With {@link User#ADMIN} first. */
  public List<User> users() {
    return Stream.concat(Stream.of(User.ADMIN), users.values().stream()).toList();
  }

  public Optional<User> user(long id) {
    return id == User.ADMIN.id() ? Optional.of(User.ADMIN) : Optional.ofNullable(users.get(id));
  }

  public Optional<User> user(String name) {
    return users().stream().filter(user -> user.name().equals(name)).findFirst();
  }

  /** Whether there is any but {@link User#ADMIN}. */
  public boolean hasUsers() {
    return !users.isEmpty();
  }

  public Schemas schemas() {
    return schemas;
  }

  public Comments comments() {
    return comments;
  }

  public Policies policies() {
    return policies;
  }

  Access with(Policies others) {
    return new Access(users, relations, lastId, droppedNames, schemas, comments, others);
  }

  /** With all that the users inherit, after a change at this position. */
  Access resolved(long version) {
    SortedMap<Long, User> next = new TreeMap<>(users);
    next.replaceAll((_, user) ->
        user.roles().equals(Roles.NONE) ? user : user.with(user.roles().resolved(this, version)));
    return new Access(next, relations, lastId, droppedNames, schemas, comments, policies);
  }

  /** With what is granted by default on a table or view that this user has just created. */
  public Access withDefaultGrants(String relation, long creator) {
    Access next = this;
    for (Policies.DefaultGrant grant :
        policies.defaultsFor(user(creator).orElseThrow(), schemas.schemaOf(relation))) {
      next =
          next.withRights(
              List.of(relation),
              rights ->
                  rights.with(
                      grant.grantee(),
                      EnumSets.changed(
                          rights.of(grant.grantee()), Set.of(grant.privilege()), Set.of())));
    }
    return next;
  }

  Access with(Schemas others) {
    return new Access(users, relations, lastId, droppedNames, others, comments, policies);
  }

  Access with(Comments others) {
    return new Access(users, relations, lastId, droppedNames, schemas, others, policies);
  }

  public Rights rights(String relation) {
    return relations.getOrDefault(relation, Rights.NONE);
  }

  /** With a new relation, on which nothing is granted. */
  public Access owned(String relation, long owner) {
    Rights fresh = new Rights(owner, Collections.emptySortedMap());
    return fresh.equals(rights(relation)) ? this : withRights(List.of(relation), _ -> fresh);
  }

  /** A relation keeps its owner and its grants under a new name. */
  public Access renamed(String from, String to) {
    return withRights(List.of(from), _ -> Rights.NONE)
        .withRights(List.of(to), _ -> rights(from))
        .with(comments.renamed(from, to))
        .with(policies.renamed(from, to));
  }

  /** Without the rights on relations that are gone. */
  public Access keeping(Predicate<String> exists) {
    return keeping(exists, relations.keySet());
  }

  /** The same, if no relation with rights is gone but some of the {@code suspects}. */
  public Access keeping(Predicate<String> exists, Collection<String> suspects) {
    List<String> gone = suspects.stream().filter(exists.negate()).toList();
    Comments left = comments.keeping(exists);
    Policies kept = policies.keeping(exists);
    return gone.isEmpty() && left.equals(comments) && kept.equals(policies)
        ? this
        : withRights(gone, _ -> Rights.NONE).with(left).with(kept);
  }

  /** The relations that have an owner other than {@link User#ADMIN}, or a grant. */
  public List<String> relationNames() {
    return relations.keySet().stream().sorted().toList();
  }

  public boolean hasRightsOn(String relation) {
    return relations.containsKey(relation);
  }

  /** The names of the relations whose rights differ. */
  public Set<String> withOtherRightsThanIn(Access other) {
    Set<String> names = relations.changedSince(other.relations);
    names.removeIf(name -> Objects.equals(relations.get(name), other.relations.get(name)));
    return names;
  }

  /** With the position of a change, for each reader and power that it has added. */
  Access dated(Access before, long version) {
    HashTrie<String, Rights> next = relations;
    for (Map.Entry<String, Rights> own : relations.entrySet()) {
      Rights was = before.rights(own.getKey());
      Rights dated =
          own.getValue().equals(was) ? own.getValue() : own.getValue().dated(was, version);
      if (dated.equals(Rights.NONE) || !dated.equals(own.getValue())) {
        next = with(next, own.getKey(), dated);
      }
    }
    SortedMap<Long, User> datedUsers = new TreeMap<>(users);
    datedUsers.replaceAll((id, user) -> user.dated(before.user(id).orElse(user), version));
    return new Access(datedUsers, next, lastId, droppedNames, schemas, comments, policies);
  }

  /** Without the positions of grants, which mean nothing in another cluster. */
  public Access undated() {
    SortedMap<Long, User> plainUsers = new TreeMap<>(users);
    plainUsers.replaceAll((_, user) -> user.with(User.Dates.NONE).with(user.roles().undated()));
    return new Access(plainUsers, relations, lastId, droppedNames, schemas, comments, policies)
        .withRights(relationNames(), rights -> new Rights(rights.owner(), rights.grants()));
  }

  /** With this position for all who may read some relations. */
  public Access readableFrom(List<String> names, long version) {
    return withRights(names, rights -> rights.dated(Rights.NONE, version));
  }

  Access withOpenings(Map<String, Openings> byRelation) {
    HashTrie<String, Rights> next = relations;
    for (Map.Entry<String, Openings> opened : byRelation.entrySet()) {
      next = next.with(opened.getKey(), rights(opened.getKey()).with(opened.getValue()));
    }
    return new Access(users, next, lastId, droppedNames, schemas, comments, policies);
  }

  /** Whether a user of this name has been dropped. Another may have it by now. */
  public boolean wasDropped(String name) {
    return droppedNames.contains(name);
  }

  Access rememberingDropped(String name) {
    SortedSet<String> more = new TreeSet<>(droppedNames);
    more.add(name);
    return new Access(users, relations, lastId, more, schemas, comments, policies);
  }

  /** As a catalog snapshot of format 5 has it. */
  public Access forgettingDropped() {
    return new Access(users, relations, lastId, new TreeSet<>(), schemas, comments, policies);
  }

  long nextId() {
    return lastId + 1;
  }

  Access with(User user) {
    SortedMap<Long, User> next = new TreeMap<>(users);
    next.put(user.id(), user);
    return new Access(
        next, relations, Math.max(lastId, user.id()), droppedNames, schemas, comments, policies);
  }

  Access without(User user) {
    SortedMap<Long, User> next = new TreeMap<>(users);
    next.remove(user.id());
    return new Access(next, relations, lastId, droppedNames, schemas, comments, policies)
        .with(policies.without(user.id()))
        .withRights(relationNames(), rights -> rights.with(user.id(), Set.of()));
  }

  Access withRights(List<String> names, UnaryOperator<Rights> change) {
    HashTrie<String, Rights> next = relations;
    for (String name : names) {
      next = with(next, name, change.apply(rights(name)));
    }
    return new Access(users, next, lastId, droppedNames, schemas, comments, policies);
  }

  private static HashTrie<String, Rights> with(
      HashTrie<String, Rights> all, String name, Rights rights) {
    return rights.equals(Rights.NONE) ? all.without(name) : all.with(name, rights);
  }

  /**
   * A negative last id says that the readers' positions, the dropped names and the users' dates
   * follow, which format 5 did not have.
   */
  public void write(WireWriter out) {
    SortedMap<String, SortedMap<Long, Long>> dates = new TreeMap<>();
    relations.forEach((name, rights) -> dates.put(name, rights.readsFrom()));
    dates.values().removeIf(Map::isEmpty);
    boolean hasSchemas = !schemas.equals(Schemas.NONE) || !comments.texts().isEmpty();
    SortedMap<String, Openings> openings = new TreeMap<>();
    relations.forEach((name, rights) -> openings.put(name, rights.openings()));
    openings.values().removeIf(Openings.NONE::equals);
    boolean hasRoles =
        !policies.equals(Policies.NONE)
            || !users.values().stream().map(User::roles).allMatch(Roles.NONE::equals);
    long flags =
        (hasSchemas ? HAS_SCHEMAS : 0)
            | (openings.isEmpty() ? 0 : HAS_OPENINGS)
            | (hasRoles ? HAS_ROLES : 0);
    boolean isAsInFormat5 =
        flags == 0
            && dates.isEmpty()
            && droppedNames.isEmpty()
            && users.values().stream().map(User::dates).allMatch(User.Dates::storesNothing);
    out.writeMap(users, Access::writeId, User::write)
        .writeMap(
            new TreeMap<>(relations),
            (name, to) -> to.writeString(name),
            (rights, to) ->
                to.writeLong(rights.owner())
                    .writeMap(rights.grants(), Access::writeId, EnumSets::write))
        .writeLong(isAsInFormat5 ? lastId : ~(lastId | flags));
    if (!isAsInFormat5) {
      out.writeMap(
          dates,
          (name, to) -> to.writeString(name),
          (byUser, to) -> to.writeMap(byUser, Access::writeId, Access::writeId));
      out.writeList(droppedNames, (name, to) -> to.writeString(name));
      for (User user : users.values()) {
        out.writeLong(user.dates().logsInFrom()).writeLong(user.dates().readsAllFrom());
      }
    }
    if (hasSchemas) {
      schemas.write(out);
      comments.write(out);
    }
    if (!openings.isEmpty()) {
      out.writeMap(openings, (name, to) -> to.writeString(name), Openings::write);
    }
    if (hasRoles) {
      users.values().forEach(user -> user.roles().write(out));
      policies.write(out);
    }
  }

  public static Access read(WireReader in) {
    SortedMap<Long, User> users = new TreeMap<>(in.readMap(WireReader::readLong, User::read));
    SortedMap<String, Rights> relations =
        new TreeMap<>(in.readMap(WireReader::readString, Access::readRights));
    long lastId = in.readLong();
    SortedSet<String> droppedNames = new TreeSet<>();
    if (lastId < 0) {
      in.readMap(
              WireReader::readString,
              from -> from.readMap(WireReader::readLong, WireReader::readLong))
          .forEach((name, dates) ->
              relations.computeIfPresent(
                  name,
                  (_, rights) ->
                      new Rights(
                          rights.owner(),
                          rights.grants(),
                          Collections.unmodifiableSortedMap(new TreeMap<>(dates)),
                          Map.of(),
                          Openings.NONE)));
      droppedNames.addAll(in.readList(WireReader::readString));
      users.replaceAll((_, user) -> user.with(new User.Dates(in.readLong(), in.readLong(), 0)));
    }
    long flagged = lastId < 0 ? ~lastId : lastId;
    boolean hasSchemas = (flagged & HAS_SCHEMAS) != 0;
    Schemas schemas = hasSchemas ? Schemas.read(in) : Schemas.NONE;
    Comments comments = hasSchemas ? Comments.read(in) : Comments.NONE;
    if ((flagged & HAS_OPENINGS) != 0) {
      in.readMap(WireReader::readString, Openings::read)
          .forEach((name, openings) ->
              relations.computeIfPresent(name, (_, rights) -> rights.with(openings)));
    }
    Policies policies = Policies.NONE;
    if ((flagged & HAS_ROLES) != 0) {
      users.replaceAll((_, user) -> user.with(Roles.read(in)));
      policies = Policies.read(in);
    }
    return new Access(
        users,
        HashTrie.copyOf(relations),
        flagged & ~(HAS_SCHEMAS | HAS_OPENINGS | HAS_ROLES),
        droppedNames,
        schemas,
        comments,
        policies);
  }

  static void writeId(Long id, WireWriter out) {
    out.writeLong(id);
  }

  private static Rights readRights(WireReader in) {
    return new Rights(
        in.readLong(),
        Collections.unmodifiableSortedMap(
            new TreeMap<>(
                in.readMap(WireReader::readLong, from -> EnumSets.read(Privilege.class, from)))));
  }
}
