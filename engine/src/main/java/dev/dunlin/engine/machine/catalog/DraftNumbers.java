package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Translates the ids of a {@link DraftCatalog}, by which a step of a commit names the relations
 * that earlier steps have made, to the real ones.
 */
final class DraftNumbers {
  private final Map<RelationId, RelationId> realIds = new HashMap<>();

  /** A step has made the relations with a range of real numbers, which may be empty. */
  void note(int firstInDraft, int firstReal, int lastReal) {
    for (int real = firstReal; real <= lastReal; real++) {
      realIds.put(new RelationId(firstInDraft + real - firstReal), new RelationId(real));
    }
  }

  Definition translate(Definition step) {
    return switch (step) {
      case Definition.Create(Relation.View view, boolean ifNotExists) ->
          new Definition.Create(real(view), ifNotExists);
      case Definition.Create(Relation.PlainView view, boolean ifNotExists) ->
          new Definition.Create(real(view), ifNotExists);
      case Definition.Replace replace ->
          new Definition.Replace(
              replace.views().stream().map(this::real).toList(),
              replace.plainReaders().stream().map(this::real).toList());
      case Definition.ReplacePlain replace ->
          new Definition.ReplacePlain(
              real(replace.view()), replace.readers().stream().map(this::real).toList());
      case Definition.Migrate(Migration migration) ->
          new Definition.Migrate(migration.renumbered(this::real, this::real));
      default -> step;
    };
  }

  private RelationId real(RelationId id) {
    return realIds.getOrDefault(id, id);
  }

  private Relation.View real(Relation.View view) {
    Relation.View.Text text = view.text();
    return new Relation.View(
        real(view.id()),
        view.name(),
        view.fields(),
        view.key(),
        view.queryVersion(),
        real(view.origin()),
        new Relation.View.Text(
            text.sql(),
            text.zone(),
            real(text.inputs()),
            text.plainViews().stream().map(this::real).toList(),
            text.zoneRules(),
            text.unmasked(),
            text.index(),
            text.failedRows()),
        Rels.mapRelations(view.query(), this::real),
        view.planVersion(),
        view.order());
  }

  private Relation.PlainView real(Relation.PlainView view) {
    return view.with(view.name(), view.fields(), real(view.inputs()));
  }

  private List<Relation.PlainView.Input> real(List<Relation.PlainView.Input> inputs) {
    return inputs.stream().map(input -> input.withId(real(input.id()))).toList();
  }
}
