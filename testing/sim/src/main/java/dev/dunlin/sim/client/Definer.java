package dev.dunlin.sim.client;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.TableShape;
import dev.dunlin.sim.model.ViewHistory;
import dev.dunlin.sim.model.ViewShape;
import dev.dunlin.sim.model.ViewSpec;
import dev.dunlin.sim.model.Wording;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Creates, replaces and drops tables and views, one at a time. Several race each other for the same
 * names.
 */
final class Definer {
  /** {@code races} are the SQLSTATEs that another definer's work may cause. */
  private record Step(String sql, String name, List<String> races) {}

  private final Users users;
  private final Deque<Step> steps = new ArrayDeque<>();
  private boolean isBusy;

  Definer(Users users) {
    this.users = users;
  }

  /** Makes the tables, and the views that total the transfers, before anything else. */
  void found() {
    createTables(Users.LASTING);
    createView(new ViewSpec(ViewShape.TOTAL, 0, Users.LASTING));
    createTables(Users.PASSING);
  }

  boolean isDone() {
    return steps.isEmpty();
  }

  /** Takes the steps that it has planned, and plans no more. */
  void goOn() {
    if (!steps.isEmpty()) {
      act();
    }
  }

  void act() {
    if (!isBusy) {
      users
          .visit()
          .filter(visit -> !visit.catalog().relations().isEmpty() || !steps.isEmpty())
          .ifPresent(this::define);
    }
  }

  private void define(Users.Visit visit) {
    if (steps.isEmpty()) {
      plan(visit.catalog());
    }
    Step step = steps.getFirst();
    Definition definition;
    try {
      definition = ((Statement.Define) visit.bind(step.sql())).definition();
    } catch (SqlException error) {
      failed(step, error);
      return;
    }
    isBusy = true;
    Runnable finish = users.begin(step.sql());
    users.await(
        visit,
        visit.database().define(definition),
        defined -> {
          finish.run();
          isBusy = false;
          steps.removeFirst();
          requireEverywhere(step, definition, defined.version(), visit);
        },
        error -> {
          finish.run();
          isBusy = false;
          failed(step, error);
        });
  }

  private void failed(Step step, SqlException error) {
    if (!users.isPassingFor(step.sql(), error) && !error.state().equals(SqlState.OUTDATED_PLAN)) {
      // A DROP of a view cancels its build.
      boolean isDropped =
          error.state().equals(SqlState.CANCELED)
              && step.sql().startsWith("CREATE")
              && Users.mayBeDropped(step.name(), true);
      Users.requireReason(isDropped || step.races().contains(error.state()), step.sql(), error);
      steps.removeFirst();
    }
  }

