package dev.dunlin.connect.subscription;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.TableBaseline;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the database's catalog with what the tables were known to follow, since PostgreSQL sends
 * nothing for a change of schema. It looks every 2 s, and before any commit for which the {@link
 * CatalogProbe} finds a change. Nothing is committed while there is a doubt.
 */
final class SchemaWatch {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReaderHost host;
  private final Connector subscription;
  private final PendingCommit commit;
  private final CatalogProbe probe;
  private final TableComparisons comparisons;
  private final Map<String, TableBaseline> baselines = new HashMap<>();

  /** The partitions that changes have come from since the last look, with their tables. */
  private final Map<Long, String> partitions = new HashMap<>();

  /** The columns that changes have had since the last look, by table. */
  private final Map<String, Set<List<String>>> described = new HashMap<>();

  private Set<String> marks;
  private EnumLabels labels;
  private @Nullable Future<Publication> asking;
  private @Nullable Publication unjudged;
  private @Nullable Publication judged;
  private long askedAtNanos;
  private boolean mustAskAfresh = true;
  private long walPosition;

  SchemaWatch(
      ReaderHost host,
      SavedState saved,
      PendingCommit commit,
      PublisherSession session,
      TableComparisons comparisons) {
    this.comparisons = comparisons;
    probe = new CatalogProbe(session);
    this.host = host;
    this.commit = commit;
    subscription = host.connector();
    marks = Set.of(saved.require(subscription, SavedState.MARKS).split(",", -1));
    labels = EnumLabels.parse(saved.require(subscription, SavedState.LABELS));
    for (String name : subscription.tables()) {
      baselines.put(
          name, TableBaseline.parse(saved.require(subscription, SavedState.baselineItem(name))));
    }
  }

  /** How far the database had come at the last look. */
  long walPosition() {
    return walPosition;
  }

  /** The last look, once a commit has been allowed. */
  Publication judged() {
    return Objects.requireNonNull(judged);
  }

