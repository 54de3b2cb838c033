package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.WindowFinder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Keeps track of each table's {@link ShortWindows}. Views count while they are built or suspended
 * too, so that a rebuild finds all rows of their windows.
 */
final class ViewWindows {
  /** For each view, the windows of each of its groupings. A view's id fixes its query. */
  private Map<RelationId, List<List<GroupWindow>>> byView = Map.of();

  private CatalogVersion searched = CatalogVersion.EMPTY;
  private List<RelationId> searchedBuilds = List.of();
  private Map<RelationId, ShortWindows> byTable = Map.of();

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  Map<RelationId, ShortWindows> in(CatalogVersion catalog, List<ViewChange> building) {
    List<RelationId> builds = building.stream().map(ViewChange::id).toList();
    if (catalog != searched || !builds.equals(searchedBuilds)) {
      searched = catalog;
      searchedBuilds = builds;
      Map<RelationId, ShortWindows> found =
          catalog.tableDates().hasRetention() ? search(catalog, building) : Map.of();
      byTable = found.equals(byTable) ? byTable : found;
    }
    return byTable;
  }

  private Map<RelationId, ShortWindows> search(CatalogVersion catalog, List<ViewChange> building) {
    Map<RelationId, Relation> relations = new HashMap<>();
    catalog.relations().forEach(relation -> relations.put(relation.id(), relation));
    building.forEach(change -> change.views().forEach(view -> relations.put(view.id(), view)));
    WindowFinder finder = new WindowFinder(id -> Optional.ofNullable(relations.get(id)));
    Map<RelationId, List<List<GroupWindow>>> known = new HashMap<>();
    for (Relation relation : relations.values()) {
      if (relation instanceof Relation.View view) {
        known.put(
            view.id(),
            Objects.requireNonNullElseGet(byView.get(view.id()), () -> finder.windowsIn(view)));
      }
    }
    byView = known;

    GroupWindow.Retentions retentions = GroupWindow.Retentions.in(catalog);
    return known.values().stream()
        .flatMap(List::stream)
        .flatMap(windows -> GroupWindow.leavingWhole(windows, retentions).stream())
        .collect(
            Collectors.groupingBy(
                GroupWindow::table,
                Collectors.collectingAndThen(
                    Collectors.mapping(GroupWindow::time, Collectors.toSet()), ShortWindows::new)));
  }
}
