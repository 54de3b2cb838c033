package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A one-off SELECT. The result is the first {@code fields.size()} columns of {@code rows}; any more
 * are there to sort by, if {@code order} is empty then only in a small result. {@code limit} is
 * {@link Long#MAX_VALUE} if there is none.
 *
 * @param hidesRows false only if it is known to read no plain view. See {@link
 *     FilterPushdown#holdingFailures}
 * @param takesPartialVersions whether it may be answered while a large write's rows are moving to
 *     its tables. That is for a write which looks up its own keys, and waits for those itself
 * @param isAsItComes whether even a small result is left in the order in which one run gives it
 */
public record Query(
    Rel rows,
    List<Field> fields,
    List<SortKey> order,
    long offset,
    long limit,
    Map<RelationId, Overlay> overlays,
    boolean keepsErrors,
    boolean hidesRows,
    boolean takesPartialVersions,
    boolean isAsItComes) {
  public Query(
      Rel rows,
      List<Field> fields,
      List<SortKey> order,
      long offset,
      long limit,
      Map<RelationId, Overlay> overlays) {
    this(rows, fields, order, offset, limit, overlays, false, true, false, false);
  }

  public Query(Rel rows, List<Field> fields, List<SortKey> order, long offset, long limit) {
    this(rows, fields, order, offset, limit, Map.of());
  }

  /** One whose plan is run as it stands, and whose answer may have errors in its cells. */
  public Query keepingErrors() {
    return new Query(
        rows,
        fields,
        order,
        offset,
        limit,
        overlays,
        true,
        hidesRows,
        takesPartialVersions,
        isAsItComes);
  }

  public Query withRows(Rel others) {
    return new Query(
        others,
        fields,
        order,
        offset,
        limit,
        overlays,
        keepsErrors,
        hidesRows,
        takesPartialVersions,
        isAsItComes);
  }

  /**
   * The same rows without the columns that sort a small result, if it has a series. Those tell the
   * repeated rows apart, and may be most of what the shards send.
   */
  public Optional<Query> asItComes() {
    if (!order.isEmpty()
        || offset > 0
        || limit < Long.MAX_VALUE
        || rows.types().size() == fields.size()
        || !hasSeries(rows)) {
      return Optional.empty();
    }
    Rel shown = CopyNumbers.withoutUnread(Rels.firstColumns(rows, fields.size()));
    return Optional.of(
        new Query(
            shown,
            fields,
            order,
            offset,
            limit,
            overlays,
            keepsErrors,
            hidesRows,
            takesPartialVersions,
            true));
  }

  private static boolean hasSeries(Rel rel) {
    return rel instanceof Rel.Repeat || Rels.inputs(rel).stream().anyMatch(Query::hasSeries);
  }

  public Query hidingRows(boolean hides) {
    return new Query(
        rows,
        fields,
        order,
        offset,
        limit,
        overlays,
        keepsErrors,
        hides,
        takesPartialVersions,
        isAsItComes);
  }

  public Query takingPartialVersions() {
    return new Query(
        rows, fields, order, offset, limit, overlays, keepsErrors, hidesRows, true, isAsItComes);
  }

  /** Whether it reads {@code _version} anywhere. */
  public boolean usesVersion() {
    Rel without =
        Rels.mapExpressions(
            rows,
            expr ->
                expr.mapLeaves(leaf ->
                    leaf instanceof Expr.ReadVersion ? new Expr.Literal(leaf.type(), 0L) : leaf));
    return !without.equals(rows);
  }
}
