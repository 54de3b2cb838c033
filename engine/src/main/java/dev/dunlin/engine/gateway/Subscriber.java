package dev.dunlin.engine.gateway;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ChangeRange;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Joins one subscriber to its relation's feed with no gap and no repeat. The feed gives the
 * versions after some base. What the subscriber lacks up to that base is fetched from the shards.
 * One that is far behind first fetches pages of versions, as it reads them, until it is near the
 * feed. If the feed skips versions, it does the same, and keeps all that it has fetched or is
 * fetching. A version that is too large to hold is fetched in slices, as those are read.
 */
final class Subscriber {
  private static final long NO_VERSION = -1;

  private static final long FIRST_PAGE_VERSIONS = 64;
  private static final int PAGE_GROWTH_MAX = 4;

  /** A slice of a large version is about this part of how far it may fall behind. */
  private static final int SLICE_PART = 8;

  /** Stands for the base while it takes nothing from the feed. */
  private static final long UNJOINED = Long.MAX_VALUE;

  private record Held(long version, EncodedChanges changes) {}

  final SubscriberBuffer subscriberBuffer;

  /**
   * Whether its {@link ViewSubscription} goes on once a flooded view is back. It stays in the feed
   * meanwhile, so that the view's changes and last rows are kept, however long that takes.
   */
  volatile boolean awaitsRebuild;

  private final Relation relation;
  private final boolean snapshot;
  private final Claim claim;
  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final HistoryReads history;
  private final LargeVersions large;
  private final List<Held> held = new ArrayList<>();
  private long heldBytes;

  /** Whether the relation has given way to other columns, so that only its changes are left. */
  private boolean isReplaced;

  /** The count of migrations at which its table was last seen to have the same columns. */
  private long migrationsSeen;

  private QueryVersions queryVersions;

  /** The version that the client says it has, until it has been given another. */
  private OptionalLong after;

  /** The last epoch that the outlet was given, or that of {@link #after}. */
  private long given;

  private long pageVersions = FIRST_PAGE_VERSIONS;

  /** The last version that the feed is known to have passed. */
  private long feedVersion;

  private long base = UNJOINED;

  /** What cancels the fetch that is under way. */
  private @Nullable Runnable fetch;

  /** How many fetches it has begun or canceled, so that it knows an answer that is out of date. */
  private int fetchCount;

  /** The cluster in which it picked its snapshot's version or began to check its claim. */
  private @Nullable Cluster startedIn;

  /** Completes once this node knows of every write that was saved before it started there. */
  private @Nullable CompletableFuture<?> inquiry;

  private long snapshotVersion = Long.MAX_VALUE;

  /**
   * Whether this node has finished the snapshot's version. Until then it may have been voted out
   * when it picked that, and the version may lack saved writes.
   */
  private boolean isSnapshotProven;

  Subscriber(
      Relation relation,
      OptionalLong after,
      boolean snapshot,
      long versionMin,
      GatewayContext gatewayContext,
      ScatterGather scatterGather,
      HistoryReads history) {
    this.relation = relation;
    this.snapshot = snapshot;

    this.gatewayContext = gatewayContext;
    this.history = history;
    large = new LargeVersions(relation);
    subscriberBuffer = new SubscriberBuffer(relation, gatewayContext);
    this.scatterGather = scatterGather;
    queryVersions = QueryVersions.first(relation, 0);
    this.after = after;
    given = after.isPresent() ? Math.max(0, after.getAsLong()) : NO_VERSION;
    claim = new Claim(Math.max(given, versionMin));
  }

  /**
   * The feed will give every version after {@code feedVersion}. Call it until it has taken effect.
   */
  void attach(long feedVersion, QueryVersions versions) {
    this.feedVersion = feedVersion;
    label(versions);
    Cluster cluster = gatewayContext.cluster();
    if (!findResumePoint() || cluster == null) {
      return;
    }
    if (!cluster.equals(startedIn)) {
      startedIn = cluster;
      claim.reset();
      inquiry = null;
      if (given == NO_VERSION && !isSnapshotProven) {
        detach();
      }
    }
    isSnapshotProven = isSnapshotProven || snapshotVersion <= cluster.finished();
    if (base == UNJOINED
        && !isFetching()
        && scatterGather.hasRoom()
        && subscriberBuffer.hasRoomForFetch()) {
      try {
        join(cluster);
      } catch (SqlException error) {
        subscriberBuffer.end(error);
      }
    }
  }

