package dev.dunlin.serve.session;

import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds what a user must go on being allowed to read, while a relation's rows are sent to her. */
final class GuardedRelations {
  private GuardedRelations() {}

  /**
   * The relation, and what she reads by her own rights through plain views and functions. Their
   * saved texts may tell of other inputs: after a replace, or if hers is still a draft.
   */
  static List<Relation> of(Relation top, User user, Catalog boundBy) {
    List<Relation> found = new ArrayList<>(List.of(top));
    Set<String> seen = new HashSet<>();
    for (int place = 0; place < found.size(); place++) {
      Relation relation = found.get(place);
      boolean readsAsUser =
          relation.kind() == Relation.Kind.FUNCTION
              || boundBy.access().rights(relation.name()).owner() == user.id();
      if (DraftCatalog.isDraft(relation.id())
          ? readsAsUser || user.has(Power.READ_ALL)
          : readsAsUser && relation instanceof Relation.PlainView) {
        Readers.inputsOf(relation).stream()
            .filter(input -> seen.add(input.name()))
            .forEach(input -> boundBy.find(input.name()).ifPresent(found::add));
      }
    }
    found.removeIf(relation -> DraftCatalog.isDraft(relation.id()));
    return found;
  }
}
