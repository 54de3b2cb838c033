package dev.dunlin.engine.gateway;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.membership.Tenure;
import dev.dunlin.overlay.Roster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What clients' threads may know of their node's place in the cluster. The event loop changes it.
 */
final class GatewayState {
  static final NodeStatus NO_MEMBER =
      new NodeStatus(new NodeId(-1), new Roster(0, 0, List.of(), List.of(), 0, false, 0), false, 0);

  private final GatewayContext context;
  private final MembershipThread membership;
  private final Writes writes;
  private final Definitions definitions;

  /** Absent until this node is an owner or a guest: no definition waits for any other. */
  volatile @Nullable EpochCatalog rules;

  /** How often it has stopped being either, and so may have missed definitions. */
  final AtomicLong gapCount = new AtomicLong();

  final BuildForecasts buildForecasts = new BuildForecasts();

  volatile NodeStatus standing = NO_MEMBER;
  volatile boolean live;
  volatile boolean isShortOfRoom;
  volatile long finished;
  volatile CompletableFuture<Long> nextVersion = new CompletableFuture<>();

  /** The tenure in which the pending writes and definitions were taken. For the event loop. */
  private Tenure pendingIn = Tenure.FIRST;

  GatewayState(
      GatewayContext context, MembershipThread membership, Writes writes, Definitions definitions) {
    this.context = context;
    this.membership = membership;
    this.writes = writes;
    this.definitions = definitions;
  }

  NodeStatus status() {
    NodeStatus known = standing;
    return new NodeStatus(
        known.node(),
        known.roster(),
        live,
        finishedVersion(),
        known.silent(),
        // Members are awaited only once a majority has answered.
        membership.isInTouch() || (!known.silent().isEmpty() && !membership.awaited().isEmpty()),
        isShortOfRoom);
  }

  Tenure tenure() {
    // A write from before a gap may have been bound by a catalog that was already old.
    Tenure asMember = membership.tenure();
    return asMember.equals(Tenure.OUT) ? asMember : new Tenure(asMember.number() + gapCount.get());
  }

  void startIn(Tenure sentIn, CompletableFuture<?> result, Runnable start) {
    startIn(sentIn, result, start, false);
  }

  void startIn(
      Tenure sentIn, CompletableFuture<?> result, Runnable start, boolean mayWaitForRound) {
    context.arrivals.add(
        () -> {
          if (sentIn.lastsInto(reviewTenure())) {
            start.run();
          } else {
            result.completeExceptionally(GatewayContext.wasOut());
          }
        },
        mayWaitForRound);
  }

  /**
   * Gives up what was taken in an earlier tenure, and returns the present one. That waits for the
   * node's return, since only the roster that takes it back fences the pieces that are under way.
   */
  Tenure reviewTenure() {
    Tenure present = tenure();
    if (!present.equals(Tenure.OUT) && !present.equals(pendingIn)) {
      pendingIn = present;
      writes.giveUpAll();
      definitions.giveUpAll();
    }
    return present;
  }

  void finish(long epoch) {
    finished = Math.max(finished, epoch);
    CompletableFuture<Long> due = nextVersion;
    nextVersion = new CompletableFuture<>();
    due.complete(finished);
  }

  long finishedVersion() {
    return context.numbering().versionOf(finished);
  }

  EpochCatalog epochCatalog() {
    EpochCatalog current = rules;
    if (current == null) {
      throw context.outage();
    }
    return current;
  }
}
