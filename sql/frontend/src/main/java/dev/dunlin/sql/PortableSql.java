package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprSql;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.Zoned;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Relation.PlainView;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Block;
import dev.dunlin.sql.query.DerivedTable;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.Parameters;
import dev.dunlin.sql.query.PlainViews;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.query.UserFunctions;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.QualifiedText;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.Tokens;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives definitions as a dump needs them: as SQL that means the same in UTC, with today's names and
 * no search path. Each text is bound again to check that. If none passes, it throws {@code 0A000}.
 *
 * @param context that of a session with no search path
 */
public record PortableSql(BindContext context) {
  private static final String UNUSED_NAME = "\"dunlin tries a definition\"";

  public String defaultOf(Relation.Table table, int column) {
    Field field = table.fields().get(column);
    Expr value =
        SessionZone.within(ZoneOffset.UTC, () -> inWritersZone(table.defaults().get(column)));
    Expr written = unfitted(value, field.type());
    return firstExact(
        "the default of " + table.name() + "." + field.name(),
        typed -> writer(table, typed).of(written),
        text ->
            tableWith(declared(field) + " DEFAULT (" + text + ")")
                .defaults()
                .getFirst()
                .equals(value));
  }

  public String condition(Relation table, TableOptions.Check check) {
    String columns = liveFields(table).map(PortableSql::declared).collect(Collectors.joining(", "));
    List<Field> live = liveFields(table).toList();
    Expr expected =
        check
            .condition()
            .mapLeaves(leaf ->
                leaf instanceof Expr.Input input
                    ? new Expr.Input(live.indexOf(table.fields().get(input.index())), input.type())
                    : leaf);
    return firstExact(
        "the constraint " + check.name(),
        typed -> writer(table, typed).of(check.condition()),
        text ->
            tableWith(columns + ", CHECK (" + text + ")").options().checks().stream()
                .anyMatch(made -> made.condition().equals(expected)));
  }

  /** {@code statement} gives the CREATE INDEX, with or without casts on its literals. */
  public String index(Relation index, Function<Boolean, String> statement) {
    Index made = Index.of(index).orElseThrow();
    if (Stream.concat(made.terms().stream(), made.predicate().stream())
        .anyMatch(PostgresGaps::isMutable)) {
      throw refusal("the index " + index.name(), "In PostgreSQL its terms depend on settings.");
    }
    return firstExact(
        "the index " + index.name(),
        statement,
        text -> Index.of(created(text)).equals(Index.of(index)));
  }

  /** {@code sql} is the own text of a view or a function, with schemas before its names. */
  public String query(Relation view, String sql) {
    Optional<PlainView> function = SqlFunction.of(view).map(SqlFunction::view);
    String what = (function.isPresent() ? "the function " : "the view ") + view.name();
    Optional<String> gap = PostgresGaps.in(sql);
    if (gap.isPresent()) {
      throw refusal(what, "PostgreSQL has no " + gap.get() + ".");
    }
    if (function.isPresent() && function.get().traits().isQuoted()) {
      // Each call reads it afresh, there as here.
      return function.get().sql();
    }
    List<PlainView.Input> inputs = Readers.inputsOf(view);
    if (inputs.stream()
        .flatMap(input -> context.catalog().find(input.name()).stream())
        .anyMatch(input -> input.kind() == Relation.Kind.FUNCTION)) {
      throw refusal(what, "It calls a user's function.");
    }
    DerivedTable meant = rowsOf(view);
    String own = view instanceof PlainView plain ? plain.sql() : ((Relation.View) view).sql();
    if (!meant.equals(rowsOf(inUtc(view, own, inputs)))) {
      throw refusal(what, "It depends on its time zone.");
    }
    return unlessRefused(
            () -> named(view, sql, found -> meant.equals(rowsOf(inUtc(view, sql, found)))))
        .or(() ->
            unlessRefused(() ->
                QualifiedText.withSubqueries(
                        own, name -> Readers.inputNamed(name, inputs).map(this::asWritten))
                    .flatMap(text -> named(view, text, _ -> true))))
        .orElseThrow(
            () -> refusal(what, "Its text would not find the same relations and columns."));
  }

  public static ExprSql writer(Relation table, boolean typesLiterals) {
    return new ExprSql(
        column -> Names.quoteIfNeeded(table.fields().get(column).name()), typesLiterals);
  }

  /** A query with the view's names for its columns, if it fits and its inputs are accepted. */
  private Optional<String> named(
      Relation view, String sql, Predicate<List<PlainView.Input>> accepts) {
    Binding binding = binding();
    binding.plainViews().keepInputs();
    if (view.kind() == Relation.Kind.FUNCTION) {
      var function = new SqlFunction((PlainView) inUtc(view, sql, List.of()));
      var _ = new UserFunctions(binding).tryOut(function);
      return Optional.of(sql).filter(_ -> accepts.test(binding.plainViews().inputs()));
    }
    if (view instanceof Relation.View) {
      binding.beginStandingQuery();
    }
    Block block =
        QueryBinder.bind(StatementParser.parse(Tokens.of(sql)).query(), Scope.EMPTY, binding);
    if (!PlainViews.fits(block.table(binding), view)
        || !accepts.test(binding.plainViews().inputs())) {
      return Optional.empty();
    }
    List<String> names = view.fields().stream().map(Field::name).toList();
    return Optional.of(
        Named.names(block.outputs()).equals(names)
            ? sql
            : "SELECT * FROM (%s) AS named (%s)"
                .formatted(
                    sql,
                    names.stream().map(Names::quoteIfNeeded).collect(Collectors.joining(", "))));
  }

