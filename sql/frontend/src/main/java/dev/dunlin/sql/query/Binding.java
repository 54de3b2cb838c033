package dev.dunlin.sql.query;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.relational.TimeTests;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.Tokens;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** What all the parts of one statement share while it is bound. */
public final class Binding {
  private static final Pattern ALL_COLUMNS =
      Pattern.compile("(?i)\\*(?!\\s*\\))|\\b(table|natural)\\b");

  private final BindContext context;
  private final Catalog catalog;
  final Parameters parameters;
  private final Symbols symbols = new Symbols();
  final Declarations declarations = new Declarations(symbols);
  final Spellings spellings = new Spellings();
  private ViewDeclarations viewDeclarations = new ViewDeclarations();
  private Optional<String> storedIn = Optional.empty();
  private Optional<String> withoutParameters = Optional.empty();
  private final PlainViews plainViews = new PlainViews(this);
  private @Nullable List<Expr> arguments;
  private int depth;
  private boolean hasReadSession;
  private boolean isStanding;
  private boolean hasGroupedByKey;
  private boolean readsOneVersion;

  public Binding(BindContext context, Parameters parameters) {
    this(context, context.catalog(), parameters);
  }

  private Binding(BindContext context, Catalog catalog, Parameters parameters) {
    this.context = context;
    this.catalog = catalog;
    this.parameters = parameters;
  }

  /** A fresh one of the same session, for another text. */
  public Binding over(Catalog other) {
    return new Binding(context, other, parameters);
  }

  /** The same catalog for the whole statement. */
  public Catalog catalog() {
    return catalog;
  }

  public SearchPath searchPath() {
    return new SearchPath(context.searchPath(), catalog);
  }

  /** Whether a grouped query has read a column that only its table's primary key decides. */
  public boolean hasGroupedByKey() {
    return hasGroupedByKey;
  }

  void noteGroupedByKey() {
    hasGroupedByKey = true;
  }

  public Symbols symbols() {
    return symbols;
  }

  public Declared declared(Expr value) {
    return declarations.of(value);
  }

  List<Declared> declared(Relation.View view) {
    return viewDeclarations.of(view, this);
  }

  /** What is bound from now on gives a new table its columns. */
  public void beginTable() {
    viewDeclarations.needsTypes = true;
  }

  /** A fresh one, for the text of a materialized view that this statement reads. */
  Binding forViewBeneath() {
    Binding inner = over(catalog);
    inner.viewDeclarations = viewDeclarations;
    inner.depth = depth + 1;
    inner.beginStandingQuery();
    return inner;
  }

  public PlainViews plainViews() {
    return plainViews;
  }

  /** Whether the parameters have no values yet, so that the statement will not be run. */
  public boolean isDescribing() {
    return parameters.areUnknown();
  }

  public BindContext context() {
    return context;
  }

  /** From now on, what is bound is kept in the catalog, and must mean the same at any time. */
  public void storeIn(String definition) {
    storedIn = Optional.of(definition);
    refuseParameters(definition);
  }

  /** Binds what may have parameters, but must mean the same for as long as a statement runs. */
  public <T> T lasting(String place, Supplier<T> step) {
    Optional<String> before = storedIn;
    storedIn = Optional.of(place);
    T bound = step.get();
    storedIn = before;
    return bound;
  }

  /** What is bound from now on is a materialized view, whose time is that of each version. */
  public void beginStandingQuery() {
    isStanding = true;
  }

  /** What is bound from now on is a query that reads one version, and may ask for its time. */
  public void beginRead() {
    readsOneVersion = true;
  }

  /** What a function of no arguments gives, if that follows from a version's time. */
  Optional<Expr> ofVersionTime(ParserRuleContext node, String function) {
    if (!function.equals("version_time")) {
      return isStanding ? TimeBounds.call(function, new Expr.VersionTime()) : Optional.empty();
    } else if (isStanding || readsOneVersion) {
      return Optional.of(new Expr.VersionTime());
    }
    throw Errors.unsupported(node, "version_time() outside a SELECT or a materialized view");
  }

