package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.access.Access;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.DerivedTable;
import dev.dunlin.sql.query.PlainViews;
import dev.dunlin.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Binds CREATE OR REPLACE under materialized views. A plan rests on the keys and the NULLs of what
 * it reads, so each view over the replaced one is bound again from its text. As a catalog, this
 * shows the new versions so far under the ids of the old.
 */
final class Replacement implements Catalog {
  private static final String RECURSION = "42P17";

  private final Binding statement;
  private final Catalog before;
  private final Map<RelationId, Relation.View> views = new LinkedHashMap<>();

  /** A migrated table and the plain views with other column types, or a replaced plain view. */
  private final Map<RelationId, Relation> shown = new HashMap<>();

  Replacement(Binding statement) {
    this.statement = statement;
    before = statement.catalog();
  }

  static Replacement showing(Relation.Table altered, Binding binding) {
    Replacement replacement = new Replacement(binding);
    replacement.show(altered);
    return replacement;
  }

  void show(Relation altered) {
    shown.put(altered.id(), altered);
  }

  List<Relation.View> newViews() {
    return List.copyOf(views.values());
  }

  /** Binds the text of a view of either kind, and keeps nothing of it. */
  DerivedTable rowsOf(Relation view) {
    Binding binding = statement.over(this);
    if (view instanceof Relation.PlainView plain) {
      return binding.plainViews().bindAgain(plain);
    }
    binding.beginStandingQuery();
    return binding.plainViews().bindAgain((Relation.View) view);
  }

