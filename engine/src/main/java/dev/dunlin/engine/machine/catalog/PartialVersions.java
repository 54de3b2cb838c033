package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The epochs at which a relation may hold only part of a large write, and which no client is shown.
 * They run from the epoch that commits the write's {@link StagingTable}s through the one that drops
 * them, for each table of the write and each view over one. Relations are named by their origins.
 *
 * <p>A commit's definitions govern from the epoch after its rows. If they end a view over those
 * rows, that one epoch is partial too.
 *
 * <p>The rules after an epoch say finally whether it is partial. A node has those before it has the
 * epoch's rows, since its own shard applies a commit only once the barrier has come. Immutable.
 */
public final class PartialVersions {
  public static final PartialVersions NONE =
      new PartialVersions(List.of(new Span(0, Set.of())), Map.of(), Set.of(), Set.of());

  /** The epochs from this one up to the next span's are partial for these relations. */
  private record Span(long firstEpoch, Set<RelationId> origins) {}

  /** A large write takes two spans. */
  private static final int SPANS_MAX = 16_384;

  /** Spans with equal relations share their set. This bounds the sum of the distinct sets. */
  private static final int ORIGINS_MAX = 1 << 18;

  private final List<Span> spans;

  /** For a relation whose oldest spans are no longer kept, the first epoch after those. */
  private final Map<RelationId, Long> knownFrom;

  /**
   * The relations over the tables of stages and prepared commits. A commit may make the open epoch
   * partial for them.
   */
  private final Set<RelationId> overStages;

  /** All that the relations of the latest partial epochs read. */
  private final Set<RelationId> inputs;

  private PartialVersions(
      List<Span> spans,
      Map<RelationId, Long> knownFrom,
      Set<RelationId> overStages,
      Set<RelationId> inputs) {
    this.spans = spans;
    this.knownFrom = knownFrom;
    this.overStages = overStages;
    this.inputs = inputs;
  }

  public boolean isPartial(RelationId origin, long epoch) {
    return at(epoch).contains(origin);
  }

  /** The relations for which an epoch is partial. */
  public Set<RelationId> at(long epoch) {
    return spans.get(placeOf(epoch)).origins();
  }

  /** Whether subscribers get an epoch's changes only summed with those of other epochs. */
  public boolean isNetted(RelationId origin, long epoch) {
    return isPartial(origin, epoch) || isPartial(origin, epoch - 1);
  }

  /** The same for the epoch that these rules govern, of which they cannot be sure. */
  public boolean mayBeNetted(RelationId origin, long epoch) {
    return overStages.contains(origin) || isPartial(origin, epoch - 1);
  }

  /**
   * Whether a table must keep its old rows in the epoch that these rules govern. Subscribers could
   * not tell their expiry from the write with which it would be netted.
   */
  public boolean holdsExpiryOf(RelationId table, long epoch) {
    return inputs.contains(table) && !(at(epoch).isEmpty() && at(epoch - 1).isEmpty());
  }

  /** The last epoch up to this one that is partial for none of the relations. */
  public long lastWhole(Collection<RelationId> origins, long epoch) {
    long last = epoch;
    for (int place = placeOf(epoch);
        place >= 0 && !Collections.disjoint(spans.get(place).origins(), origins);
        place--) {
      last = spans.get(place).firstEpoch() - 1;
    }
    return last;
  }

  /** The first epoch from this one on that is not partial, or the highest long if none is known. */
  public long firstWhole(RelationId origin, long epoch) {
    for (Span span : spans.subList(placeOf(epoch), spans.size())) {
      if (!span.origins().contains(origin)) {
        return Math.max(epoch, span.firstEpoch());
      }
    }
    return Long.MAX_VALUE;
  }

  /** Whether it still knows which of a relation's epochs from this one on are partial. */
  public boolean reachesBackTo(RelationId origin, long epoch) {
    return knownFrom.isEmpty() || knownFrom.getOrDefault(origin, 0L) <= epoch;
  }

  /**
   * Follows a change of the catalog, which governs from {@code epoch}.
   *
   * @param hidden the tables for which the epoch before has rows without their definitions
   */
  PartialVersions after(
      CatalogVersion before, CatalogVersion catalog, Set<RelationId> hidden, long epoch) {
    List<StagingTable> stagingTables = StagingTable.allIn(catalog);
    Set<RelationId> mayBeHidden = new HashSet<>(StagingTable.targets(stagingTables, _ -> true));
    mayBeHidden.addAll(catalog.tablesToBeHidden());
    if (!catalog.level().isAtLeast(Level.V7) || (mayBeHidden.isEmpty() && overStages.isEmpty())) {
      return this;
    }
    Set<RelationId> moving = StagingTable.targets(stagingTables, StagingTable::hidesVersions);
    List<Span> next = new ArrayList<>(spans);
    Set<RelationId> read = new HashSet<>();
    // Writes that waited behind a commit may move some of its rows in the commit's own epoch.
    if (before.level().isAtLeast(Level.V7)) {
      Set<RelationId> partial = readersOf(moving, before);
      partial.addAll(at(epoch - 1));
      partial.addAll(readersOf(hidden, before));
      setFrom(epoch - 1, partial, next);
      addInputs(partial, before, read);
    }
    Set<RelationId> partial = readersOf(moving, catalog);
    setFrom(epoch, partial, next);
    addInputs(partial, catalog, read);
    return trimmed(next, readersOf(mayBeHidden, catalog), Set.copyOf(read), catalog);
  }

