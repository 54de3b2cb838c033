package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Privilege;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A place where a stored plan has no {@link RowMask} only because its author may read some tables.
 * The plan must not run once she may not, or which of its rows fail would tell her what she is no
 * longer to see.
 *
 * @param author the view whose text has the place. Its owner is the one who counts
 * @param tables their names
 */
public record UnmaskedRead(String author, List<String> tables) {
  /** For the tables that these relations are computed from. */
  public static UnmaskedRead of(String author, List<RelationId> relations, Catalog catalog) {
    Set<String> tables = new TreeSet<>();
    Set<RelationId> seen = new HashSet<>(relations);
    Deque<RelationId> waiting = new ArrayDeque<>(seen);
    while (!waiting.isEmpty()) {
      Relation relation = catalog.find(waiting.remove()).orElseThrow(Violations::dropped);
      if (relation instanceof Relation.View view) {
        Rels.relations(view.query()).stream().filter(seen::add).forEach(waiting::add);
      } else {
        tables.add(relation.name());
      }
    }
    return new UnmaskedRead(author, List.copyOf(tables));
  }

  /** Whether a view has to be bound again. */
  public static boolean lacksMask(Relation.View view, Catalog catalog) {
    return !view.text().unmasked().isEmpty()
        && view.text().unmasked().stream().anyMatch(read -> !read.isAllowed(catalog));
  }

  public boolean isAllowed(Catalog catalog) {
    Access access = catalog.access();
    return access
        .user(access.rights(author).owner())
        .map(owner -> new Permissions(owner, catalog))
        .filter(owner ->
            tables.stream()
                .flatMap(name -> catalog.find(name).stream())
                .allMatch(table -> owner.holds(Privilege.SELECT, table)))
        .isPresent();
  }

  void write(WireWriter out) {
    out.writeString(author).writeList(tables, (name, to) -> to.writeString(name));
  }

  static UnmaskedRead read(WireReader in) {
    return new UnmaskedRead(in.readString(), in.readList(WireReader::readString));
  }
}
