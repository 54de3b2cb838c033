package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.query.Binding;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Works out what a change of a table's columns means for the views. A plan rests on the types and
 * the NOT NULLs of the columns that it uses, so those views are bound again, and so are the views
 * over them. The others keep their plans and their state.
 */
final class MigratedViews {
  private final Catalog before;
  private final Relation.Table table;
  private final Replacement after;

  /** Catalogs in which a text does not bind if it uses a dropped column, or any changed one. */
  private final Replacement withoutDropped;

  private final Replacement withoutChanged;
  private final List<Integer> dropped;

  /** A catalog with all the changes but the new types, if there are any. */
  private final Optional<Replacement> withOldTypes;

  private final Map<String, Boolean> isAffected = new HashMap<>();
  private final Map<String, List<Field>> plainColumns = new HashMap<>();

  private MigratedViews(Relation.Table old, Relation.Table next, Binding binding) {
    before = binding.catalog();
    table = next;
    IntPredicate isChanged = c -> !old.fields().get(c).equals(next.fields().get(c));
    IntPredicate isDropped = isChanged.and(c -> next.fields().get(c).isDropped());
    dropped = IntStream.range(0, old.fields().size()).filter(isDropped).boxed().toList();
    after = Replacement.showing(next, binding);
    withOldTypes =
        old.types().equals(next.types())
            ? Optional.empty()
            : Optional.of(
                Replacement.showing(
                    withFields(
                        next,
                        c ->
                            new Field(
                                next.fields().get(c).name(),
                                old.fields().get(c).type(),
                                next.fields().get(c).nullable())),
                    binding));
    withoutDropped = Replacement.showing(hiding(old, isDropped), binding);
    withoutChanged = Replacement.showing(hiding(old, isChanged), binding);
  }

  /** Throws an error for the client if a view could not go on. */
  static Migration.Dependents of(Relation.Table old, Relation.Table next, Binding binding) {
    MigratedViews views = new MigratedViews(old, next, binding);
    Set<String> changed = new HashSet<>(Set.of(old.name()));
    views.before.relations().stream()
        .filter(views::follow)
        .map(Relation::name)
        .forEach(changed::add);
    return new Migration.Dependents(
        Readers.naming(changed, views.before),
        views.after.newViews().stream().sorted(Comparator.comparing(Relation::id)).toList(),
        views.plainColumns);
  }

  /** Binds a view again if it must be, after its inputs, and says whether it had to. */
  private boolean follow(Relation view) {
    Boolean known = isAffected.get(view.name());
    if (known != null) {
      return known;
    }
    // Before level 8, what an unused WITH named could be dropped, or could name this view.
    isAffected.put(view.name(), false);
    boolean mustBind =
        view instanceof Relation.View planned
            && dropped.stream().anyMatch(c -> TieBreakers.include(planned.query(), table, c));
    for (Relation.PlainView.Input input : Readers.inputsOf(view)) {
      mustBind |=
          input.name().equals(table.name())
              ? usesChangedColumn(view)
              : before.find(input.name()).filter(this::follow).isPresent();
    }
    if (mustBind) {
      checked(view, () -> bindAgain(view));
      withOldTypes.ifPresent(narrow -> checked(view, () -> checkComputesTheSame(view, narrow)));
    }
    isAffected.put(view.name(), mustBind);
    return mustBind;
  }

  private boolean usesChangedColumn(Relation view) {
    if (Index.of(view).isPresent()) {
      // An index has a copy of every column, and is dropped with one that it is on.
      return !Index.of(view).get().needsDroppedColumn(table)
          && !before.find(table.id()).orElseThrow().types().equals(table.types());
    }
    try {
      var _ = withoutChanged.rowsOf(view);
      return false;
    } catch (SqlException _) {
      if (!dropped.isEmpty()) {
        checked(view, () -> withoutDropped.rowsOf(view));
      }
      return true;
    }
  }

  private void checkComputesTheSame(Relation view, Replacement narrow) {
    Optional<String> changed =
        TypedOperations.difference(narrow.rowsOf(view).rows(), after.rowsOf(view).rows());
    if (changed.isPresent()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "its %s could give other results for the new type, unless a cast fixes the type there"
              .formatted(changed.get()));
    }
    if (view instanceof Relation.View materialized) {
      narrow.bindAgain(materialized, Supplier::get);
    }
  }

  private void bindAgain(Relation view) {
    if (view instanceof Relation.PlainView plain) {
      List<Type> types = after.rowsOf(plain).shown().types();
      // A function has declared its parameters, whether they are strict, and its result.
      List<Field> fields =
          plain.kind() == Relation.Kind.FUNCTION
              ? plain.fields()
              : IntStream.range(0, types.size())
                  .mapToObj(c -> new Field(plain.fields().get(c).name(), types.get(c), true))
                  .toList();
      plainColumns.put(plain.name(), fields);
      after.show(plain.with(plain.name(), fields, plain.inputs()));
    } else {
      after.bindAgain((Relation.View) view, Supplier::get);
    }
  }

  private void checked(Relation view, Runnable binding) {
    try {
      binding.run();
    } catch (SqlException error) {
      if (error.state().startsWith("5")) {
        // A cancel or a limit says nothing of the view.
        throw error;
      }
      throw new SqlException(
              SqlState.DEPENDENTS_EXIST,
              "cannot alter table %s because other objects depend on it".formatted(table.name()))
          .withDetail(
              "It would break %s %s: %s. Replace or drop that view first."
                  .formatted(view.kind().words(), view.name(), error.getMessage()));
    }
  }

  private static Relation.Table hiding(Relation.Table table, IntPredicate isHidden) {
    List<Field> old = table.fields();
    return withFields(table, c -> isHidden.test(c) ? old.get(c).dropped(c) : old.get(c));
  }

  private static Relation.Table withFields(Relation.Table table, IntFunction<Field> fieldAt) {
    List<Field> fields = IntStream.range(0, table.fields().size()).mapToObj(fieldAt).toList();
    return new Relation.Table(
        table.id(), table.name(), fields, table.primaryKey(), table.defaults(), table.options());
  }
}
