package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Works out what a DROP removes. */
public final class Drops {
  private Drops() {}

  /** The relations to remove, each before those that it reads, or an error for the client. */
  public static List<Relation> resolve(Definition.Drop drop, Catalog catalog) {
    String kind = drop.kind().words();
    NavigableMap<RelationId, Relation> doomed = new TreeMap<>();
    for (String name : drop.names()) {
      Relation relation = catalog.find(name).orElse(null);
      if (relation == null) {
        if (drop.ifExists()) {
          continue;
        }
        throw new SqlException(
            switch (drop.kind()) {
              case INDEX -> SqlState.UNDEFINED_OBJECT;
              case FUNCTION -> SqlState.UNDEFINED_FUNCTION;
              default -> SqlState.UNDEFINED_TABLE;
            },
            "%s \"%s\" does not exist".formatted(kind, name));
      }
      if (relation.kind() != drop.kind()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "\"%s\" is not %s".formatted(name, drop.kind().withArticle()));
      }
      doomed.put(relation.id(), relation);
    }
    // Before level 8, a plain view that had lost an input failed every DROP.
    List<Relation> others =
        catalog.level().isAtLeast(Level.V8)
            ? catalog.possibleReaders(doomed.values())
            : catalog.relations();
    // A plain view may be older than what it reads, so go on until a pass finds nothing.
    for (int count = 0; count < doomed.size(); ) {
      count = doomed.size();
      for (Relation relation : others) {
        Optional<RelationId> needed =
            inputs(relation, catalog).stream().filter(doomed::containsKey).findFirst();
        if (needed.isPresent() && !doomed.containsKey(relation.id())) {
          boolean isItsIndex =
              relation.kind() == Relation.Kind.INDEX
                  && catalog.scannedBy((Relation.View) relation).contains(needed.get());
          if (!drop.cascade() && !isItsIndex) {
            throw inUse(
                kind,
                catalog.find(needed.get()).orElseThrow(),
                relation.kind().words() + " " + relation.name());
          }
          doomed.put(relation.id(), relation);
        }
      }
    }
    return List.copyOf(doomed.descendingMap().values());
  }

  /** The sources and sinks that use none of these relations, or an error for the client. */
  public static Connectors connectorsLeft(
      List<Relation> dropped, boolean cascade, Catalog catalog) {
    return catalog
        .connectors()
        .without(connector -> {
          Optional<Relation> needed =
              dropped.stream().filter(relation -> connector.uses(relation.name())).findFirst();
          if (needed.isPresent() && connector.kind() == Connector.Kind.SUBSCRIPTION) {
            throw new SqlException(
                    SqlState.DEPENDENTS_EXIST,
                    "cannot drop table %s because %s fills it"
                        .formatted(needed.get().name(), connector))
                .withDetail("Drop the subscription first, which drops its replication slot too.");
          }
          if (needed.isPresent() && !cascade) {
            throw inUse(
                needed.get().kind().words(),
                needed.get(),
                connector.kind().word() + " " + connector.name());
          }
          return needed.isPresent();
        });
  }

  /** The relations that one depends on. */
  static List<RelationId> inputs(Relation relation, Catalog catalog) {
    return switch (relation) {
      case Relation.Table _ -> List.of();
      // A text is bound again, so it needs even what only an unused WITH names.
      case Relation.View view when catalog.level().isAtLeast(Level.V8) ->
          Stream.of(
                  view.plainViews().stream(),
                  catalog.scannedBy(view).stream(),
                  view.text().inputs().stream()
                      .flatMap(input -> catalog.find(input.name()).stream())
                      .map(Relation::id))
              .flatMap(ids -> ids)
              .toList();
      case Relation.View view -> Lists.concat(view.plainViews(), catalog.scannedBy(view));
      case Relation.PlainView view ->
          view.inputs().stream()
              .map(input -> catalog.find(input.name()).orElseThrow(Violations::dropped).id())
              .toList();
    };
  }

  private static SqlException inUse(String kind, Relation needed, String dependent) {
    return new SqlException(
            SqlState.DEPENDENTS_EXIST,
            "cannot drop %s %s because other objects depend on it".formatted(kind, needed.name()))
        .withDetail(
            "%s depends on it. Use DROP ... CASCADE to drop the dependent objects too."
                .formatted(dependent));
  }
}
