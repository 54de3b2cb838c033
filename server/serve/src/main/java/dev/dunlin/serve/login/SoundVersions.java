package dev.dunlin.serve.login;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.ErrorExprs;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.relational.FailingConditions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A subscription that gives only versions in which no row of its view is in doubt, for a user who
 * may not read the view's tables. A hidden row whose condition fails takes its group, or its
 * partner in a join, out of the view. Which row goes missing would tell her the hidden one's key,
 * so she gets the error of her SELECT instead, before any row of that version.
 *
 * <p>A version in several parts waits on disk until the last has been seen. Without a snapshot, a
 * row may have been in doubt from the start. All changes then wait up to a version that has been
 * read as sound: a doubt that ended before it shows in them.
 */
public final class SoundVersions implements Subscription {
  private static final String ADVICE =
      "A row of the view is in error. Once it is corrected, subscribe again, and start from a snapshot.";

  private final Subscription source;
  private final Database database;
  private final RelationId origin;

  /** By query version, whether a doubt can spread in it. */
  private final Map<Integer, Boolean> spreads = new HashMap<>();

  private boolean isKnownSound;

  /** The parts that have passed, but for the last. */
  private volatile @Nullable Spool earlier;

  private @Nullable Changes last;
  private volatile boolean isClosed;

  /** Why it has closed its source, which would give a later call only that it is closed. */
  private volatile @Nullable RuntimeException ended;

  SoundVersions(Subscription source, Database database, Relation.View view, boolean hasSnapshot) {
    this.source = source;
    this.database = database;
    origin = view.origin();
    isKnownSound = hasSnapshot;
    spreads.put(view.queryVersion(), FailingConditions.maySpreadIn(view, database.catalog()));
  }

  /** Whether a subscription has ended for a row in doubt, so that a resume would end alike. */
  public static boolean isForDoubt(SqlException error) {
    return error.detail().equals(ADVICE);
  }

  @Override
  public CompletableFuture<Changes> next() {
    RuntimeException why = ended;
    if (why != null) {
      return CompletableFuture.failedFuture(why);
    }
    if (last != null) {
      return CompletableFuture.supplyAsync(this::takeHeld, Thread::startVirtualThread);
    }
    return source
        .next()
        .thenCompose(first -> {
          if (Boolean.FALSE.equals(spreads.get(first.queryVersion()))) {
            isKnownSound = false;
            return CompletableFuture.completedFuture(first);
          }
          return CompletableFuture.supplyAsync(() -> judge(first), Thread::startVirtualThread);
        });
  }

  @Override
  public void reportProgressEvery(long millis) {
    source.reportProgressEvery(millis);
  }

  @Override
  public void hideFailedRows() {
    source.hideFailedRows();
  }

  @Override
  public void close() {
    isClosed = true;
    source.close();
    dropEarlier();
  }

  private Changes judge(Changes first) {
    if (!spreads.computeIfAbsent(first.queryVersion(), this::spreadsIn)) {
      isKnownSound = false;
      return first;
    }
    try {
      long through = isKnownSound ? 0 : readSoundVersion(first.version());
      isKnownSound = true;
      Changes part = first;
      refuseErrors(part.rows());
      while (!part.complete() || part.version() < through) {
        hold(part);
        part = source.next().join();
        refuseErrors(part.rows());
      }
      last = part;
      return takeHeld();
    } catch (RuntimeException failure) {
      ended = failure;
      close();
      throw failure;
    }
  }

  /** The plan of an earlier query version is not kept, but its binder may have left the answer. */
  private boolean spreadsIn(int queryVersion) {
    Catalog catalog = database.catalog();
    if (!(catalog.findByOrigin(origin).orElse(null) instanceof Relation.View view)) {
      return true;
    }
    return view.queryVersion() == queryVersion
        ? FailingConditions.maySpreadIn(view, catalog)
        : catalog.queryVersions(view).entries().stream()
            .noneMatch(entry -> entry.number() == queryVersion && entry.confinesErrors());
  }

  private long readSoundVersion(long versionMin) {
    while (true) {
      Catalog catalog = database.catalog();
      Relation view = catalog.findByOrigin(origin).orElseThrow(() -> whyUnread(catalog));
      Expr failed = ErrorExprs.isError(ErrorExprs.any(Ops.identity(view.types())));
      Query one = new Query(new Rel.Filter(view.scan(), failed), view.fields(), List.of(), 0, 1);
      try {
        Database.Answer answer = database.read(one.keepingErrors(), versionMin, false).join();
        refuseErrors(answer.rows());
        return answer.version();
      } catch (CompletionException failure) {
        // A replace may have overtaken the read.
        if (isClosed || database.catalog().find(view.id()).isPresent()) {
          throw failure;
        }
      }
    }
  }

  private SqlException whyUnread(Catalog catalog) {
    return catalog.successorOf(origin).isEmpty()
        ? Violations.dropped()
        : new SqlException(
                SqlState.VERSION_TOO_OLD,
                "the view has other columns now, and its earlier versions may have rows in error")
            .withDetail(
                "Only a user who may read its tables gets those. Subscribe again, and start from a snapshot.");
  }

  private static void refuseErrors(Batch rows) {
    for (int row = 0; row < rows.size(); row++) {
      if (Marks.isError(rows.worstMark(row))) {
        throw Marks.exception(rows.worstMark(row)).withDetail(ADVICE);
      }
    }
  }

  private void hold(Changes part) {
    Spool spool = earlier == null ? database.newSpool() : earlier;
    earlier = spool;
    WireWriter out =
        new WireWriter()
            .writeLong(part.version())
            .writeInt(part.queryVersion())
            .writeList(part.ops(), (op, to) -> to.writeEnum(op))
            .writeList(part.causes(), (cause, to) -> to.writeEnum(cause));
    BatchCodec.write(part.rows(), out);
    spool.add(new Bytes(out.writeBoolean(part.complete()).toBytes()));
    if (isClosed) {
      dropEarlier();
    }
  }

  private Changes takeHeld() {
    Spool spool = earlier;
    if (spool != null && spool.hasNext()) {
      WireReader in = new WireReader(spool.nextEncoded().array());
      return new Changes(
          in.readLong(),
          in.readInt(),
          in.readList(from -> from.readEnum(ChangeOp.class)),
          in.readList(from -> from.readEnum(ChangeCause.class)),
          BatchCodec.read(in),
          in.readBoolean());
    }
    dropEarlier();
    earlier = null;
    Changes part = Objects.requireNonNull(last);
    last = null;
    return part;
  }

  private void dropEarlier() {
    Spool spool = earlier;
    if (spool != null) {
      spool.close();
    }
  }
}
