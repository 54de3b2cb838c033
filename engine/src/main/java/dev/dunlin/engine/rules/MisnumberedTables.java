package dev.dunlin.engine.rules;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Format4Stages;
import dev.dunlin.engine.message.BuildOrder;
import dev.dunlin.engine.message.Command;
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
  private final Rulebook as4 = new Rulebook(new HeldEvents());
  private final Rulebook as5 = new Rulebook(new HeldEvents());

  private MisnumberedTables() {}

  /**
   * Their names, from the stores of notices that format 5 has left. Tables that it created itself,
   * before its first view, look like those of format 4 and are named too. After a recap none are
   * found.
   */
  public static List<String> in(SortedMap<Long, List<Batch>> stores) {
    NavigableMap<Long, List<Command.Notice>> byEpoch = new TreeMap<>();
    if (stores.keySet().stream().allMatch(store -> store <= Ledger.FIRST_LASTING_STORE)) {
      Minutes.read(
              Minutes.sum(stores.getOrDefault(Ledger.FIRST_LASTING_STORE, List.of())),
              Minutes.Part.LASTING)
          .forEach((epoch, notices) ->
              byEpoch.put(
                  epoch,
                  notices.stream()
                      .map(notice -> (Command.Notice) Command.decode(notice.array()))
                      .toList()));
    }
    return new MisnumberedTables().find(byEpoch);
  }

  private List<String> find(NavigableMap<Long, List<Command.Notice>> byEpoch) {
    long firstOf5 =
        byEpoch.entrySet().stream()
            .filter(epoch -> epoch.getValue().stream().anyMatch(MisnumberedTables::isOfFormat5))
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    if (!skipsNumbers(byEpoch.headMap(firstOf5))) {
      return List.of();
    }
    CatalogVersion right = as4.rules().catalog();
    List<RelationId> wrong =
        as5.rules().catalog().relations().stream()
            .filter(Relation.Table.class::isInstance)
            .filter(table ->
                right.find(table.name()).filter(same -> same.id().equals(table.id())).isEmpty())
            .map(Relation::id)
            .toList();
    byEpoch.tailMap(firstOf5).forEach((epoch, notices) -> as5.apply(notices, epoch + 1));
    return wrong.stream()
        .flatMap(table -> as5.rules().catalog().find(table).stream())
        .map(Relation::name)
        .toList();
  }

  /**
   * Whether format 5 is the first to reject a definition that the other takes. If format 4 is, the
   * definition was format 5's own, over a view whose build it had finished.
   */
  private boolean skipsNumbers(SortedMap<Long, List<Command.Notice>> byEpoch) {
    int firstGap = 0;
    for (Map.Entry<Long, List<Command.Notice>> epoch : byEpoch.entrySet()) {
      Format4Stages.keepIf(true, () -> as4.apply(epoch.getValue(), epoch.getKey() + 1));
      as5.apply(epoch.getValue(), epoch.getKey() + 1);
      if (firstGap == 0) {
        firstGap = as4.rules().catalog().lastNumber() - as5.rules().catalog().lastNumber();
      }
    }
    return firstGap > 0;
  }

  private static boolean isOfFormat5(Command.Notice notice) {
    return switch (notice) {
      case Command.Define define ->
          relationsOf(define.definition())
              .anyMatch(relation ->
                  relation instanceof Relation.View view
                      && view.planVersion() > Relation.View.FIRST_PLAN_VERSION);
      case Command.Build(BuildOrder order) ->
          order instanceof BuildOrder.Uncopyable
              || order instanceof BuildOrder.MoveThreshold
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
