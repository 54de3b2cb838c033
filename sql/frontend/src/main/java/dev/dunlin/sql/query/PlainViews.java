package dev.dunlin.sql.query;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.legacy.OldTypes;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.plan.UnmaskedRead;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.relational.FailingConditions;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.SubqueryText;
import dev.dunlin.sql.syntax.Tokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts each plain view's query in place of its name, and notes what one statement has read. */
public final class PlainViews {
  private static final String INVALID_DEFINITION = "42P17";

  private final Binding binding;
  private final Set<RelationId> expanded = new LinkedHashSet<>();
  private final Set<Relation.PlainView.Input> inputs = new LinkedHashSet<>();

  /** What the view whose text is being bound could see, if the text is not the statement's own. */
  private @Nullable List<Relation.PlainView.Input> inside;

  /** The name of that view. */
  private @Nullable String insideName;

  /** The materialized view that the statement's own text defines. */
  private @Nullable String defined;

  private final Set<UnmaskedRead> unmasked = new LinkedHashSet<>();

  /** The functions whose bodies are being bound, innermost first. */
  private final Deque<SqlFunction> calls = new ArrayDeque<>();

  private final Set<RelationId> readByVolatile = new HashSet<>();

  /** The text being bound, if its inputs must be what its names mean in this session. */
  private @Nullable QuotedBody quoted;

  private boolean keepsInputs;

  /** Whether a stored text is bound for its own sake, so that no session's search path counts. */
  private boolean isRebinding;

  /** The inputs of the stored text that is to be rewritten, and the notes for that. */
  private List<Relation.PlainView.Input> rewrittenInputs = List.of();

  private @Nullable SubqueryText rewritten;

  PlainViews(Binding binding) {
    this.binding = binding;
  }

  /** The plain views that were read, at any depth. */
  public List<RelationId> expanded() {
    return List.copyOf(expanded);
  }

  public void define(String view) {
    defined = view;
  }

  public List<UnmaskedRead> unmasked() {
    return List.copyOf(unmasked);
  }

  public boolean wereRead() {
    return !expanded.isEmpty();
  }

  /** The relations that the statement's own text named. */
  public List<Relation.PlainView.Input> inputs() {
    return List.copyOf(inputs);
  }

  /** The statement's text will be stored, with the relations that it names. */
  public void keepInputs() {
    keepsInputs = true;
  }

  /** Quoted bodies read their stored inputs, whatever this session's search path would find. */
  public void trustQuotedBodies() {
    isRebinding = true;
  }

  /** Notes that are filled when this view's or function's stored text is bound again. */
  public SubqueryText takeNotesOn(Relation view) {
    rewrittenInputs = Readers.inputsOf(view);
    rewritten = new SubqueryText();
    return rewritten;
  }

  /** Present while that text is bound. No text that it reads has its inputs, or it would recur. */
  Optional<SubqueryText> notes() {
    return Optional.ofNullable(rewritten).filter(_ -> rewrittenInputs.equals(inside));
  }

  void noteItem(NameContext name, Range range) {
    notes().ifPresent(notes -> notes.noteItem(name, range.schema(), range.alias()));
  }

  boolean keepsInputs() {
    return keepsInputs;
  }

  /** Whether a volatile function has read a table, itself or through views. */
  public boolean isReadByVolatile(Relation.Table table) {
    Set<RelationId> seen = new HashSet<>(readByVolatile);
    Deque<RelationId> waiting = new ArrayDeque<>(seen);
    while (!waiting.isEmpty()) {
      if (binding.catalog().find(waiting.remove()).orElse(null) instanceof Relation.View view) {
        Rels.relations(view.query()).stream().filter(seen::add).forEach(waiting::add);
      }
    }
    return seen.contains(table.id());
  }

  Optional<SqlFunction> function(List<String> written) {
    return (inside == null
            ? binding.searchPath().find(written)
            : presentName(written).flatMap(binding.catalog()::find))
        .flatMap(SqlFunction::of);
  }

  /** Binds a function's body, and notes that the statement depends on it. */
  Expr expand(SqlFunction function, List<String> written, Supplier<Expr> body) {
    Relation.PlainView view = function.view();
    Meter.current().check();
    expanded.add(view.id());
    if (inside == null && !keepsInputs && view.traits().isQuoted()) {
      // Its text counts as the statement's own, for names and for rights.
      binding.context().checkCall(view);
      return within(function, null, body);
    }
    if (inside == null) {
      binding.context().checkRead(view);
      inputs.add(
          new Relation.PlainView.Input(
                  view.name(), view.id(), List.of(), binding.catalog().migrations().count())
              .writtenAs(written));
    }
    return within(function, view.inputs(), body);
  }

