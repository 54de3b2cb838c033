package dev.dunlin.node;

import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.sql.syntax.Names;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Copies of folders are a backup too, whose rows may all have passed their retention by now. */
final class CopiedExpiry {
  private static final System.Logger LOG = System.getLogger(CopiedExpiry.class.getName());

  private CopiedExpiry() {}

  /** Call on a ready node that has started from an accepted copy. A repeat changes nothing. */
  static void pause(Database database) throws ExecutionException, InterruptedException {
    Catalog catalog = database.confirmCatalog().get();
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.Table table
          && StagedName.of(table).isEmpty()
          && table.options().retention().filter(kept -> !kept.isPaused()).isPresent()) {
        List<Alteration> pause = List.of(new Alteration.PauseExpiry(true));
        var _ = database.define(new Definition.Alter(table.name(), true, pause)).get();
        LOG.log(
            Level.WARNING,
            "this folder was a copy, so a table's expiry is paused. To let its old rows go, run: ALTER TABLE %s SET (expiry_paused = 'false')"
                .formatted(Names.qualified(table.name(), catalog.access().schemas())));
      }
    }
  }
}
