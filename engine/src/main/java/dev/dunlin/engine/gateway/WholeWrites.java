package dev.dunlin.engine.gateway;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subscriber from seeing part of a large write. It passes over the {@link PartialVersions},
 * and gives the sum of their changes with the first whole version after them.
 *
 * <pre>
 * passing   each version as it comes
 * netting   the changes of partial versions go to a {@link SpooledDifference}
 * giving    that difference, as one version, and then passing again
 * </pre>
 *
 * <p>Every node goes by the same catalog, so all subscribers get the same versions, and one that
 * resumes gets them again.
 */
final class WholeWrites implements Subscription {
  private final Relation relation;
  private final RelationId origin;
  private final boolean snapshot;
  private final LongFunction<EpochChanges> resumer;
  private final GatewayContext gatewayContext;
  private volatile EpochChanges versions;
  private volatile long progressGapMillis;
  private volatile boolean hidesFailedRows;
  private volatile boolean isClosed;
  private volatile @Nullable Net net;

  // Used by one call of next at a time.

  /** The version that the client says it has, until that is known to be whole. */
  private OptionalLong claimed;

  /** The epoch of the last changes that have come, or -1. */
  private long lastEpoch = -1;

  /** Changes of a later version, which have shown that the netted one is over. */
  private @Nullable Changes early;

  /** {@code resumer} starts over after one of the clients' versions. */
  WholeWrites(
      Relation relation,
      EpochChanges versions,
      OptionalLong after,
      boolean snapshot,
      LongFunction<EpochChanges> resumer,
      GatewayContext gatewayContext) {
    this.relation = relation;
    this.versions = versions;
    this.resumer = resumer;
    this.gatewayContext = gatewayContext;
    origin = relation.origin();
    this.snapshot = snapshot;
    claimed = after;
  }

  @Override
  public CompletableFuture<Changes> next() {
    CompletableFuture<Changes> next = new CompletableFuture<>();
    Net own = net;
    Changes waited = early;
    if (own != null) {
      offEventLoop(next, () -> give(own, next));
    } else if (waited != null) {
      early = null;
      offEventLoop(next, () -> take(waited, next));
    } else {
      follow(next);
    }
    return next;
  }

  @Override
  public void hideFailedRows() {
    hidesFailedRows = true;
    versions.hideFailedRows();
  }

  @Override
  public void reportProgressEvery(long millis) {
    progressGapMillis = millis;
    versions.reportProgressEvery(millis);
  }

  @Override
  public void close() {
    isClosed = true;
    versions.close();
    Net own = net;
    if (own != null) {
      own.difference.close();
    }
  }

  private void follow(CompletableFuture<Changes> next) {
    var _ =
        versions
            .next()
            .whenComplete((changes, failure) -> {
              if (failure != null) {
                fail(next, failure);
              } else if (net == null && claimed.isEmpty() && passes(changes)) {
                next.complete(changes);
              } else {
                offEventLoop(next, () -> take(changes, next));
              }
            });
  }

  /** Says whether changes go to the client as they are, and if so takes note of them. */
  private boolean passes(Changes changes) {
    PartialVersions partial = gatewayContext.partialVersions();
    long epoch = epochOf(changes.version());
    if (EpochChanges.areWeighted(changes)
        || partial.isPartial(origin, epoch)
        || !reachesBack(partial)) {
      return false;
    }
    lastEpoch = epoch;
    return true;
  }

  private boolean reachesBack(PartialVersions partial) {
    return lastEpoch < 0 || partial.reachesBackTo(origin, lastEpoch);
  }