  /** What {@code retention_horizon} or {@code retention_start} gives. */
  Expr horizonOf(ParserRuleContext node, String function, List<Expr> arguments) {
    if (!readsOneVersion || isStanding || storedIn.isPresent()) {
      throw Errors.unsupported(node, function + "() outside a SELECT");
    }
    if (arguments.size() != 1
        || !(arguments.getFirst() instanceof Expr.Literal(Type _, String name))) {
      throw Errors.at(
          node, SqlState.INVALID_PARAMETER, function + "() takes a table's name as a constant");
    }
    if (!(searchPath().find(List.of(name)).or(() -> catalog.find(name)).orElse(null)
        instanceof Relation.Table table)) {
      throw Errors.at(
          node, SqlState.UNDEFINED_TABLE, "table " + Errors.quote(name) + " does not exist");
    }
    context.checkRead(table);
    Type type =
        table
            .options()
            .retention()
            .map(kept -> Type.of(table.types().get(kept.column()).kind()))
            .orElse(Type.TIMESTAMPTZ);
    return new Expr.TableHorizon(table.id().number(), function.equals("retention_start"), type);
  }

  public void refuseParameters(String definition) {
    withoutParameters = Optional.of(definition);
  }

  /** Binds the body of a function, in which {@code $1} is its first argument. */
  Expr withArguments(List<Expr> values, Supplier<Expr> body) {
    List<Expr> outside = arguments;
    arguments = values;
    try {
      return body.get();
    } finally {
      arguments = outside;
    }
  }

  Expr parameter(ParserRuleContext node) {
    if (arguments != null) {
      int number = Tokens.parameterNumber(node.getStart());
      if (number > arguments.size()) {
        throw Errors.at(node, Errors.UNDEFINED_PARAMETER, "there is no parameter $" + number);
      }
      return arguments.get(number - 1);
    }
    if (withoutParameters.isPresent()) {
      throw Errors.unsupported(node, "a parameter in " + withoutParameters.get());
    }
    return parameters.get(node.getStart());
  }

  /** Refuses something that depends on the session or the moment, if it would be stored. */
  void requireOneOff(ParserRuleContext node, String what) {
    if (storedIn.isPresent()) {
      throw Errors.unsupported(node, what + " in " + storedIn.get());
    }
  }

  void noteSessionText() {
    hasReadSession = true;
  }

  /** Whether a constant may be another for other sessions, as a setting or the user's name is. */
  public boolean hasReadSession() {
    return hasReadSession;
  }

  /** Binds one level of a tree that may be deeper than the stack. */
  <T> T nested(Supplier<T> step) {
    Limits.checkDepth(++depth, Limits.EXPRESSION_DEPTH_MAX, "the statement");
    T bound = step.get();
    depth--;
    return bound;
  }

  /** Every new expression passes through here: it may be too large, or have typed a parameter. */
  public Expr made(ParserRuleContext node, Supplier<Expr> step) {
    return made(node.getStart(), step);
  }

  Expr made(Token token, Supplier<Expr> step) {
    try {
      Expr expression = step.get();
      symbols.complexity().check(expression);
      parameters.learn(expression);
      return expression;
    } catch (SqlException error) {
      throw error.at(Errors.position(token));
    }
  }

  /** A quoted literal or a parameter that nothing has given a type is text. */
  Expr typed(Expr expression) {
    return expression.type().equals(Type.UNKNOWN) ? coerce(expression, Type.TEXT) : expression;
  }

  Expr coerce(Expr expression, Type type) {
    Expr coerced = Casts.implicit(expression, type);
    parameters.learn(coerced);
    return declarations.declare(coerced, declarations.of(expression));
  }

  /** A table or view of the catalog, which the statement reads. */
  public Relation relation(NameContext name) {
    return find(name).orElseThrow(() -> missing(name));
  }

  /**
   * One that it writes. Whether it may is judged when it runs. No system relation can be written,
   * so none hides a table from its owner here.
   */
  public Relation target(NameContext name) {
    return ofUsers(name)
        .filter(found ->
            !isOfSystem(name) || catalog.access().rights(found.name()).owner() == context.userId())
        .orElseThrow(() -> missing(name));
  }

