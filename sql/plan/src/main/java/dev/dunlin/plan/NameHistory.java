package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the names of tables, materialized views and columns used to mean. A client resumes a
 * subscription with only a name and a version, so this is all that tells which rows it holds.
 * Immutable.
 *
 * @param vacated oldest first
 * @param forgottenThrough the last epoch at which a relation that is not listed lost its name
 * @param columns for the tables whose columns have changed
 * @param formerViews from level 9 on, those that have vacated a name by a replace
 */
public record NameHistory(
    List<Vacated> vacated,
    long forgottenThrough,
    Map<RelationId, ColumnHistory> columns,
    FormerViews formerViews) {
  public static final NameHistory NONE = new NameHistory(List.of(), 0, Map.of(), FormerViews.NONE);

  private static final int DROPPED_MAX = 1024;

  /** A relation had this name before the epoch {@code until}. */
  public record Vacated(String name, RelationId origin, long until) {}

  public ColumnHistory columnsOf(Relation relation) {
    return columns.getOrDefault(relation.origin(), ColumnHistory.NONE);
  }

  /** With the former names and defaults that a backup has for its tables' columns. */
  public NameHistory restoring(SavedCatalog saved) {
    Map<RelationId, ColumnHistory> tables = new TreeMap<>(columns);
    saved
        .formerNames()
        .forEach((origin, names) -> tables.put(origin, ColumnHistory.ofJoined(names, 0, 0)));
    return new NameHistory(vacated, forgottenThrough, tables, formerViews);
  }

  /** The name that a relation had at an epoch, if it has been renamed since. */
  public Optional<String> formerName(Relation relation, long epoch) {
    return vacated.stream()
        .filter(past -> past.origin().equals(relation.origin()) && epoch < past.until())
        .map(Vacated::name)
        .findFirst();
  }

  /**
   * Whether a client that knew this relation's name at an epoch may have followed another one. That
   * need not have had the name any more, since a subscription outlasts a rename.
   */
  public boolean mayHaveMeantAnother(Relation relation, long epoch, Catalog catalog) {
    QueryVersions own = catalog.lineageOf(relation);
    if (own.endOf(relation.origin()).isPresent() && epoch < forgottenThrough) {
      return true;
    }
    if (vacated.stream()
        .filter(past -> epoch < past.until() && own.hasOrigin(past.origin()))
        .allMatch(past -> isByReplace(past, own) && past.name().equals(relation.name()))) {
      return false;
    }
    // The client may have left the schema to its search path.
    String bare = catalog.access().schemas().bareName(relation.name());
    Predicate<String> isAlike = name -> isAlike(name, bare);
    return epoch < forgottenThrough
        || Stream.concat(
                vacated.stream().filter(past -> isAlike.test(past.name())).map(Vacated::origin),
                catalog.relations().stream()
                    .filter(live -> isAlike.test(live.name()))
                    .map(Relation::origin))
            .filter(other -> !own.hasOrigin(other))
            .anyMatch(
                other -> catalog.findByOrigin(other).isPresent() || epoch < endOf(other, vacated));
  }

  /** A view that is replaced with other columns hands its name to its own successor. */
  private static boolean isByReplace(Vacated past, QueryVersions own) {
    return own.endOf(past.origin()).equals(OptionalLong.of(past.until()));
  }

  /** The last epoch after one at which any of some names was given up or committed. */
  public OptionalLong lastChangeOf(Predicate<Vacated> counts, long afterEpoch) {
    return vacated.reversed().stream()
        .takeWhile(past -> past.until() > afterEpoch)
        .filter(counts)
        .mapToLong(Vacated::until)
        .findFirst();
  }

  /** Whether another relation has had one of some names since an epoch. */
  public boolean wasAnyTaken(List<String> names, QueryVersions own, long epoch) {
    return vacated.stream()
        .anyMatch(past ->
            epoch < past.until() && names.contains(past.name()) && !own.hasOrigin(past.origin()));
  }

  /** With the committed changes between two catalogs, of which the second governs from an epoch. */
  public NameHistory after(Catalog wholeBefore, Catalog wholeNow, long epoch) {
    Catalog before = wholeBefore.committed();
    Catalog now = wholeNow.committed();
    List<Vacated> names = new ArrayList<>(vacated);
    Map<RelationId, ColumnHistory> tables = new TreeMap<>(columns);
    List<Relation> replaced = new ArrayList<>();
    for (Relation old : now.changeSince(before).gone()) {
      Relation next = now.findByOrigin(old.origin()).orElse(null);
      if ((next == null || !next.name().equals(old.name())) && canBeFollowed(old)) {
        names.add(new Vacated(old.name(), old.origin(), epoch));
      }
      if (next == null) {
        tables.remove(old.origin());
        if (now.level().isAtLeast(Level.V9)
            && old instanceof Relation.View
            && now.successorOf(old.origin()).isPresent()) {
          replaced.add(old);
        }
      } else if (old instanceof Relation.Table was
          && next instanceof Relation.Table table
          && !(table.fields().equals(was.fields()) && table.defaults().equals(was.defaults()))) {
        tables.put(
            old.origin(),
            columnsOf(old).after(was.fields(), table.fields(), epoch).withLostDefaults(was, table));
      }
    }
    names.addAll(newcomers(wholeBefore, now, epoch));
    List<Vacated> dropped =
        names.stream().filter(past -> now.findByOrigin(past.origin()).isEmpty()).toList();
    List<Vacated> forgotten = dropped.subList(0, Math.max(0, dropped.size() - DROPPED_MAX));
    long through =
        forgotten.stream()
            .mapToLong(past -> endOf(past.origin(), names))
            .reduce(forgottenThrough, Math::max);
    names.removeAll(forgotten);
    Set<RelationId> gone = forgotten.stream().map(Vacated::origin).collect(Collectors.toSet());
    return new NameHistory(List.copyOf(names), through, tables, formerViews.with(replaced, gone));
  }

  /**
   * A relation has versions from before its commit, in which nobody else knew it by its name. So it
   * counts as renamed then.
   */
  private static List<Vacated> newcomers(Catalog before, Catalog now, long epoch) {
    return now.changeSince(before.committed()).come().stream()
        .filter(relation ->
            canBeFollowed(relation) && before.findByOrigin(relation.origin()).isPresent())
        .filter(relation ->
            before
                .committed()
                .findByOrigin(relation.origin())
                .filter(NameHistory::canBeFollowed)
                .isEmpty())
        .map(relation -> new Vacated(relation.name(), relation.origin(), epoch))
        .toList();
  }

  private static boolean canBeFollowed(Relation relation) {
    return !(relation instanceof Relation.PlainView) && StagedName.of(relation).isEmpty();
  }

  /** In any schema, even one that has been dropped. */
  private static boolean isAlike(String full, String bare) {
    return full.endsWith(bare) && (full.equals(bare) || full.endsWith("." + bare));
  }

  /** Level 7 did not date its migrations, so they count as made at the upgrade. */
  public static NameHistory atUpgrade(Catalog catalog, long epoch) {
    List<Vacated> migrated =
        catalog.relations().stream()
            .filter(relation -> catalog.migrations().lastOf(relation) > 0)
            .map(relation -> new Vacated(relation.name(), relation.origin(), epoch))
            .toList();
    return new NameHistory(migrated, epoch, Map.of(), FormerViews.NONE);
  }

  /** The epoch at which a relation that is gone lost its last name. */
  private static long endOf(RelationId origin, List<Vacated> names) {
    return names.reversed().stream()
        .filter(past -> past.origin().equals(origin))
        .findFirst()
        .orElseThrow()
        .until();
  }

  public void write(WireWriter out, Level level) {
    out.writeList(
            vacated,
            (past, to) -> past.origin().write(to.writeLong(past.until()).writeString(past.name())))
        .writeLong(forgottenThrough)
        .writeMap(new TreeMap<>(columns), RelationId::write, ColumnHistory::write);
    if (level.isAtLeast(Level.V9)) {
      formerViews.write(out);
    }
  }

  public static NameHistory read(WireReader in, Level level) {
    return new NameHistory(
        in.readList(from -> {
          long until = from.readLong();
          return new Vacated(from.readString(), RelationId.read(from), until);
        }),
        in.readLong(),
        in.readMap(RelationId::read, ColumnHistory::read),
        level.isAtLeast(Level.V9) ? FormerViews.read(in) : FormerViews.NONE);
  }
}
