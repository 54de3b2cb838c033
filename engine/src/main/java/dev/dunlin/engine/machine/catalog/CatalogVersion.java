package dev.dunlin.engine.machine.catalog;

import static java.util.function.Predicate.not;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.catalog.CatalogEntries.Entry;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.HiddenTables;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.NameHistory;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.Signatures;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.connect.Connectors;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog after some number of definitions. */
public final class CatalogVersion implements Catalog {
  public static final CatalogVersion EMPTY =
      new CatalogVersion(
          CatalogEntries.EMPTY,
          0,
          TableDates.NONE,
          Access.NONE,
          Connectors.NONE,
          Level.V5,
          Numbering.PLAIN,
          OpenTransactions.NONE);

  private static final Map<RelationId, Entry> HIDDEN =
      HiddenTables.ALL.stream()
          .collect(
              Collectors.toMap(
                  Relation::id, table -> new Entry(table, QueryVersions.first(table, 0))));

  private final CatalogEntries entries;
  private final int lastNumber;
  private final TableDates tableDates;
  private final Access access;
  private final Connectors connectors;
  private final Level level;
  private final Numbering numbering;

  private final OpenTransactions uncommitted;

  /** Kept, since every statement asks for it. */
  private volatile @Nullable CatalogVersion committed;

  private CatalogVersion(
      CatalogEntries entries,
      int lastNumber,
      TableDates tableDates,
      Access access,
      Connectors connectors,
      Level level,
      Numbering numbering,
      OpenTransactions uncommitted) {
    this.uncommitted = uncommitted;
    this.level = level;
    this.numbering = numbering;
    this.connectors = connectors;
    this.access = access;
    this.entries = entries;
    this.lastNumber = lastNumber;
    this.tableDates = tableDates;
  }

  @Override
  public Optional<Relation> find(String name) {
    return Optional.ofNullable(entries.find(name));
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return lookUp(id).filter(relation -> relation.id().equals(id));
  }

  @Override
  public Optional<Relation> findByOrigin(RelationId origin) {
    return lookUp(origin).filter(relation -> relation.origin().equals(origin));
  }

  @Override
  public QueryVersions queryVersions(Relation relation) {
    return entry(relation.id()).versions();
  }

  @Override
  public SqlException whyEnded(RelationId origin) {
    return successorOf(origin)
        .map(next ->
            Violations.columnsChanged(
                next.name(), numbering.versionOf(queryVersions(next).endOf(origin).orElseThrow())))
        .orElseGet(Violations::dropped);
  }

  @Override
  public Relation asOf(Relation live, long version) {
    RelationId origin = lineageOf(live).at(numbering.firstEpochFrom(version)).origin();
    return origin.equals(live.origin())
        ? live
        : names().formerViews().find(origin, live.name()).orElseThrow(Violations::notKept);
  }

  @Override
  public Optional<Relation> successorOf(RelationId origin) {
    return entries.successorOf(origin);
  }

  @Override
  public List<Relation> relations() {
    return entries.relations();
  }

  @Override
  public List<Relation> possibleReaders(Collection<String> names, Collection<RelationId> ids) {
    return entries.readersOf(names, ids);
  }

  @Override
  public CatalogChange changeSince(Catalog before) {
    return before instanceof CatalogVersion older
        ? entries.changeSince(older.entries)
        : Catalog.super.changeSince(before);
  }

  /** Compares its relations as {@link #relations} lists them. */
  Comparator<Relation> inOrder() {
    return Comparator.comparingInt(relation -> entries.placeOf(relation.id()));
  }