  private <T> T within(
      SqlFunction function, @Nullable List<Relation.PlainView.Input> visible, Supplier<T> step) {
    if (calls.contains(function)) {
      throw SqlException.notSupported("a function that calls itself");
    }
    boolean isQuoted = function.view().traits().isQuoted();
    List<Relation.PlainView.Input> outside = inside;
    QuotedBody outsideBody = quoted;
    inside = visible;
    quoted = isQuoted && !isRebinding ? new QuotedBody(function) : null;
    calls.push(function);
    try {
      return SessionZone.within(
          SessionZone.current(),
          isQuoted ? SessionZone.current() : function.view().zone(),
          () -> binding.nested(step));
    } catch (SqlException error) {
      // Its position is in the function's text, which the client does not have.
      throw new SqlException(error.state(), String.valueOf(error.getMessage()))
          .withDetail(error.detail())
          .withContext("function " + function.view().name());
    } finally {
      inside = outside;
      quoted = outsideBody;
      calls.pop();
    }
  }

  /** Whether the text being bound is a view's, and not the statement's own. */
  boolean isInside() {
    return inside != null;
  }

  /**
   * The name that a relation has now. A view's text can name only its inputs, since a later
   * relation may have the name of a system relation that it reads.
   */
  Optional<String> presentName(List<String> written) {
    Optional<String> name =
        Readers.inputNamed(written, Objects.requireNonNull(inside))
            .map(Relation.PlainView.Input::name);
    if (quoted != null && name.isPresent()) {
      quoted.checkFinds(written, name.get(), binding.searchPath());
    }
    return name;
  }

  /** The schema that the text's author would put before a relation's name. */
  String writtenSchema(Relation relation, List<String> written) {
    if (written.size() > 1) {
      return written.getFirst();
    }
    String full =
        inside == null
            ? relation.name()
            : Readers.inputNamed(written, inside).orElseThrow().nameThen();
    return full.equals(written.getFirst()) ? Schemas.PUBLIC : full.substring(0, full.indexOf('.'));
  }

  /** The part of a relation's range that the text being bound can see, by that text's names. */
  Range visible(Relation relation, List<String> written, Range range) {
    List<Named> live =
        range.columns().stream().filter(column -> !Field.isDropped(column.name())).toList();
    if (calls.stream().anyMatch(function -> function.view().traits().isVolatile())) {
      readByVolatile.add(relation.id());
    }
    if (inside == null) {
      inputs.add(
          new Relation.PlainView.Input(
                  relation.name(),
                  relation.id(),
                  Named.names(live),
                  binding.catalog().migrations().count())
              .writtenAs(written));
      return new Range(range.alias(), live, range.hidden(), range.primaryKey());
    }
    List<Named> columns = new ArrayList<>();
    for (Relation.PlainView.Input input : inside) {
      if (input.name().equals(relation.name()) && columns.isEmpty()) {
        if (quoted != null) {
          quoted.checkColumns(input, Named.names(live));
        }
        for (int c = 0; c < input.columns().size(); c++) {
          String name = input.columns().get(c);
          Expr value =
              live.stream()
                  .filter(column -> column.name().equals(name))
                  .map(Named::value)
                  .findFirst()
                  .orElse(Named.GONE);
          columns.add(new Named(input.writtenColumns().get(c), value));
        }
      }
    }
    return new Range(range.alias(), columns, range.hidden(), range.primaryKey());
  }

  /** Binds a stored SELECT again, as it was meant when it was defined. */
  public DerivedTable bindAgain(Relation.View view) {
    isRebinding = true;
    return SessionZone.within(
        view.text().zone(), () -> bindStored(view, view.sql(), view.text().inputs()));
  }

  public DerivedTable bindAgain(Relation.PlainView view) {
    isRebinding = true;
    if (view.kind() == Relation.Kind.FUNCTION) {
      SqlFunction function = new SqlFunction(view);
      return DerivedTable.unordered(
          within(function, view.inputs(), () -> new UserFunctions(binding).tryOut(function)));
    }
    return bindText(view);
  }

