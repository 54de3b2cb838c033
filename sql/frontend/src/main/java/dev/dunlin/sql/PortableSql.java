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
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Relation.PlainView;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.KeywordValueContext;
import dev.dunlin.sql.grammar.SqlParser.QuotedContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Block;
import dev.dunlin.sql.query.DerivedTable;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.Parameters;
import dev.dunlin.sql.query.PlainViews;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.query.UserFunctions;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.SubqueryText;
import dev.dunlin.sql.syntax.Tokens;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.Trees;

/**
 * Gives definitions as a dump needs them: as SQL that means the same in UTC, with today's names and
 * no search path. Each text is bound again to check that. If none passes, it is {@linkplain
 * #isMarked marked}, so that PostgreSQL refuses it. What PostgreSQL lacks needs no mark for that.
 *
 * @param context that of a session with no search path
 */
public record PortableSql(BindContext context) {
  private static final String UNUSED_NAME = "\"dunlin tries a definition\"";
  private static final String MARK = "ONLY IN DUNLIN";

  public String defaultOf(Relation.Table table, int column) {
    Field field = table.fields().get(column);
    Expr value =
        SessionZone.within(ZoneOffset.UTC, () -> inWritersZone(table.defaults().get(column)));
    Expr written = unfitted(value, field.type());
    return firstExact(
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
        typed -> writer(table, typed).of(check.condition()),
        text ->
            tableWith(columns + ", CHECK (" + text + ")").options().checks().stream()
                .anyMatch(made -> made.condition().equals(expected)));
  }

  /** {@code statement} gives the CREATE INDEX, with or without casts on its literals. */
  public String index(Relation index, Function<Boolean, String> statement) {
    Index made = Index.of(index).orElseThrow();
    if (made.predicate().isEmpty()
        && made.terms().stream().allMatch(Expr.Input.class::isInstance)) {
      return statement.apply(false);
    }
    return firstExact(statement, text -> Index.of(created(text)).equals(Index.of(index)));
  }

  /** The text of a view or a function. {@code qualify} puts schemas before its bare names. */
  public String query(Relation view, UnaryOperator<String> qualify) {
    String sql = qualify.apply(ownText(view));
    if (Trees.getDescendants(StatementParser.parse(Tokens.of(sql))).stream()
        .anyMatch(node -> node instanceof JoinContext join && join.ASOF() != null)) {
      return marked("PostgreSQL may take ASOF for an alias.", sql);
    }
    Optional<SqlFunction> function = SqlFunction.of(view);
    if (function.isPresent() && function.get().view().traits().isQuoted()) {
      // Each call reads it afresh, there as here.
      return function.get().view().sql();
    }
    return ifPermitted(
        sql,
        () ->
            unlessRefused(() -> Optional.of(checked(view, sql, qualify)))
                .map(text -> function.map(each -> typed(text, each)).orElse(text))
                .orElseGet(() -> marked("Its text cannot be checked.", sql)));
  }

  private String checked(Relation view, String sql, UnaryOperator<String> qualify) {
    List<PlainView.Input> inputs = Readers.inputsOf(view);
    Binding binding = binding();
    SubqueryText subqueries = binding.plainViews().takeNotesOn(view);
    DerivedTable meant = rowsOf(view, binding);
    String own = ownText(view);
    if (!meant.equals(rowsOf(inUtc(view, own, inputs)))) {
      ZoneId zone =
          view instanceof PlainView plain ? plain.zone() : ((Relation.View) view).text().zone();
      return marked("It computes in the time zone " + Zones.name(zone) + ".", sql);
    }
    return unlessRefused(
            () -> named(view, sql, found -> meant.equals(rowsOf(inUtc(view, sql, found)))))
        .or(() ->
            unlessRefused(() ->
                subqueries
                    .write(own, name -> Readers.inputNamed(name, inputs).map(this::asWritten))
                    .map(qualify)
                    .flatMap(text -> named(view, text, _ -> true))))
        .orElseGet(() -> marked("Its text would not find the same relations and columns.", sql));
  }

  /** Whether it reads a column that only a grouped primary key decides. */
  public boolean needsPrimaryKeys(Relation view) {
    if (!ownText(view).toLowerCase(Locale.ROOT).contains("group")) {
      return false;
    }
    Binding binding = binding();
    try {
      var _ = rowsOf(view, binding);
    } catch (SqlException _) {
      // Whoever asks for its text is told.
      return false;
    }
    return binding.hasGroupedByKey();
  }

  /**
   * A function's body. PostgreSQL takes a bare string or NULL there for a text, unless it is cast.
   */
  public static String typed(String body, SqlFunction function) {
    if (isMarked(body) || function.result().equals(Type.TEXT)) {
      return body;
    }
    return unlessRefused(() -> Optional.ofNullable(StatementParser.parse(Tokens.of(body)).query()))
        .flatMap(UserFunctions::loneValue)
        .filter(value ->
            ExpressionBinder.bare(value) instanceof QuotedContext
                || (ExpressionBinder.bare(value) instanceof KeywordValueContext word
                    && word.NULL() != null))
        .map(value ->
            "SELECT %s::%s"
                .formatted(
                    Tokens.text(value.getStart(), value.getStop()),
                    Types.fullName(function.result())))
        .orElse(body);
  }

  /** Whether it starts with words that are a syntax error wherever they stand. */
  public static boolean isMarked(String text) {
    return text.strip().startsWith(MARK);
  }

  private static String marked(String why, String text) {
    return "%s /* %s */ %s".formatted(MARK, why, text);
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
    // A quoted body is dumped as written, and its callers bring their own search paths.
    binding.plainViews().trustQuotedBodies();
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

  private static String ownText(Relation view) {
    return view instanceof PlainView plain ? plain.sql() : ((Relation.View) view).sql();
  }

  private DerivedTable rowsOf(Relation view) {
    return rowsOf(view, binding());
  }

  private static DerivedTable rowsOf(Relation view, Binding binding) {
    if (view instanceof Relation.View) {
      binding.beginStandingQuery();
    }
    return SessionZone.within(
        ZoneOffset.UTC,
        () ->
            view instanceof PlainView plain
                ? binding.plainViews().bindAgain(plain)
                : binding.plainViews().bindAgain((Relation.View) view));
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

  private static String firstExact(Function<Boolean, String> writing, Predicate<String> isExact) {
    String plain = writing.apply(false);
    return ifPermitted(
        plain,
        () ->
            Stream.of(false, true)
                .map(writing)
                .flatMap(text -> unlessRefused(() -> Optional.of(text).filter(isExact)).stream())
                .findFirst()
                .orElseGet(() -> marked("It has no exact form in SQL.", plain)));
  }

  /** A user may see a definition, and lack the rights to bind it. */
  private static String ifPermitted(String unchecked, Supplier<String> checking) {
    try {
      return checking.get();
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.PERMISSION_DENIED)) {
        throw error;
      }
      return marked("This user lacks the rights to check it. Dump as an administrator.", unchecked);
    }
  }

  private static <T> Optional<T> unlessRefused(Supplier<Optional<T>> attempt) {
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

  private Relation.Table tableWith(String elements) {
    return (Relation.Table) created("CREATE TABLE public.%s (%s)".formatted(UNUSED_NAME, elements));
  }

  private Relation created(String statement) {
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
