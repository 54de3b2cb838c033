package dev.dunlin.plan.legacy;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Permissions;
import java.util.List;

/**
 * A view goes on computing while its owner may not read its inputs. Its changes from that time must
 * stay hidden once it can be read again, whether by a grant, a new owner or a replace. This is the
 * rule of levels 6 and 7. {@code OpenedRelations} has that of later ones.
 */
public final class ReopenedViews {
  private ReopenedViews() {}

  /** The rights after a change, by which each view that it has reopened is read from then on. */
  public static Access dated(Catalog before, Catalog after, long version) {
    List<String> reopened =
        before.access().relationNames().stream()
            .filter(name -> isClosed(name, before))
            .map(name ->
                after
                    .findByOrigin(before.find(name).orElseThrow().origin())
                    .map(Relation::name)
                    .orElse(name))
            .filter(name -> after.find(name).isPresent() && !isClosed(name, after))
            .toList();
    return reopened.isEmpty() ? after.access() : after.access().readableFrom(reopened, version);
  }

  private static boolean isClosed(String name, Catalog catalog) {
    return catalog.find(name).orElse(null) instanceof Relation.View view
        && catalog
            .access()
            .user(catalog.access().rights(name).owner())
            .filter(owner -> !new Permissions(owner, catalog).mayRead(view))
            .isPresent();
  }
}
