package dev.dunlin.sql.inspect;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.grammar.SqlParser.FunctionNameContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarTypeContext;
import dev.dunlin.sql.query.Parameters;
import dev.dunlin.sql.query.UserFunctions;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * One query of the {@link SystemCatalog}. Tools write these with arrays, OID casts and correlations
 * that no standing query can have, so they are interpreted here a row at a time.
 */
public final class Inspection {
  private static final int STEPS_MAX = 30_000_000;
  private static final int STEPS_PER_CHECK = 1024;

  /** What a row costs for being kept, apart from its cells, and so what bounds the memory. */
  private static final int STEPS_TO_KEEP = 30;

  private static final Pattern ROUTINE_OR_TYPE =
      Pattern.compile(
          "(pg_catalog\\.|information_schema\\.)?(_?pg_\\w+|(to_)?reg(class|type|proc|namespace|role)|oid|has_\\w+_privilege|\\w+_description|format_type|set_config|parse_ident|current_schemas|quote_(ident|literal))");

  final BindContext context;
  final SystemCatalog catalog;
  final Parameters parameters;
  private final List<Cursor> reads = new ArrayList<>();
  private long steps;
  private int depth;

  private Inspection(BindContext context, SystemCatalog catalog, Parameters parameters) {
    this.context = context;
    this.catalog = catalog;
    this.parameters = parameters;
  }

  /**
   * Whether the ordinary binder gave this error for want of a relation, type, function or feature.
   */
  public static boolean mayHelpWith(SqlException error) {
    return List.of(
                SqlState.UNDEFINED_TABLE,
                Errors.UNDEFINED_OBJECT,
                SqlState.UNDEFINED_FUNCTION,
                SqlState.NOT_SUPPORTED)
            .contains(error.state())
        && !UserFunctions.isOfRivals(error);
  }

  /** The query as one of the catalog, unless it has nothing to do with that. */
  public static Optional<Statement> bind(
      QueryContext query, BindContext context, Parameters parameters) {
    return context
        .systemCatalog()
        .filter(catalog -> mentions(query, catalog))
        .map(catalog -> {
          SystemCatalog.Table result =
              Selects.bind(query, new Frame(new Inspection(context, catalog, parameters), null));
          return new Statement.Inspect(
              result.columns().stream()
                  .map(column ->
                      column.sort().form() == Sort.Form.VECTOR
                          ? new SystemCatalog.Column(column.name(), Sort.TEXT)
                          : column)
                  .toList(),
              () -> SessionZone.within(context.zone(), () -> toBatch(result)));
        });
  }

  private static boolean mentions(QueryContext query, SystemCatalog catalog) {
    Deque<ParserRuleContext> waiting = new ArrayDeque<>(List.of(query));
    while (!waiting.isEmpty()) {
      ParserRuleContext node = waiting.pop();
      boolean found =
          switch (node) {
            case NamedTableContext table -> find(table.name(), catalog).isPresent();
            case FunctionNameContext _, ScalarTypeContext _ -> isOfCatalog(node);
            default -> Joins.functionName(node).filter(Inspection::isOfCatalog).isPresent();
          };
      if (found) {
        return true;
      }
      waiting.addAll(node.getRuleContexts(ParserRuleContext.class));
    }
    return false;
  }

  private static boolean isOfCatalog(ParserRuleContext name) {
    return isOfCatalog(Texts.lower(name.getText()));
  }

  /** Whether a function or a type of this name makes a query one of the catalog. */
  public static boolean isOfCatalog(String name) {
    return ROUTINE_OR_TYPE.matcher(name).matches();
  }

  static Optional<SystemCatalog.Table> find(NameContext name, SystemCatalog catalog) {
    List<String> parts = Names.relation(name);
    return catalog.table(
        parts.size() == 1 ? Names.CATALOG_SCHEMA : parts.getFirst(), parts.getLast());
  }

  private static Batch toBatch(SystemCatalog.Table result) {
    List<Type> types = result.columns().stream().map(column -> column.sort().outside()).toList();
    BatchBuilder batch = new BatchBuilder(types, 0);
    for (List<@Nullable Object> row : result.rows().get()) {
      for (int c = 0; c < types.size(); c++) {
        Object cell = row.get(c);
        batch
            .column(c)
            .add(
                cell != null && result.columns().get(c).sort().form() == Sort.Form.VECTOR
                    ? ArrayRoutines.join(CatalogCells.list(cell), " ")
                    : CatalogCells.stored(types.get(c), cell));
      }
      batch.endRow(1);
    }
    return batch.build();
  }

  Value read(Cursor cursor, int place) {
    reads.add(cursor);
    return cursor.value(place);
  }

  void noteReads(Set<Cursor> cursors) {
    reads.addAll(cursors);
  }

  /** Binds something, and adds the cursors that it reads to {@code read}. */
  <T> T noting(Set<Cursor> read, Supplier<T> step) {
    int from = reads.size();
    T bound = step.get();
    read.addAll(reads.subList(from, reads.size()));
    return bound;
  }

  <T> T nested(Supplier<T> step) {
    Limits.checkDepth(++depth, Limits.EXPRESSION_DEPTH_MAX, "the statement");
    T bound = step.get();
    depth--;
    return bound;
  }

  void spend(long count) {
    // It runs on its session's thread, which must take turns and hear of a cancel.
    if (steps / STEPS_PER_CHECK != (steps + count) / STEPS_PER_CHECK) {
      Meter.current().checkWithinValue();
    }
    steps += count;
    Limits.checkSize(steps, STEPS_MAX, "the catalog query", "steps");
  }

  /** Counts a cell or a row that was made, and may be held. */
  <T extends @Nullable Object> T keep(T made) {
    spend(
        switch (made) {
          case String text -> 1 + text.length() / Long.BYTES;
          case List<?> cells ->
              STEPS_TO_KEEP
                  + cells.stream()
                      .mapToLong(
                          cell -> cell instanceof String text ? 1 + text.length() / Long.BYTES : 1)
                      .sum();
          case Runnable _ -> STEPS_TO_KEEP;
          case null, default -> 1;
        });
    return made;
  }
}