  private DerivedTable bindText(Relation.PlainView view) {
    return SessionZone.within(
        view.keepsZone() ? view.zone() : SessionZone.current(),
        view.zone(),
        () -> bindStored(view, view.sql(), view.inputs()));
  }

  /** A view keeps the types with which an earlier release has made it. */
  private DerivedTable bindStored(
      Relation view, String sql, List<Relation.PlainView.Input> visible) {
    Supplier<DerivedTable> bind = () -> bindAgain(view.name(), sql, visible);
    DerivedTable rows = OldTypes.within(false, bind);
    if (fits(rows, view) || view.types().stream().noneMatch(OldTypes::mayHaveGiven)) {
      return rows;
    }
    DerivedTable old = OldTypes.within(true, bind);
    return fits(old, view) ? old : rows;
  }

  private DerivedTable bindAgain(String name, String sql, List<Relation.PlainView.Input> visible) {
    QueryContext query = StatementParser.parse(Tokens.of(sql)).query();
    List<Relation.PlainView.Input> outside = inside;
    String outsideName = insideName;
    inside = visible;
    insideName = name;
    QuotedBody outsideBody = quoted;
    quoted = null;
    try {
      return binding.nested(() -> QueryBinder.bind(query, Scope.EMPTY, binding).table(binding));
    } finally {
      inside = outside;
      insideName = outsideName;
      quoted = outsideBody;
    }
  }

  /** A view's rows, as the author of the text being bound may put conditions on them. */
  DerivedTable forAuthor(Relation view, DerivedTable table) {
    Rel rows = table.rows();
    List<RelationId> read = Rels.relations(rows);
    boolean readsTables = authorReadsTablesOf(read);
    if ((readsTables && defined == null)
        || isMaskedInside(view)
        || !FailingConditions.areIn(rows, binding.catalog())) {
      return table;
    }
    if (readsTables && defined != null) {
      UnmaskedRead trust =
          UnmaskedRead.of(insideName == null ? defined : insideName, read, binding.catalog());
      // An administrator may replace the view of an owner who has fewer rights.
      if (trust.isAllowed(binding.catalog())) {
        unmasked.add(trust);
        return table;
      }
    }
    return table.with(RowMask.over(rows));
  }

  /** The inputs of the author's own plain view have just been masked for that same user. */
  private boolean isMaskedInside(Relation view) {
    String author = insideName != null ? insideName : defined;
    boolean isStored = author != null && binding.catalog().find(author).isPresent();
    return view instanceof Relation.PlainView
        && ownerOf(view.name())
            == (author != null && isStored ? ownerOf(author) : binding.context().userId());
  }

  private long ownerOf(String view) {
    return binding.catalog().access().rights(view).owner();
  }

  /** A stored text is its owner's, whoever binds it again. */
  private boolean authorReadsTablesOf(List<RelationId> relations) {
    if (insideName == null) {
      return binding.context().readsTablesOf(relations);
    }
    return binding
        .catalog()
        .access()
        .user(ownerOf(insideName))
        .filter(owner ->
            new Permissions(owner, binding.catalog()).readsTablesFrom(relations).isPresent())
        .isPresent();
  }

  /** Whether a stored SELECT still gives the columns that its view has. */
  public static boolean fits(DerivedTable rows, Relation view) {
    return view.kind() == Relation.Kind.INDEX || kinds(rows.types()).equals(kinds(view.types()));
  }

  DerivedTable rows(Relation.PlainView view, NameContext name) {
    if (view.kind() == Relation.Kind.FUNCTION) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a function".formatted(view.name()));
    }
    Meter.current().check();
    expanded.add(view.id());
    try {
      DerivedTable rows = bindText(view);
      if (!fits(rows, view)) {
        throw new SqlException(INVALID_DEFINITION, "the columns that the view reads have changed")
            .withDetail("Drop the view and create it again.");
      }
      return rows;
    } catch (SqlException error) {
      // Its position is in the view's text, which the client does not have.
      throw Errors.at(name, error.state(), error.getMessage())
          .withDetail(error.detail())
          .withContext(
              error.context().isEmpty() ? "view " + Errors.quote(view.name()) : error.context());
    }
  }

  private static List<Type.Kind> kinds(List<Type> types) {
    return types.stream().map(Type::kind).toList();
  }
}
