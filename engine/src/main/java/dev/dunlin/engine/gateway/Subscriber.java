package dev.dunlin.engine.gateway;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Joins one subscriber to its relation's feed with no gap and no repeat. The feed gives the
 * versions after some base. What the subscriber lacks up to that base is fetched from the shards.
 * One that is far behind first fetches pages of versions, as it reads them, until it is near the
 * feed.
 */
final class Subscriber {
  private static final long NO_VERSION = -1;

  private static final long FIRST_PAGE_VERSIONS = 16;
  private static final int PAGE_GROWTH_MAX = 4;

  private record Held(long version, @Nullable Batch rows) {}

  final Outlet outlet;
  private final Relation relation;
  private final boolean snapshot;
  private final Claim claim;
  private final Gathers gathers;
  private final List<Held> held = new ArrayList<>();
  private long heldBytes;

  /** A version that stands for several, if there has been one. */
  private long netVersion = NO_VERSION;

  private QueryVersions queryVersions;

  /** The last version that the outlet was given, or that the client says it has. */
  private long given;

  private long pageVersions = FIRST_PAGE_VERSIONS;

  /** The last version that the feed is known to have passed. */
  private long feedVersion;

  private long base = Long.MAX_VALUE;
  private OptionalLong fetch = OptionalLong.empty();

  Subscriber(
      Relation relation,
      OptionalLong after,
      boolean snapshot,
      long versionMin,
      Outlet outlet,
      Gathers gathers) {
    this.relation = relation;
    this.snapshot = snapshot;

    this.outlet = outlet;
    this.gathers = gathers;
    queryVersions = QueryVersions.first(relation, 0);
    given = after.isPresent() ? Math.max(0, after.getAsLong()) : NO_VERSION;
    claim = new Claim(Math.max(given, versionMin));
  }

  /**
   * The feed will give every version after {@code feedVersion}. Call it until it has taken effect.
   */
  void attach(long feedVersion, QueryVersions versions, Cluster cluster) {
    this.feedVersion = feedVersion;
    if (base != Long.MAX_VALUE
        || isFetching()
        || !gathers.hasRoom()
        || outlet.fetchedBytes() > outlet.bytesMax()) {
      return;
    }
    label(versions);
    Optional<Relation> live = cluster.rules().catalog().findByOrigin(relation.origin());
    try {
      if (live.isEmpty() || !claim.isReached(cluster)) {
        return;
      }
      checkResumable();
    } catch (SqlException error) {
      outlet.end(error);
      return;
    }
    if (given == NO_VERSION) {
      base = cluster.versionWithAllSaved();
      // The subscriber starts where it has seen every saved write, which is never behind the feed.
      check(
          base >= feedVersion,
          "a subscription starts at %d, before its feed at %d",
          base,
          feedVersion);
      fetch(
          base,
          new Question.Rows(snapshot ? List.of(live.get().scan()) : List.of()),
          rows -> caughtUp(base, Map.of(base, rows)),
          this::fetchFailed);
    } else if (given >= feedVersion) {
      base = given;
    } else if (feedVersion - given > pageVersions) {
      fetchHistory(given + pageVersions, cluster);
    } else {
      base = feedVersion;
      fetchHistory(base, cluster);
    }
  }

  private void fetchHistory(long through, Cluster cluster) {
    long count = through - given;
    fetch(
        through,
        new Question.History(relation.origin(), given),
        rows -> {
          long bytes = 1 + rows.stream().mapToLong(Tagged::heapBytes).sum();
          pageVersions =
              Math.clamp(
                  count * (outlet.bytesMax() / 2) / bytes,
                  1,
                  PAGE_GROWTH_MAX * Math.max(count, FIRST_PAGE_VERSIONS));
          caughtUpByTag(through, rows);
          attach(feedVersion, queryVersions, cluster);
        },
        error -> historyFailed(error, count));
  }