  /** The feed will give no version up to this one that it has not given. */
  void missThrough(long version) {
    feedVersion = version;
    if (base < version) {
      leaveFeed();
    }
  }

  /** The feed's next version has too many changes to come by it. */
  void missLarge(long version) {
    large.add(version);
    missThrough(version);
    attach(version, queryVersions);
  }

  /**
   * The feed will give nothing more. Returns whether this is still owed versions from before a
   * change of columns or a flood, which it then goes on to fetch as it has room.
   */
  boolean fetchesRest() {
    if (given == NO_VERSION) {
      return false;
    }
    CatalogVersion catalog = gatewayContext.epochCatalog().catalog();
    Relation successor = catalog.successorOf(relation.origin()).orElse(null);
    if (successor != null) {
      QueryVersions versions = catalog.queryVersions(successor);
      isReplaced = true;
      return fetchesThrough(versions.endOf(relation.origin()).orElseThrow() - 1, versions);
    }
    return ViewStates.floodedWithRows(relation.origin(), gatewayContext.epochCatalog())
        .filter(halt ->
            fetchesThrough(
                halt.lastVersion(),
                catalog.queryVersions(catalog.findByOrigin(relation.origin()).orElseThrow())))
        .isPresent();
  }

  private boolean fetchesThrough(long last, QueryVersions versions) {
    if (!findResumePoint() || given >= last) {
      return false;
    }
    leaveFeed();
    attach(last, versions);
    return true;
  }

  /**
   * Says false, and ends the subscription, if the client's version is of another history. It looks
   * anew each time, since this node may be yet to hear that versions have skipped.
   */
  private boolean findResumePoint() {
    if (after.isEmpty()) {
      return true;
    }
    OptionalLong epoch = gatewayContext.numbering().epochOf(Math.max(0, after.getAsLong()));
    if (epoch.isEmpty()) {
      drop(Violations.ofLostHistory(after.getAsLong()));
      return false;
    }
    given = epoch.getAsLong();
    return true;
  }

  private void join(Cluster cluster) {
    Optional<Relation> live = cluster.epochCatalog().catalog().findByOrigin(relation.origin());
    if ((live.isEmpty() && !isReplaced) || !claim.isReached(cluster)) {
      return;
    }
    checkResumable();
    if (given == NO_VERSION) {
      inquiry = inquiry == null ? cluster.askVersionWithAllSaved() : inquiry;
      if (inquiry.isDone()) {
        fetchSnapshot(live.orElseThrow(), cluster.openEpoch());
      }
    } else if (given >= feedVersion) {
      base = given;
    } else if (large.firstAfter(given) == given + 1) {
      fetchSlice(given + 1);
    } else if (feedVersion - given > pageVersions || large.firstAfter(given) <= feedVersion) {
      fetchHistory(Math.min(given + pageVersions, large.firstAfter(given) - 1));
    } else {
      base = feedVersion;
      fetchHistory(base);
    }
  }

  private void fetchSnapshot(Relation live, long version) {
    // The subscriber starts where it has seen every saved write, which is never behind the feed.
    check(
        version >= feedVersion,
        "a subscription starts at %d, before its feed at %d",
        version,
        feedVersion);
    base = version;
    snapshotVersion = version;
    isSnapshotProven = false;
    Spool spool = gatewayContext.newSpool();
    long ticket =
        scatterGather.askInParts(
            version,
            snapshot ? List.of(live.scan()) : List.of(),
            Optional.empty(),
            part -> putAway(part, spool),
            rows -> {
              // With no rows to read, no shard has checked that the relation lasts until that
              // version.
              EpochCatalog now = gatewayContext.epochCatalog();
              if (!snapshot
                  && (now.catalog().find(live.id()).isEmpty()
                      || now.plan().suspension(live.id()).isPresent())) {
                detach();
                return;
              }
              subscriberBuffer.precedeWith(spool);
              caughtUp(version, Map.of(version, rows));
            },
            this::fetchFailed);
    fetch =
        () -> {
          scatterGather.cancel(ticket);
          spool.close();
        };
  }

  /** Changes would pile up while so large a snapshot is read, so they are fetched after it. */
  private CompletableFuture<?> putAway(List<Tagged> part, Spool spool) {
    leaveFeed();
    CompletableFuture<Spool> taken = new CompletableFuture<>();
    gatewayContext.compute(
        taken,
        () -> {
          part.forEach(rows -> spool.add(rows.encodedRows()));
          return spool;
        });
    return taken;
  }

