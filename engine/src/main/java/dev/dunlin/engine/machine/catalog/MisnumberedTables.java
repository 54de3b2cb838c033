package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.legacy.Format4Stages;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the tables that format 5 gave other ids than format 4 had, and so other tables' rows: see
 * {@link Format4Stages}. It runs the notices that format 4 may have logged by both releases' rules,
 * and compares the catalogs.
 */
public final class MisnumberedTables {
  private final CatalogStateMachine as4 = new CatalogStateMachine(new HeldEvents());
  private final CatalogStateMachine as5 = new CatalogStateMachine(new HeldEvents());

  private MisnumberedTables() {}

  /**
   * Their names, from the stores of notices that format 5 has left. Tables that it created itself,
   * before its first view, look like those of format 4 and are named too. After a catalog snapshot
   * none are found.
   */
  public static List<String> in(SortedMap<Long, List<Batch>> stores) {
    NavigableMap<Long, List<Command.ControlRecord>> byEpoch = new TreeMap<>();
    if (stores.keySet().stream().allMatch(store -> store <= CatalogHistory.FIRST_LASTING_STORE)) {
      CatalogDelta.read(
              CatalogDelta.sum(stores.getOrDefault(CatalogHistory.FIRST_LASTING_STORE, List.of())),
              CatalogDelta.Part.LASTING)
          .forEach((epoch, notices) ->
              byEpoch.put(
                  epoch,
                  notices.stream()
                      .map(notice -> (Command.ControlRecord) Command.decode(notice.array()))
                      .toList()));
    }
    return new MisnumberedTables().find(byEpoch);
  }

  private List<String> find(NavigableMap<Long, List<Command.ControlRecord>> byEpoch) {
    long firstOf5 =
        byEpoch.entrySet().stream()
            .filter(epoch -> epoch.getValue().stream().anyMatch(MisnumberedTables::isOfFormat5))
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    if (!skipsNumbers(byEpoch.headMap(firstOf5))) {
      return List.of();
    }
    CatalogVersion right = as4.epochCatalog().catalog();
    List<RelationId> wrong =
        as5.epochCatalog().catalog().relations().stream()
            .filter(Relation.Table.class::isInstance)
            .filter(table ->
                right.find(table.name()).filter(same -> same.id().equals(table.id())).isEmpty())
            .map(Relation::id)
            .toList();
    byEpoch
        .tailMap(firstOf5)
        .forEach((epoch, controlRecords) -> as5.apply(controlRecords, epoch + 1));
    return wrong.stream()
        .flatMap(table -> as5.epochCatalog().catalog().find(table).stream())
        .map(Relation::name)
        .toList();
  }

  /**
   * Whether format 5 is the first to reject a definition that the other takes. If format 4 is, the
   * definition was format 5's own, over a view whose build it had finished.
   */
  private boolean skipsNumbers(SortedMap<Long, List<Command.ControlRecord>> byEpoch) {
    int firstGap = 0;
    for (Map.Entry<Long, List<Command.ControlRecord>> epoch : byEpoch.entrySet()) {
      Format4Stages.keepIf(true, () -> as4.apply(epoch.getValue(), epoch.getKey() + 1));
      as5.apply(epoch.getValue(), epoch.getKey() + 1);
      if (firstGap == 0) {
        firstGap =
            as4.epochCatalog().catalog().lastNumber() - as5.epochCatalog().catalog().lastNumber();
      }
    }
    return firstGap > 0;
  }

  private static boolean isOfFormat5(Command.ControlRecord controlRecord) {
    return switch (controlRecord) {
      case Command.Define define ->
          relationsOf(define.definition())
              .anyMatch(relation ->
                  relation instanceof Relation.View view
                      && view.planVersion() > Relation.View.FIRST_PLAN_VERSION);
      case Command.Build(BuildOrder order) ->
          order instanceof BuildOrder.Uncopyable
              || order instanceof BuildOrder.MovePrefilter
              || order instanceof BuildOrder.SuspendView;
      default -> true;
    };
  }

  private static Stream<? extends Relation> relationsOf(Definition definition) {
    return switch (definition) {
      case Definition.Create create -> Stream.of(create.relation());
      case Definition.Replace replace -> replace.views().stream();
      default -> Stream.empty();
    };
  }
}
