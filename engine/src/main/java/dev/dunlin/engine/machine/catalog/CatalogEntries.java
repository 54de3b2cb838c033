package dev.dunlin.engine.machine.catalog;

import static java.util.Objects.requireNonNullElseGet;

import dev.dunlin.core.HashTrie;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.IntTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.access.Access;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's relations, in the order of their creation, with indexes. Versions share all that has
 * not changed, so a definition costs the same among any number of views. Immutable.
 */
final class CatalogEntries {
  static final CatalogEntries EMPTY = new CatalogEntries();

  record Entry(Relation relation, QueryVersions versions, List<RelationId> scanned) {
    Entry(Relation relation, QueryVersions versions) {
      this(
          relation,
          versions,
          relation instanceof Relation.View view ? Rels.relations(view.query()) : List.of());
    }
  }

  /** Places only give the order, and differ between nodes that have started at other times. */
  private record Placed(int place, Entry entry) {}

  /** What an entry has to do with another relation. */
  private sealed interface Link {}

  private record Names(String input) implements Link {}

  private record Reads(RelationId input) implements Link {}

  private record Succeeds(RelationId origin) implements Link {}

  /** Of the names that {@code access} has rights on, {@code byName} lacks just these. */
  private record Unmatched(HashTrie<String, Relation> byName, Access access, Set<String> names) {}

  // These are set before an object is given out.
  /** An entry is under its id, and under its origin too if that is another. */
  private IntTrie<Placed> byId = new IntTrie<>();

  private IntTrie<Placed> byPlace = new IntTrie<>();
  private IntTrie<Relation.Table> tablesByPlace = new IntTrie<>();
  private HashTrie<String, Relation> byName = new HashTrie<>();
  private HashTrie<Link, IntTrie<Placed>> byLink = new HashTrie<>();
  private int nextPlace;
  private long digest;

  // Caches.
  private volatile @Nullable List<Relation> relations;
  private volatile @Nullable List<Relation.Table> tables;
  private volatile Unmatched unmatched = new Unmatched(byName, Access.NONE, Set.of());

  private CatalogEntries() {}

  private CatalogEntries copy() {
    CatalogEntries copy = new CatalogEntries();
    copy.byId = byId;
    copy.byPlace = byPlace;
    copy.tablesByPlace = tablesByPlace;
    copy.byName = byName;
    copy.byLink = byLink;
    copy.nextPlace = nextPlace;
    copy.digest = digest;
    copy.unmatched = unmatched;
    return copy;
  }

  @Nullable Relation find(String name) {
    return byName.get(name);
  }

  /** By an id or an origin. */
  @Nullable Entry find(RelationId id) {
    Placed placed = byId.find(id.number());
    return placed == null ? null : placed.entry();
  }

  int placeOf(RelationId id) {
    return byId.get(id.number()).place();
  }

  List<Relation> relations() {
    List<Relation> known = relations;
    if (known == null) {
      known = relationsOf(byPlace.values());
      relations = known;
    }
    return known;
  }

  List<Relation.Table> tables() {
    List<Relation.Table> known = tables;
    if (known == null) {
      known = List.copyOf(tablesByPlace.values());
      tables = known;
    }
    return known;
  }

  /** Covers each relation's id, name and first version. */
  long digest() {
    return digest;
  }

  Optional<Relation> successorOf(RelationId origin) {
    return relationsOf(linked(new Succeeds(origin)).values()).stream().findFirst();
  }

  /** See {@link dev.dunlin.plan.Catalog#possibleReaders}. */
  List<Relation> readersOf(Collection<String> names, Collection<RelationId> ids) {
    Deque<Link> waiting = new ArrayDeque<>();
    names.forEach(name -> waiting.add(new Names(name)));
    ids.forEach(id -> waiting.add(new Reads(id)));
    SortedMap<Integer, Placed> found = new TreeMap<>();
    while (!waiting.isEmpty()) {
      for (Placed reader : linked(waiting.remove()).values()) {
        if (found.put(reader.place(), reader) == null) {
          waiting.add(new Names(reader.entry().relation().name()));
          waiting.add(new Reads(reader.entry().relation().id()));
        }
      }
    }
    return relationsOf(found.values());
  }