  static Definition.Replace of(Relation.View view, Binding binding) {
    return switch (binding.catalog().find(view.name()).orElse(null)) {
      case null -> new Definition.Replace(List.of(view), List.of());
      case Relation.View last when last.kind() == view.kind() ->
          new Replacement(binding).replace(last, view);
      default ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              Errors.quote(view.name()) + " is not a materialized view");
    };
  }

  /** A plan has the queries of its plain views and functions in it, so its text is bound again. */
  static Definition.ReplacePlain of(Relation.PlainView view, Binding binding) {
    if (!(binding.catalog().find(view.name()).orElse(null) instanceof Relation.PlainView last)
        || view.meansTheSameAs(last)) {
      return new Definition.ReplacePlain(view);
    }
    List<Relation.View> readers = Readers.over(last, binding.catalog());
    Replacement replacement = new Replacement(binding);
    if (!readers.isEmpty()) {
      view.checkReplaces(last);
      replacement.checkIsNotRecursive(view, readers, List.of());
      replacement.show(view.withId(last.id()));
      for (Relation.View reader : readers) {
        try {
          replacement.bindAgain(reader, rows -> check(reader, last, rows));
        } catch (SqlException error) {
          throw error.withContext(reader.kind().words() + " " + Errors.quote(reader.name()));
        }
      }
    }
    return new Definition.ReplacePlain(view, replacement.newViews());
  }

  /** The replace that gave a view's next version, from that version's text. */
  static Definition.Replace again(Relation.View next, Binding binding) {
    return of(fromText(next, rows -> fitting(rows.get(), next), binding), binding);
  }

  /** New versions with the same texts. A view whose text is refused keeps its version. */
  static List<Rebinder.Rebound> again(List<Relation.View> views, Binding binding) {
    Replacement replacement = new Replacement(binding);
    List<Rebinder.Rebound> rebound = new ArrayList<>();
    for (Relation.View view : views) {
      Optional<String> refusal = Optional.empty();
      try {
        replacement.bindAgain(view, rows -> fitting(rows.get(), view));
      } catch (RuntimeException failure) {
        refusal = Optional.of(String.valueOf(SqlException.of(failure).getMessage()));
      }
      rebound.add(new Rebinder.Rebound((Relation.View) replacement.newest(view), refusal));
    }
    return rebound;
  }

  @Override
  public Optional<Relation> find(String name) {
    return before.find(name).map(this::newest);
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return before.find(id).map(this::newest);
  }

  @Override
  public Level level() {
    return before.level();
  }

  @Override
  public List<Relation> relations() {
    return before.relations().stream().map(this::newest).toList();
  }

  @Override
  public Access access() {
    return before.access();
  }

  private Relation newest(Relation relation) {
    return views.containsKey(relation.id())
        ? views.get(relation.id())
        : shown.getOrDefault(relation.id(), relation);
  }

  private Definition.Replace replace(Relation.View last, Relation.View view) {
    List<Relation.View> replaced = Readers.withAllOver(last, before);
    checkIsNotRecursive(view, replaced, Rels.relations(view.query()));
    add(last, view);
    for (Relation.View reader : replaced.subList(1, replaced.size())) {
      bindAgain(reader, rows -> check(reader, last, rows));
    }
    // One over another plain view still fits if that one does.
    List<Relation.PlainView> plainReaders = Readers.plainOver(replaced, before);
    for (Relation.PlainView plain : plainReaders) {
      check(plain, last, () -> rowsOf(plain));
    }
    return new Definition.Replace(newViews(), plainReaders.stream().map(Relation::id).toList());
  }

  private void checkIsNotRecursive(
      Relation view, List<Relation.View> replaced, List<RelationId> read) {
    if (replaced.stream().anyMatch(old -> read.contains(old.id()))
        || namesAtAnyDepth(view, new HashSet<>()).contains(view.name())) {
      throw new SqlException(
          RECURSION, view.kind().words() + " " + Errors.quote(view.name()) + " would read itself");
    }
  }

  private Set<String> namesAtAnyDepth(Relation view, Set<String> found) {
    for (Relation.PlainView.Input input : Readers.inputsOf(view)) {
      if (found.add(input.name())) {
        before.find(input.name()).ifPresent(next -> namesAtAnyDepth(next, found));
      }
    }
    return found;
  }

  void bindAgain(Relation.View view, Function<Supplier<DerivedTable>, DerivedTable> checking) {
    add(view, fromText(view, checking, statement.over(this)));
  }

  private static Relation.View fromText(
      Relation.View view,
      Function<Supplier<DerivedTable>, DerivedTable> checking,
      Binding binding) {
    binding.plainViews().define(view.name());
    binding.beginStandingQuery();
    DerivedTable rows = checking.apply(() -> binding.plainViews().bindAgain(view));
    Relation.View.Text text = view.text().withPlainViews(binding.plainViews().expanded());
    return Definitions.view(
        view.name(), view.fields().stream().map(Field::name).toList(), rows, text, binding);
  }

  private static DerivedTable fitting(DerivedTable rows, Relation view) {
    if (!PlainViews.fits(rows, view)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "the number or the types of its columns would change");
    }
    return rows;
  }

  private static DerivedTable check(
      Relation reader, Relation replaced, Supplier<DerivedTable> binding) {
    try {
      return fitting(binding.get(), reader);
    } catch (SqlException error) {
      throw new SqlException(
              SqlState.DEPENDENTS_EXIST,
              "cannot replace %s %s because other objects depend on it"
                  .formatted(replaced.kind().words(), replaced.name()))
          .withDetail(
              "It would break %s %s: %s."
                  .formatted(reader.kind().words(), reader.name(), error.getMessage()));
    }
  }

  /** A NUMERIC that was held as an object stays so, or subscribers would have to start over. */
  private void add(Relation.View last, Relation.View view) {
    List<Expr> columns = new ArrayList<>(Ops.identity(view.query().types()));
    List<Field> fields = new ArrayList<>(view.fields());
    for (int c = 0; c < Math.min(fields.size(), last.fields().size()); c++) {
      Type was = last.types().get(c);
      Field field = fields.get(c);
      if (view.kind() != Relation.Kind.INDEX
          && was.kind() == Type.Kind.NUMERIC
          && field.type().kind() == Type.Kind.NUMERIC
          && !was.heldAsLong()
          && field.type().heldAsLong()) {
        columns.set(
            c, Casts.explicit(columns.get(c), Type.numeric(Type.ANY, field.type().scale())));
        fields.set(c, new Field(field.name(), columns.get(c).type(), field.nullable()));
      }
    }
    Rel query =
        fields.equals(view.fields())
            ? view.query()
            : new Rel.Project(view.query(), List.copyOf(columns));
    views.put(
        last.id(),
        new Relation.View(
                last.id(), view.name(), List.copyOf(fields), view.key(), view.text(), query)
            .withPlanVersion(view.planVersion())
            .sortedBy(view.order()));
  }
}
