package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps new views from starving a migration or a replace, which counts only if its binder has seen
 * every view over its relation. One that keeps losing to those makes a <em>pause</em>: an empty
 * hidden table that asks their authors to wait. No answer rests on it, and it is dropped if its
 * node fails. An instance serves the tries of one statement or commit.
 */
final class ViewPauses implements AutoCloseable {
  private static final String MARK = " pauses views over ";

  /** About four seconds' worth. */
  private static final int WAITS_WHILE_HOLDING_MAX = 20;

  private final Session session;
  private final Map<RelationId, LostTries> lostOver = new HashMap<>();
  private final Map<RelationId, StagedName> own = new HashMap<>();

  ViewPauses(Session session) {
    this.session = session;
  }

  /** Call for each definition of a try that has met another, and is to be bound again. */
  void noteLost(Definition definition) {
    if (definition instanceof Definition.Migrate(Migration migration)) {
      noteLost(migration.origin());
    } else if (definition instanceof Definition.Replace replace) {
      noteLost(replace.views().getFirst().id());
    } else if (definition instanceof Definition.ReplacePlain replace
        && !replace.readers().isEmpty()) {
      Catalogs.current(session.database())
          .find(replace.view().name())
          .ifPresent(old -> noteLost(old.id()));
    }
  }

  /**
   * Waits while others have paused what a new view reads. A pause's owner may be waiting for this
   * session, so one that has anything open waits only a little, or not at all.
   *
   * @return whether it has waited
   */
  boolean awaitOthers(Definition definition) throws IOException {
    List<String> inputs = inputsOf(definition);
    DeferredWrites deferred = session.deferred();
    for (int waits = 0; !inputs.isEmpty() && own.isEmpty(); waits++) {
      Catalog whole = Catalogs.current(session.database());
      Set<RelationId> paused = pausedIn(whole);
      if (!reaches(inputs, paused, whole)
          || reaches(deferred.definitions().createdNames(), paused, whole)
          || (deferred.hasChanges() && waits >= WAITS_WHILE_HOLDING_MAX)) {
        return waits > 0;
      }
      Catalogs.awaitChange(session, waits);
    }
    return false;
  }

  static boolean isAnyOnInputsOf(Definition definition, Catalog whole) {
    return reaches(inputsOf(definition), pausedIn(whole), whole);
  }

  @Override
  public void close() {
    own.values().forEach(name -> session.database().stagedNames().release(name));
  }

  private void noteLost(RelationId target) {
    LostTries lost = lostOver.computeIfAbsent(target, _ -> new LostTries());
    if (!lost.isStarved()) {
      lost.note(viewsOver(target));
    }
    if (lost.isStarved()) {
      pause(target);
    }
  }

  /** Also those that are uncommitted or being built, which are in the way too. */
  private Set<RelationId> viewsOver(RelationId target) {
    Catalog whole = Catalogs.current(session.database());
    return Stream.concat(
            whole.relations().stream(),
            session.database().viewStates().stream().map(ViewState::view))
        .filter(view -> reaches(namesIn(Readers.inputsOf(view)), Set.of(target), whole))
        .map(Relation::id)
        .collect(Collectors.toSet());
  }

  /** If this fails, the next lost try asks again. */
  private void pause(RelationId target) {
    Database database = session.database();
    Relation.Table sign =
        own.computeIfAbsent(target, _ -> database.stagedNames().take())
            .emptyTable(MARK + target.number());
    if (Catalogs.current(database).find(sign.name()).isEmpty()) {
      var _ = database.define(new Definition.Create(sign, true));
    }
  }

  private static Set<RelationId> pausedIn(Catalog whole) {
    return whole.relations().stream()
        .flatMap(table ->
            StagedName.of(table).map(name -> table.name().substring(name.text().length())).stream())
        .filter(ending -> ending.startsWith(MARK))
        .map(ending -> new RelationId(Integer.parseInt(ending.substring(MARK.length()))))
        .collect(Collectors.toSet());
  }

  private static List<String> inputsOf(Definition definition) {
    return namesIn(
        switch (definition) {
          case Definition.Create create -> Readers.inputsOf(create.relation());
          case Definition.ReplacePlain replace -> Readers.inputsOf(replace.view());
          case Definition.Replace replace -> Readers.inputsOf(replace.views().getFirst());
          default -> List.of();
        });
  }

  private static List<String> namesIn(List<Relation.PlainView.Input> inputs) {
    return inputs.stream().map(Relation.PlainView.Input::name).toList();
  }

  /** Whether any of some relations is paused, or reads a paused one at any depth. */
  private static boolean reaches(List<String> names, Set<RelationId> paused, Catalog whole) {
    Set<String> seen = new HashSet<>(names);
    Deque<String> unvisited = new ArrayDeque<>(seen);
    while (!paused.isEmpty() && !unvisited.isEmpty()) {
      Relation relation = whole.find(unvisited.pop()).orElse(null);
      if (relation == null) {
        continue;
      }
      if (paused.contains(relation.id())) {
        return true;
      }
      namesIn(Readers.inputsOf(relation)).stream().filter(seen::add).forEach(unvisited::add);
    }
    return false;
  }
}
