package dev.dunlin.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * The relations that may differ between two catalogs, each in its catalog's order. Most definitions
 * take some relations out and add others at the end, and finding those compares only references.
 * After any other, these have more than has changed.
 */
public record CatalogChange(List<Relation> gone, List<Relation> come) {
  @SuppressWarnings("ReferenceEquality") // A relation is the same object until it changes.
  public static CatalogChange between(Catalog before, Catalog after) {
    List<Relation> now = after.relations();
    List<Relation> gone = new ArrayList<>();
    int kept = 0;
    for (Relation old : before.relations()) {
      if (kept < now.size() && now.get(kept) == old) {
        kept++;
      } else {
        gone.add(old);
      }
    }
    return new CatalogChange(gone, now.subList(kept, now.size()));
  }
}