  private void fetchHistory(long through) {
    long count = through - given;
    int number = ++fetchCount;
    fetch = () -> {};
    history.read(
        new ChangeRange(relation.origin(), given, through),
        rows -> {
          if (number == fetchCount) {
            pageVersions =
                Math.clamp(
                    count
                        * (subscriberBuffer.bytesMax() / 2)
                        / (1 + new EncodedChanges(rows).heapBytes()),
                    1,
                    PAGE_GROWTH_MAX * Math.max(count, FIRST_PAGE_VERSIONS));
            caughtUpByTag(through, rows);
          }
        },
        error -> {
          if (number == fetchCount) {
            historyFailed(error, count);
          }
        });
  }

  private void historyFailed(SqlException error, long count) {
    boolean isTooLarge = HistoryReads.isTooLarge(error);
    if (isTooLarge && count > 1) {
      pageVersions = 1;
      detach();
    } else if (isTooLarge) {
      large.add(given + 1);
      detach();
    } else if (isReplaced) {
      subscriberBuffer.end(error);
    } else {
      leaveFeed();
      fetchDifference();
    }
  }

  private void fetchSlice(long version) {
    long wantedBytes = subscriberBuffer.bytesMax() / SLICE_PART;
    if (subscriberBuffer.fetchedBytes() > wantedBytes) {
      return;
    }
    int number = ++fetchCount;
    fetch = () -> {};
    history.read(
        large.nextSlice(version),
        rows -> {
          if (number != fetchCount || endsAtNewColumns()) {
            return;
          }
          EncodedChanges slice = new EncodedChanges(rows);
          if (large.took(slice.heapBytes(), wantedBytes)) {
            caughtUp(version, Map.of(version, rows));
          } else {
            fetch = null;
            subscriberBuffer.fetched(version, slice.heapBytes());
            subscriberBuffer.addSlice(
                version, queryVersions.at(version).number(), causeOf(version), slice);
            attach(feedVersion, queryVersions);
          }
        },
        error -> {
          if (number == fetchCount) {
            detach();
            if (!HistoryReads.isTooLarge(error) || !large.shrink()) {
              subscriberBuffer.end(error);
            }
          }
        });
  }

  /** Takes the query versions, which are known before any version that they govern is given. */
  void label(QueryVersions versions) {
    queryVersions = versions;
  }

  /** Gives up what it is fetching, and takes nothing from the feed until it is attached again. */
  void detach() {
    if (fetch != null) {
      fetch.run();
    }
    fetch = null;
    fetchCount++;
    snapshotVersion = Long.MAX_VALUE;
    leaveFeed();
  }

  private void leaveFeed() {
    base = UNJOINED;
    held.clear();
    heldBytes = 0;
  }

  boolean isFetching() {
    return fetch != null;
  }

  /** Whether it has begun, and is fetching versions that the feed has passed. */
  boolean isCatchingUp() {
    return given != NO_VERSION && isFetching();
  }

  /** The feed's next version. */
  void version(long version, EncodedChanges changes) {
    feedVersion = version;
    if (version <= base) {
      return;
    }
    if (subscriberBuffer.isPaused() && behindBytes() > subscriberBuffer.bytesMax() / SLICE_PART) {
      leaveFeed();
    } else if (isFetching()) {
      held.add(new Held(version, changes));
      heldBytes += changes.heapBytes();
      cutOffIfBehind();
    } else if (changes.isEmpty()) {
      give(version, queryVersions.switchesAt(version) ? changes : null, 0);
    } else {
      // One large version is no sign of a slow reader, so only what waits already counts.
      cutOffIfBehind();
      give(version, changes, changes.heapBytes());
    }
  }

  long behindBytes() {
    return subscriberBuffer.waitingBytes() + heldBytes;
  }

  void drop(SqlException reason) {
    detach();
    subscriberBuffer.drop(reason);
  }

  private void cutOffIfBehind() {
    if (behindBytes() > subscriberBuffer.bytesMax()) {
      subscriberBuffer.cutOff(
          new SqlException(
              SqlState.OVERLOADED,
              "the subscriber fell more than %d MB behind, and was cut off"
                  .formatted(subscriberBuffer.bytesMax() >> 20)));
    }
  }

  /**
   * Shards can read their last few seconds' versions, and so compare two. It goes one version at a
   * time, since a row that came and went would not show in the difference over several.
   */
  private void fetchDifference() {
    long version = given + 1;
    fetch(
        version,
        new Question.Difference(relation.origin(), given),
        rows -> caughtUpByTag(version, rows));
  }