  /** The followed table with this oid. One that was published later has none until a refresh. */
  Optional<String> tableWith(long oid) {
    return baselines.entrySet().stream()
        .filter(entry -> entry.getValue().oid() == oid)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  void noteTransaction(int id) {
    probe.noteTransaction(id);
  }

  /** PostgreSQL describes a table again before its first change after any ALTER. */
  void noteDescription() {
    mustAskAfresh = true;
  }

  /** A column may have been added and dropped, or renamed and back, between two looks. */
  void noteColumns(String table, List<String> names) {
    described.computeIfAbsent(table, _ -> new HashSet<>()).add(names);
  }

  boolean isPartitioned(String table) {
    return baseline(table).isPartitioned();
  }

  /**
   * PostgreSQL refuses that only for a table that the publication names, and not for its
   * partitions.
   */
  private boolean mayBeUnlogged(String table) {
    return isPartitioned(table)
        || baseline(table).stamps().values().stream().anyMatch(stamp -> stamp.endsWith("/"));
  }

  /** It may have been made, filled and dropped between two looks. */
  void notePartition(String table, long oid) {
    partitions.put(oid, table);
  }

  long oidOf(String table) {
    return baseline(table).oid();
  }

  /** Whether this transaction may have made the partition. Its subtransactions have later ids. */
  boolean mayHaveMade(int transaction, String table, long partition) {
    Long linkedBy = baseline(table).links().get(partition);
    return linkedBy == null || linkedBy.intValue() - transaction >= 0;
  }

  /** The type of a column that was added since the last look is not known yet. */
  boolean mayBeEnum(String table, String column) {
    return labels.isEnum(table, column) || !baseline(table).columns().containsKey(column);
  }

  /** Whether the value may have a label that has been renamed since this transaction wrote it. */
  boolean mayBeRenamed(String table, String column, String value, int transaction) {
    return mayBeEnum(table, column) && !labels.trusts(table, column, value, transaction);
  }

  void noteTruncate(String table, int transaction) {
    if (mayBeUnlogged(table)) {
      comparisons.noteTruncate(table, transaction);
    }
    mustAskAfresh = true;
    move(table, baseline(table).afterTruncate(transaction));
  }

  /** Whether the transactions before a position may be committed. Throws if they never may. */
  boolean allowsCommit(long position) throws SQLException {
    boolean hasWaited = unjudged != null;
    if (hasWaited && position < walPosition) {
      return false;
    }
    if (probe.isDue()) {
      List<Long> tables =
          baselines.values().stream().flatMap(each -> each.files().keySet().stream()).toList();
      mustAskAfresh |= probe.findsChange(tables, Publication.typesIn(marks));
    }
    if (mustAskAfresh
        || (asking == null && unjudged == null && System.nanoTime() - askedAtNanos > PAUSE_NANOS)) {
      asking = CompletableFuture.supplyAsync(this::ask, Thread::startVirtualThread);
    }
    if (asking != null && (mustAskAfresh || asking.isDone())) {
      unjudged = host.awaitDatabase(asking);
      walPosition = unjudged.walPosition();
      asking = null;
      askedAtNanos = System.nanoTime();
      mustAskAfresh = false;
    }
    if (unjudged != null && judge(unjudged, !hasWaited && position < walPosition)) {
      judged = unjudged;
      unjudged = null;
    }
    return unjudged == null;
  }

  private Publication ask() {
    try (Connection connection = new Publisher(subscription).connect()) {
      return Publication.read(connection, subscription, subscription.tables()::contains);
    } catch (SQLException failure) {
      throw Stalls.of(failure);
    }
  }

  /**
   * False if a truncate that has not been read yet may explain what has changed. That is awaited
   * only once, since each look may find a newer one.
   */
  private boolean judge(Publication now, boolean mayWait) {
    Map<String, TableBaseline> next = new HashMap<>();
    for (String name : subscription.tables()) {
      PublishedTable table = now.table(subscription, name);
      Relation.Table local = commit.table(name).table;
      List<String> doubts = new ArrayList<>();
      for (Finding unsent : baseline(name).unsentChanges(table.upstream(), local)) {
        if (!unsent.check().equals(Check.PARTITIONS.word())) {
          throw Stalls.needsRefresh(subscription, unsent.problem());
        }
        doubts.add(unsent.problem());
      }
      checkDescribed(table);
      doubt(table).ifPresent(doubts::add);
      if (!doubts.isEmpty() && comparisons.isComparing(table)) {
        // The rows decide this commit. The baseline stays, so the next one meets the doubt again.
        table.checkFits(local);
        mustAskAfresh = true;
        continue;
      }
      if (!doubts.isEmpty()) {
        if (mayWait) {
          return false;
        }
        comparisons.doubt(name, doubts.getFirst());
      }
      table.checkFits(local);
      baseline(name).next(table.upstream(), local).ifPresent(moved -> next.put(name, moved));
    }
    partitions.forEach((oid, name) -> {
      UpstreamTable table = now.table(subscription, name).upstream();
      if (table.members().stream().noneMatch(member -> member.oid() == oid)) {
        throw Stalls.needsRefresh(
            subscription, "a partition of %s was dropped or detached".formatted(table.name()));
      }
    });
    partitions.clear();
    if (!now.marks().containsAll(marks)) {
      throw Stalls.needsRefresh(
          subscription, "the publication, or a key or a type in one of its tables, was altered");
    }
    if (!now.marks().equals(marks)) {
      marks = now.marks();
      commit.setState(SavedState.MARKS, String.join(",", marks));
    }
    followLabels(now);
    described.clear();
    next.forEach(this::move);
    return true;
  }

  private void followLabels(Publication now) {
    labels
        .renamedIn(now)
        .ifPresent(label -> {
          throw Stalls.needsRefresh(
              subscription,
              "the column \"%s\" of \"%s\" has a label that was renamed"
                  .formatted(label.column(), label.table()));
        });
    EnumLabels next = labels.after(now);
    if (!next.text().equals(labels.text())) {
      labels = next;
      commit.setState(SavedState.LABELS, next.text());
    }
  }

  private void checkDescribed(PublishedTable table) {
    List<String> names = table.columns().stream().map(UpstreamTable.Column::name).toList();
    if (described.getOrDefault(table.name(), Set.of()).stream()
        .anyMatch(sent -> Collections.indexOfSubList(names, sent) != 0)) {
      throw Stalls.needsRefresh(subscription, lostColumn(table));
    }
  }

  private static String lostColumn(PublishedTable table) {
    return "a column of %s was dropped or renamed".formatted(table.upstream().name());
  }

  /** What may have happened between two looks, and only the rows can tell. */
  private Optional<String> doubt(PublishedTable table) {
    UpstreamTable now = table.upstream();
    TableBaseline old = baseline(table.name());
    List<Integer> numbers = now.columns().stream().map(UpstreamTable.Column::number).toList();
    if (table.columns().stream()
        .anyMatch(column -> old.lacks(column.name()) && !numbers.contains(column.number() - 1))) {
      return Optional.of(lostColumn(table));
    }
    // PostgreSQL refuses SET UNLOGGED only if a publication names the table. A stamp ends with that
    // link.
    UpstreamTable.Member only = now.members().getFirst();
    if (!now.isPartitioned()
        && now.publications().stream().anyMatch(each -> each.stamp().endsWith("/"))
        && !old.files().containsValue(only.file())
        && only.changedBy() != old.truncatedBy()) {
      return Optional.of(
          "%s was rewritten, and may have been unlogged for a while".formatted(now.name()));
    }
    return Optional.empty();
  }

  private TableBaseline baseline(String table) {
    return Objects.requireNonNull(baselines.get(table));
  }

  private void move(String table, TableBaseline baseline) {
    baselines.put(table, baseline);
    commit.setState(SavedState.baselineItem(table), baseline.text());
  }
}