  /** See {@link CatalogDigest}. */
  long relationsDigest() {
    return entries.digest();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing two plans would cost more than it saves.
  public List<RelationId> scannedBy(Relation.View view) {
    Entry entry = entries.find(view.id());
    return entry != null && entry.relation() == view
        ? entry.scanned()
        : Catalog.super.scannedBy(view);
  }

  @Override
  public List<Relation.Table> tables() {
    return entries.tables();
  }

  @Override
  public Level level() {
    return level;
  }

  @Override
  public Numbering numbering() {
    return numbering;
  }

  /** Whether no relation has ever been made. */
  public boolean isUnused() {
    return lastNumber == 0;
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public Migrations migrations() {
    return tableDates.migrations();
  }

  @Override
  public NameHistory names() {
    return tableDates.names();
  }

  @Override
  public Signatures signatures() {
    return tableDates.signatures();
  }

  @Override
  public Connectors connectors() {
    return connectors;
  }

  /** The relation, or an error for the client if it has been dropped or replaced. */
  public Relation require(RelationId id) {
    return entry(id).relation();
  }

  /** The first version at which a relation exists, or an error if it has been dropped. */
  public long firstVersion(RelationId id) {
    return entry(id).versions().live().firstVersion();
  }

  public TableDates tableDates() {
    return tableDates;
  }

  public boolean isTable(RelationId id) {
    return require(id) instanceof Relation.Table;
  }

  /** Whether an origin is gone, as opposed to present or yet to be created. */
  public boolean isDropped(RelationId id) {
    return id.number() <= lastNumber && entries.find(id) == null;
  }

  int lastNumber() {
    return lastNumber;
  }

  /** The relation as it would be known if it were the next to be created. */
  public Relation numbered(Relation relation) {
    RelationId id = new RelationId(lastNumber + 1);
    return switch (relation) {
      case Relation.Table table -> table.withId(id);
      case Relation.View view -> view.withId(id);
      case Relation.PlainView view -> view.withId(id);
    };
  }

  /** This catalog, with no more past query versions than it may keep. */
  CatalogVersion trimmed() {
    PastVersions old =
        PastVersions.beyondLimits(relations().stream().map(this::queryVersions).toList());
    CatalogEntries next = entries;
    for (Relation relation : relations()) {
      QueryVersions all = queryVersions(relation);
      QueryVersions kept = all.forgetting(old.endedThrough(), old.sqlEndedThrough());
      next = kept.equals(all) ? next : next.with(new Entry(relation, kept));
    }
    return with(next);
  }

  /** See {@link Leftovers}. */
  CatalogVersion withoutPastVersions() {
    CatalogEntries next = CatalogEntries.EMPTY;
    for (Relation kept : Leftovers.mended(relations())) {
      Entry entry = entry(kept.id());
      next =
          next.with(
              kept.origin().equals(entry.relation().origin())
                  ? new Entry(kept, entry.versions())
                  : new Entry(kept, QueryVersions.first(kept, firstVersion(kept.id()))));
    }
    return with(next);
  }

  void write(WireWriter out) {
    tableDates.write(out.writeInt(lastNumber));
    access.write(out);
    connectors.write(out);
    if (level.isAtLeast(Level.V7)) {
      uncommitted.write(out, level);
      migrations().write(out);
    }
    if (level.isAtLeast(Level.V8)) {
      names().write(out, level);
    }
    if (level.isAtLeast(Level.V9)) {
      signatures().write(out);
    }
    out.writeList(
        relations(),
        (relation, to) -> {
          DefinitionCodec.writeRelation(relation, to);
          queryVersions(relation).write(to);
        });
  }

  static CatalogVersion read(WireReader in, Level level, Numbering numbering) {
    CatalogVersion catalog =
        new CatalogVersion(
            CatalogEntries.EMPTY,
            in.readInt(),
            TableDates.read(in),
            Access.read(in),
            Connectors.read(in),
            level,
            numbering,
            level.isAtLeast(Level.V7) ? OpenTransactions.read(in, level) : OpenTransactions.NONE);
    if (level.isAtLeast(Level.V7)) {
      catalog = catalog.with(catalog.tableDates.with(Migrations.read(in)));
    }
    if (level.isAtLeast(Level.V8)) {
      catalog = catalog.with(catalog.tableDates.with(NameHistory.read(in, level)));
    }
    if (level.isAtLeast(Level.V9)) {
      catalog = catalog.with(Signatures.read(in));
    }
    CatalogEntries all = CatalogEntries.EMPTY;
    for (Entry entry :
        in.readList(
            from -> new Entry(DefinitionCodec.readRelation(from), QueryVersions.read(from)))) {
      all = all.with(entry);
    }
    return catalog.with(all);
  }

  /** This catalog, in which the numbers up to that of a relation are taken. */
  CatalogVersion reserving(Relation numbered) {
    return new CatalogVersion(
        entries,
        Math.max(lastNumber, numbered.id().number()),
        tableDates,
        access,
        connectors,
        level,
        numbering,
        uncommitted);
  }

  /** With a relation, which if it is a later query version takes the place of the last. */
  CatalogVersion with(Relation numbered, long firstVersion) {
    Optional<Relation> last = find(numbered.name());
    Entry entry =
        new Entry(
            numbered,
            last.isPresent()
                ? queryVersions(last.get()).then(numbered, firstVersion)
                : QueryVersions.first(numbered, firstVersion));
    CatalogVersion next = without(last.stream().toList()).reserving(numbered);
    return next.with(next.entries.with(entry)).with(tableDates.with(numbered, firstVersion));
  }

  /** With relations whose ids and names it does not have. */
  CatalogVersion withNew(List<Relation> numbered, long firstVersion) {
    CatalogVersion next = without(List.of());
    for (Relation relation : numbered) {
      next =
          next.with(
              next.entries.with(new Entry(relation, QueryVersions.first(relation, firstVersion))));
      next = next.reserving(relation).with(next.tableDates.with(relation, firstVersion));
    }
    return next;
  }

  /** With a table as it is from {@code version} on. It keeps its place, and its id. */
  CatalogVersion altered(Relation.Table table, long version) {
    return with(entries
            .withoutName(require(table.id()).name())
            .with(new Entry(table, queryVersions(table))))
        .with(tableDates.with(table, version).alteredAt(version));
  }

  /** With all its relations as a migration of one has left them, under the same ids. */
  CatalogVersion migrated(Relation old, List<Relation> relations, long version) {
    CatalogEntries next = entries.withoutName(old.name());
    for (Relation relation : relations) {
      next = next.with(new Entry(relation, queryVersions(relation)));
    }
    return with(next).with(tableDates.with(migrations().after(old, this)).alteredAt(version));
  }

  /** See {@link TableDates#remembering}. */
  CatalogVersion rememberingRetentionsOf(CatalogVersion before, long version) {
    if (tableDates.equals(before.tableDates)) {
      return this;
    }
    return with(tableDates.remembering(before.tableDates, version));
  }

  CatalogVersion withFormerNamesOf(SavedCatalog saved) {
    return with(tableDates.with(names().restoring(saved)));
  }

  /** Notes the names that have changed since another catalog, by whichever definitions. */
  CatalogVersion rememberingNamesOf(CatalogVersion before, long version) {
    return with(
        tableDates.with(
            before.level.isAtLeast(Level.V8)
                ? names().after(before, this, version)
                : NameHistory.atUpgrade(this, version)));
  }

  /** The holders of all that transactions have created or prepared, and have yet to commit. */
  public Collection<StagedName> holders() {
    return Stream.concat(
            uncommitted.names().values().stream(), uncommitted.prepared().keySet().stream())
        .toList();
  }

  boolean isHeld(String name) {
    return uncommitted.names().containsKey(name);
  }

  /** In the same order on every node. */
  List<String> namesHeldBy(Collection<StagedName> holders) {
    return uncommitted.names().entrySet().stream()
        .filter(entry -> holders.contains(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  @Override
  public CatalogVersion committed() {
    CatalogVersion known = committed;
    if (known == null) {
      known = committedOrHeldBy(Set.of());
      committed = known;
    }
    return known;
  }

  /** Without the relations that other holders have yet to commit. */
  CatalogVersion committedOrHeldBy(Collection<StagedName> own) {
    if (own.containsAll(uncommitted.names().values())) {
      return this;
    }
    List<String> hidden =
        namesHeldBy(holders().stream().filter(not(own::contains)).collect(Collectors.toSet()));
    return without(hidden.stream().map(this::find).flatMap(Optional::stream).toList())
        .releasing(hidden);
  }

  CatalogVersion holding(String name, StagedName holder) {
    return withUncommitted(uncommitted.holding(name, holder));
  }

  CatalogVersion releasing(List<String> names) {
    return withUncommitted(uncommitted.releasing(names));
  }

  Optional<PreparedCommit> preparedBy(StagedName holder) {
    return Optional.ofNullable(uncommitted.prepared().get(holder));
  }

  CatalogVersion withPrepared(StagedName holder, PreparedCommit commit) {
    return withUncommitted(uncommitted.withPrepared(holder, commit))
        .numberingFrom(commit.lastNumber() + 1);
  }

  CatalogVersion withoutPrepared(Collection<StagedName> holders) {
    return withUncommitted(uncommitted.withoutPrepared(holders));
  }

  /** The tables that prepared commits make or add columns to, as those would leave them. */
  public List<Relation.Table> preparedTables() {
    return uncommitted.prepared().isEmpty()
        ? List.of()
        : uncommitted.prepared().values().stream()
            .flatMap(commit -> commit.tables().stream())
            .toList();
  }

  /** Whether a view is of a prepared commit whose session has checked it for errors. */
  boolean isChecked(RelationId view) {
    return uncommitted.prepared().values().stream()
        .anyMatch(commit -> commit.hasCheckedViews() && commit.reserves(view));
  }

  List<RelationId> tablesToBeHidden() {
    return uncommitted.prepared().values().stream()
        .flatMap(commit -> commit.hidden().stream())
        .toList();
  }

  public Optional<Relation.Table> preparedTable(RelationId id) {
    return preparedTables().stream().filter(table -> table.id().equals(id)).findAny();
  }

  /** With a relation, and the query versions that an earlier catalog had for it. */
  CatalogVersion withEntryOf(CatalogVersion earlier, Relation relation) {
    return with(entries.with(new Entry(relation, earlier.queryVersions(relation))));
  }

  /** Without the rights and the holders of names that are gone. */
  CatalogVersion keepingNames(Predicate<String> isBeingBuilt) {
    Predicate<String> exists = name -> find(name).isPresent() || isBeingBuilt.test(name);
    List<String> gone = uncommitted.names().keySet().stream().filter(exists.negate()).toList();
    return (gone.isEmpty() ? this : releasing(gone))
        .with(access.keeping(exists, entries.namesOnlyIn(access)));
  }

  /** The relations of a draft or of a prepared commit have numbers of their own. */
  CatalogVersion numberingFrom(int number) {
    return new CatalogVersion(
        entries, number - 1, tableDates, access, connectors, level, numbering, uncommitted);
  }

  private CatalogVersion withUncommitted(OpenTransactions others) {
    return new CatalogVersion(
        entries, lastNumber, tableDates, access, connectors, level, numbering, others);
  }

  CatalogVersion with(Level newer) {
    return new CatalogVersion(
        entries, lastNumber, tableDates, access, connectors, newer, numbering, uncommitted);
  }

  CatalogVersion with(Numbering next) {
    return new CatalogVersion(
        entries, lastNumber, tableDates, access, connectors, level, next, uncommitted);
  }

  CatalogVersion with(Access other) {
    return new CatalogVersion(
        entries, lastNumber, tableDates, other, connectors, level, numbering, uncommitted);
  }

  CatalogVersion with(Connectors others) {
    return new CatalogVersion(
        entries, lastNumber, tableDates, access, others, level, numbering, uncommitted);
  }

  CatalogVersion with(Signatures others) {
    return with(tableDates.with(others));
  }

  private CatalogVersion with(TableDates dates) {
    return new CatalogVersion(
        entries, lastNumber, dates, access, connectors, level, numbering, uncommitted);
  }

  private CatalogVersion with(CatalogEntries others) {
    return new CatalogVersion(
        others, lastNumber, tableDates, access, connectors, level, numbering, uncommitted);
  }

  CatalogVersion without(Collection<Relation> dropped) {
    CatalogEntries left = entries;
    TableDates dates = tableDates;
    for (Relation relation : dropped) {
      left = left.without(relation);
      dates = dates.without(relation);
    }
    return with(left).with(dates);
  }

  private Optional<Relation> lookUp(RelationId id) {
    return Optional.ofNullable(entryOrNull(id)).map(Entry::relation);
  }

  private @Nullable Entry entryOrNull(RelationId id) {
    return HiddenTables.has(id) ? HIDDEN.get(id) : entries.find(id);
  }

  private Entry entry(RelationId id) {
    Entry entry = entryOrNull(id);
    if (entry == null || !entry.relation().id().equals(id)) {
      throw whyGone(id);
    }
    return entry;
  }

  /** The error for a reader of a relation that has been replaced or dropped. */
  public SqlException whyGone(RelationId id) {
    return relations().stream()
        .filter(
            live -> queryVersions(live).entries().stream().anyMatch(past -> past.id().equals(id)))
        .findFirst()
        .map(live -> Violations.replaced(live.name()))
        .orElseGet(Violations::dropped);
  }
}
