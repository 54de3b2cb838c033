package dev.dunlin.engine.machine.catalog;

import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link Definition.ChangeTables} comes to.
 *
 * @param dropped the tables, and the views that go with them
 * @param named the names that tables get
 */
record TableChange(CatalogVersion catalog, List<Relation> dropped, List<String> named) {
  /** Throws an error for the client if any part cannot be made. */
  static TableChange of(Definition.ChangeTables change, CatalogVersion before, long version) {
    CatalogVersion catalog = before;
    List<Relation> dropped = new ArrayList<>();
    for (Definition.ChangeTables.Dropped drop : change.drops()) {
      List<String> name = catalog.find(drop.table()).map(Relation::name).stream().toList();
      List<Relation> gone =
          Drops.resolve(
              new Definition.Drop(name, Relation.Kind.TABLE, false, drop.cascade()), catalog);
      catalog = catalog.without(gone).with(Drops.connectorsLeft(gone, drop.cascade(), catalog));
      dropped.addAll(gone);
    }
    // Grants go by name, and must not pass to the table that gets a dropped name.
    catalog =
        catalog.with(
            catalog
                .access()
                .keeping(name -> dropped.stream().map(Relation::name).noneMatch(name::equals)));
    List<String> named = new ArrayList<>();
    for (Definition.ChangeTables.Altered alter : change.alters()) {
      Relation old = catalog.require(alter.table());
      Relation.Table table =
          Alteration.applyAll(new Definition.Alter(old.name(), false, alter.actions()), old);
      if (table.name().equals(old.name())) {
        catalog = catalog.altered(table, version);
      } else if (catalog.find(table.name()).isPresent()) {
        throw Violations.exists(table.name());
      } else {
        // Its versions begin here, so that a subscriber of the name's last table cannot resume.
        catalog = catalog.without(List.of(old)).with(table, version).altered(table, version);
        named.add(table.name());
      }
    }
    return new TableChange(catalog, List.copyOf(dropped), List.copyOf(named));
  }
}
