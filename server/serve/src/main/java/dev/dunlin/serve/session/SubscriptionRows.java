package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.ClientSubscription;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.serve.fanout.Selection;
import dev.dunlin.serve.fanout.SharedFeeds;
import dev.dunlin.serve.fanout.SharedLookups;
import dev.dunlin.serve.fanout.SharingSubscription;
import dev.dunlin.serve.login.FailedRows;
import dev.dunlin.serve.login.SoundVersions;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A subscription as rows: the changes of each version, and then a progress row. */
final class SubscriptionRows implements Rows {
  private static final long IDLE_PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Session session;
  private final Relation relation;
  private final Subscription subscription;
  private final Optional<ChangeFilter> filter;
  private final FailedRows failedRows;
  private final Batch noRows;
  private final boolean showsCause;
  private final Deque<Changes> unsent = new ArrayDeque<>();
  private @Nullable CompletableFuture<Changes> coming;

  /** The last version, if it has had no progress row. */
  private @Nullable Changes unreported;

  private int sentOfFirst;

  /** The version of a snapshot that was read apart. It has all changes up to that. */
  private long lookedUpAt = -1;

  /**
   * Whether a progress row is due whatever the time: at the start, and after any change of rows or
   * query.
   */
  private boolean progressOwed = true;

  private long progressNanos;
  private int queryVersion;
  private OptionalLong resumeAfter;

  /** What {@link #resumeAfter} was when the last fetch began. Absent if the rows are streamed. */
  private Optional<OptionalLong> beforeFetch = Optional.empty();

  SubscriptionRows(Session session, Statement.Subscribe statement) throws IOException {
    SharedFeeds feeds = session.sharing().feeds();
    this.session = session;
    relation = statement.relation();
    noRows = Batch.empty(DroppedColumns.hiddenIn(relation).types());
    showsCause = statement.showsCause();
    resumeAfter = statement.after();
    resumeAfter.ifPresent(version -> session.principal().checkMayResume(relation, version));
    failedRows = new FailedRows(session.principal(), relation, resumeAfter.isPresent());
    filter =
        statement.where().equals(Ops.TRUE)
            ? Optional.empty()
            : Optional.of(
                new ChangeFilter(
                    DroppedColumns.hiddenIn(relation),
                    statement.where(),
                    session.memory().filters()));
    boolean looksUp =
        statement.snapshot()
            && !statement.where().equals(Ops.TRUE)
            && failedRows.allowLookupOf(relation, session.database().catalog());
    boolean snapshot = statement.snapshot() && !looksUp;
    SubscriptionSource source =
        new SubscriptionSource(
            session.database(),
            statement,
            failedRows,
            filter,
            snapshot,
            session.versions().floor());
    SharedFeeds.Kind kind = SharedFeeds.Kind.of(relation, failedRows.areHidden());
    Optional<SharingSubscription> sharing =
        Selection.of(relation, statement.where())
            .map(selection -> new SharingSubscription(feeds, kind, selection, source));
    boolean sharesLookup = looksUp && sharing.isPresent() && mayShareLookup(statement, source);
    if (!sharesLookup) {
      sharing.ifPresent(shared -> shared.begin(resumeAfter));
    }
    subscription =
        new ClientSubscription(
            relation,
            statement.names(),
            sharing.isPresent() ? sharing.get() : source.open(),
            statement.after(),
            false,
            Optional.empty(),
            session.database()::catalog);
    subscription.reportProgressEvery(TimeUnit.NANOSECONDS.toMillis(IDLE_PROGRESS_NANOS) / 4);
    if (statement.after().isEmpty() && !snapshot) {
      // It starts some epochs after it is asked for, and must miss nothing once it is open.
      try {
        if (sharesLookup) {
          sharing.orElseThrow().beginAt(lookUpSnapshot(statement, OptionalLong.empty()));
          // That judges the client's names at the snapshot's version, before any row is sent.
          accept(awaitNext());
        } else if (looksUp) {
          var _ = lookUpSnapshot(statement, OptionalLong.of(awaitNext().version()));
          sharing.ifPresent(shared -> shared.skipThrough(lookedUpAt));
        } else {
          accept(awaitNext());
        }
      } catch (IOException | RuntimeException failure) {
        close();
        throw failure;
      }
    }
  }

  private static boolean mayShareLookup(Statement.Subscribe statement, SubscriptionSource source) {
    return SharedLookups.canShare(statement.where())
        && SharedLookups.canShare(statement.snapshotWhere())
        && source.hasPassed(source.versionMin());
  }