  /**
   * If the relation changed meanwhile, the feed attaches this again, or ends it with the reason.
   */
  private void fetchFailed(SqlException error) {
    if (error.state().equals(SqlState.OUTDATED_PLAN)
        || error.state().equals(SqlState.UNDEFINED_TABLE)
        // A shard knows only that the view has halted, and not why.
        || error.state().equals(SqlState.SUSPENDED)
        // A shard with a new owner may lack a snapshot's version. A newer one will do.
        || (given == NO_VERSION && error.state().equals(SqlState.VERSION_TOO_OLD))) {
      detach();
    } else {
      subscriberBuffer.end(error);
    }
  }

  private void checkResumable() {
    QueryVersions.Entry then = queryVersions.at(given);
    if (given == NO_VERSION || (then.number() == 1 && then.origin().equals(relation.origin()))) {
      return;
    }
    if (!then.origin().equals(relation.origin())) {
      long switched = queryVersions.endOf(then.origin()).orElseThrow();
      SqlException error =
          Violations.columnsChanged(
              relation.name(), gatewayContext.numbering().versionOf(switched));
      throw given + 1 >= switched
          ? error
          : error.withDetail(
              "Any changes between version %d and that one have not been sent. %s"
                  .formatted(gatewayContext.numbering().versionOf(given), error.detail()));
    }
    if (then.firstVersion() > given) {
      throw Violations.notKept();
    }
  }

  private void fetch(long version, Question question, Consumer<List<Tagged>> done) {
    long ticket = scatterGather.ask(version, question, done, this::fetchFailed);
    fetch = () -> scatterGather.cancel(ticket);
  }

  private void caughtUpByTag(long through, List<Tagged> rows) {
    Map<Long, List<Tagged>> versions =
        rows.stream()
            .collect(Collectors.groupingBy(Tagged::tag, TreeMap::new, Collectors.toList()));
    // A switch is reported at its own position, even if it changed no row.
    for (QueryVersions.Entry entry : queryVersions.entries()) {
      if (entry.firstVersion() > given && entry.firstVersion() <= through) {
        versions.putIfAbsent(entry.firstVersion(), List.of());
      }
    }
    caughtUp(through, versions);
  }

  private void caughtUp(long through, Map<Long, List<Tagged>> versions) {
    subscriberBuffer.fetched(
        through,
        versions.values().stream().flatMap(List::stream).mapToLong(Tagged::heapBytes).sum());
    fetch = null;
    versions.forEach((version, parts) -> give(version, new EncodedChanges(parts), 0));
    if (given < through) {
      give(through, null, 0);
    }
    heldBytes = 0;
    long newest = feedVersion;
    List<Held> waited = List.copyOf(held);
    held.clear();
    waited.forEach(next -> version(next.version(), next.changes()));
    attach(newest, queryVersions);
  }

  /**
   * A table keeps its id when a column is dropped or widened, but the client's types do not fit.
   */
  private boolean endsAtNewColumns() {
    CatalogVersion catalog = gatewayContext.epochCatalog().catalog();
    if (catalog.migrations().count() != migrationsSeen
        && catalog.find(relation.id()).orElse(null) instanceof Relation.Table now
        && !Migrations.fitsSubscribersOf(relation.fields(), now.fields())) {
      subscriberBuffer.end(Migrations.columnsChanged(now));
      return true;
    }
    migrationsSeen = catalog.migrations().count();
    return false;
  }

  /** {@code rows} is null for mere progress. */
  private void give(long version, @Nullable EncodedChanges rows, long bytes) {
    check(version > given, "a subscription went from version %d to %d", given, version);
    if (endsAtNewColumns()) {
      return;
    }
    // Progress has no cause, and is too common to look one up for.
    ChangeCause cause = rows == null ? ChangeCause.WRITE : causeOf(version);
    given = version;
    after = OptionalLong.empty();
    subscriberBuffer.add(version, queryVersions.at(version).number(), cause, rows, bytes);
  }

  /**
   * Of the version that is given next. No epoch mixes a write with expiry or with a move of the
   * time.
   */
  private ChangeCause causeOf(long version) {
    if (given == NO_VERSION) {
      return ChangeCause.SNAPSHOT;
    }
    if (queryVersions.switchesAt(version)) {
      return ChangeCause.QUERY;
    }
    if (gatewayContext.epochCatalog().clock().isForTime(version)) {
      return ChangeCause.TIME;
    }
    return gatewayContext.epochCatalog().catalog().tableDates().isForExpiry(version)
        ? ChangeCause.EXPIRY
        : ChangeCause.WRITE;
  }
}