  private void take(Changes changes, CompletableFuture<Changes> next) {
    PartialVersions partial = gatewayContext.partialVersions();
    if (claimed.isPresent() && goesBack(partial)) {
      follow(next);
      return;
    }
    if (!reachesBack(partial)) {
      throw Violations.notKept();
    }
    Net own = net;
    if (own == null && passes(changes)) {
      next.complete(changes);
      return;
    }
    long epoch = epochOf(changes.version());
    if (own == null) {
      own = begin();
    } else {
      // EpochChanges with no changes are passed over. So are those that a suspended view lacks.
      long end = partial.firstWhole(origin, lastEpoch);
      if (end < epoch && !versions.hasLeftOut(end)) {
        early = changes;
        end(own, end, next);
        return;
      }
    }
    own.add(changes);
    lastEpoch = epoch;
    if (changes.complete() && !partial.isPartial(origin, epoch)) {
      end(own, epoch, next);
    } else {
      follow(next);
    }
  }

  /**
   * A client may name a partial version, such as the position of a small write. It cannot have been
   * shown any of the large one, so it gets all of that. Only a node that has a later version knows.
   */
  private boolean goesBack(PartialVersions partial) {
    long epoch = epochOf(Math.max(0, claimed.orElseThrow()));
    claimed = OptionalLong.empty();
    lastEpoch = partial.lastWhole(List.of(origin), epoch);
    if (lastEpoch == epoch) {
      return false;
    }
    EpochChanges later = versions;
    EpochChanges earlier = resumer.apply(gatewayContext.numbering().versionOf(lastEpoch));
    if (hidesFailedRows) {
      earlier.hideFailedRows();
    }
    earlier.reportProgressEvery(progressGapMillis);
    versions = earlier;
    later.close();
    closeIfClosed();
    return true;
  }

  private Net begin() {
    boolean isFirst = lastEpoch < 0;
    Net own = new Net(isFirst ? ChangeCause.SNAPSHOT : ChangeCause.WRITE, isFirst && !snapshot);
    net = own;
    closeIfClosed();
    return own;
  }

  private void end(Net own, long epoch, CompletableFuture<Changes> next) {
    lastEpoch = epoch;
    own.result =
        new PairedDifference(
            own.difference,
            gatewayContext.numbering().versionOf(epoch),
            own.queryVersion,
            own.cause,
            hidesFailedRows);
    // The next large write could cut off a subscriber that is still reading this one.
    versions.setPaused(own.difference.isOnDisk());
    give(own, next);
  }

  private void give(Net own, CompletableFuture<Changes> next) {
    Changes part = requireNonNull(own.result).next();
    if (part.complete()) {
      net = null;
      own.difference.close();
      versions.setPaused(false);
    }
    next.complete(part);
  }

  private void offEventLoop(CompletableFuture<Changes> next, Runnable step) {
    gatewayContext.queries.execute(() -> {
      try {
        step.run();
      } catch (RuntimeException failure) {
        close();
        fail(next, SqlException.of(failure));
      }
    });
  }

  private void fail(CompletableFuture<Changes> next, Throwable failure) {
    Net own = net;
    net = null;
    early = null;
    if (own != null) {
      own.difference.close();
    }
    next.completeExceptionally(failure);
  }

  /** The client may have closed it before it knew of what has just been opened. */
  private void closeIfClosed() {
    if (isClosed) {
      close();
    }
  }

  private long epochOf(long version) {
    return gatewayContext.numbering().firstEpochFrom(version);
  }

  /** The changes since the last whole version. */
  private final class Net {
    final SpooledDifference difference = new SpooledDifference(relation, gatewayContext);

    /** Whether the subscription begins only with the version that it ends in. */
    final boolean isUnwanted;

    ChangeCause cause;
    int queryVersion;

    /** Present once all its changes have come. */
    @Nullable PairedDifference result;

    Net(ChangeCause cause, boolean isUnwanted) {
      this.cause = cause;
      this.isUnwanted = isUnwanted;
    }

    void add(Changes changes) {
      check(changes.ops().isEmpty(), "changes that are to be netted have been paired");
      if (cause == ChangeCause.WRITE && changes.causes().contains(ChangeCause.QUERY)) {
        cause = ChangeCause.QUERY;
      }
      queryVersion = changes.queryVersion();
      if (!isUnwanted && !changes.rows().isEmpty()) {
        difference.add(changes.rows());
      }
    }
  }
}