  @SuppressWarnings("ReferenceEquality") // A relation is the same object until it changes.
  CatalogChange changeSince(CatalogEntries older) {
    List<Relation> gone = new ArrayList<>();
    List<Relation> come = new ArrayList<>();
    byPlace.compareWith(
        older.byPlace,
        (before, after) -> {
          Relation was = before == null ? null : before.entry().relation();
          Relation now = after == null ? null : after.entry().relation();
          if (was != null && was != now) {
            gone.add(was);
          }
          if (now != null && was != now) {
            come.add(now);
          }
        });
    return new CatalogChange(gone, come);
  }

  /**
   * The names that have rights and no relation. It looks only at what changed since the last call.
   */
  Set<String> namesOnlyIn(Access access) {
    Unmatched last = unmatched;
    Set<String> names = new HashSet<>(last.names());
    names.addAll(byName.changedSince(last.byName()));
    names.addAll(access.withOtherRightsThanIn(last.access()));
    names.removeIf(name -> byName.containsKey(name) || !access.hasRightsOn(name));
    unmatched = new Unmatched(byName, access, Set.copyOf(names));
    return names;
  }

  /** An entry whose id is known keeps its place. A former name of it has to be taken out first. */
  CatalogEntries with(Entry entry) {
    CatalogEntries next = copy();
    next.set(entry.relation().id(), entry);
    if (!entry.relation().origin().equals(entry.relation().id())) {
      next.set(entry.relation().origin(), entry);
    }
    next.byName = byName.with(entry.relation().name(), entry.relation());
    return next;
  }

  CatalogEntries without(Relation relation) {
    CatalogEntries next = withoutName(relation.name());
    next.set(relation.id(), null);
    next.set(relation.origin(), null);
    return next;
  }

  CatalogEntries withoutName(String name) {
    CatalogEntries next = copy();
    next.byName = byName.without(name);
    return next;
  }

  private void set(RelationId key, @Nullable Entry entry) {
    Placed old = byId.find(key.number());
    if (old != null && old.entry().relation().id().equals(key)) {
      unlist(old);
    }
    if (entry == null) {
      byId = byId.without(key.number());
      return;
    }
    Placed placed = new Placed(old == null ? nextPlace++ : old.place(), entry);
    byId = byId.with(key.number(), placed);
    if (entry.relation().id().equals(key)) {
      list(placed);
    }
  }

  private void list(Placed placed) {
    byPlace = byPlace.with(placed.place(), placed);
    if (placed.entry().relation() instanceof Relation.Table table) {
      tablesByPlace = tablesByPlace.with(placed.place(), table);
    }
    for (Link link : linksOf(placed.entry())) {
      byLink = byLink.with(link, linked(link).with(placed.place(), placed));
    }
    digest += digestOf(placed.entry());
  }

  private void unlist(Placed placed) {
    byPlace = byPlace.without(placed.place());
    tablesByPlace = tablesByPlace.without(placed.place());
    for (Link link : linksOf(placed.entry())) {
      IntTrie<Placed> left = linked(link).without(placed.place());
      byLink = byLink.with(link, left.isEmpty() ? null : left);
    }
    digest -= digestOf(placed.entry());
  }

  private IntTrie<Placed> linked(Link link) {
    return requireNonNullElseGet(byLink.get(link), IntTrie::new);
  }

  private static Set<Link> linksOf(Entry entry) {
    Set<Link> links = new HashSet<>();
    Readers.inputsOf(entry.relation()).forEach(input -> links.add(new Names(input.name())));
    entry.scanned().forEach(id -> links.add(new Reads(id)));
    if (entry.relation() instanceof Relation.View view) {
      view.plainViews().forEach(id -> links.add(new Reads(id)));
    }
    entry.versions().endedOrigins().forEach(origin -> links.add(new Succeeds(origin)));
    return links;
  }

  private static long digestOf(Entry entry) {
    long digest = Hashing.combine(0, entry.relation().id().number());
    digest = Hashing.combine(digest, entry.relation().name().hashCode());
    return Hashing.combine(digest, entry.versions().live().firstVersion());
  }

  private static List<Relation> relationsOf(Collection<Placed> placed) {
    return placed.stream().map(each -> each.entry().relation()).toList();
  }
}
