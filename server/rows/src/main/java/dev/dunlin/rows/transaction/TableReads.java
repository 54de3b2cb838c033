package dev.dunlin.rows.transaction;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.rewrite.ColumnPruning;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.connect.Connector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has searched of each table, and at which version. If it then writes, and drops
 * what it has read or gives its name to another, a row that others have saved meanwhile would be
 * lost: its commit must fail.
 */
public final class TableReads {
  /** Stands for a read of any column, or of none. */
  private static final int ROWS = -1;

  private record Column(RelationId table, int place) {}

  private record Read(Rel plan, long version, Catalog catalog) {}

  /** The first version at which each was read since the last write. */
  private final Map<Column, Long> unused = new HashMap<>();

  /** The same for the reads that a write has followed. */
  private final Map<Column, Long> used = new HashMap<>();

  /** The version at which each table's last write has read saved rows, if it has. */
  private final Map<RelationId, Long> lastWrites = new HashMap<>();

  /** The version at which each table's first write has looked its keys up. */
  private final Map<RelationId, Long> firstWrites = new HashMap<>();

  /** It is looked at only if more follows, so a lone query costs nothing. */
  private @Nullable Read last;

  public void noteRead(Rel plan, long version, Catalog catalog) {
    takeLast();
    last = new Read(plan, version, catalog);
  }

  /** Rows are being made, which may hold anything that has been read. */
  public void noteUse() {
    takeLast();
    unused.forEach((column, version) -> used.merge(column, version, Math::min));
    unused.clear();
  }

  /**
   * A search finds only the keys, if the statement does not name them. The mutation then reads the
   * columns of their rows, and finds out which keys have none.
   *
   * @param lookedUp the first version at which it did
   */
  public void noteUse(Relation.Table table, Mutation mutation, long lookedUp) {
    Long searched = used.get(new Column(table.id(), ROWS));
    List<Expr> expressions = mutation.expressions();
    lastWrites.remove(table.id());
    if (table.key().isPresent() && !mutation.rows().isEmpty()) {
      firstWrites.putIfAbsent(table.id(), lookedUp);
    }
    if (expressions.isEmpty() || (searched == null && mutation.rows().isEmpty())) {
      return;
    }
    lastWrites.put(table.id(), searched == null ? lookedUp : Math.min(searched, lookedUp));
    for (int place = 0; place < expressions.size(); place++) {
      // After the condition comes the new row, in which a column may only be kept.
      if (!(expressions.get(place) instanceof Expr.Input kept && kept.index() == place - 1)) {
        noteReadByLastWrite(table, expressions.get(place));
      }
    }
    noteUse();
  }

  /** For an expression over the rows that the last write to a table has found, as in RETURNING. */
  public void noteReadByLastWrite(Relation.Table table, Expr expression) {
    Long version = lastWrites.get(table.id());
    if (version != null) {
      expression.inputs().stream()
          .filter(c -> c < table.fields().size())
          .forEach(c -> unused.merge(new Column(table.id(), c), version, Math::min));
    }
  }

  public boolean isAnyUsed() {
    return !used.isEmpty();
  }

  /** See {@link dev.dunlin.plan.CommitScope#unchangedSince}. */
  Map<RelationId, Long> endedBetween(Catalog saved, Catalog draft) {
    Map<RelationId, Long> versions = new HashMap<>();
    used.forEach((column, version) -> {
      if (saved.find(column.table()).orElse(null) instanceof Relation.Table table
          && StagedName.of(table).isEmpty()
          && (isEnded(table, column.place(), draft) || losesSource(table, saved, draft))) {
        versions.merge(table.id(), version, Math::min);
      }
    });
    // Its own rows hide the saved ones, and no commit checks those of a table that it drops.
    versions.replaceAll((table, version) ->
        draft.find(table).isPresent()
            ? version
            : Math.min(version, firstWrites.getOrDefault(table, version)));
    return versions;
  }

  private static boolean isEnded(Relation.Table table, int place, Catalog draft) {
    return StaleWrites.isSuperseded(table, draft)
        || StaleWrites.supersededColumns(table, draft.find(table.id()).orElseThrow())
            .contains(place);
  }

  private static boolean losesSource(Relation.Table table, Catalog saved, Catalog draft) {
    return saved.connectors().all().stream()
        .filter(
            connector -> connector.kind() == Connector.Kind.SOURCE && connector.uses(table.name()))
        .anyMatch(source -> draft.connectors().isDropped(source.id()));
  }

  private void takeLast() {
    Read read = last;
    last = null;
    if (read != null) {
      add(ColumnPruning.apply(read.plan()), read);
    }
  }

  private void add(Rel pruned, Read read) {
    if (pruned instanceof Rel.Project(Rel.Scan scan, List<Expr> columns)) {
      add(scan.relation(), columns.stream().flatMapToInt(column -> column.inputs().stream()), read);
    } else if (pruned instanceof Rel.Scan scan) {
      add(scan.relation(), IntStream.range(0, scan.types().size()), read);
    } else {
      Rels.inputs(pruned).forEach(input -> add(input, read));
    }
  }

  private void add(RelationId relation, IntStream places, Read read) {
    boolean isKnown = unused.containsKey(new Column(relation, ROWS));
    IntStream.concat(IntStream.of(ROWS), places)
        .forEach(place -> unused.merge(new Column(relation, place), read.version(), Math::min));
    if (!isKnown && read.catalog().find(relation).orElse(null) instanceof Relation.View view) {
      add(ColumnPruning.apply(view.query()), read);
    }
  }
}
