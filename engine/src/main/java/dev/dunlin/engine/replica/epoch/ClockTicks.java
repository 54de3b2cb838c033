package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.VersionClock;
import dev.dunlin.engine.machine.protocol.AgreedTime;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.expr.value.Timestamps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says when this node is to log the {@link VersionClock}'s next time, under one roster. That time
 * follows the {@link AgreedTime}, so no minority can move it. A node that cannot tell which clocks
 * are right logs nothing, so a time that moves is one that some node has confirmed.
 *
 * <p>The clock stands still while no view reads it. So the first definition that does is held back
 * until the clock is right again, and no version of a view has a time from long ago. A gateway
 * sends again what is held here when the roster ends.
 *
 * <p>Such a definition also starts the time anew if that is far in the future. It first waits for
 * the suspension of all views that read it, so the time never falls under a view. An order never
 * does that, since no user has chosen it.
 */
final class ClockTicks {
  /** A definition or an order that waits for the clock. */
  record Held(ShardId shard, Bytes command) {
    boolean isOrder() {
      return command.array()[0] == Command.BUILD;
    }
  }

  private static final long LAG_MICROS_MAX = 2 * Timestamps.SECOND;

  private final CatalogHistory catalogHistory;
  private final boolean ownsFirstShard;
  private final Set<Held> held = new LinkedHashSet<>();
  private ClusterTime heard = ClusterTime.UNKNOWN;
  private long reachedMicros;

  /** The rules that {@link #isWanted} was worked out for. */
  private @Nullable EpochCatalog known;

  private boolean isWanted;
  private long lastLoggedEpoch;

  ClockTicks(CatalogHistory catalogHistory, boolean ownsFirstShard) {
    this.catalogHistory = catalogHistory;
    this.ownsFirstShard = ownsFirstShard;
  }

  void setTime(ClusterTime time, long reached) {
    reachedMicros = reached;
    heard = time;
  }

  /** Holds a notice back if it needs a time that the clock does not have yet, and says so. */
  boolean holds(ShardId shard, byte[] notice) {
    if (isRight() || !needsTime(notice)) {
      return false;
    }
    held.add(new Held(shard, new Bytes(notice)));
    return true;
  }

  /** Gives up the notices that need wait no longer. */
  List<Held> release() {
    if (held.isEmpty()) {
      return List.of();
    }
    List<Held> due =
        held.stream().filter(each -> isRight() || (each.isOrder() && isInFuture())).toList();
    due.forEach(held::remove);
    return due;
  }

  /** Whether this node has another time to log, so that epochs should not idle. */
  boolean isDue() {
    return mustRestart()
        || (target() > loggedMicros()
            && (!held.isEmpty() || ((ownsFirstShard || knowsBetter()) && isWanted())));
  }

  /** The notice to log in the current epoch, which is about to close. It comes only once. */
  Optional<byte[]> takeNotice() {
    long epoch = catalogHistory.current();
    if (epoch == lastLoggedEpoch
        || !isDue()
        || !catalogHistory.epochCatalog().clock().mayMoveIn(epoch + 1)) {
      return Optional.empty();
    }
    lastLoggedEpoch = epoch;
    return Optional.of(new Command.Clock(target(), mustRestart()).encode());
  }

  private long target() {
    return Math.min(reachedMicros, TimeBounds.LATEST_MICROS);
  }

  private boolean isRight() {
    return !heard.isInDoubt() && !isInFuture() && (target() > 0 ? !lags() : isLoggedByOthers());
  }

  private boolean isLoggedByOthers() {
    return catalogHistory.epochCatalog().clock().hasJustMoved(catalogHistory.current());
  }

  private boolean isInFuture() {
    return catalogHistory.epochCatalog().clock().isFarAheadOf(heard.latestMicros());
  }

  private boolean mustRestart() {
    return !held.stream().allMatch(Held::isOrder)
        && !heard.isInDoubt()
        && target() > 0
        && isInFuture()
        && catalogHistory.epochCatalog().runningViews().noneMatch(VersionClock::isReadBy);
  }

  /** The first shard's owner cannot count on from an agreement that was before its start. */
  private boolean knowsBetter() {
    return !heard.isAgreed() && lags();
  }

  private boolean lags() {
    return loggedMicros() < target() - LAG_MICROS_MAX;
  }

  private long loggedMicros() {
    return catalogHistory.epochCatalog().clock().micros();
  }

  @SuppressWarnings(
      "ReferenceEquality") // Comparing all of the rules would cost more than it saves.
  private boolean isWanted() {
    EpochCatalog epochCatalog = catalogHistory.epochCatalog();
    if (epochCatalog != known) {
      known = epochCatalog;
      isWanted =
          epochCatalog.clock().isRead()
              || epochCatalog.building().stream()
                  .flatMap(change -> change.views().stream())
                  .anyMatch(VersionClock::isReadBy);
    }
    return isWanted;
  }

  /** A restore brings views that no definition has built, and an order then builds them. */
  private boolean needsTime(byte[] notice) {
    VersionClock clock = catalogHistory.epochCatalog().clock();
    if (notice[0] == Command.BUILD) {
      return clock.isRead() && clock.micros() == 0;
    }
    return notice[0] == Command.DEFINE
        && ((Command.Define) Command.decodeLogged(notice))
            .definition().viewsToBuild().stream().anyMatch(VersionClock::isReadBy);
  }
}
