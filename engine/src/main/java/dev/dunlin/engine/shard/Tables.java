package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.Violations;
import dev.dunlin.store.Probe;
import dev.dunlin.store.Tier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One shard's tables: applies each logged write once, and collects each epoch's changes. */
final class Tables {
  private static final int SLICE_ROWS = 16_384;

  private final Map<RelationId, Table> tables = new TreeMap<>();
  final Producers producers = new Producers();
  private final SourcePlaces sourcePlaces = new SourcePlaces();
  private final Intents intents = new Intents();
  private final Shard shard;
  private CatalogVersion followed = CatalogVersion.EMPTY;
  private long clockMicros;
  private long savedClockMicros;
  private volatile ExpiryPlan expiryPlan = ExpiryPlan.NONE;

  Tables(Shard shard) {
    this.shard = shard;
  }

  Outcome apply(Command.OfPiece command, long epoch, CatalogVersion catalog) {
    intents.release(command.id());
    Outcome outcome = producers.earlier(command.id(), command.from());
    if (outcome == null) {
      outcome =
          switch (command) {
            case Command.Register register -> register(register, epoch);
            case Command.Write write when write.report() == Command.Report.EARLIER_OUTCOME ->
                new Outcome.Rejected(neverSaved());
            case Command.Write write -> applyNew(write, epoch, catalog);
            case Command.Refusal refusal -> new Outcome.Rejected(refusal.error());
          };
      // Rejections are remembered too: a late copy must not succeed after the client was told no.
      producers.remember(command.id(), command.from(), epoch, outcome);
    }
    return outcome;
  }

  private static Outcome register(Command.Register register, long epoch) {
    try {
      requireReached(register.id(), epoch);
      return new Outcome.Registered(register.description());
    } catch (SqlException error) {
      return new Outcome.Rejected(error);
    }
  }

