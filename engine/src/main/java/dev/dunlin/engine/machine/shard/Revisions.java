package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.Violations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Makes the highest revision of each key win, in a table that has a revision column. A deleted key
 * leaves a {@link Tombstones tombstone}, which beats every revision up to its own. Between two rows
 * of one revision, the later wins.
 */
final class Revisions {
  private final int keyWidth;
  private final List<Type> types;
  private final KnownRows tombstones;
  private final Level level;

  Revisions(Relation.Table table, KnownRows tombstones, Level level) {
    this.level = level;
    keyWidth = table.primaryKey().size();
    types = Tombstones.types(table);
    this.tombstones = tombstones;
  }

  /** What a mutation comes to, once the rows that lose are left out. */
  Effects effectsOf(Mutation mutation, Relation.Table table, KnownRows stored) {
    int revision = table.options().revision().orElseThrow();
    Batch puts =
        switch (mutation) {
          case Mutation.Insert insert when !insert.skipConflicts() -> {
            refuseRivals(insert.rows(), table, stored);
            yield insert.rows();
          }
          case Mutation.Put put when put.isPartial() && level.isAtLeast(Level.V6) ->
              PartialRows.complete(put, table, stored, Optional.of(tombstones));
          case Mutation.Upsert upsert -> {
            KnownRows.Found found = stored.lookup(upsert.rows());
            int[] isOutdated = new int[upsert.rows().size()];
            for (int i = 0; i < found.places().length; i++) {
              int row = found.places()[i];
              isOutdated[row] =
                  longs(upsert.rows(), revision)[row] < longs(found.stored(), revision)[i] ? 1 : 0;
            }
            yield Effects.of(
                    upsert.withRows(new Buckets(isOutdated, 2).take(upsert.rows(), 0)),
                    table,
                    stored,
                    level)
                .puts();
          }
          default -> Effects.of(mutation, table, stored, level).puts();
        };
    refuseTakenNumbers(mutation, table, stored);
    boolean winsTies = mutation instanceof Mutation.Sourced sourced && sourced.winsTies();
    boolean beatsTombstones =
        mutation instanceof Mutation.Sourced ordered && ordered.beatsTombstones();
    IntPredicate isLapse =
        row ->
            mutation instanceof Mutation.Sourced records
                && level.isAtLeast(Level.V8)
                && records.isLapse(row);
    Effects effects = new Contest(puts, table, stored, winsTies, beatsTombstones).effects(isLapse);
    // A transaction has seen the tombstones, so a row of its commit can only lose to a newer one.
    if (mutation instanceof Mutation.CompareAndSet
        && level.isAtLeast(Level.V6)
        && writtenCount(effects.puts()) < writtenCount(puts)) {
      throw Conflicts.in(table);
    }
    return effects;
  }

  /** A row with a generated key is no correction. It must replace no row, and lose to no delete. */
  private void refuseTakenNumbers(Mutation mutation, Relation.Table table, KnownRows stored) {
    if (IntStream.range(0, mutation.rows().size()).noneMatch(mutation::hasGeneratedKey)) {
      return;
    }
    Batch rows = mutation.rows().where(mutation::hasGeneratedKey).withColumns(0, mutation.width());
    int[] taken = stored.lookup(rows).places();
    if (taken.length > 0) {
      throw Violations.duplicateKey(table, rows, taken[0]);
    }
    long[] revisions = longs(rows, table.options().revision().orElseThrow());
    KnownRows.Found buried = tombstones.lookup(rows.withColumns(rows.columns(table.primaryKey())));
    for (int i = 0; i < buried.places().length; i++) {
      if (revisions[buried.places()[i]] <= longs(buried.stored(), keyWidth)[i]) {
        throw Violations.duplicateKey(table, rows, buried.places()[i])
            .withContext("a deleted row of that key, whose revision was no lower");
      }
    }
  }

  private static long writtenCount(Batch puts) {
    return Arrays.stream(puts.weights()).filter(weight -> weight > 0).count();
  }

  /** An INSERT may not give a stored revision other values. */
  private void refuseRivals(Batch rows, Relation.Table table, KnownRows stored) {
    int revision = table.options().revision().orElseThrow();
    KnownRows.Found found = stored.lookup(rows);
    List<Integer> compared =
        level.isAtLeast(Level.V8)
            ? DroppedColumns.livePlaces(table.fields())
            : IntStream.range(0, rows.width()).boxed().toList();
    Batch sent = rows.withColumns(rows.columns(compared));
    Batch rivals = found.stored().withColumns(found.stored().columns(compared));
    for (int i = 0; i < found.places().length; i++) {
      int row = found.places()[i];
      if (longs(rows, revision)[row] == longs(found.stored(), revision)[i]
          && !sent.sameRow(row, rivals, i)) {
        throw Violations.duplicateKey(table, rows, row);
      }
    }
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }

  /** Finds the winner of each key of some puts. The arrays are by the key's first put. */
  private final class Contest {
    private static final int NOTHING = -1;
    private static final int TOMBSTONE = -2;

