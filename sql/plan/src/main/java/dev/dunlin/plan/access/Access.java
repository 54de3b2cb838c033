package dev.dunlin.plan.access;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The users, and who owns and may use each relation, at one position. Immutable. */
public final class Access {
  public static final Access NONE = new Access(new TreeMap<>(), new TreeMap<>(), 0);

  /** In place of a user's id, for a grant to all users. */
  public static final long PUBLIC = -1;

  /** One relation's owner, and its privileges by user id. */
  public record Rights(long owner, SortedMap<Long, Set<Privilege>> grants) {
    static final Rights NONE = new Rights(User.ADMIN.id(), Collections.emptySortedMap());

    Set<Privilege> of(long user) {
      return grants.getOrDefault(user, Set.of());
    }

    Rights with(long user, Set<Privilege> privileges) {
      SortedMap<Long, Set<Privilege>> next = new TreeMap<>(grants);
      next.put(user, privileges);
      next.values().removeIf(Set::isEmpty);
      return new Rights(owner, Collections.unmodifiableSortedMap(next));
    }
  }

  private final SortedMap<Long, User> users;

  /** By name, which a view keeps when it is replaced, and has before it is built. */
  private final SortedMap<String, Rights> relations;

  private final long lastId;

  private Access(SortedMap<Long, User> users, SortedMap<String, Rights> relations, long lastId) {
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

  public Rights rights(String relation) {
    return relations.getOrDefault(relation, Rights.NONE);
  }

  /** With a new relation, on which nothing is granted. */
  public Access owned(String relation, long owner) {
    Rights fresh = new Rights(owner, Collections.emptySortedMap());
    return fresh.equals(rights(relation)) ? this : withRights(List.of(relation), _ -> fresh);
  }

  /** Without the rights on relations that are gone. */
  public Access keeping(Predicate<String> exists) {
    List<String> gone = relations.keySet().stream().filter(exists.negate()).toList();
    return gone.isEmpty() ? this : withRights(gone, _ -> Rights.NONE);
  }

  /** The relations that have an owner other than {@link User#ADMIN}, or a grant. */
  List<String> relationNames() {
    return List.copyOf(relations.keySet());
  }

  long nextId() {
    return lastId + 1;
  }

  Access with(User user) {
    SortedMap<Long, User> next = new TreeMap<>(users);
    next.put(user.id(), user);
    return new Access(next, relations, Math.max(lastId, user.id()));
  }

  Access without(User user) {
    SortedMap<Long, User> next = new TreeMap<>(users);
    next.remove(user.id());
    return new Access(next, relations, lastId)
        .withRights(relationNames(), rights -> rights.with(user.id(), Set.of()));
  }

  Access withRights(List<String> names, UnaryOperator<Rights> change) {
    SortedMap<String, Rights> next = new TreeMap<>(relations);
    names.forEach(name -> next.put(name, change.apply(rights(name))));
    next.values().removeIf(Rights.NONE::equals);
    return new Access(users, next, lastId);
  }

  public void write(WireWriter out) {
    out.writeMap(users, Access::writeId, User::write)
        .writeMap(
            relations,
            (name, to) -> to.writeString(name),
            (rights, to) ->
                to.writeLong(rights.owner())
                    .writeMap(rights.grants(), Access::writeId, EnumSets::write))
        .writeLong(lastId);
  }

  public static Access read(WireReader in) {
    return new Access(
        new TreeMap<>(in.readMap(WireReader::readLong, User::read)),
        new TreeMap<>(in.readMap(WireReader::readString, Access::readRights)),
        in.readLong());
  }

  private static void writeId(Long id, WireWriter out) {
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
