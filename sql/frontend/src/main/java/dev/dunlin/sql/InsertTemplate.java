package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.ParameterContext;
import dev.dunlin.sql.grammar.SqlParser.PlainContext;
import dev.dunlin.sql.grammar.SqlParser.ValuesContext;
import dev.dunlin.sql.grammar.SqlParser.WriteContext;
import dev.dunlin.sql.syntax.Tokens;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * A bound INSERT of one row, whose parameters are whole cells of that row. Other values can be put
 * in their place at a fraction of the cost of binding.
 */
public final class InsertTemplate {
  private static final int NO_PARAMETER = -1;

  private final Statement.Write bound;
  private final List<Type> types;
  private final int[] parameterOfColumn;

  private InsertTemplate(Statement.Write bound, int[] parameterOfColumn) {
    this.bound = bound;
    this.parameterOfColumn = parameterOfColumn;
    types = bound.table().types();
  }

  /** {@code bound} is what the statement was bound to, with any values. */
  public static Optional<InsertTemplate> of(ParsedStatement statement, Statement.Write bound) {
    if (bound.mutation().rows().size() != 1) {
      return Optional.empty();
    }
    WriteContext node = statement.tree().write();
    Optional<ValuesContext> values = WrittenRows.listOf(node);
    if (values.isEmpty() || bound.rows().isPresent()) {
      return Optional.empty();
    }
    List<Integer> places = TableColumns.places(bound.table(), node.names());
    List<ExpressionContext> cells = values.get().row(0).expression();
    int[] parameterOfColumn = new int[bound.table().fields().size()];
    Arrays.fill(parameterOfColumn, NO_PARAMETER);
    int count = 0;
    for (int given = 0; given < cells.size(); given++) {
      if (cells.get(given) instanceof PlainContext plain
          && plain.operand() instanceof ParameterContext parameter) {
        parameterOfColumn[places.get(given)] = Tokens.parameterNumber(parameter.getStart()) - 1;
        count++;
      }
    }
    return count == Trees.findAllTokenNodes(node, SqlLexer.PARAMETER).size()
        ? Optional.of(new InsertTemplate(bound, parameterOfColumn))
        : Optional.empty();
  }

  /** Empty if a value does not simply fit its column. The binder then says why. */
  public Optional<Statement.Write> with(List<Expr.Literal> values, ZoneId zone) {
    Batch first = bound.mutation().rows();
    BatchBuilder row = new BatchBuilder(types, 1);
    for (int c = 0; c < types.size(); c++) {
      if (parameterOfColumn[c] == NO_PARAMETER) {
        row.column(c).addFrom(first.column(c), 0);
      } else if (fit(values.get(parameterOfColumn[c]), c, zone) instanceof Expr.Literal fitted) {
        row.column(c).add(fitted.cell());
      } else {
        return Optional.empty();
      }
    }
    row.endRow(1);
    return Optional.of(
        new Statement.Write(
            bound.verb(),
            bound.table(),
            bound.mutation().withRows(row.build()),
            bound.rows(),
            bound.returning()));
  }

  private @Nullable Expr fit(Expr.Literal value, int place, ZoneId zone) {
    try {
      return value.type().equals(bound.table().fields().get(place).type())
          ? value
          : SessionZone.within(zone, () -> TableColumns.fit(value, bound.table(), place));
    } catch (SqlException _) {
      return null;
    }
  }
}