    private final Batch puts;
    private final boolean winsTies;
    private final boolean beatsTombstones;
    private final List<Column> keys;
    private final int[] first;

    /** The puts, and then the stored rows of their keys. */
    private final Batch rows;

    private final LongColumn revisions;
    private final long[] eventTimes;
    private final int[] storedRow;
    private final BitSet hadTombstone = new BitSet();
    private final BitSet isDated = new BitSet();

    /** A place in {@link #rows}, {@link #NOTHING} or {@link #TOMBSTONE}. */
    private final int[] leader;

    private final long[] leadingRevision;
    private final long[] latestTime;

    Contest(
        Batch puts,
        Relation.Table table,
        KnownRows stored,
        boolean winsTies,
        boolean beatsTombstones) {
      this.puts = puts;
      this.winsTies = winsTies;
      this.beatsTombstones = beatsTombstones;
      keys = puts.columns(table.primaryKey());
      first = Grouping.firstRows(keys, puts.size());
      KnownRows.Found found = stored.lookup(puts);
      rows = Batch.concat(List.of(puts, found.stored()));
      revisions = (LongColumn) rows.column(table.options().revision().orElseThrow());
      Optional<TableOptions.Retention> retention = table.options().retention();
      eventTimes =
          retention.map(kept -> longs(rows, kept.column())).orElseGet(() -> new long[rows.size()]);
      leader = new int[puts.size()];
      Arrays.fill(leader, NOTHING);
      leadingRevision = new long[puts.size()];
      latestTime = new long[puts.size()];
      for (int i = 0; i < found.places().length; i++) {
        int row = puts.size() + i;
        lead(found.places()[i], row, revisions.values()[row], eventTimes[row]);
      }
      storedRow = leader.clone();
      KnownRows.Found buried = tombstones.lookup(puts.withColumns(keys));
      for (int i = 0; i < buried.places().length; i++) {
        lead(
            buried.places()[i],
            TOMBSTONE,
            longs(buried.stored(), keyWidth)[i],
            Math.abs(longs(buried.stored(), keyWidth + 1)[i]));
        hadTombstone.set(buried.places()[i]);
        isDated.set(buried.places()[i], longs(buried.stored(), keyWidth + 1)[i] > 0);
      }
    }

    Effects effects(IntPredicate isLapse) {
      for (int row = 0; row < puts.size(); row++) {
        enter(row, isLapse.test(row));
      }
      int[] picked = new int[puts.size()];
      long[] weights = new long[puts.size()];
      int count = 0;
      BatchBuilder graves = new BatchBuilder(types, 0);
      for (int key = 0; key < puts.size(); key++) {
        if (first[key] != key) {
          continue;
        }
        boolean isDeleted = leader[key] == TOMBSTONE;
        if (isDeleted
            ? storedRow[key] != NOTHING
            : leader[key] != NOTHING && leader[key] < puts.size()) {
          picked[count] = isDeleted ? storedRow[key] : leader[key];
          weights[count++] = isDeleted ? -1 : 1;
        }
        if (isDeleted || hadTombstone.get(key)) {
          for (int c = 0; c < keyWidth; c++) {
            graves.column(c).addFrom(keys.get(c), key);
          }
          graves.column(keyWidth).addLong(leadingRevision[key]);
          graves
              .column(keyWidth + 1)
              .addLong(isDated.get(key) ? latestTime[key] : -latestTime[key]);
          graves.endRow(isDeleted ? 1 : -1);
        }
      }
      return new Effects(
          new Batch(rows.gather(picked, 0, count).columns(), Arrays.copyOf(weights, count)),
          Optional.of(graves.build()));
    }

    private void enter(int row, boolean isLapse) {
      int key = first[row];
      long revision = revisions.values()[row];
      boolean isFirst = leader[key] == NOTHING;
      if (puts.weights()[row] > 0) {
        if (isFirst
            || (beatsTombstones && leader[key] == TOMBSTONE)
            || revision > leadingRevision[key]
            || (revision == leadingRevision[key] && (winsTies || leader[key] != TOMBSTONE))) {
          lead(key, row, revision, eventTimes[row]);
        } else {
          lead(key, leader[key], leadingRevision[key], eventTimes[row]);
        }
      } else if (revisions.mark(row) == Marks.NULL) {
        // A delete that names no revision has that of the row which it finds.
        if (leader[key] >= 0) {
          bury(key, leadingRevision[key]);
        }
      } else if (isLapse) {
        if (isFirst
            || revision > leadingRevision[key]
            || (revision == leadingRevision[key] && leader[key] != TOMBSTONE)) {
          bury(key, Tombstones.beatenBy(revision));
        }
      } else if (isFirst || revision >= leadingRevision[key]) {
        bury(key, revision);
      }
    }

    private void bury(int key, long revision) {
      lead(key, TOMBSTONE, revision, 0);
      isDated.clear(key);
    }

    private void lead(int key, int newLeader, long revision, long time) {
      leader[key] = newLeader;
      leadingRevision[key] = revision;
      latestTime[key] = Math.max(latestTime[key], time);
    }
  }
}