  private void requireEverywhere(
      Step step, Definition definition, long version, Users.Visit visit) {
    Catalog before = visit.catalog();
    users.checker.tally("definitions done");
    if (definition instanceof Definition.Replace(List<Relation.View> views, _)
        && before.find(step.name()).orElse(null) instanceof Relation.View last) {
      users.checker.tally(views.size() > 1 ? "views replaced with dependents" : "views replaced");
      users.checker.queries().defined(last, before, views.getFirst().sql(), version);
    }
    for (NodeProcess process : users.processes()) {
      Consumer<Catalog> require =
          catalog ->
              Invariant.DEFINITIONS_HOLD_EVERYWHERE.require(
                  switch (definition) {
                    case Definition.Create create ->
                        Users.mayBeDropped(create.relation())
                            || catalog.find(step.name()).isPresent();
                    case Definition.ReplacePlain _,
                        Definition.Alter _,
                        Definition.Migrate _,
                        Definition.ChangeTables _,
                        Definition.ChangeAccess _,
                        Definition.Restore _,
                        Definition.Uncommitted _,
                        Definition.Rollback _,
                        Definition.Batch _,
                        Definition.Prepare _,
                        Definition.ChangeConnector _ ->
                        throw new IllegalArgumentException("no step is such: " + definition);
                    case Definition.Replace _ ->
                        catalog
                            .find(step.name())
                            .map(view ->
                                ViewHistory.saidBy(catalog, view).live().firstVersion() >= version)
                            .orElse(Users.mayBeDropped(step.name(), true));
                    case Definition.Drop _ ->
                        before.find(step.name()).flatMap(old -> catalog.find(old.id())).isEmpty();
                  },
                  () -> "node %s lacks: %s".formatted(process.machine(), step.sql()));
      // A node that was voted out may not know it yet, and so may be behind until it confirms.
      if (process.isReady() && process.roster().number() >= visit.process().roster().number()) {
        users.await(
            new Users.Visit(process, before),
            process.database().catchUp(false).thenApply(_ -> process.database().catalog()),
            require,
            error -> Users.requireReason(Users.isPassing(error), "catching up", error));
      }
      if (process.roster().number() < visit.process().roster().number() || users.oneIn(4)) {
        users.await(
            new Users.Visit(process, before),
            process.database().confirmCatalog(),
            require.andThen(_ -> users.checker.tally("catalogs confirmed")),
            error -> Users.requireReason(Users.isPassing(error), "confirming the catalog", error));
      }
    }
  }

  private void plan(Catalog catalog) {
    Relation target = users.pick(catalog.relations());
    if (users.oneIn(3)) {
      replaceView(target instanceof Relation.View ? ViewSpec.named(target.name()) : drawView());
    } else if (users.oneIn(2) && Users.mayBeDropped(target)) {
      String kind = target instanceof Relation.View ? "MATERIALIZED VIEW" : "TABLE";
      steps.add(
          new Step(
              "DROP %s %s%s".formatted(kind, target.name(), users.oneIn(4) ? "" : " CASCADE"),
              target.name(),
              List.of(SqlState.UNDEFINED_TABLE, SqlState.DEPENDENTS_EXIST)));
      if (target instanceof Relation.Table) {
        createTables(Users.PASSING);
      }
    } else {
      createView(drawView());
    }
  }

  private ViewSpec drawView() {
    return new ViewSpec(
        users.pick(List.of(ViewShape.values())),
        users.random.nextInt(ViewSpec.VARIANTS),
        users.oneIn(4) ? Users.PASSING : Users.LASTING);
  }

  private void replaceView(ViewSpec view) {
    replaceView(
        view,
        new Wording(
            users.random.nextInt(ViewSpec.VARIANTS),
            view.shape() != ViewShape.TOTAL && users.oneIn(5)));
  }

  void replaceView(ViewSpec view, Wording wording) {
    boolean mayDivide =
        new ViewSpec(ViewShape.RATIOS, 0, Users.LASTING)
            .withAllItReads().stream().anyMatch(read -> read.shape() == view.shape());
    steps.add(
        new Step(
            "CREATE OR REPLACE MATERIALIZED VIEW %s AS %s"
                .formatted(view.name(), view.select(wording)),
            view.name(),
            mayDivide
                ? List.of(SqlState.UNDEFINED_TABLE, SqlState.DIVISION_BY_ZERO)
                : List.of(SqlState.UNDEFINED_TABLE)));
  }

  private void createTables(String family) {
    for (TableShape table : TableShape.values()) {
      steps.add(new Step(table.createIn(family), table.nameIn(family), List.of()));
    }
  }

  void createView(ViewSpec last) {
    for (ViewSpec view : last.withAllItReads()) {
      steps.add(
          new Step(
              "CREATE MATERIALIZED VIEW %s%s AS %s"
                  .formatted(
                      users.oneIn(2) ? "IF NOT EXISTS " : "",
                      view.name(),
                      view.select(view.firstWording())),
              view.name(),
              List.of(SqlState.UNDEFINED_TABLE, SqlState.DUPLICATE_TABLE)));
    }
  }
}