  /**
   * A query for a relation with just the columns that a view's text knew, under their old names.
   */
  private String asWritten(PlainView.Input input) {
    StringJoiner columns = new StringJoiner(", ");
    for (int c = 0; c < input.columns().size(); c++) {
      String now =
          Field.isDropped(input.columns().get(c))
              ? "NULL"
              : Names.quoteIfNeeded(input.columns().get(c));
      String written = Names.quoteIfNeeded(input.writtenColumns().get(c));
      columns.add(now.equals(written) ? now : now + " AS " + written);
    }
    var schemas = context.catalog().access().schemas();
    return "SELECT %s FROM %s.%s"
        .formatted(
            columns,
            Names.quoteIfNeeded(schemas.schemaOf(input.name())),
            Names.quoteIfNeeded(schemas.bareName(input.name())));
  }

  private DerivedTable rowsOf(Relation view) {
    Binding binding = binding();
    return SessionZone.within(
        ZoneOffset.UTC,
        () ->
            view instanceof PlainView plain
                ? binding.plainViews().bindAgain(plain)
                : new Replacement(binding).rowsOf(view));
  }

  private static Relation inUtc(Relation view, String sql, List<PlainView.Input> inputs) {
    return view instanceof Relation.View stored
        ? new Relation.View(
            view.id(),
            view.name(),
            view.fields(),
            view.key(),
            new Relation.View.Text(sql, ZoneOffset.UTC, inputs, List.of()),
            stored.query())
        : new PlainView(view.id(), view.name(), view.fields(), sql, ZoneOffset.UTC, false, inputs);
  }

  /** Without the last step, if that only fits it to the column's precision or length. */
  private static Expr unfitted(Expr value, Type column) {
    String fitting =
        column.hasTimePrecision()
            ? PlanFunctions.ROUND_TIME
            : column.kind() == Type.Kind.VARCHAR || column.kind() == Type.Kind.CHAR ? Ops.CAST : "";
    return value instanceof Expr.Call call && call.function().equals(fitting)
        ? call.arguments().getFirst()
        : value;
  }

  /** A default is stored in its author's zone, but worked out in that of each writer. */
  private static Expr inWritersZone(Expr value) {
    if (!(value instanceof Expr.Call call)
        || call.arguments().isEmpty()
        || call.function().equals(Ops.AS_DEFINED)) {
      return value;
    }
    Expr.Call made =
        new Expr.Call(
            call.function(),
            call.arguments().stream().map(PortableSql::inWritersZone).toList(),
            call.type());
    return call.function().endsWith("_in_zone") ? Zoned.madeAgain(made) : made;
  }

  private static String firstExact(
      String what, Function<Boolean, String> writing, Predicate<String> isExact) {
    return Stream.of(false, true)
        .map(writing)
        .flatMap(text -> unlessRefused(() -> Optional.of(text).filter(isExact)).stream())
        .findFirst()
        .orElseThrow(
            () -> refusal(what, "It has no exact form in SQL: " + writing.apply(false) + "."));
  }

  private static Optional<String> unlessRefused(Supplier<Optional<String>> attempt) {
    try {
      return SessionZone.within(ZoneOffset.UTC, attempt);
    } catch (SqlException error) {
      if (error.state().equals(SqlState.PERMISSION_DENIED)
          || !error.state().matches("(42|22|0A)...")) {
        throw error;
      }
      return Optional.empty();
    }
  }

  public static SqlException refusal(String what, String why) {
    return SqlException.notSupported("a dump of " + what)
        .withDetail(why + " Leave it out, or use dunlin backup.");
  }

  private Relation.Table tableWith(String elements) {
    return (Relation.Table) created("CREATE TABLE public.%s (%s)".formatted(UNUSED_NAME, elements));
  }

  private Relation created(String statement) {
    Optional<String> gap = PostgresGaps.in(statement);
    if (gap.isPresent()) {
      throw SqlException.notSupported(gap.get());
    }
    return ((Definition.Create)
            Definitions.bind(Sql.parse(statement).getFirst().tree().definition(), binding()))
        .relation();
  }

  private Binding binding() {
    return new Binding(context, Parameters.withValues(List.of()));
  }

  private static Stream<Field> liveFields(Relation table) {
    return table.fields().stream().filter(field -> !field.isDropped());
  }

  private static String declared(Field field) {
    return Names.quoteIfNeeded(field.name()) + " " + Types.fullName(field.type());
  }
}
