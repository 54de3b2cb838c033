package dev.dunlin.serve.session;

import dev.dunlin.connect.kafka.PartOwners;
import dev.dunlin.connect.kafka.Progress;
import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Signatures;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.rows.transaction.Clocks;
import dev.dunlin.rows.transaction.NewUuids;
import dev.dunlin.serve.login.Verifier;
import dev.dunlin.serve.monitor.Costs;
import dev.dunlin.serve.system.Backends;
import dev.dunlin.serve.system.ConnectorListings;
import dev.dunlin.serve.system.PostgresCatalog;
import dev.dunlin.serve.system.SequenceListing;
import dev.dunlin.serve.system.SessionFacts;
import dev.dunlin.serve.system.SystemTables;
import dev.dunlin.serve.system.VisibleCatalog;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.inspect.SystemCatalog;
import dev.dunlin.sql.query.SearchPath;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the binder asks of a session, for one statement. */
final class SessionContext implements BindContext, Catalog {
  private final Session session;
  private final List<Expr.Literal> parameters;
  private final List<Relation> named = new ArrayList<>();
  private final List<String> missed = new ArrayList<>();
  private final List<Relation> read = new ArrayList<>();
  private @Nullable Catalog catalog;

  /** What {@link #catalog} was made from. */
  private @Nullable Catalog whole;

  private @Nullable Catalog confirmed;
  private @Nullable Instant statementStart;
  private @Nullable ZoneId zone;
  private @Nullable List<String> searchPath;

  /** The session's search path, as the binder first got it. */
  private @Nullable List<String> searched;

  private @Nullable Long token;
  private int namedBeforeReturning;

  /** The time and the settings that the statement has asked for, or that it is to have. */
  private final Map<String, Expr> constants = new HashMap<>();

  SessionContext(Session session, List<Expr.Literal> parameters) {
    this.session = session;
    this.parameters = parameters;
  }

  /** For a later try of a named write. */
  SessionContext with(SessionValues first) {
    zone = first.zone();
    constants.putAll(first.constants());
    return this;
  }

  SessionValues values() {
    return new SessionValues(zone(), Map.copyOf(constants));
  }

  /** For a statement of the transaction that is bound again, by what it saw at the time. */
  SessionContext(
      Session session,
      List<Expr.Literal> parameters,
      Catalog catalog,
      ZoneId zone,
      List<String> searchPath,
      long token) {
    this(session, parameters);
    this.token = token;
    this.catalog = catalog;
    this.zone = zone;
    this.searchPath = searchPath;
  }

  /** A node that is starting has no catalog yet, but can run statements that need none. */
  @Override
  public Catalog catalog() {
    return this;
  }

  @Override
  public Optional<Relation> find(String name) {
    Optional<Relation> found = fetched().find(name);
    found.ifPresentOrElse(named::add, () -> missed.add(name));
    return found;
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return fetched().find(id);
  }

  @Override
  public Level level() {
    return fetched().level();
  }

  @Override
  public List<Relation> relations() {
    return fetched().relations();
  }

  @Override
  public Access access() {
    return fetched().access();
  }

  @Override
  public Migrations migrations() {
    return fetched().migrations();
  }

  @Override
  public Signatures signatures() {
    return fetched().signatures();
  }

  @Override
  public Connectors connectors() {
    return fetched().connectors();
  }

  @Override
  public Numbering numbering() {
    return fetched().numbering();
  }

  @Override
  public QueryVersions queryVersions(Relation relation) {
    return fetched().queryVersions(relation);
  }

  @Override
  public Relation asOf(Relation live, long version) {
    return fetched().asOf(live, version);
  }

