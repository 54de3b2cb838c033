package dev.dunlin.plan.access;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * A grant is of no use while the <em>way</em> to its relation is shut: while the user may not use
 * the schema, or an owner beneath may not read an input. The changes from that time must stay
 * hidden. Many statements can open a way, so this compares two catalogs and looks at no statement.
 */
public final class OpenedRelations {
  private OpenedRelations() {}

  private record Way(
      Optional<Schema> schema, long owner, boolean servesOwner, boolean servesOthers) {
    static Way to(Relation relation, Catalog catalog) {
      Access access = catalog.access();
      long id = access.rights(relation.name()).owner();
      Permissions owner = new Permissions(access.user(id).orElse(User.ANYONE), catalog);
      boolean servesOthers = serves(owner, relation, true);
      return new Way(
          access.schemas().holding(relation.name()),
          id,
          servesOthers || serves(owner, relation, false),
          servesOthers);
    }

    private static boolean serves(Permissions owner, Relation relation, boolean isLent) {
      try {
        return owner.mayReadThrough(relation, isLent);
      } catch (SqlException _) {
        return false;
      }
    }

    boolean isOpenTo(User user) {
      return schema.map(found -> found.letsUse(user)).orElse(true)
          && (user.has(Power.READ_ALL) || (user.id() == owner ? servesOwner : servesOthers));
    }
  }

  /** The rights after a change, with its position for each user to whom it has opened a way. */
  public static Access dated(Catalog before, Catalog after, long version) {
    Access access = after.access();
    boolean hasSameUsers = before.access().users().equals(access.users());
    SortedMap<String, Openings> changed = new TreeMap<>();
    for (String name : touched(before, after).stream().filter(access::hasRightsOn).toList()) {
      Relation relation = after.find(name).orElse(null);
      if (relation == null) {
        continue;
      }
      Way was =
          before
              .findByOrigin(relation.origin())
              .or(() -> before.find(name))
              .map(earlier -> Way.to(earlier, before))
              .orElse(null);
      if (was == null || was.isOpenTo(User.ANYONE)) {
        continue;
      }
      Way now = Way.to(relation, after);
      if (hasSameUsers && now.equals(was)) {
        continue;
      }
      Access.Rights rights = access.rights(name);
      changed.put(
          name,
          openings(
              holders(rights, access),
              user ->
                  now.isOpenTo(user)
                          && !was.isOpenTo(before.access().user(user.id()).orElse(User.ANYONE))
                      ? version
                      : rights.openings().of(user.id())));
    }
    return changed.isEmpty() ? access : access.withOpenings(changed);
  }

  /** The names of the relations for which some check of rights may now end otherwise. */
  public static Set<String> touched(Catalog before, Catalog after) {
    Access access = after.access();
    if (!before.access().users().equals(access.users())
        || !before.access().schemas().equals(access.schemas())
        || before.level() != after.level()) {
      return after.relations().stream().map(Relation::name).collect(Collectors.toSet());
    }
    Set<String> names = access.withOtherRightsThanIn(before.access());
    CatalogChange change = after.changeSince(before);
    Lists.concat(change.gone(), change.come()).forEach(relation -> names.add(relation.name()));
    List<RelationId> ids =
        names.stream().flatMap(name -> after.find(name).stream()).map(Relation::id).toList();
    after.possibleReaders(names, ids).forEach(reader -> names.add(reader.name()));
    return names;
  }

  /** The others need a new grant, which has its own date. */
  private static List<User> holders(Access.Rights rights, Access access) {
    return rights.grants().containsKey(Access.PUBLIC)
        ? access.users()
        : access.users().stream()
            .filter(user ->
                user.isOrBelongsTo(rights.owner())
                    || user.ids().stream().anyMatch(id -> !rights.of(id).isEmpty()))
            .toList();
  }

  private static Openings openings(List<User> users, ToLongFunction<User> position) {
    long ofAnyone = position.applyAsLong(User.ANYONE);
    SortedMap<Long, Long> byUser = new TreeMap<>();
    if (ofAnyone != 0) {
      byUser.put(Access.PUBLIC, ofAnyone);
    }
    for (User user : users) {
      long own = position.applyAsLong(user);
      if (own != ofAnyone) {
        byUser.put(user.id(), own);
      }
    }
    return new Openings(byUser);
  }
}
