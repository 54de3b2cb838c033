package dev.dunlin.sql.inspect;

import dev.dunlin.sql.grammar.SqlParser.CommonTableContext;
import dev.dunlin.sql.grammar.SqlParser.OrderedContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.SetOperationContext;
import dev.dunlin.sql.inspect.SystemCatalog.Table;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query of WITH RECURSIVE, with which drivers walk from a type to those that it is made of. */
final class Recursion {
  /** A round binds its query again, which costs far more than its few rows. */
  private static final int STEPS_PER_ROUND = 30_000;

  private final String name;
  private final SetOperationContext union;
  private final Frame frame;
  private final Table start;
  private boolean readsItself;

  private Recursion(CommonTableContext node, SetOperationContext union, Frame frame) {
    this.union = union;
    this.frame = frame;
    name = Names.of(node.identifier());
    start = Selects.renamed(Selects.body(union.body(0), null, frame), node.names());
  }

  /** It may read outer rows. Each use counts as reading those, so that its rows are not kept. */
  static Supplier<Table> bind(CommonTableContext node, Frame frame) {
    QueryContext query = QueryBinder.inside(node.subquery());
    OrderedContext ordered = query.ordered();
    if (!(ordered.body() instanceof SetOperationContext union)
        || union.UNION() == null
        || query.with() != null
        || ordered.getChildCount() > 1) {
      throw Errors.unsupported(node, "a query of WITH RECURSIVE that is not a plain UNION");
    }
    Set<Cursor> read = new HashSet<>();
    Table table = frame.inspection.noting(read, () -> new Recursion(node, union, frame).table());
    return () -> {
      frame.inspection.noteReads(read);
      return table;
    };
  }

  private Table table() {
    var _ = Selects.common(List.of(start, round(List.of())), union);
    return new Table(start.columns(), this::rows);
  }

  private List<List<@Nullable Object>> rows() {
    Collection<List<@Nullable Object>> all =
        union.ALL() != null ? new ArrayList<>() : new LinkedHashSet<>();
    List<List<@Nullable Object>> added = add(start, all);
    do {
      frame.inspection.spend(STEPS_PER_ROUND);
      added = add(round(added), all);
    } while (readsItself && !added.isEmpty());
    return new ArrayList<>(all);
  }

  private List<List<@Nullable Object>> add(Table found, Collection<List<@Nullable Object>> all) {
    List<List<@Nullable Object>> added = new ArrayList<>();
    for (List<@Nullable Object> row : Selects.converted(found, start.columns(), frame)) {
      if (all.add(row)) {
        added.add(row);
      }
    }
    return added;
  }

  /** A bound query keeps the rows of what it reads, so each round needs its own. */
  private Table round(List<List<@Nullable Object>> last) {
    Frame own = frame.inner();
    own.commonTables.put(
        name,
        () -> {
          readsItself = true;
          return new Table(start.columns(), () -> last);
        });
    return Selects.body(union.body(1), null, own);
  }
}