  private static SqlException neverSaved() {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "the first try of this write did not finish, and its query now gives other rows")
        .withDetail("To save those that are missing, use a new name.");
  }

  private Outcome applyNew(Command.Write write, long epoch, CatalogVersion catalog) {
    Table table;
    try {
      requireReached(write.id(), epoch);
      table = table(write.table(), catalog);
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
    if (write.mutation() instanceof Mutation.Sourced sourced) {
      // Its reader has judged the rows' age. One that has aged since is stored, and soon expires.
      return catalog.connectors().isDropped(sourced.source())
          ? new Outcome.Rejected(Violations.dropped())
          : new KeyByKey(
                  table,
                  write.with(sourcePlaces.sift(sourced)),
                  TableOptions.Retention.BEFORE_ALL_MICROS)
              .apply(shard, epoch);
    }
    return new KeyByKey(table, write, clockMicros).apply(shard, epoch);
  }

  private static void requireReached(WriteId id, long epoch) {
    if (id.date().orElse(0) > epoch) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "the producer %s is dated with a version that does not exist yet"
              .formatted(id.producer()));
    }
  }

  /** Whether a write would be rejected if it were applied now. */
  Outcome tryOut(Command.Write write, long atMicros) {
    // Once its first piece is settled, a trial could only find the write's own rows in the way.
    Outcome earlier = producers.earlier(write.id(), 0);
    Table table = followed.find(write.table()).isPresent() ? table(write.table(), followed) : null;
    if (earlier == null && table != null && table.knows(write.mutation())) {
      try {
        var _ = table.effectsOf(write.mutation(), Math.max(atMicros, clockMicros));
        if (write.mutation() instanceof Mutation.CompareAndSet change) {
          intents.claim(write.id(), change, table.definition());
        }
      } catch (RuntimeException failure) {
        return new Outcome.Rejected(SqlException.of(failure));
      }
    }
    return earlier instanceof Outcome.Rejected ? earlier : new Outcome.Passed();
  }

  void tick(Command.Tick tick, CatalogVersion catalog) {
    follow(catalog);
    clockMicros = tick.time().correct(clockMicros);
    for (Command.Slice slice : tick.slices()) {
      Table table = tables.get(slice.table());
      if (table != null && !catalog.isDropped(slice.table())) {
        table.expire(slice, clockMicros, tick.time());
      }
    }
  }

  /** Any thread may call. */
  ExpiryPlan expiryPlan() {
    return expiryPlan;
  }

  Map<RelationId, Batch> close(long epoch, CatalogVersion catalog, Delta delta) {
    follow(catalog);
    intents.closed(epoch);
    expiryPlan =
        catalog.tableDates().hasRetention() ? ExpiryPlan.of(tables.values()) : ExpiryPlan.NONE;
    if (clockMicros != savedClockMicros) {
      delta.add(
          Store.CLOCK.number(0),
          new BatchBuilder(List.of(Type.BIGINT), 1)
              .add(clockMicros - savedClockMicros, 0L)
              .build());
      savedClockMicros = clockMicros;
    }
    producers.moveChangesTo(delta);
    sourcePlaces.moveChangesTo(delta);
    Map<RelationId, Batch> changed = new TreeMap<>();
    tables.forEach((id, table) -> {
      Batch changes = table.close(epoch, delta);
      if (changes != null) {
        changed.put(id, changes);
      }
    });
    return changed;
  }

  void load(long store, Batch changes, CatalogVersion catalog) {
    switch (Store.of(store)) {
      case CLOCK -> {
        clockMicros += Arrays.stream(changes.weights()).sum();
        savedClockMicros = clockMicros;
      }
      case SOURCE_PLACES -> sourcePlaces.load(Store.idOf(store), changes);
      case TOMBSTONES -> table(Store.tableOf(store), catalog).loadTombstones(changes);
      default -> table(Store.tableOf(store), catalog).load(changes);
    }
  }

  void loaded(CatalogVersion catalog) {
    removeDropped(catalog);
    follow(catalog);
    tables.values().forEach(Table::loaded);
  }

  /** A table's changes as its subscribers see them. */
  Batch shown(RelationId id, Batch stored) {
    return RowIds.hide(stored, requireNonNull(tables.get(id)).definition());
  }

  Map<RelationId, Long> sizes() {
    Map<RelationId, Long> sizes = new TreeMap<>();
    tables.forEach((id, table) -> sizes.put(id, table.size()));
    return sizes;
  }

  /** A table's rows at a version, with all the columns that it has by now. */
  void scan(RelationId id, long version, Arc arc, Consumer<Batch> out) {
    Table table = tables.get(id);
    if (table != null) {
      table.scan(version, arc, out);
    }
  }

  void scan(Rel.Scan scan, long version, Optional<Probe> keys, Consumer<Batch> out) {
    Table table = tables.get(scan.relation());
    if (table != null) {
      Consumer<Batch> fit = rows -> out.accept(RowIds.asScanned(rows, table.definition(), scan));
      keys.ifPresentOrElse(
          probe -> table.lookUp(version, probe, fit), () -> table.scan(version, Arc.WHOLE, fit));
    }
  }

  LongRead.Slices scanInSlices(Rel.Scan scan, long version) {
    Table table = tables.get(scan.relation());
    if (table == null) {
      return _ -> false;
    }
    long[] cursor = {0};
    return out -> {
      if (!tables.containsKey(scan.relation())) {
        throw Violations.dropped();
      }
      // Each slice passes over all later changes, which must not be most of its work.
      long sliceRows = SLICE_ROWS + table.changeCountAfter(version) / 16;
      long length = Math.ceilDiv(Arc.TURN, 1 + table.size() / sliceRows);
      Arc arc = new Arc(cursor[0], Math.min(Arc.TURN, cursor[0] + length));
      table.scan(
          version, arc, rows -> out.accept(RowIds.asScanned(rows, table.definition(), scan)));
      cursor[0] = arc.to();
      return arc.to() < Arc.TURN;
    };
  }

  long bytes() {
    return producers.bytes() + tables.values().stream().mapToLong(Table::bytes).sum();
  }

  void tiers(Consumer<Tier> out) {
    tables.values().forEach(table -> table.tiers(out));
  }

  void removeDropped(CatalogVersion catalog) {
    tables.keySet().removeIf(catalog::isDropped);
    sourcePlaces.removeDropped(catalog.connectors());
  }

  void forgetBefore(long version) {
    for (Table table : tables.values()) {
      table.forgetBefore(version);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  private void follow(CatalogVersion catalog) {
    if (catalog != followed) {
      followed = catalog;
      tables.forEach(
          (id, table) -> catalog.find(id).ifPresent(now -> table.redefine((Relation.Table) now)));
    }
  }

  private Table table(RelationId id, CatalogVersion catalog) {
    follow(catalog);
    Relation.Table definition = (Relation.Table) catalog.require(id);
    return tables.computeIfAbsent(id, _ -> new Table(definition));
  }
}
