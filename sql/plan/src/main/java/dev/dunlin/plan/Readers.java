package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.access.Schemas;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the views that depend on a relation. */
public final class Readers {
  private Readers() {}

  /** A view, and then all that read it at any depth, oldest first. */
  public static List<Relation.View> withAllOver(Relation.View first, Catalog catalog) {
    return withAllOver(List.of(first), catalog);
  }

  /** The materialized views that read a plain view or a function at any depth, oldest first. */
  public static List<Relation.View> over(Relation.PlainView plain, Catalog catalog) {
    List<Relation.View> direct =
        catalog.possibleReaders(List.of(plain)).stream()
            .flatMap(each -> each instanceof Relation.View view ? Stream.of(view) : Stream.empty())
            .filter(view -> view.plainViews().contains(plain.id()))
            .toList();
    return withAllOver(direct, catalog).stream()
        .sorted(Comparator.comparing(Relation::id))
        .toList();
  }

  private static List<Relation.View> withAllOver(List<Relation.View> first, Catalog catalog) {
    Map<RelationId, Relation.View> found = new LinkedHashMap<>();
    first.forEach(view -> found.put(view.id(), view));
    // A query version is newer than all that it reads, so one pass is enough.
    for (Relation relation : catalog.possibleReaders(first)) {
      if (relation instanceof Relation.View view
          && first.stream().anyMatch(below -> view.id().compareTo(below.id()) > 0)
          && catalog.scannedBy(view).stream().anyMatch(found::containsKey)) {
        found.put(view.id(), view);
      }
    }
    return List.copyOf(found.values());
  }

  /** These names, and those of the views and functions whose texts reach them at any depth. */
  public static Set<String> withAllNaming(Set<String> names, Catalog catalog) {
    Set<String> reached = new HashSet<>(names);
    List<Relation> others = catalog.possibleReaders(names, List.of());
    for (int count = 0; count < reached.size(); ) {
      count = reached.size();
      for (Relation other : others) {
        if (namesAny(other, reached)) {
          reached.add(other.name());
        }
      }
    }
    return reached;
  }

  public static boolean namesAny(Relation view, Set<String> names) {
    for (Relation.PlainView.Input input : inputsOf(view)) {
      if (names.contains(input.name())) {
        return true;
      }
    }
    return false;
  }

  /** What a view's own text names. A table has none. */
  public static List<Relation.PlainView.Input> inputsOf(Relation relation) {
    return switch (relation) {
      case Relation.Table _ -> List.of();
      case Relation.View view -> view.text().inputs();
      case Relation.PlainView view -> view.inputs();
    };
  }

  /**
   * The ids of the views of either kind whose own texts name any of some relations, by name. A
   * quoted body counts as the text of each materialized view that calls it.
   */
  public static Map<String, RelationId> naming(Set<String> names, Catalog catalog) {
    return catalog.possibleReaders(names, List.of()).stream()
        .filter(view ->
            inputsOf(view).stream().anyMatch(input -> names.contains(input.name()))
                || (view instanceof Relation.View caller
                    && !caller.plainViews().isEmpty()
                    && names.stream()
                        .flatMap(name -> SqlFunction.quotedOver(name, caller, catalog))
                        .findAny()
                        .isPresent()))
        .collect(Collectors.toMap(Relation::name, Relation::id));
  }

  /** The plain views whose own texts name any of some views. */
  public static List<Relation.PlainView> plainOver(List<Relation.View> views, Catalog catalog) {
    Set<String> names = views.stream().map(Relation::name).collect(Collectors.toSet());
    List<Relation.PlainView> found = new ArrayList<>();
    for (Relation relation : catalog.possibleReaders(views)) {
      if (relation instanceof Relation.PlainView plain
          && plain.inputs().stream().anyMatch(input -> names.contains(input.name()))) {
        found.add(plain);
      }
    }
    return List.copyOf(found);
  }

  /** The input that a name in a view's text stands for, given that name's one or two parts. */
  public static Optional<Relation.PlainView.Input> inputNamed(
      List<String> parts, List<Relation.PlainView.Input> inputs) {
    String name =
        parts.size() == 1 ? parts.getFirst() : Schemas.fullName(parts.getFirst(), parts.getLast());
    return Stream.concat(
            inputs.stream()
                .filter(input ->
                    parts.size() == 1 && input.isSearched() && input.written().equals(name)),
            inputs.stream().filter(input -> input.writtenName().equals(name)))
        .findFirst();
  }
}
