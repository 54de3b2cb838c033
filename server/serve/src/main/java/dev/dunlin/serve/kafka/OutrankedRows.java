package dev.dunlin.serve.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.plan.Relation;
import dev.dunlin.serve.kafka.Decoder.Effect;
import dev.dunlin.serve.kafka.RivalHistory.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings back the rows of {@linkplain RivalSources rivals} that have lost to the higher revision of
 * a row whose delete came late. Such a delete is withdrawn like any other, which would leave the
 * deleted row. So its event becomes a <em>swap</em>: it deletes that row and stores the rival's.
 *
 * <p>One object judges some events once, just before they are saved.
 */
final class OutrankedRows {
  private final Relation.Table table;
  private final SourceBatch batch;
  private final StoredRows.Lookup lookup;
  private final boolean beatsTombstones;
  private final int revision;

  /** By event, the effect that has lost its delete. */
  private final Map<Integer, Effect> withdrawn = new TreeMap<>();

  private final Map<RivalHistory, Map<List<@Nullable Object>, Stored>> rivals = new HashMap<>();

  OutrankedRows(
      Relation.Table table, SourceBatch batch, StoredRows.Lookup lookup, boolean beatsTombstones) {
    this.table = table;
    this.batch = batch;
    this.lookup = lookup;
    this.beatsTombstones = beatsTombstones;
    revision = table.options().revision().orElse(-1);
  }

  /** A swap that is not saved yet becomes a delete again, since its rival may have gone on. */
  void undoSwaps(int from, int to) {
    for (int at = from; at < to && revision >= 0; at++) {
      Effect effect = batch.events().get(at).effect();
      if (effect.deleted() != null
          && effect.stored() != null
          && keyOf(effect.deleted()).equals(keyOf(effect.stored()))) {
        batch.replaceEffect(at, effect.without(false, true));
      }
    }
  }

  void noteRival(RivalHistory rival, Map<List<@Nullable Object>, Stored> held) {
    rivals.put(rival, held);
  }

  void noteWithdrawn(int at, Effect delete) {
    if (revision >= 0 && batch.events().get(at).error() == null) {
      withdrawn.put(at, delete);
    }
  }

  /** Call once all rivals and deletes from an event on are noted. */
  void swap(int from, int to) {
    Map<Integer, Long> doomed = withdrawn.isEmpty() ? Map.of() : findDoomed(from, to);
    if (doomed.isEmpty()) {
      return;
    }
    Set<List<@Nullable Object>> keys = new HashSet<>();
    doomed.keySet().forEach(at -> keys.add(deletedKey(at)));
    Map<RivalHistory, Map<List<@Nullable Object>, @Nullable Object[]>> rows = new HashMap<>();
    rivals.keySet().forEach(rival -> rows.put(rival, rival.rowsOf(keys)));
    doomed.forEach((at, doomedRevision) -> swap(at, doomedRevision, rows));
  }

  private void swap(
      int at,
      long doomedRevision,
      Map<RivalHistory, Map<List<@Nullable Object>, @Nullable Object[]>> rows) {
    List<@Nullable Object> key = deletedKey(at);
    List<RivalHistory> holders =
        rivals.keySet().stream()
            .filter(rival -> requireNonNull(rivals.get(rival)).containsKey(key))
            .toList();
    @Nullable Object[] best = null;
    for (RivalHistory rival : holders) {
      @Nullable Object[] row = requireNonNull(rows.get(rival)).get(key);
      if (row != null && (best == null || revisionOf(row) > revisionOf(best))) {
        best = row;
      }
    }
    if (best != null && revisionOf(best) >= doomedRevision) {
      return;
    }
    if (best == null || !beatsTombstones || batch.events().get(at).effect().stored() != null) {
      holders.getFirst().doubtLostRow(batch.events().get(at).record().offset());
      return;
    }
    @Nullable Object[] deleted =
        requireNonNull(requireNonNull(withdrawn.get(at)).deleted()).clone();
    deleted[revision] = doomedRevision;
    boolean hasExpired = hasExpired(best);
    batch.replaceEffect(at, new Effect(deleted, hasExpired ? null : best, Decoder.Needs.NONE));
  }

  /**
   * By event, the revision of the row that its delete would have taken, where that is above the
   * last revision of each rival.
   */
  private Map<Integer, Long> findDoomed(int from, int to) {
    Map<List<@Nullable Object>, Long> standing = storedRevisions();
    Map<Integer, Long> doomed = new TreeMap<>();
    for (int at = from; at < to; at++) {
      Effect delete = withdrawn.get(at);
      Long kept = delete == null ? null : standing.get(deletedKey(at));
      if (delete != null
          && kept != null
          && !(requireNonNull(delete.deleted())[revision] instanceof Long sent && sent < kept)
          && outranksRivals(deletedKey(at), kept)) {
        doomed.put(at, kept);
        standing.remove(deletedKey(at));
      }
      @Nullable Object[] row = batch.events().get(at).effect().stored();
      if (row != null) {
        standing.merge(keyOf(row), revisionOf(row), Math::max);
      }
    }
    return doomed;
  }

  /** It leaves out a row that is not the one which its delete expects. */
  private Map<List<@Nullable Object>, Long> storedRevisions() {
    Map<List<@Nullable Object>, Effect> deletes = new HashMap<>();
    withdrawn.forEach((at, delete) -> deletes.putIfAbsent(deletedKey(at), delete));
    Map<List<@Nullable Object>, Long> revisions = new HashMap<>();
    List<List<@Nullable Object>> keys = new ArrayList<>(deletes.keySet());
    while (!keys.isEmpty()) {
      StoredRows.Found found =
          lookup.find(count -> keys.subList(Math.max(0, keys.size() - count), keys.size()));
      keys.subList(keys.size() - found.keys().size(), keys.size()).clear();
      for (int at = 0; at < found.rows().size(); at++) {
        @Nullable Object[] row = found.rows().row(at).toArray();
        Effect delete = deletes.get(keyOf(row));
        Decoder.Expected expected = delete == null ? null : delete.needs().expected();
        if (expected == null || expected.fits(row)) {
          revisions.put(keyOf(row), revisionOf(row));
        }
      }
    }
    return revisions;
  }

  private boolean outranksRivals(List<@Nullable Object> key, long kept) {
    return rivals.values().stream()
        .map(held -> held.get(key))
        .allMatch(
            theirs -> theirs == null || (theirs.revision() != null && theirs.revision() < kept));
  }

  private boolean hasExpired(@Nullable Object[] row) {
    return table.options().retention().stream()
        .anyMatch(retention -> retention.isTooOld(row, batch.clockMicros()));
  }

  private long revisionOf(@Nullable Object[] row) {
    return row[revision] instanceof Long given ? given : Long.MIN_VALUE;
  }

  private List<@Nullable Object> deletedKey(int at) {
    return keyOf(requireNonNull(requireNonNull(withdrawn.get(at)).deleted()));
  }

  private List<@Nullable Object> keyOf(@Nullable Object[] row) {
    return StoredRows.keyOf(table, row);
  }
}