  SqlException missing(NameContext name) {
    if (ofUsers(name).isEmpty() && findVirtual(name).isEmpty()) {
      return undefined(name);
    }
    return Errors.unsupported(name, "this use of a system relation")
        .withDetail(
            ofUsers(name)
                .map(own ->
                    "For the %s of that name, write %s. before it."
                        .formatted(
                            own.kind().words(), catalog.access().schemas().schemaOf(own.name())))
                .orElse(""));
  }

  Optional<Relation> find(NameContext name) {
    Optional<Relation> found = lookUp(name);
    if (found.flatMap(Index::of).isPresent()) {
      throw Index.notReadable(found.get()).at(Errors.position(name));
    }
    if (plainViews.isInside()) {
      // A view reads with its owner's rights, which are judged by the inputs that it was defined
      // with.
      return found;
    }
    found.ifPresent(context::checkRead);
    return found;
  }

  private Optional<Relation> ofUsers(NameContext name) {
    List<String> parts = Names.relation(name);
    return plainViews.isInside()
        ? plainViews.presentName(parts).flatMap(catalog::find)
        : searchPath().find(parts);
  }

  private Optional<Relation> lookUp(NameContext name) {
    return ofUsers(name).filter(_ -> plainViews.isInside() || !isOfSystem(name));
  }

  /** As in PostgreSQL, pg_catalog comes first, and a sequence hides what later schemas have. */
  private boolean isOfSystem(NameContext name) {
    List<String> parts = Names.relation(name);
    return parts.size() == 1
        && (SystemNames.isRelation(parts.getFirst())
            || sequenceSchema(parts.getFirst()).isPresent());
  }

  private Optional<String> sequenceSchema(String name) {
    // A stored text must not come to mean another sequence on its reader's path.
    return plainViews.isInside()
        ? Optional.empty()
        : new SequenceNames(catalog).schemaOf(name, searchPath());
  }

  Optional<BindContext.VirtualRelation> findVirtual(NameContext name) {
    List<String> parts = Names.relation(name);
    Optional<String> ofSequence =
        parts.size() == 1 ? sequenceSchema(parts.getFirst()) : Optional.empty();
    if (ofSequence.isPresent() && plainViews.keepsInputs()) {
      throw Errors.unsupported(name, "a sequence without its schema in a definition");
    }
    return context.virtualRelation(
        parts.size() == 1 ? ofSequence.orElse(Names.CATALOG_SCHEMA) : parts.getFirst(),
        parts.getLast(),
        column -> mayName(name.getStart().getInputStream().toString(), column));
  }

  /** Whether a text has a column's name, or what may stand for all columns. */
  private static boolean mayName(String text, String column) {
    return text.toLowerCase(Locale.ROOT).contains(column) || ALL_COLUMNS.matcher(text).find();
  }

  public static SqlException undefined(NameContext name) {
    return Errors.at(
        name,
        SqlState.UNDEFINED_TABLE,
        "relation " + Errors.quote(Names.dotted(name)) + " does not exist");
  }

  /**
   * The value of an expression over no columns. While a statement is described it may have none.
   */
  public Optional<Expr.Literal> evaluate(Expr constant) {
    if (constant instanceof Expr.Literal literal) {
      return Optional.of(literal);
    }
    if (readsVersion(constant)) {
      throw SqlException.notSupported("_version in place of a constant");
    }
    if (TimeBounds.readsTime(constant)) {
      throw isStanding
          ? TimeTests.refusal()
          : SqlException.notSupported("version_time() in place of a constant");
    }
    if (parameters.areUnknown()) {
      return Optional.empty();
    }
    Column value = Evaluator.compile(constant).evaluate(Batch.inserts(List.of(), 1));
    if (Marks.isError(value.mark(0))) {
      throw Marks.exception(value.mark(0));
    }
    Expr.Literal result = new Expr.Literal(constant.type(), value.cell(0));
    symbols.complexity().check(result);
    return Optional.of(result);
  }

  private static boolean readsVersion(Expr expression) {
    return expression instanceof Expr.ReadVersion
        || (expression instanceof Expr.Call call
            && call.arguments().stream().anyMatch(Binding::readsVersion));
  }
}
