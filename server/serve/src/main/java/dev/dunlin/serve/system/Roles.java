package dev.dunlin.serve.system;

import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Schema;
import dev.dunlin.plan.access.User;
import dev.dunlin.sql.inspect.SystemCatalog.Reference;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The roles of PostgreSQL's catalog, and what they own. A dump is told of the users that its author
 * may see. One more role stands for all other owners, and for every owner outside a dump.
 */
record Roles(PostgresCatalog of) {
  private static final Reference UNNAMED = new Reference(Describing.OWNER_OID, Describing.OWNER);
  private static final long FIRST_OID = 1 << 29;

  List<Reference> all() {
    Stream<User> users = of.dump().isEmpty() ? Stream.empty() : access().users().stream();
    return Stream.concat(Stream.of(UNNAMED), users.filter(this::isShown).map(Roles::role)).toList();
  }

  Optional<User> user(long oid) {
    return oid < FIRST_OID || of.dump().isEmpty()
        ? Optional.empty()
        : access().user(oid - FIRST_OID).filter(this::isShown);
  }

  Reference withOid(long oid) {
    return user(oid).map(Roles::role).orElse(UNNAMED);
  }

  Reference ownerOfDatabase() {
    return withId(User.ADMIN.id());
  }

  Reference ownerOfRelation(String name) {
    return withId(access().rights(name).owner());
  }

  Reference ownerOfSchema(String name) {
    Schema schema = access().schemas().byName().get(name);
    return schema == null ? ownerOfDatabase() : withId(schema.owner());
  }

  private Reference withId(long id) {
    return withOid(FIRST_OID + id);
  }

  private boolean isShown(User user) {
    return user.id() == User.ADMIN.id()
        || access()
            .user(of.session().names().userId())
            .filter(reader -> new AccessTables(reader, of.catalog()).isShown(user.id()))
            .isPresent();
  }

  private static Reference role(User user) {
    return new Reference(FIRST_OID + user.id(), user.name());
  }

  private Access access() {
    return of.withIndexes().access();
  }
}
