package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An empty hidden table that asks large writes of some tables to put off their commits. A reader
 * makes one if such writes overlap, and so leave no version without a part of one. No answer rests
 * on it.
 */
public final class SealPause {
  private static final String MARK = " pauses tables ";

  private SealPause() {}

  public static Relation.Table tableFor(StagedName name, Collection<RelationId> tables) {
    return name.emptyTable(
        tables.stream().map(SealPause::word).collect(Collectors.joining("", MARK, "")));
  }

  /** Those that the commit of these stages is to wait for. */
  public static List<RelationId> before(List<StagingTable> stagingTables, Catalog catalog) {
    return catalog.relations().stream()
        .filter(one -> StagedName.of(one).isPresent() && one.name().contains(MARK))
        .filter(one ->
            stagingTables.stream()
                .anyMatch(stagingTable -> one.name().contains(word(stagingTable.target()))))
        .map(Relation::id)
        .toList();
  }

  private static String word(RelationId table) {
    return "[" + table.number() + "]";
  }
}