  private void historyFailed(SqlException error, long count) {
    boolean isTooLarge =
        error.state().equals(SqlState.LIMIT_EXCEEDED)
            || error.state().equals(SqlState.OUT_OF_MEMORY);
    if (isTooLarge && count > 1) {
      pageVersions = 1;
      detach();
    } else if (isTooLarge) {
      outlet.end(error);
    } else {
      base = Math.min(base, feedVersion);
      fetchDifference();
    }
  }

  /** Takes the query versions, which are known before any version that they govern is given. */
  void label(QueryVersions versions) {
    queryVersions = versions;
  }

  /** The feed has stopped. */
  void detach() {
    claim.reset();
    fetch.ifPresent(gathers::cancel);
    fetch = OptionalLong.empty();
    base = Long.MAX_VALUE;
    held.clear();
    heldBytes = 0;
  }

  boolean isFetching() {
    return fetch.isPresent();
  }

  /** The feed's next version. {@code rows} is null if nothing changed. */
  void version(long version, @Nullable Batch rows) {
    feedVersion = version;
    if (version <= base) {
      return;
    }
    if (isFetching()) {
      held.add(new Held(version, rows));
      heldBytes += rows == null ? 0 : RowBytes.onHeap(rows);
      cutOffIfBehind();
    } else if (rows == null) {
      give(version, queryVersions.switchesAt(version) ? List::of : null, 0);
    } else {
      // One large version is no sign of a slow reader, so only what waits already counts.
      cutOffIfBehind();
      give(version, () -> List.of(rows), RowBytes.onHeap(rows));
    }
  }

  long behindBytes() {
    return outlet.waitingBytes() + heldBytes;
  }

  void drop(SqlException reason) {
    detach();
    outlet.drop(reason);
  }

  private void cutOffIfBehind() {
    if (behindBytes() > outlet.bytesMax()) {
      outlet.cutOff(
          new SqlException(
              SqlState.OVERLOADED,
              "the subscriber fell more than %d MB behind, and was cut off"
                  .formatted(outlet.bytesMax() >> 20)));
    }
  }

  private void fetchDifference() {
    netVersion = base;
    fetch(
        base,
        new Question.Difference(relation.origin(), given),
        rows -> caughtUpByTag(base, rows),
        this::fetchFailed);
  }

  /**
   * If the relation changed meanwhile, the feed attaches this again, or ends it with the reason.
   */
  private void fetchFailed(SqlException error) {
    if (error.state().equals(SqlState.OUTDATED_PLAN)
        || error.state().equals(SqlState.UNDEFINED_TABLE)) {
      detach();
    } else {
      outlet.end(error);
    }
  }

  private void checkResumable() {
    QueryVersions.Entry then = queryVersions.at(given);
    if (given == NO_VERSION || (then.number() == 1 && then.origin().equals(relation.origin()))) {
      return;
    }
    if (!then.origin().equals(relation.origin())) {
      throw Violations.columnsChanged(
          relation.name(), queryVersions.endOf(then.origin()).orElseThrow());
    }
    if (then.firstVersion() > given) {
      throw Violations.notKept(given);
    }
  }

  private void fetch(
      long version, Question question, Consumer<List<Tagged>> done, Consumer<SqlException> failed) {
    fetch = OptionalLong.of(gathers.ask(version, question, done, failed));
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
    outlet.fetched(
        through,
        versions.values().stream().flatMap(List::stream).mapToLong(Tagged::heapBytes).sum());
    fetch = OptionalLong.empty();
    versions.forEach(
        (version, parts) -> give(version, () -> parts.stream().map(Tagged::rows).toList(), 0));
    if (given < through) {
      give(through, null, 0);
    }
    heldBytes = 0;
    for (Held next : held) {
      version(next.version(), next.rows());
    }
    held.clear();
  }

  private void give(long version, @Nullable Supplier<List<Batch>> rows, long bytes) {
    check(version > given, "a subscription went from version %d to %d", given, version);
    given = version;
    Outlet.Cause cause =
        queryVersions.switchesAt(version)
            ? Outlet.Cause.SWITCH
            : version == netVersion ? Outlet.Cause.SEVERAL_EPOCHS : Outlet.Cause.INPUTS;
    outlet.add(version, queryVersions.at(version).number(), cause, rows, bytes);
  }
}
