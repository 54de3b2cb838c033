package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.AccessContext;
import dev.dunlin.sql.grammar.SqlParser.AlterTableContext;
import dev.dunlin.sql.grammar.SqlParser.ConnectorContext;
import dev.dunlin.sql.grammar.SqlParser.CopyContext;
import dev.dunlin.sql.grammar.SqlParser.CreateTableContext;
import dev.dunlin.sql.grammar.SqlParser.CreateViewContext;
import dev.dunlin.sql.grammar.SqlParser.DeclareContext;
import dev.dunlin.sql.grammar.SqlParser.DefinitionContext;
import dev.dunlin.sql.grammar.SqlParser.ExecuteContext;
import dev.dunlin.sql.grammar.SqlParser.ExplainContext;
import dev.dunlin.sql.grammar.SqlParser.ExplainOptionContext;
import dev.dunlin.sql.grammar.SqlParser.LockContext;
import dev.dunlin.sql.grammar.SqlParser.PrepareContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.RefreshContext;
import dev.dunlin.sql.grammar.SqlParser.StatementContext;
import dev.dunlin.sql.grammar.SqlParser.SubscribeContext;
import dev.dunlin.sql.grammar.SqlParser.WriteContext;
import dev.dunlin.sql.inspect.Inspection;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Parameters;
import dev.dunlin.sql.relational.PlanText;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Gives statements their meaning. Any thread may call. Every error is a {@link SqlException}. */
public final class Binder {
  private Binder() {}

  /** A statement that is ready to run, with the context's parameters in place. */
  public static Statement bind(ParsedStatement statement, BindContext context) {
    return bind(statement, context, Parameters.withValues(context.parameters()));
  }

  /**
   * Checks a statement whose parameters have no values yet.
   *
   * @param declared the types of the first parameters, with UNKNOWN for those to infer
   */
  public static Description describe(
      ParsedStatement statement, BindContext context, List<Type> declared) {
    Parameters parameters = Parameters.toInfer(declared, statement.parameterCount());
    Statement described = bind(statement, context, parameters);
    return new Description(
        parameters.types(),
        parameters.arrays(),
        parameters.typedArrays(),
        parameters.eventTimes(),
        described);
  }

  /**
   * A write with only its verb, its table and its RETURNING, which is bound unless it is {@code
   * known} for that table. It must not be run.
   */
  public static Statement.Write bindTarget(
      ParsedStatement write,
      BindContext context,
      Function<Relation.Table, Optional<Statement.Returning>> known) {
    Parameters parameters = Parameters.withValues(context.parameters());
    return SessionZone.within(
        context.zone(),
        () ->
            new WriteBinder(write.tree().write(), new Binding(context, parameters))
                .bindTarget(known));
  }

  /**
   * What a statement takes and gives.
   *
   * @param parameters each parameter's type: never UNKNOWN, and with no precision or scale
   * @param arrays the element type of each parameter that is an array, by its index
   * @param typedArrays for {@link ParsedStatement#withArrays}, once the parameters have values
   * @param eventTimes the columns that must check the text of a parameter with no declared type
   * @param statement for its kind and its {@link Statement#fields}. It must not be run
   */
  public record Description(
      List<Type> parameters,
      Map<Integer, Type> arrays,
      Map<Integer, Type> typedArrays,
      Map<Integer, LocalEventTime> eventTimes,
      Statement statement) {}

  private static Statement bind(
      ParsedStatement statement, BindContext context, Parameters parameters) {
    parameters.declareArrays(statement.arrays);
    return SessionZone.within(
        context.zone(),
        () -> {
          try {
            return statement
                .shortened()
                .flatMap(shortened -> bindShortened(shortened, new Binding(context, parameters)))
                .orElseGet(() -> bind(statement.tree(), new Binding(context, parameters)));
          } catch (SqlException error) {
            return statement
                .query()
                .filter(_ -> Inspection.mayHelpWith(error))
                .flatMap(query -> Inspection.bind(query, context, parameters))
                .map(rows ->
                    Sources.underCursorIfAny(statement.tree().declare(), (Statement.Source) rows))
                .orElseThrow(() -> error);
          }
        });
  }

  /** Empty if anything is amiss. Binding the whole statement then says what, and where. */
  private static Optional<Statement> bindShortened(
      ParsedStatement.Shortened insert, Binding binding) {
    try {
      WriteContext node = insert.statement().tree().write();
      Statement.Write first = (Statement.Write) new WriteBinder(node, binding).bind();
      Relation.Table table = first.table();
      return insert
          .rows()
          .bind(first.mutation().rows(), table, TableColumns.places(table, node.names()))
          .map(rows ->
              new Statement.Write(
                  first.verb(),
                  table,
                  first.mutation().withRows(rows),
                  first.rows(),
                  first.returning()));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private static Statement bind(StatementContext node, Binding binding) {
    return switch (node.getChild(0)) {
      case QueryContext query -> Sources.select(query, binding);
      case SubscribeContext subscribe -> Sources.subscribe(subscribe, binding);
      case CreateTableContext table when table.query() != null ->
          new TableBinder(table, binding).bindAs();
      case AlterTableContext alter ->
          PrimaryKeys.added(alter, binding)
              .orElseGet(() -> new Statement.Define(Definitions.bind(alter, binding)));
      case DefinitionContext definition ->
          new Statement.Define(Definitions.bind(definition, binding));
      case AccessContext access ->
          new Statement.Define(new Definition.ChangeAccess(new AccessBinder(binding).bind(access)));
      case ConnectorContext connector ->
          new Statement.Define(
              new Definition.ChangeConnector(
                  ConnectorBinder.bind(connector, binding.searchPath())));
      case WriteContext write -> new WriteBinder(write, binding).bind();
      case CopyContext copy -> Copies.bind(copy, binding);
      case DeclareContext declare -> Sources.declare(declare, binding);
      case ExplainContext explain -> explain(explain, binding);
      case RefreshContext refresh -> SessionStatements.refresh(refresh, binding);
      case LockContext lock -> SessionStatements.lock(lock, binding);
      case PrepareContext prepare -> SessionStatements.prepare(prepare);
      case ExecuteContext execute -> SessionStatements.execute(execute, binding);
      default -> SessionStatements.bind(node.session());
    };
  }

  private static Statement explain(ExplainContext node, Binding binding) {
    Errors.refuse(node.ANALYZE(0), "EXPLAIN ANALYZE");
    for (ExplainOptionContext option : node.explainOption()) {
      String words = Names.words(option);
      if (!words.equals("format text") && !List.of("verbose", "costs").contains(Names.of(option))) {
        throw Errors.unsupported(option, "the EXPLAIN option " + words);
      }
    }
    if (node.query() != null) {
      Query query = Sources.select(node.query(), binding).query();
      return new Statement.ExplainPlan(PlanText.of(query, binding.catalog()), Optional.of(query));
    }
    if (node.name() != null) {
      if (binding.relation(node.name()) instanceof Relation.View view) {
        return new Statement.ExplainView(view);
      }
      throw Errors.at(
          node.name(),
          SqlState.WRONG_OBJECT_TYPE,
          Errors.quote(Names.dotted(node.name())) + " is not a materialized view");
    }
    if (node.definition() instanceof CreateViewContext view) {
      Rel plan = Definitions.view(view, binding).query();
      return new Statement.ExplainPlan(PlanText.of(plan, binding.catalog()), Optional.empty());
    }
    throw Errors.unsupported(node, "EXPLAIN of this statement");
  }
}
