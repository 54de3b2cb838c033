package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.WindowFinder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of each table's {@link ShortWindows}. Views count while they are built or suspended
 * too, so that a rebuild finds all rows of their windows.
 */
final class ViewWindows {
  /** For each view, the windows of each of its groupings. A view's id fixes its query. */
  private final Map<RelationId, List<List<GroupWindow>>> byView = new HashMap<>();

  /** How many groupings have just these windows. Thousands of views have few that differ. */
  private final Map<List<GroupWindow>, Integer> counts = new HashMap<>();

  private CatalogVersion searched = CatalogVersion.EMPTY;
  private Map<RelationId, Relation.View> searchedBuilds = Map.of();
  private Map<RelationId, ShortWindows> byTable = Map.of();

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  Map<RelationId, ShortWindows> in(CatalogVersion catalog, List<ViewChange> building) {
    boolean isNeeded = catalog.tableDates().hasRetention();
    CatalogVersion next = isNeeded ? catalog : CatalogVersion.EMPTY;
    Map<RelationId, Relation.View> builds = new HashMap<>();
    if (isNeeded) {
      building.forEach(change -> change.views().forEach(view -> builds.put(view.id(), view)));
    }
    if (next != searched || !builds.keySet().equals(searchedBuilds.keySet())) {
      follow(next, builds);
      Map<RelationId, ShortWindows> found = shortWindows(GroupWindow.Retentions.in(next));
      byTable = found.equals(byTable) ? byTable : found;
    }
    return byTable;
  }

  private void follow(CatalogVersion catalog, Map<RelationId, Relation.View> builds) {
    Function<RelationId, Optional<Relation>> find =
        id -> Optional.<Relation>ofNullable(builds.get(id)).or(() -> catalog.find(id));
    CatalogChange change = catalog.changeSince(searched);
    for (Relation old :
        Lists.<Relation>concat(change.gone(), List.copyOf(searchedBuilds.values()))) {
      if (find.apply(old.id()).isEmpty()) {
        count(byView.remove(old.id()), -1);
      }
    }
    WindowFinder finder = new WindowFinder(find);
    for (Relation relation : Lists.<Relation>concat(List.copyOf(builds.values()), change.come())) {
      if (relation instanceof Relation.View view && !byView.containsKey(view.id())) {
        count(byView.computeIfAbsent(view.id(), _ -> finder.windowsIn(view)), 1);
      }
    }
    searched = catalog;
    searchedBuilds = builds;
  }

  private void count(@Nullable List<List<GroupWindow>> groupings, int more) {
    for (List<GroupWindow> windows :
        Objects.requireNonNullElse(groupings, List.<List<GroupWindow>>of())) {
      counts.merge(windows, more, (old, _) -> old + more == 0 ? null : old + more);
    }
  }

  private Map<RelationId, ShortWindows> shortWindows(GroupWindow.Retentions retentions) {
    return counts.keySet().stream()
        .flatMap(windows -> GroupWindow.leavingWhole(windows, retentions).stream())
        .collect(
            Collectors.groupingBy(
                GroupWindow::table,
                Collectors.collectingAndThen(
                    Collectors.mapping(GroupWindow::time, Collectors.toSet()), ShortWindows::new)));
  }
}
