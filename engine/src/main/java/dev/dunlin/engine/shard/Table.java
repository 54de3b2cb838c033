package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.engine.message.ClusterTime;
import dev.dunlin.engine.message.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.Violations;
import dev.dunlin.store.Age;
import dev.dunlin.store.Probe;
import dev.dunlin.store.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows on one shard, with enough recent changes to show earlier versions. It holds and
 * takes rows in their {@link RowIds#stored stored} form.
 */
final class Table {
  private record Change(long epoch, Batch rows) {}

  private final RevisedRows rows;
  private final @Nullable Revisions revisions;
  private final List<Change> closedChanges = new ArrayList<>();
  private Relation.Table definition;

  Table(Relation.Table declared) {
    Relation.Table stored = RowIds.stored(declared);
    definition = stored.with(stored.options().withRetention(Optional.empty()));
    rows = new RevisedRows(stored.types(), stored.primaryKey());
    revisions = stored.options().revision().isPresent() ? new Revisions(stored) : null;
    redefine(declared);
  }

  /** Follows an ALTER TABLE. To be called between epochs. */
  void redefine(Relation.Table declared) {
    Relation.Table before = definition;
    definition = RowIds.stored(declared);
    List<Expr.Literal> fills = definition.options().fills();
    if (fills.size() > before.options().fills().size()) {
      for (Expr.Literal fill : fills.subList(before.options().fills().size(), fills.size())) {
        rows.rows.addColumn(fill.type(), fill.cell());
      }
      closedChanges.replaceAll(
          change -> new Change(change.epoch(), AddedColumns.fit(change.rows(), definition)));
    }
    if (!timeColumn(before).equals(timeColumn(definition))) {
      rows.rows.ageBy(timeColumn(definition));
      if (revisions != null) {
        revisions.setExpiring(timeColumn(definition).isPresent());
      }
    }
  }

  /** Whether it has all the columns of a mutation. */
  boolean knows(Mutation mutation) {
    return mutation.width() <= definition.fields().size();
  }

  /** What a mutation would do to the rows as they are now. Throws if it must be rejected. */
  Effects effectsOf(Mutation asSent, long clockMicros) {
    Mutation mutation = AddedColumns.fit(asSent, definition);
    if (mutation instanceof Mutation.CompareAndSet change) {
      Conflicts.checkAge(change, definition, clockMicros);
    } else if (!(mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete)) {
      Violations.checkAge(definition, mutation.rows(), clockMicros);
    }
    Effects effects =
        revisions == null
            ? Effects.of(mutation, definition, rows.rows)
            : revisions.effectsOf(mutation, definition, rows.rows);
    if (setsTime(mutation)) {
      Violations.checkAge(definition, effects.puts(), clockMicros);
    }
    return effects;
  }

  void apply(Effects effects) {
    rows.apply(effects.puts());
    effects.tombstones().ifPresent(graves -> requireNonNull(revisions).tombstones().apply(graves));
  }

  /** The rows that a mutation wrote or removed, with the columns that its client knows. */
  Batch returned(Mutation mutation, Batch puts) {
    Batch rows = Batch.inserts(puts.columns(), puts.size());
    return RowIds.hide(AddedColumns.first(rows, mutation.width()), definition);
  }

  /** The slice that should expire next, if the table has a retention. */
  Optional<Command.Slice> nextSlice() {
    return definition
        .options()
        .retention()
        .map(_ ->
            new Command.Slice(
                definition.id(),
                rows.endOfSlice(),
                revisions == null ? Age.LAST : revisions.tombstones().endOfSlice(),
                true));
  }

  /** The time after which something is due to expire, or the largest long. */
  long dueAfterMicros() {
    return definition
        .options()
        .retention()
        .map(retention -> {
          long earliest =
              Math.min(
                  rows.rows.earliest(),
                  revisions == null ? Long.MAX_VALUE : revisions.tombstones().rows.earliest());
          return Math.min(earliest, Long.MAX_VALUE / 2) + retention.lagMicros();
        })
        .orElse(Long.MAX_VALUE);
  }

  /** Removes what is both in a slice and past the retention. */
  void expire(Command.Slice slice, long clockMicros, ClusterTime now) {
    definition
        .options()
        .retention()
        .ifPresent(retention -> {
          long horizon = retention.horizon(clockMicros);
          Batch expired = rows.removeBefore(slice.rowsEnd().atMost(horizon));
          if (revisions != null) {
            revisions.expire(slice.tombstonesEnd().atMost(horizon), now);
            if (slice.leavesTombstones()) {
              revisions.rememberExpired(expired, definition, now);
            }
          }
        });
  }

  /** Ends the open epoch, and gives its changes as users see them, if it had any. */
  @Nullable Batch close(long epoch, Delta delta) {
    Batch buried = revisions == null ? null : revisions.tombstones().close();
    if (buried != null) {
      delta.add(Store.TOMBSTONES.number(definition.id().number()), buried);
    }
    Batch changes = rows.close();
    if (changes == null) {
      return null;
    }
    closedChanges.add(new Change(epoch, changes));
    List<Batch> forms = AddedColumns.narrowest(changes, definition);
    for (int added = 0; added < forms.size(); added++) {
      delta.add(Store.ofTable(definition.id(), added), forms.get(added));
    }
    return changes;
  }

  void load(Batch changes) {
    rows.load(AddedColumns.fit(changes, definition));
  }

  void loadTombstones(Batch changes) {
    requireNonNull(revisions).tombstones().load(changes);
  }

  void loaded() {
    rows.loaded();
    if (revisions != null) {
      revisions.tombstones().loaded();
    }
  }

  long size() {
    return rows.rows.size();
  }

  /**
   * Weighted rows that add up to the table at a closed version, as far as its keys hash onto an
   * arc. No sum on the way is negative.
   */
  void scan(long version, Arc arc, Consumer<Batch> out) {
    rows.rows.scan(arc, out);
    undoAfter(version, changes -> arc.select(changes, definition.primaryKey()), out);
  }

  /** The same for some keys. */
  void lookUp(long version, Probe probe, Consumer<Batch> out) {
    probe.forEachArc(arc -> rows.rows.scan(arc, out));
    undoAfter(version, changes -> probe.select(changes, definition.primaryKey()), out);
  }

  private void undoAfter(long version, UnaryOperator<Batch> select, Consumer<Batch> out) {
    List<Batch> later = changesAfter(version).stream().map(select).toList();
    if (!later.isEmpty()) {
      out.accept(Folding.consolidate(Batch.concat(later)).negate());
    }
  }

  /** About how many changes a scan at a version has to undo. */
  long changeCountAfter(long version) {
    return changesAfter(version).stream().mapToLong(Batch::size).sum();
  }

  Relation.Table definition() {
    return definition;
  }

  long bytes() {
    return rows.rows.bytes() + (revisions == null ? 0 : revisions.tombstones().rows.bytes());
  }

  void tiers(Consumer<Tier> out) {
    out.accept(rows.rows.tier());
    if (revisions != null) {
      out.accept(revisions.tombstones().rows.tier());
    }
  }

  void forgetBefore(long version) {
    closedChanges.removeIf(change -> change.epoch() <= version);
  }

  /**
   * A row that is about to expire may still be changed in other ways, or few UPDATEs would pass.
   */
  private boolean setsTime(Mutation mutation) {
    List<Expr> newRow =
        switch (mutation) {
          case Mutation.Update update -> update.newRow();
          case Mutation.Upsert upsert -> upsert.newRow();
          case Mutation.Put _,
              Mutation.Sourced _,
              Mutation.Insert _,
              Mutation.Delete _,
              Mutation.CompareAndSet _ ->
              List.of();
        };
    return !newRow.isEmpty()
        && timeColumn(definition).stream()
            .anyMatch(column ->
                !(newRow.get(column) instanceof Expr.Input same && same.index() == column));
  }

  private List<Batch> changesAfter(long version) {
    List<Batch> later = new ArrayList<>(rows.openChanges());
    for (Change change : closedChanges) {
      if (change.epoch() > version) {
        later.add(change.rows());
      }
    }
    return later;
  }

  private static OptionalInt timeColumn(Relation.Table table) {
    return table.options().retention().stream()
        .mapToInt(TableOptions.Retention::column)
        .findFirst();
  }
}
