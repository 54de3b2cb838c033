package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One shard's tables: applies each logged write once, and collects each epoch's changes. */
final class Tables {
  private final Map<RelationId, Table> tables = new TreeMap<>();
  private final Producers producers = new Producers();

  Outcome apply(Command.OfPiece command, long epoch, CatalogVersion catalog) {
    Outcome outcome = producers.earlier(command);
    if (outcome == null) {
      outcome =
          switch (command) {
            case Command.Write write -> applyNew(write, epoch, catalog);
            case Command.Refusal refusal -> new Outcome.Rejected(refusal.error());
          };
      // Rejections are remembered too: a late copy must not succeed after the client was told no.
      producers.remember(command, outcome);
    }
    return outcome;
  }

  private Outcome applyNew(Command.Write write, long epoch, CatalogVersion catalog) {
    Table table;
    Effects effects;
    try {
      table = table(write.table(), catalog);
      effects = table.effectsOf(write.mutation());
    } catch (RuntimeException failure) {
      // No row has changed yet. The write is logged, so a bug here would stop every later owner
      // too.
      return new Outcome.Rejected(SqlException.of(failure));
    }
    table.apply(effects);
    return new Outcome.Applied(
        epoch, effects.puts().size(), write.returning() ? List.of(effects.touched()) : List.of());
  }

  /** Whether a write would be rejected if it were applied now. */
  Outcome tryOut(Command.Write write) {
    Outcome earlier = producers.earlier(write);
    Table table = tables.get(write.table());
    if (earlier == null && table != null) {
      try {
        var _ = table.effectsOf(write.mutation());
      } catch (RuntimeException failure) {
        return new Outcome.Rejected(SqlException.of(failure));
      }
    }
    return earlier instanceof Outcome.Rejected ? earlier : new Outcome.Passed();
  }

  Map<RelationId, Batch> close(long epoch, Delta delta) {
    producers.moveChangesTo(delta);
    Map<RelationId, Batch> changed = new TreeMap<>();
    tables.forEach((id, table) -> {
      Batch changes = table.close(epoch);
      if (changes != null) {
        changed.put(id, changes);
        delta.add(Store.TABLE.number(id.number()), changes);
      }
    });
    return changed;
  }

  void load(RelationId id, Batch changes, CatalogVersion catalog) {
    table(id, catalog).load(changes);
  }

  void loadOutcomes(Batch changes) {
    producers.load(changes);
  }

  void loaded(CatalogVersion catalog) {
    removeDropped(catalog);
    tables.values().forEach(Table::loaded);
  }

  void scan(RelationId id, long version, Consumer<Batch> out) {
    Table table = tables.get(id);
    if (table != null) {
      table.scan(version, out);
    }
  }

  long bytes() {
    return tables.values().stream().mapToLong(Table::bytes).sum();
  }

  void removeDropped(CatalogVersion catalog) {
    tables.keySet().removeIf(catalog::isDropped);
  }

  void forgetBefore(long version) {
    for (Table table : tables.values()) {
      table.forgetBefore(version);
    }
  }

  private Table table(RelationId id, CatalogVersion catalog) {
    Relation.Table definition = (Relation.Table) catalog.require(id);
    return tables.computeIfAbsent(id, _ -> new Table(definition));
  }
}