  /** Adds the ids of some relations, and of all that they read. */
  public static void addInputs(
      Collection<RelationId> origins, CatalogVersion catalog, Set<RelationId> read) {
    origins.forEach(origin ->
        catalog.findByOrigin(origin).ifPresent(live -> catalog.addWithInputs(live.id(), read)));
  }

  /** The origins of these tables, and of the views over them. */
  private static Set<RelationId> readersOf(Set<RelationId> tables, CatalogVersion catalog) {
    Set<RelationId> origins = new HashSet<>();
    if (!tables.isEmpty()) {
      Map<RelationId, Boolean> known = new HashMap<>();
      for (Relation relation : catalog.relations()) {
        if (reads(relation.id(), tables, catalog, known)) {
          origins.add(relation.origin());
        }
      }
    }
    return origins;
  }

  private static boolean reads(
      RelationId id,
      Set<RelationId> tables,
      CatalogVersion catalog,
      Map<RelationId, Boolean> known) {
    Boolean reads = known.get(id);
    if (reads == null) {
      reads =
          catalog.find(id).orElse(null) instanceof Relation.View view
              ? Rels.relations(view.query()).stream()
                  .anyMatch(input -> reads(input, tables, catalog, known))
              : tables.contains(id);
      known.put(id, reads);
    }
    return reads;
  }

  private static void setFrom(long epoch, Set<RelationId> origins, List<Span> spans) {
    if (spans.size() > 1 && spans.getLast().firstEpoch() == epoch) {
      spans.removeLast();
    }
    if (!spans.getLast().origins().equals(origins)) {
      Set<RelationId> shared =
          distinctSets(spans).stream()
              .filter(origins::equals)
              .findAny()
              .orElseGet(() -> Set.copyOf(origins));
      spans.add(new Span(epoch, shared));
    }
  }

  private PartialVersions trimmed(
      List<Span> all, Set<RelationId> nowOverStages, Set<RelationId> read, CatalogVersion catalog) {
    Map<RelationId, Long> known = new HashMap<>(knownFrom);
    List<Span> kept = all;
    while (kept.size() > 3
        && (kept.size() > SPANS_MAX
            || distinctSets(kept).stream().mapToLong(Set::size).sum() > ORIGINS_MAX)) {
      Span oldest = kept.remove(1);
      long end = kept.get(1).firstEpoch();
      oldest.origins().forEach(origin -> known.put(origin, end));
    }
    known
        .keySet()
        .removeIf(
            origin -> catalog.isDropped(origin) && !catalog.names().formerViews().has(origin));
    return new PartialVersions(
        List.copyOf(kept), Map.copyOf(known), Set.copyOf(nowOverStages), read);
  }

  /** In the order of their first use. */
  private static List<Set<RelationId>> distinctSets(List<Span> spans) {
    Set<Set<RelationId>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return spans.stream().map(Span::origins).filter(seen::add).toList();
  }

  private int placeOf(long epoch) {
    int low = 0;
    int high = spans.size() - 1;
    // Nearly every question is about the last span.
    for (int middle = high; low < high; middle = (low + high + 1) >>> 1) {
      if (spans.get(middle).firstEpoch() <= epoch) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  void write(WireWriter out) {
    List<Set<RelationId>> sets = distinctSets(spans);
    out.writeList(sets, PartialVersions::writeSet)
        .writeList(
            spans,
            (span, to) -> to.writeLong(span.firstEpoch()).writeInt(sets.indexOf(span.origins())))
        .writeMap(new TreeMap<>(knownFrom), RelationId::write, (from, to) -> to.writeLong(from));
    writeSet(overStages, out);
    writeSet(inputs, out);
  }

  static PartialVersions read(WireReader in) {
    List<Set<RelationId>> sets = in.readList(PartialVersions::readSet);
    return new PartialVersions(
        in.readList(from -> new Span(from.readLong(), sets.get(from.readInt()))),
        in.readMap(RelationId::read, WireReader::readLong),
        readSet(in),
        readSet(in));
  }

  private static void writeSet(Set<RelationId> ids, WireWriter out) {
    out.writeList(new TreeSet<>(ids), RelationId::write);
  }

  private static Set<RelationId> readSet(WireReader in) {
    return Set.copyOf(in.readList(RelationId::read));
  }
}