  /**
   * Reads the few rows that meet a condition as a query does, which can use keys and indexes.
   * {@code start} is the first version of its own subscription, if it has one.
   */
  private Changes lookUpSnapshot(Statement.Subscribe statement, OptionalLong start)
      throws IOException {
    Catalog catalog = session.database().catalog();
    Relation live = catalog.findByOrigin(relation.origin()).orElse(relation);
    if (!failedRows.allowLookupOf(live, catalog)) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "the view has just been replaced");
    }
    Relation shown = DroppedColumns.hiddenIn(relation);
    Expr where =
        live.fields().equals(relation.fields()) ? statement.snapshotWhere() : statement.where();
    List<Expr> all = Ops.identity(live.types());
    Rel columns =
        new Rel.Project(
            live.scan(),
            DroppedColumns.livePlaces(relation.fields()).stream().map(all::get).toList());
    SharedLookups.Source source =
        new SharedLookups.Source(columns, shown.fields(), live.queryVersion());
    SharedLookups lookups = session.sharing().lookups();
    CompletableFuture<Changes> reading =
        start.isPresent()
            ? lookups.readAlone(source, where, start.getAsLong())
            : lookups.readShared(relation, source, where);
    Changes found = session.waiter().awaitIdly(reading);
    accept(found);
    lookedUpAt = found.version();
    return found;
  }

  @Override
  public void beginFetch() {
    beforeFetch = Optional.of(resumeAfter);
  }

  @Override
  public Batch next(int countMax) throws IOException {
    session.waiter().liftRoleLimits();
    try {
      session.waiter().checkCanceled();
      while (unsent.isEmpty()) {
        if (!coming().isDone()) {
          session.replies().flush();
        }
        accept(awaitNext());
        session.waiter().checkCanceled();
      }
    } catch (SqlException error) {
      throw withResumption(error);
    }
    Changes first = unsent.element();
    failedRows.check(first);
    session.versions().saw(first.version());
    return first.rows().isEmpty() ? takeProgress() : takeChanges(first, countMax);
  }

  /** True only between versions, so a fetch that is large enough gets whole ones. */
  @Override
  public boolean hasCaughtUp() {
    while (!progressOwed && unsent.isEmpty() && coming().state() == Future.State.SUCCESS) {
      accept(coming().resultNow());
    }
    return !progressOwed && unsent.isEmpty();
  }

  @Override
  public void close() {
    subscription.close();
    filter.ifPresent(ChangeFilter::close);
  }

  /** An end comes after a progress row for all that was before it. */
  private Changes awaitNext() throws IOException {
    try {
      return session.waiter().awaitIdly(coming());
    } catch (SqlException error) {
      if (unreported == null || !coming().isCompletedExceptionally()) {
        throw error;
      }
      progressOwed = true;
      return unreported;
    }
  }

  private CompletableFuture<Changes> coming() {
    if (coming == null) {
      coming = subscription.next();
    }
    return coming;
  }

  /** Queues the changes, if any, and then changes with no rows to stand for the progress row. */
  private void accept(Changes all) {
    // A failure stays. It may have swallowed a version, so no later one may be asked for.
    if (coming != null && !coming.isCompletedExceptionally()) {
      coming = null;
    }
    if (all.version() <= lookedUpAt || (!all.complete() && all.rows().isEmpty())) {
      return;
    }
    Changes changes = filter.map(where -> where.apply(all)).orElse(all);
    if (!changes.rows().isEmpty()) {
      unsent.add(changes);
      progressOwed = true;
    }
    progressOwed |= changes.queryVersion() != queryVersion;
    queryVersion = changes.queryVersion();
    long now = System.nanoTime();
    unreported = changes.complete() ? changes : null;
    if (changes.complete() && (progressOwed || now - progressNanos >= IDLE_PROGRESS_NANOS)) {
      unsent.add(Changes.progress(changes.version(), changes.queryVersion(), noRows));
      progressOwed = false;
      progressNanos = now;
      unreported = null;
    }
  }

  private Batch takeProgress() {
    Changes progress = unsent.remove();
    resumeAfter = OptionalLong.of(progress.version());
    Batch nulls =
        new BatchBuilder(DroppedColumns.hiddenIn(relation).types(), 1)
            .add(1, new Object[noRows.width()])
            .build();
    return labelled(progress, new String[] {"progress"}, nulls);
  }

  private Batch takeChanges(Changes changes, int countMax) {
    int from = sentOfFirst;
    int to = from + Math.min(countMax, changes.rows().size() - from);
    sentOfFirst = to;
    if (to == changes.rows().size()) {
      unsent.remove();
      sentOfFirst = 0;
    }
    Changes part = changes.slice(from, to);
    String[] ops = new String[to - from];
    for (int row = 0; row < ops.length; row++) {
      ops[row] =
          switch (part.ops().get(row)) {
            case INSERT -> "insert";
            case REPLACE -> "replace";
            case DELETE -> "delete";
            case ERROR -> "error";
            case CLEAR -> "clear";
            case EXPIRE -> "expire";
          };
    }
    return labelled(part, ops, part.rows());
  }

  private Batch labelled(Changes changes, String[] ops, Batch rows) {
    List<Column> columns = new ArrayList<>();
    columns.add(repeated(changes.version(), ops.length));
    columns.add(repeated(changes.queryVersion(), ops.length));
    columns.add(new ObjectColumn(ops, null));
    if (showsCause) {
      BatchBuilder causes = new BatchBuilder(List.of(Type.TEXT), ops.length);
      if (changes.causes().isEmpty()) {
        causes.add(1, new Object[1]);
      }
      changes.causes().forEach(cause -> causes.add(1, cause.text()));
      columns.add(causes.build().column(0));
    }
    columns.addAll(rows.columns());
    return rows.withColumns(columns);
  }

  static Column repeated(long value, int count) {
    long[] values = new long[count];
    Arrays.fill(values, value);
    return new LongColumn(values);
  }

  private SqlException withResumption(SqlException error) {
    if (resumeAfter.isEmpty()
        || SoundVersions.isForDoubt(error)
        || error.state().equals(SqlState.UNDEFINED_TABLE)
        || error.state().equals(SqlState.DATATYPE_MISMATCH)
        || error.state().equals(SqlState.VERSION_TOO_OLD)) {
      return error;
    }
    // The client may or may not have a progress row that came in the fetch that fails.
    String advice =
        "Drop any rows after the last progress row, and resume with SUBSCRIBE %s AFTER %s."
            .formatted(
                relation.name(),
                beforeFetch.stream().allMatch(resumeAfter::equals)
                    ? resumeAfter.getAsLong()
                    : "that row's version");
    return error.withDetail((error.detail() + " " + advice).strip());
  }
}
