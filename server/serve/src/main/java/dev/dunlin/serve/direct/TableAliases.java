package dev.dunlin.serve.direct;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;

/**
 * The ids of tables for clients that know no {@linkplain RelationStamps stamps}. Such a client
 * sends back only the id that it was told. So it is told a negative one, a hash of the cluster, the
 * table's number and its first version, which a lost history does not share.
 */
final class TableAliases {
  private TableAliases() {}

  static boolean isAlias(RelationId id) {
    return id.number() < 0;
  }

  static RelationId of(Relation table, long cluster, Catalog catalog) {
    long place = Hashing.combine(cluster, table.origin().number());
    long hash = Hashing.combine(place, RelationStamps.firstVersion(table, catalog));
    return new RelationId(Long.hashCode(hash) | Integer.MIN_VALUE);
  }

  /** Empty also if two tables have it. */
  static Optional<Relation> find(RelationId alias, long cluster, Catalog catalog) {
    List<Relation> found =
        catalog.committed().relations().stream()
            .filter(table ->
                table instanceof Relation.Table && of(table, cluster, catalog).equals(alias))
            .toList();
    return found.size() == 1 ? Optional.of(found.getFirst()) : Optional.empty();
  }
}