  /**
   * Throws if a name of the statement means something else than when it was bound.
   *
   * @param createsRelation whether it may itself give a name that it has looked for in vain
   */
  void checkNotOutdated(boolean createsRelation) {
    if (!named.isEmpty() && isOutdated(createsRelation)) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "a relation was changed by another statement");
    }
  }

  /** The names that the binder has looked for in vain. */
  List<String> missedNames() {
    return missed;
  }

  private boolean isOutdated(boolean createsRelation) {
    Catalog now = session.deferred().visible(session.database().catalog());
    // The path leaves out the user's own schema while there is none, and those closed to the user.
    if (searched != null
        && !searched.equals(SearchPathSetting.of(session, () -> Optional.of(now)))) {
      return true;
    }
    return named.stream()
            .anyMatch(
                bound -> now.find(bound.name()).filter(found -> isSame(bound, found)).isEmpty())
        || (!createsRelation && missed.stream().anyMatch(name -> now.find(name).isPresent()));
  }

  /** The engine sees to the query versions of materialized views, but knows no names. */
  private static boolean isSame(Relation bound, Relation found) {
    return bound instanceof Relation.View
        ? DraftCatalog.isDraft(bound.id())
            || (found.origin().equals(bound.origin()) && namesOf(found).equals(namesOf(bound)))
        : found.equals(bound);
  }

  private static List<String> namesOf(Relation relation) {
    return relation.fields().stream().map(Field::name).toList();
  }

  /** Whether the statement's answer could rest on an old catalog, with no shard to notice. */
  boolean mustBeConfirmedFor(Statement statement) {
    if (named.isEmpty()) {
      return false;
    }
    List<String> path = searchPath == null ? SearchPathSetting.written(session) : searchPath;
    // An old catalog may lack the relation that hides this one, or the right to use its schema.
    if (path.size() > 1
        && named.stream()
            .anyMatch(relation ->
                !access().schemas().schemaOf(relation.name()).equals(path.getFirst()))) {
      return true;
    }
    return Catalogs.mayAskNoShard(
        statement, named.stream().anyMatch(Relation.PlainView.class::isInstance));
  }

  /** Waits for the cluster to say whether the catalog that it has used, if any, is the newest. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  boolean isConfirmed() {
    return whole == null || whole == Catalogs.confirmed(session.database());
  }

  /** Whether the catalog that it has used, if any, was current after the statement came. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  boolean wasCurrent(boolean isForWrite) {
    return whole == null || whole == Catalogs.caughtUp(session.database(), isForWrite);
  }

  /** Whether the next statement of the transaction would get the same answers from it. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  boolean holdsForNextStatement() {
    return statementStart == null && catalog == Catalogs.caughtUp(session.database(), true);
  }

  Runnable readGuard() {
    return session.principal().guard(read);
  }

  @Override
  public void checkRead(Relation relation) {
    if (DraftCatalog.isDraft(relation.id())) {
      // Only the draft knows its owner.
      new Permissions(session.principal().user(), fetched()).check(Privilege.SELECT, relation);
    } else {
      session.principal().check(Privilege.SELECT, relation);
    }
    if (!session.principal().isBuiltIn()) {
      read.addAll(GuardedRelations.of(relation, session.principal().user(), fetched()));
    }
  }

  @Override
  public void checkCall(Relation function) {
    if (!new Permissions(session.principal().user(), fetched()).holds(Privilege.SELECT, function)) {
      checkRead(function);
    }
  }

  @Override
  public Optional<Catalog> catalogAtHand() {
    try {
      return Optional.of(catalog == null ? session.database().catalog() : catalog);
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  @Override
  public boolean readsTablesOf(List<RelationId> relations) {
    return session.principal().readsTablesFrom(relations).isPresent();
  }

  @Override
  public String user() {
    return session.login().user();
  }

  @Override
  public long userId() {
    return session.principal().id();
  }

  @Override
  public String verifier(String password) {
    return Verifier.ofGiven(password).text();
  }

  /** One for the whole statement, so that all its listings fit together. */
  private Catalog confirmed() {
    if (confirmed == null) {
      confirmed =
          session
              .transaction()
              .listed(() -> session.deferred().visible(Catalogs.confirmed(session.database())));
    }
    return confirmed;
  }

  Catalog fetched() {
    if (catalog == null) {
      whole = Catalogs.current(session.database());
      catalog = session.deferred().visible(whole);
    }
    return catalog;
  }

  @Override
  public ZoneId zone() {
    return zone == null ? session.zone() : zone;
  }

  @Override
  public List<String> searchPath() {
    if (searchPath != null) {
      return searchPath;
    }
    List<String> path = SearchPathSetting.of(session, () -> catalogAtHand().map(_ -> this));
    searched = searched == null ? path : searched;
    return path;
  }

  @Override
  public List<String> wholeSearchPath() {
    return SearchPathSetting.whole(session);
  }

  @Override
  public void beginReturning() {
    namedBeforeReturning = named.size();
  }

  @Override
  public List<Expr.Literal> parameters() {
    return parameters;
  }

  @Override
  public Optional<VirtualRelation> virtualRelation(String schema, String name) {
    return virtualRelation(schema, name, _ -> true);
  }

  @Override
  public Optional<VirtualRelation> virtualRelation(
      String schema, String name, Predicate<String> mayRead) {
    return new SystemTables(
            session.principal(),
            () -> VisibleCatalog.of(session.principal(), confirmed()),
            session.database()::viewStates,
            () -> Waiter.outcome(session.database().hotKeys()),
            () -> new Costs(session.database()).byView(),
            () ->
                mayRead.test("error_rows")
                    ? Waiter.outcome(session.database().errorCounts())
                    : Map.of(),
            session.database()::versionWaits,
            session.database().status())
        .find(schema, name)
        .or(() ->
            new ConnectorListings(this::confirmed, this::connectorProgress).find(schema, name))
        .or(() -> postgresCatalog().virtualRelation(schema, name))
        .or(() ->
            name.endsWith("_seq") ? sequence(Schemas.fullName(schema, name)) : Optional.empty());
  }

  private Optional<VirtualRelation> sequence(String fullName) {
    return SequenceListing.allOf(this).stream()
        .filter(each -> each.fullName().equals(fullName))
        .findFirst()
        .map(found -> {
          checkRead(found.table());
          return found.state(
              query -> Waiter.outcome(session.database().read(query, 0, false)).rows());
        });
  }

  @Override
  public Optional<UUID> uuidStandIn() {
    return Optional.of(NewUuids.STAND_IN);
  }

  /**
   * A name, a plain view, a function or a grant leaves nothing in the plan that would keep a read
   * from the versions before it, which lack the rows of its commit.
   */
  long newestDefinitionVersion() {
    if (named.isEmpty()) {
      return 0;
    }
    long finished = numbering().firstEpochFrom(session.database().status().version());
    long newest =
        fetched()
            .names()
            .lastChangeOf(
                past ->
                    missed.contains(past.name())
                        || named.stream().map(Relation::origin).anyMatch(past.origin()::equals),
                finished)
            .stream()
            .map(numbering()::versionOf)
            .findAny()
            .orElse(0);
    for (Relation relation : named) {
      if (DraftCatalog.isDraft(relation.id())) {
        continue;
      }
      if (relation instanceof Relation.PlainView) {
        newest =
            Math.max(newest, numbering().versionOf(queryVersions(relation).live().firstVersion()));
      }
      if (!session.principal().isBuiltIn()) {
        newest =
            Math.max(
                newest,
                new Permissions(session.principal().user(), fetched())
                    .firstReadableVersion(relation)
                    .orElse(0));
      }
    }
    return newest;
  }

  /** A hash of the texts of the users' functions that a RETURNING calls. */
  long returningFunctionsHash() {
    return named.stream()
        .skip(namedBeforeReturning)
        .filter(relation -> relation.kind() == Relation.Kind.FUNCTION)
        .map(function -> ((Relation.PlainView) function).sql())
        .distinct()
        .flatMapToLong(text -> text.chars().asLongStream())
        .reduce(0, Hashing::combine);
  }

  /** Blocks. */
  boolean namesDroppedRelation() {
    Catalog now = session.deferred().visible(Catalogs.confirmed(session.database()));
    return named.stream().anyMatch(relation -> now.find(relation.id()).isEmpty());
  }

  @Override
  public Optional<Long> statementToken() {
    if (token == null) {
      token = UUID.randomUUID().getLeastSignificantBits();
    }
    return Optional.of(token);
  }

  @Override
  public Optional<Long> identityStandIn() {
    return Optional.of(NewIdentities.STAND_IN);
  }

  @Override
  public Optional<SystemCatalog> systemCatalog() {
    return Optional.of(postgresCatalog());
  }

  private PostgresCatalog postgresCatalog() {
    return new PostgresCatalog(
        () -> VisibleCatalog.of(session.principal(), confirmed()),
        session.login(),
        () ->
            new SessionFacts(
                new SettingStatements(session).all(),
                session.statements().names(),
                session.portals().names(),
                this,
                new SettingStatements(session)::set,
                session.locks()),
        new Backends(
            session.principal(),
            toCancel -> Waiter.outcome(session.database().sessions(toCancel))));
  }

  @Override
  public Optional<Expr> sessionFunction(String name, List<Expr> arguments) {
    if (name.equals("current_setting") && (arguments.size() == 1 || arguments.size() == 2)) {
      return Optional.of(currentSetting(arguments));
    }
    if (name.equals("set_config") && arguments.size() == 3) {
      return Optional.of(keptSetting(arguments));
    }
    return arguments.isEmpty() ? Optional.ofNullable(constant(name)) : Optional.empty();
  }

  private @Nullable Expr constant(String name) {
    Expr own = constants.computeIfAbsent(name, this::ofSession);
    if (own != null) {
      return own;
    }
    Expr now =
        constants.computeIfAbsent("now()", _ -> Clocks.literal(session.transaction().start()));
    return TimeBounds.call(name, now).orElse(null);
  }

  private @Nullable Expr ofSession(String name) {
    return switch (name) {
      case "version" -> text("PostgreSQL " + Setting.SERVER_VERSION.initial() + " (Dunlin)");
      case "current_database", "current_catalog" -> text(session.login().database());
      case "current_schema" ->
          text(new SearchPath(searchPath(), this).existing().stream().findFirst().orElse(null));
      case "current_user", "current_role", "session_user", "user" -> text(session.login().user());
      case "pg_backend_pid" -> new Expr.Literal(Type.INTEGER, (long) session.processId());
      case "pg_is_in_recovery" -> Ops.FALSE;

      case "statement_timestamp" -> {
        statementStart = statementStart == null ? Clocks.now(session.database()) : statementStart;
        yield Clocks.literal(statementStart);
      }
      default -> null;
    };
  }

  /**
   * An ordinary query has no effects. One that reads no table is then tried as one of the catalog.
   */
  private Expr keptSetting(List<Expr> arguments) {
    Expr present = currentSetting(arguments.subList(0, 1));
    Expr wanted = Casts.implicit(arguments.get(1), Type.TEXT);
    if (!(wanted instanceof Expr.Parameter) && !wanted.equals(present)) {
      throw SqlException.notSupported("changing a setting with set_config").withDetail("Use SET.");
    }
    return present;
  }

  private Expr currentSetting(List<Expr> arguments) {
    Expr name = Casts.implicit(arguments.getFirst(), Type.TEXT);
    if (name instanceof Expr.Parameter) {
      return name;
    }
    if (!(name instanceof Expr.Literal literal)) {
      throw SqlException.notSupported("current_setting of a name that is not a constant");
    }
    boolean missingIsNull =
        arguments.size() == 2 && Casts.implicit(arguments.getLast(), Type.BOOLEAN).equals(Ops.TRUE);
    return literal.cell() instanceof String given
        ? constants.computeIfAbsent(
            "current_setting(%s, %s)".formatted(given, missingIsNull),
            _ -> setting(given, missingIsNull))
        : text(null);
  }

  private Expr setting(String name, boolean missingIsNull) {
    try {
      return text(new SettingStatements(session).value(name));
    } catch (SqlException missing) {
      if (missingIsNull) {
        return text(null);
      }
      throw missing;
    }
  }

  private static Expr text(@Nullable String value) {
    return new Expr.Literal(Type.TEXT, value);
  }

  private List<Progress> connectorProgress() {
    List<Progress> saved = Waiter.outcome(Progress.readAll(session.database()));
    return new PartOwners(confirmed().connectors(), session.database().status().roster())
        .withoutStaleReports(saved);
  }
}
