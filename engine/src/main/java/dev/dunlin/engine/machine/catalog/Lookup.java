package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.ViewIndex;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.KeyLists;
import dev.dunlin.expr.Ops;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowIds;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys that a fragment of a read pins, in the table or view that it scans. Only their shards
 * need be asked, and those need not scan. The fragment's own filter still decides what matches.
 *
 * @param homes each key's point on the ring
 * @param hashes each key's hash in the index of its shard
 */
public record Lookup(LongColumn homes, LongColumn hashes) {
  /** A key with more columns than this has too many ways to fail. */
  private static final int FALLIBLE_COLUMNS_MAX = 4;

  public static Optional<Lookup> of(Rel fragment, EpochCatalog epochCatalog) {
    Rel step = fragment;
    Expr condition = Ops.TRUE;
    while (!(step instanceof Rel.Scan)) {
      condition =
          switch (step) {
            case Rel.Filter filter -> Ops.and(List.of(condition, filter.condition()));
            case Rel.Project project when isScan(project.input()) ->
                condition.through(project.columns());
            default -> Ops.TRUE;
          };
      step = Rels.inputs(step).getFirst();
    }
    Rel.Scan scan = (Rel.Scan) step;
    return epochCatalog.catalog().require(scan.relation()) instanceof Relation.Table table
        ? inTable(table, whereItHolds(condition), scan)
        : inView(epochCatalog.plan().indexOf(scan.relation()), whereItHolds(condition), scan);
  }

  /** The points on the ring that a read needs, unless it needs them all. */
  public static Optional<LongColumn> homes(List<Rel> fragments, EpochCatalog epochCatalog) {
    List<Column> homes = new ArrayList<>();
    for (Rel fragment : fragments) {
      Optional<Lookup> lookup = of(fragment, epochCatalog);
      if (lookup.isEmpty()) {
        return Optional.empty();
      }
      homes.add(lookup.get().homes());
    }
    // With no key to go by, all shards are asked, which the callers of an empty read rely on.
    return homes.stream().allMatch(each -> each.size() == 0)
        ? Optional.empty()
        : Optional.of((LongColumn) Column.concat(homes));
  }

  /** The keys that live in one shard. */
  public Probe within(Shard shard) {
    return new Probe(
        IntStream.range(0, homes.size())
            .filter(key -> shard.holds(homes.values()[key]))
            .mapToLong(key -> hashes.values()[key]));
  }

  private static Optional<Lookup> inTable(Relation.Table table, Expr condition, Rel.Scan scan) {
    return table
        .key()
        .flatMap(key -> Pins.of(condition, key, scan.types()))
        .map(rows -> rows.withColumns(rows.columns(table.primaryKey())))
        .or(() -> listedKeys(condition, RowIds.keyOf(table, scan)))
        .map(keys -> new LongColumn(Hashing.hash(keys.columns(), keys.size())))
        .map(hashes -> new Lookup(hashes, hashes));
  }

  private static Optional<Batch> listedKeys(Expr condition, List<Expr> key) {
    return Ops.conjuncts(condition).stream()
        .flatMap(part ->
            part instanceof Expr.Call call
                    && call.function().equals(Ops.KEY_AMONG)
                    && KeyLists.key(call).equals(key)
                ? Stream.of(KeyLists.keys(call))
                : Stream.empty())
        .findFirst();
  }

  /** An overlay puts a filter on its table's scan. */
  private static boolean isScan(Rel rel) {
    return (rel instanceof Rel.Filter filter ? filter.input() : rel) instanceof Rel.Scan;
  }

  private static Optional<Lookup> inView(Optional<ViewIndex> found, Expr condition, Rel.Scan scan) {
    return found
        .filter(index -> !index.mayFail() || index.columns().size() <= FALLIBLE_COLUMNS_MAX)
        .flatMap(index ->
            Pins.of(condition, index.columns(), scan.types())
                .map(rows -> rows.withColumns(rows.columns(index.columns())))
                .map(keys -> index.mayFail() ? withFailures(keys) : keys)
                .map(keys ->
                    new Lookup(
                        new LongColumn(index.homes(keys.columns(), keys.size())),
                        new LongColumn(Hashing.hash(keys.columns(), keys.size())))));
  }

  /** A row whose key failed might be the one that is wanted, so the read must meet it. */
  private static Batch withFailures(Batch keys) {
    Batch all = keys;
    for (int c = 0; c < keys.width(); c++) {
      List<Column> columns = new ArrayList<>(all.columns());
      columns.set(
          c,
          columns.get(c) instanceof LongColumn
              ? new LongColumn(new long[all.size()])
              : new ObjectColumn(new Object[all.size()], null));
      all = Batch.concat(List.of(all, all.withColumns(columns)));
    }
    return all;
  }

  /**
   * A filter that also keeps the rows in which its condition fails pins what that condition does.
   */
  public static Expr whereItHolds(Expr filter) {
    return Ops.and(
        Ops.conjuncts(filter).stream()
            .map(part ->
                part instanceof Expr.Call(String function, List<Expr> sides, Type _)
                        && function.equals(Ops.OR)
                        && sides.size() == 2
                        && sides
                            .getLast()
                            .equals(new Expr.Call(Ops.IS_ERROR, sides.subList(0, 1), Type.BOOLEAN))
                    ? whereItHolds(sides.getFirst())
                    : part)
            .toList());
  }
}
